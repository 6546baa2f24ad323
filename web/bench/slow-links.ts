import { createBoard, newUser } from '../tests/support/harness.js';
import { type Transfer, measureTransfer } from '../tests/support/transfers.js';
import type { World } from '../tests/support/world.js';
import { RUNS, report } from './report.js';

const UPLOADS: Transfer[] = ['attachment up', 'large edit up', 'backlog up'];
const CASES: [Transfer, bytes: number, kbitPerS: number][] = [
  ['board down', 300_000, 256],
  ['attachment down', 300_000, 256],
  ...UPLOADS.flatMap((what): [Transfer, number, number][] => [
    [what, 1_000_000, 500],
    [what, 200_000, 64],
  ]),
];
const STORED_MB = 200;

/** The targets are 1.3 times what the bytes need, and half a second more for a keystroke. */
export async function measureSlowLinks(world: World, root: string): Promise<void> {
  const measure = async ([what, bytes, kbitPerS]: (typeof CASES)[number]) => {
    const figures = await measureTransfer(world, root, what, bytes, kbitPerS);
    const [time, sent] = [figures.ms / ((bytes * 8) / kbitPerS), figures.bytes / bytes];
    const addedMs = Math.max(...figures.keystrokesMs) - figures.usualKeystrokeMs;
    console.log(
      `${what}, ${bytes / 1000} KB at ${kbitPerS} kbit/s: ${time.toFixed(2)} times the time, ` +
        `${sent.toFixed(2)} times the bytes, ${figures.dials} dials, a keystroke ${Math.round(addedMs)} ms more`,
    );
  };
  for (let first = 0; first < CASES.length; first += 4)
    await Promise.all(CASES.slice(first, first + 4).map(measure));
}

/** A start with many attachments in the store, and the first reading of one. */
export async function measureAttachments(world: World, root: string): Promise<void> {
  const user = await newUser(world, root);
  const [board, { page }] = [await createBoard(user), user];
  let id = '';
  for (let stored = 0; stored < STORED_MB; stored += 10) {
    id = await page.evaluate(async () => {
      const content = new Uint8Array(10_000_000);
      for (let at = 0; at < content.length; at += 50_000)
        crypto.getRandomValues(content.subarray(at, at + 50_000));
      const id = await provider.board.addAttachment(content);
      await provider.whenSaved();
      return id;
    });
  }
  const [starts, reads] = [[] as number[], [] as number[]];
  for (let run = 0; run < RUNS; run++) {
    await page.reload();
    const [startMs, readMs] = await page.evaluate(
      async ({ board, id }) => {
        const began = performance.now();
        await lib.start();
        const started = performance.now();
        lib.open(board);
        await provider.board.attachment(id);
        return [started - began, performance.now() - started] as const;
      },
      { board, id },
    );
    starts.push(startMs);
    reads.push(readMs);
  }
  report(`a start with ${STORED_MB} MB of attachments`, starts);
  report('reading one of 10 MB', reads);
  await user.context.close();
}
