import assert from 'node:assert/strict';

import { createBoard, newUser } from '../tests/support/harness.js';
import type { World } from '../tests/support/world.js';
import { RUNS } from './report.js';

const EDITS = 1_000_000;
const SHAPES = 1000;

/** Newcomers load a board of a million edits. The target is that saves on their other board take under 100 ms. */
export async function measureLongHistory(world: World, root: string): Promise<void> {
  const author = await newUser(world, root);
  const board = await createBoard(author);
  await author.page.evaluate(drag, { edits: EDITS, shapes: SHAPES });
  const link = await author.page.evaluate(() => provider.board.createInvite('viewer'));

  for (let run = 0; run < RUNS; run++) {
    const { page, context } = await newUser(world, root);
    await page.evaluate((link) => client.join(link), link);
    const { loadMs, savesMs, shapes } = await page.evaluate(loadWhileTyping, board);
    assert.equal(shapes, SHAPES);
    await context.close();

    const native = await world.nativeUser(`reader-${run}`);
    await native.command('invite', 'join', link);
    const began = performance.now();
    await native.command('board', 'show', board, '--json');
    console.log(
      `a million edits: loaded in ${Math.round(loadMs)} ms, the slowest of ${savesMs.length} saves beside it ` +
        `${Math.round(Math.max(...savesMs))} ms; by the command line in ${Math.round(performance.now() - began)} ms`,
    );
  }
  await author.context.close();
}

/** A shape is moved ten times before the next is picked up. */
async function drag({ edits, shapes }: { edits: number; shapes: number }): Promise<void> {
  for (let edit = 0; edit < edits; edit++) {
    map.set(String(Math.floor(edit / 10) % shapes), `x ${edit}, y ${edit}`);
    if (edit % 2000 === 0) await provider.whenSaved();
  }
  await provider.whenSaved();
}

async function loadWhileTyping(board: string) {
  const small = new lib.TessellateProvider(client, await client.createBoard('Small'), new lib.Y.Doc());
  small.doc.getMap('board').set('key', 0);
  await small.whenSaved();
  const [began, savesMs, state] = [performance.now(), [] as number[], { loadMs: 0 }];
  lib.open(board);
  provider.once('synced', () => (state.loadMs = performance.now() - began));
  // From when a keystroke was due, since a busy page makes it late.
  let due = began;
  while (!state.loadMs) {
    small.doc.getMap('board').set('key', due);
    await small.whenSaved();
    savesMs.push(performance.now() - due);
    due = performance.now() + 10;
    await new Promise((resolve) => setTimeout(resolve, 10));
  }
  savesMs.push(performance.now() - due);
  return { loadMs: state.loadMs, savesMs, shapes: map.size };
}
