// Closed boards stay on the disk.

import assert from 'node:assert/strict';
import { after, afterEach, test } from 'node:test';

import { type User, buildHarness, newUser, startWatched } from './support/harness.js';
import { IN_NODE, World, becomes } from './support/world.js';

const world = await World.start();
const root = await buildHarness(world);
afterEach(() => world.closeProfiles());
after(() => world.stop());

/** Each holds its own id, many times over. The device is then closed and offline. */
async function storeBoards({ page, line }: User, count: number): Promise<string[]> {
  const boards = await page.evaluate(async (count) => {
    for (let made = 0; made < count; made++) {
      lib.open(await client.createBoard());
      map.set('text', provider.board.id.repeat(1000));
      await provider.whenSaved();
      provider.destroy();
    }
    await client.close();
    return client.boards.map(({ id }) => id).sort();
  }, count);
  line.cut();
  return boards;
}

if (!IN_NODE) {
  test('a start reads no board, and opening one reads no other', async () => {
    const ada = await newUser(world, root);
    const [board = ''] = await storeBoards(ada, 3);
    const read = await startWatched(ada, 'b');
    assert.deepEqual(await read(), []);
    await ada.page.evaluate((board) => lib.open(board), board);
    await becomes(ada.page, () => map.get('text'), board.repeat(1000));
    assert.deepEqual(await read(), [board]);
  });

  test('a start reads no roster of an idle group', { todo: 'a known issue' }, async () => {
    const ada = await newUser(world, root);
    await storeBoards(ada, 1);
    const read = await startWatched(ada, 'M');
    assert.deepEqual(await read(), []);
  });
}

test('boards that are opened, edited and closed before any has loaded keep everything', async () => {
  const ada = await newUser(world, root);
  const boards = await storeBoards(ada, 24);
  const found = await ada.page.evaluate(async (boards) => {
    await lib.start();
    for (const board of boards) {
      lib.open(board);
      map.set('later', board);
      provider.destroy();
    }
    await client.close();
    const found = [];
    for (let part, after; (part = await lib.Tessellate.salvage({ after, limit: 17 })).length > 0;) {
      after = part.at(-1)?.id;
      found.push(
        part.map(({ update }) => {
          const copy = new lib.Y.Doc();
          lib.Y.applyUpdate(copy, update);
          return copy.getMap('board').toJSON();
        }),
      );
    }
    return found;
  }, boards);
  const expected = boards.map((id) => ({ text: id.repeat(1000), later: id }));
  assert.deepEqual(found, [expected.slice(0, 17), expected.slice(17)]);
});
