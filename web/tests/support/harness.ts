// Drives the package through the blank page in `tests/page`.

import { join } from 'node:path';

import type { Page } from 'playwright-core';
import type { Options, Role } from 'tessellate-sync';
import { build } from 'vite';

import { WEB } from '../../scripts/cluster.js';
import { type Visitor, type World, becomes, openTab } from './world.js';

export interface User extends Visitor {
  page: Page;
  id: string;
}

/** Returns the folder to serve. */
export async function buildHarness(world: World): Promise<string> {
  const root = join(world.folder, 'page');
  await build({ root: join(WEB, 'tests/page'), logLevel: 'error', build: { outDir: join(root, 'dist') } });
  return root;
}

export async function newUser(world: World, root: string, options: Partial<Options> = {}): Promise<User> {
  const visitor = await world.visitor(root);
  const page = await openTab(visitor);
  return { ...visitor, page, id: await page.evaluate((options) => lib.start(options), options) };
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
