// Something large on a narrow line. Tests judge the counts, and the benchmark prints the times.

import assert from 'node:assert/strict';

import { createBoard, invite, newUser } from './harness.js';
import { type World, becomes } from './world.js';

export type Transfer = 'board down' | 'attachment down' | 'attachment up' | 'large edit up' | 'backlog up';

const ONE_WAY_MS = 20;
const SMALL_EDIT_BYTES = 2000;

export async function measureTransfer(
  world: World,
  root: string,
  what: Transfer,
  bytes: number,
  kbitPerS: number,
) {
  const [ada, bo] = await Promise.all([newUser(world, root), newUser(world, root)]);
  const large = await createBoard(bo);
  await invite(bo, ada, 'editor');
  await ada.page.evaluate(() => provider.destroy());
  const small = await ada.page.evaluate(() => client.createBoard('Small'));
  if (what === 'board down') {
    // The worker keeps a board open for a moment after its last view.
    await ada.page.reload();
    await ada.page.evaluate(() => lib.start());
    await bo.page.evaluate(fill, { bytes, editBytes: SMALL_EDIT_BYTES });
  }
  const attachment = what === 'attachment down' ? await bo.page.evaluate(attach, bytes) : '';
  await ada.page.evaluate(
    (small) => void (globalThis.beside = new lib.TessellateProvider(client, small, new lib.Y.Doc())),
    small,
  );
  if (what !== 'board down') {
    await ada.page.evaluate((large) => lib.open(large), large);
    await becomes(ada.page, () => provider.synced, true);
  }
  await ada.page.evaluate(keystroke, 0);
  Object.assign(ada.line, { kbitPerS, delayMs: ONE_WAY_MS });
  const usualKeystrokeMs = await ada.page.evaluate(keystroke, 1000);

  const { line, page } = ada;
  const direction = what.endsWith('up') ? 'sent' : 'received';
  const [before, dialsBefore, began] = [line.bytes[direction], line.dials, performance.now()];
  const transfers: Record<Transfer, () => Promise<unknown>> = {
    'board down': () =>
      page.evaluate((large) => {
        lib.open(large);
        return new Promise((resolve) => provider.on('sync', resolve));
      }, large),
    'attachment down': async () =>
      assert.equal(
        await page.evaluate(async (id) => (await provider.board.attachment(id)).length, attachment),
        bytes,
      ),
    'attachment up': () => page.evaluate(attach, bytes),
    'large edit up': () => page.evaluate(fill, { bytes, editBytes: bytes }),
    'backlog up': () => page.evaluate(fill, { bytes, editBytes: SMALL_EDIT_BYTES }),
  };
  const state = { isDone: false };
  const transfer = transfers[what]()
    .finally(() => (state.isDone = true))
    .then(() => ({
      ms: performance.now() - began,
      bytes: line.bytes[direction] - before,
      dials: line.dials - dialsBefore,
    }));
  const keystrokesMs = [];
  while (!state.isDone) keystrokesMs.push(await page.evaluate(keystroke, 700));
  const figures = { ...(await transfer), usualKeystrokeMs, keystrokesMs };
  await becomes(bo.page, () => map.size, await page.evaluate(() => map.size));
  await Promise.all([ada.context.close(), bo.context.close()]);
  return figures;
}

declare global {
  /** A small board, beside the one that the harness has open. */
  var beside: typeof provider;
}

function fill({ bytes, editBytes }: { bytes: number; editBytes: number }): Promise<void> {
  // Random bytes do not compress.
  for (let nth = 0; nth < bytes / editBytes; nth++) {
    const value = new Uint8Array(editBytes).map(() => Math.random() * 256);
    map.set(String(nth), value);
  }
  return provider.whenSaved();
}

async function attach(bytes: number): Promise<string> {
  const id = await provider.board.addAttachment(new Uint8Array(bytes));
  await provider.whenSaved();
  return id;
}

async function keystroke(afterMs: number): Promise<number> {
  await new Promise((resolve) => setTimeout(resolve, afterMs));
  const began = performance.now();
  beside.doc.getMap('board').set('key', began);
  await beside.whenSaved();
  return performance.now() - began;
}
