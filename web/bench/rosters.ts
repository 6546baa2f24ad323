// Reads and changes rosters just after a start, in Node.js and in Chromium.

import { createBoard, invite, resume } from '../tests/support/harness.js';
import { type World, becomes } from '../tests/support/world.js';
import { makeUsers } from './join.js';
import { RUNS, report } from './report.js';
import { RUNTIMES, userIn } from './runtimes.js';
import { whileTyping } from './typing.js';

const [MEMBERS, GROUPS, MEMBERS_OF_EACH] = [2000, 50, 20];

export async function measureRosters(world: World, root: string): Promise<void> {
  const users = await makeUsers(world, MEMBERS);
  for (const where of RUNTIMES) {
    const [ada, bo] = [await userIn(where, world, root), await userIn(where, world, root)];
    const board = await createBoard(ada);
    await invite(ada, bo, 'editor');
    const large = await ada.page.evaluate(makeGroup, users);
    const small: string[] = [];
    while (small.length < GROUPS)
      small.push(await ada.page.evaluate(makeGroup, users.slice(0, MEMBERS_OF_EACH)));

    const [readsMs, removalsMs] = [[] as number[], [] as number[]];
    for (const user of users.slice(-RUNS)) {
      await ada.page.evaluate(() => client.close());
      await becomes(await resume(ada.page, board), () => provider.synced, true);
      readsMs.push(await ada.page.evaluate(time, { groups: [large] }));
      removalsMs.push(await ada.page.evaluate(time, { groups: [large], user }));
    }
    report(`${where}, a first members() of ${MEMBERS}`, readsMs);
    report('  then a removal', removalsMs);
    for (const user of [undefined, users[0]])
      await whileTyping(ada.page, bo.page, async () => {
        const ms = Math.round(await ada.page.evaluate(time, { groups: small, user }));
        console.log(
          `  ${user ? 'a removal from' : 'members() of'} ${GROUPS} groups of ${MEMBERS_OF_EACH}: ${ms} ms`,
        );
        await ada.page.waitForTimeout(300);
      });
    await world.closeProfiles();
  }
}

async function makeGroup(users: string[]): Promise<string> {
  const group = await client.createBoard();
  while (users.length > 0) await client.board(group).add(users.splice(0, 250), 'editor');
  return group;
}

/** Removes the user from all the groups at once, or without one reads their members. */
async function time({ groups, user }: { groups: string[]; user?: string }): Promise<number> {
  const start = performance.now();
  await Promise.all(groups.map((id) => (user ? client.board(id).remove(user) : client.board(id).members())));
  return performance.now() - start;
}
