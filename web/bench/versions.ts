import assert from 'node:assert/strict';

import { createBoard, invite, newUser } from '../tests/support/harness.js';
import { type World, becomes } from '../tests/support/world.js';
import { drawShapes } from './boards.js';
import { RUNS, report } from './report.js';

const SHAPES = Number(process.env.SHAPES ?? 10_000);

/** One member erases a board, and shares it so that a snapshot follows. Another restores it, download included. */
export async function measureVersions(world: World, root: string): Promise<void> {
  const samples = new Map<string, number[]>();
  const timed = async <T>(what: string, work: () => Promise<T>) => {
    const [beganMs, result] = [performance.now(), await work()];
    samples.set(what, [...(samples.get(what) ?? []), performance.now() - beganMs]);
    return result;
  };
  for (let run = 0; run < RUNS; run++) {
    const [eraser, restorer] = await Promise.all([newUser(world, root), newUser(world, root)]);
    const [board, native] = [await createBoard(eraser), await world.nativeUser(`restorer-${run}`)];
    await invite(eraser, restorer, 'editor');
    await eraser.page.evaluate((user) => provider.board.add([user], 'editor'), native.user);
    await drawShapes(eraser.page, SHAPES, 0);
    const id = await timed('save a version', () =>
      eraser.page.evaluate(() => provider.board.saveVersion('All')),
    );
    const erase = async () => {
      await eraser.page.evaluate(() => (map.clear(), provider.board.createInvite('viewer')));
      await becomes(restorer.page, () => map.size, 0);
    };
    await erase();
    const restore = async (id: string) => {
      await provider.board.restoreVersion(id);
      await provider.whenSaved();
      return map.size;
    };
    assert.equal(
      await timed('restore it, until shown and saved', () => restorer.page.evaluate(restore, id)),
      SHAPES,
    );
    await becomes(eraser.page, () => map.size, SHAPES);
    await erase();
    await timed('the same by the command line', () => native.command('board', 'restore', board, id));
    await becomes(restorer.page, () => map.size, SHAPES);
    if (run === 0)
      console.log(
        await eraser.page.evaluate(async () => `${(await provider.board.versions())[0]?.bytes} bytes`),
      );
    await Promise.all([eraser.context.close(), restorer.context.close()]);
  }
  samples.forEach((times, what) => report(`${SHAPES} shapes, ${what}`, times));
}
