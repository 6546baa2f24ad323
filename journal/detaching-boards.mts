// Times a detach, a removal, a purge and the end of an account. Copy it to web/tests, and run it as a test there.
import { test } from 'node:test';

import { buildHarness, newUser } from './support/harness.js';
import { World } from './support/world.js';

const world = await World.start();
const root = await buildHarness(world);
for (const count of [10, 10_000])
  await test(`${count} boards`, async () => {
    const users = await Promise.all([0, 1, 2, 3].map(() => newUser(world, root)));
    await Promise.all(users.map(({ page }) => page.evaluate(() => client.published())));
    const ids = await Promise.all(users.map(({ page }) => page.evaluate(() => client.user)));
    const times = await users[0].page.evaluate(
      async ({ count, ids }) => {
        const [space, times] = [client.space(await client.createSpace('Team', { owner: ids[0] })), {}];
        await space.add(ids.slice(1), 'editor');
        const boards = await Promise.all(Array.from({ length: count }, (_, nth) => space.createBoard(`${nth}`)));
        lib.open(boards[0]);
        map.set('key', 'value');
        await provider.board.addAttachment(new Uint8Array(1_000_000));
        await provider.board.saveVersion('draft');
        await space.flush();
        for (const [name, call] of [
          ['remove', () => space.remove(ids[1])],
          ['detach with a file and a version', () => provider.board.detach({ inherit: 'editor' })],
          ['detach', () => client.board(boards[1]).detach({ inherit: 'editor' })],
          ['detach private', () => client.board(boards[2]).detach()],
          ['remove with two followers', () => space.remove(ids[2])],
          ['purge', () => client.board(boards[3]).purge()],
        ]) {
          const began = Date.now();
          await call();
          times[name] = Date.now() - began;
        }
        return times;
      },
      { count, ids },
    );
    const began = Date.now();
    await users[3].page.evaluate(() => client.deleteAccount(client.recoveryKey));
    console.log(count, JSON.stringify({ ...times, deleteAccount: Date.now() - began }));
    await world.closeProfiles();
  });
await world.stop();
