// Drives the package through the blank page, or the process, in `tests/page`.

import { cpSync } from 'node:fs';
import { join } from 'node:path';

import type { Page } from 'playwright-core';
import type { Options, Role } from 'tessellate-sync';

import { buildHarnessIn } from './project.js';
import { type Visitor, type World, becomes, openTab } from './world.js';

export interface User extends Visitor {
  page: Page;
  id: string;
}

/** Gives the world its own copy of the harness, and returns its folder. `TESSELLATE_HARNESS` may name a built one. */
export async function buildHarness(world: World): Promise<string> {
  const [root, built] = [join(world.folder, 'page'), process.env.TESSELLATE_HARNESS];
  if (built) cpSync(built, root, { recursive: true, verbatimSymlinks: true });
  else await buildHarnessIn(root);
  return root;
}

export async function newUser(world: World, root: string, options: Partial<Options> = {}): Promise<User> {
  const visitor = await world.visitor(root);
  const page = await openTab(visitor);
  return { ...visitor, page, id: await page.evaluate((options) => lib.start(options), options) };
}

export async function userWithQuota(world: World, root: string, quotaSize: number): Promise<User> {
  // Chromium remembers how much room a database has, so the quota is set before there is one.
  const visitor = await world.visitor(root, { isOnDisk: true });
  const [page, { origin }] = [await openTab(visitor), new URL(visitor.url)];
  const session = await visitor.context.newCDPSession(page);
  await session.send('Storage.overrideQuotaForOrigin', { origin, quotaSize });
  return { ...visitor, page, id: await page.evaluate(() => lib.start()) };
}

/** Starts the device in a page that has just loaded, and opens the board. */
export async function resume(page: Page, board: string): Promise<Page> {
  await page.evaluate((board) => lib.start().then(() => lib.open(board)), board);
  return page;
}

export async function createBoard({ page }: User): Promise<string> {
  const board = await page.evaluate(() => client.createBoard('Plan'));
  await page.evaluate((board) => lib.open(board), board);
  await becomes(page, () => provider.synced, true);
  return board;
}

export async function invite(admin: User, { page }: User, role: Role): Promise<void> {
  const link = await admin.page.evaluate((role) => provider.board.createInvite(role), role);
  await page.evaluate(async (link) => lib.open(await client.join(link)), link);
  await becomes(page, () => provider.synced, true);
}

/** An admin, a second user, and the board that both have open. */
export async function pair(
  world: World,
  root: string,
  role: Role = 'editor',
  second = newUser(world, root),
): Promise<[User, User, string]> {
  const [admin, invited] = await Promise.all([newUser(world, root), second]);
  const board = await createBoard(admin);
  await invite(admin, invited, role);
  return [admin, invited, board];
}

export function save(page: Page, key: string, value: string): Promise<void> {
  return page.evaluate(
    ({ key, value }) => {
      map.set(key, value);
      return provider.whenSaved();
    },
    { key, value },
  );
}

export function shows(page: Page, expected: Record<string, unknown>): Promise<void> {
  return becomes(page, () => map.toJSON(), expected);
}

/** Starts the device again. Returns a call that says of which groups its worker has read rows in this table. */
export async function startWatched({ context, page }: Pick<User, 'context' | 'page'>, table: string) {
  const spy = `{
    globalThis.groupsRead = new Set();
    const { getAll, getAllKeys } = IDBObjectStore.prototype;
    for (const call of [getAll, getAllKeys]) IDBObjectStore.prototype[call.name] = function (...args) {
      if (this.name === 'rows') getAllKeys.apply(this, args).onsuccess = ({ target }) => {
        for (const key of target.result.map((key) => [...new Uint8Array(key)]))
          if (key[0] === ${table.charCodeAt(0)})
            groupsRead.add(key.slice(1, 33).map((byte) => byte.toString(16).padStart(2, '0')).join(''));
      };
      return call.apply(this, args);
    };
  }`;
  await context.route('**/browser-*.js', async (route) => {
    const response = await route.fetch();
    await route.fulfill({ response, body: spy + (await response.text()) });
  });
  await page.reload();
  await page.evaluate(() => lib.start());
  return () => page.workers().at(-1)?.evaluate('[...groupsRead]');
}
