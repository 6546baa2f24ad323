import assert from 'node:assert/strict';

import type { Page } from 'playwright-core';

import { createBoard, invite, newUser } from '../tests/support/harness.js';
import type { World } from '../tests/support/world.js';
import { RUNS, report } from './report.js';

const SHAPES = 10_000;
const WRITERS = 10;
const FRAME_MS = 16;

/** An edit a frame, with one other member watching. */
export async function measureEdits(world: World, root: string): Promise<void> {
  const [writer, reader] = await Promise.all([newUser(world, root), newUser(world, root)]);
  await createBoard(writer);
  await invite(writer, reader, 'viewer');
  const meters = await Promise.all([writer, reader].map(({ page }) => mainThreadMeter(page)));
  const edits = 1000;
  report('an edit, inside the call', await drawShapes(writer.page, edits, FRAME_MS));
  await reader.page.waitForFunction((edits) => map.size === edits, edits, { polling: 100 });
  const [sending, receiving] = await Promise.all(
    meters.map(async (read) => ((await read()) / edits).toFixed(2)),
  );
  console.log(`an edit, all main-thread CPU: ${sending} ms for its author, ${receiving} ms for a reader`);
  await writer.page.evaluate(() => void (map = new lib.Y.Doc().getMap()));
  const readBaseline = await mainThreadMeter(writer.page);
  await drawShapes(writer.page, edits, FRAME_MS);
  console.log(
    `the same loop on a document with no provider: ${((await readBaseline()) / edits).toFixed(2)} ms`,
  );
  await Promise.all([writer.context.close(), reader.context.close()]);
}

/** Each shape is an edit of its own. A new member then reads the board, and later opens it from its disk. */
export async function measureBoard(world: World, root: string): Promise<void> {
  const admin = await newUser(world, root);
  const board = await createBoard(admin);
  const writers = [admin];
  while (writers.length < WRITERS) {
    const writer = await newUser(world, root);
    await invite(admin, writer, 'editor');
    writers.push(writer);
  }
  await Promise.all(writers.map(({ page }) => drawShapes(page, SHAPES / WRITERS, FRAME_MS)));
  const link = await admin.page.evaluate(() => provider.board.createInvite('viewer'));
  await Promise.all(writers.map(({ context }) => context.close()));

  // A board this large has a snapshot that Yjs wrote, which a native device must be able to read.
  const native = await world.nativeUser('reader');
  await native.command('invite', 'join', link);
  const shown = JSON.parse(await native.command('board', 'show', board, '--json')) as object;
  assert.equal(Object.keys(shown).length, SHAPES);

  const [fresh, stored] = [[] as number[], [] as number[]];
  for (let run = 0; run < RUNS; run++) {
    const { page, context } = await newUser(world, root);
    await page.evaluate((link) => client.join(link), link);
    fresh.push(await timeSync(page, board, false));
    // The device stores what it has read within a second.
    await page.waitForTimeout(2000);
    await page.reload();
    stored.push(await timeSync(page, board, true));
    await context.close();
  }
  report(`sync ${SHAPES} shapes to a new member`, fresh);
  report('start the device and open them from disk', stored);
}

async function timeSync(page: Page, board: string, startsDevice: boolean): Promise<number> {
  const { ms, shapes } = await page.evaluate(
    async ({ board, startsDevice }) => {
      const start = performance.now();
      if (startsDevice) await lib.start();
      lib.open(board);
      await new Promise((resolve) => provider.once('synced', resolve));
      return { ms: performance.now() - start, shapes: map.size };
    },
    { board, startsDevice },
  );
  assert.equal(shapes, SHAPES);
  return ms;
}

/** Adds whole Excalidraw rectangles, waits until they are saved, and returns how long each call took. */
export function drawShapes(page: Page, count: number, gapMs: number): Promise<number[]> {
  return page.evaluate(
    async ({ count, gapMs }) => {
      const samples = [];
      const random = () => Math.floor(Math.random() * 2 ** 31);
      for (let index = 0; index < count; index++) {
        const id = crypto.randomUUID().slice(0, 21);
        // prettier-ignore
        const shape = {
          id, type: 'rectangle', x: Math.random() * 9000, y: Math.random() * 9000, width: 120, height: 80, angle: 0,
          strokeColor: '#1e1e1e', backgroundColor: 'transparent', fillStyle: 'solid', strokeWidth: 2,
          strokeStyle: 'solid', roughness: 1, opacity: 100, groupIds: [], frameId: null, index: `a${index}`,
          roundness: { type: 3 }, seed: random(), version: 3, versionNonce: random(), isDeleted: false,
          boundElements: null, updated: Date.now(), link: null, locked: false,
        };
        const start = performance.now();
        map.set(id, shape);
        samples.push(performance.now() - start);
        if (gapMs) await new Promise((resolve) => setTimeout(resolve, gapMs));
      }
      await provider.whenSaved();
      return samples;
    },
    { count, gapMs },
  );
}

/** Returns a way to read the milliseconds of CPU that the page's main thread has used since. */
async function mainThreadMeter(page: Page): Promise<() => Promise<number>> {
  const session = await page.context().newCDPSession(page);
  await session.send('Performance.enable');
  const read = async () => {
    const { metrics } = await session.send('Performance.getMetrics');
    return 1000 * (metrics.find(({ name }) => name === 'ThreadTime')?.value ?? NaN);
  };
  const start = await read();
  return async () => (await read()) - start;
}
