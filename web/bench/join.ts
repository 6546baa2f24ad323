import assert from 'node:assert/strict';
import { rmSync } from 'node:fs';
import { join } from 'node:path';

import { newUser } from '../tests/support/harness.js';
import type { World } from '../tests/support/world.js';
import { RUNS, report } from './report.js';

const MEMBERS = 2000;
const AT_ONCE = 8;

/** Each figure runs until the device is a member and the board is synced, with no other member online. */
export async function measureJoin(world: World, root: string): Promise<void> {
  const admin = await world.nativeUser('admin');
  const board = await admin.command('group', 'create');
  const users = await makeUsers(world, MEMBERS - 1);
  while (users.length > 0) await admin.command('group', 'add', board, ...users.splice(0, 250));

  const [added, linked] = [[] as number[], [] as number[]];
  for (let run = 0; run < RUNS; run++) {
    const { page, id, context } = await newUser(world, root);
    await page.evaluate(() => client.published().then(() => client.close()));
    await admin.command('group', 'add', board, id);
    added.push(await page.evaluate(timeJoin, { board }));
    await context.close();
  }
  const link = await admin.command('invite', 'create', board);
  for (let run = 0; run < RUNS; run++) {
    const { page, context } = await newUser(world, root);
    await page.evaluate(() => client.published());
    linked.push(await page.evaluate(timeJoin, { board, link }));
    assert.ok((await page.evaluate(async () => (await provider.board.members()).length)) > MEMBERS);
    await context.close();
  }
  report(`start the device and join ${MEMBERS} members, having been added`, added);
  report(`join ${MEMBERS} members by link`, linked);
}

async function timeJoin({ board, link }: { board: string; link?: string }): Promise<number> {
  const start = performance.now();
  await (link ? client.join(link) : lib.start());
  lib.open(board);
  await new Promise<void>((resolve) => {
    const check = () => provider.synced && provider.access === 'member' && resolve();
    provider.on('synced', check);
    provider.on('access', check);
  });
  return performance.now() - start;
}

export async function makeUsers(world: World, count: number): Promise<string[]> {
  const names = Array.from({ length: count }, (_, index) => `member-${index}`);
  const users: string[] = [];
  const work = async () => {
    for (let name = names.pop(); name; name = names.pop()) {
      users.push((await world.nativeUser(name)).user);
      rmSync(join(world.folder, name), { recursive: true });
    }
  };
  await Promise.all(Array.from({ length: AT_ONCE }, work));
  return users;
}
