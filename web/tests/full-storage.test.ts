// Calls and providers while the browser has no room, and a tab that is blocked during a takeover.

import assert from 'node:assert/strict';
import { after, afterEach, test } from 'node:test';

import type { Page } from 'playwright-core';

import { buildHarness, createBoard, newUser, pair, resume, save, shows } from './support/harness.js';
import { World, becomes, openTab } from './support/world.js';

const world = await World.start();
const root = await buildHarness(world);
afterEach(() => world.closeProfiles());
after(() => world.stop());

/** The next worker has room again. */
const fillStorage = (page: Page) =>
  page.workers()[0]?.evaluate(() => {
    IDBObjectStore.prototype.put = () => {
      throw new DOMException('full', 'QuotaExceededError');
    };
  });

async function learnOfFullStorage(page: Page): Promise<void> {
  await fillStorage(page);
  await page.evaluate(
    () => new Promise((resolve) => (client.once('error', resolve), map.set('first', 'edit'))),
  );
}

test('a call that finds the storage full has had no effect anywhere', async () => {
  const [ada, bo] = await pair(world, root);
  await bo.page.evaluate(() => client.space(provider.board.id).sync());
  await fillStorage(bo.page);
  const code = await bo.page.evaluate(() =>
    client
      .space(provider.board.id)
      .createBoard('Never')
      .catch((error: unknown) => (error as { code: string }).code),
  );
  assert.equal(code, 'interrupted');
  await save(bo.page, 'later', 'edit');
  await shows(ada.page, { later: 'edit' });
  assert.equal(await ada.page.evaluate(async () => (await client.space(provider.board.id).sync()).length), 1);
});

test('while it is full, a removal and a new board are turned down, and edits go on', async () => {
  const [ada, bo] = await pair(world, root);
  await learnOfFullStorage(ada.page);
  const codes = await ada.page.evaluate((user) => {
    const calls = [provider.board.remove(user), client.space(provider.board.id).createBoard()];
    return Promise.all(calls.map((call) => call.catch((error: unknown) => (error as { code: string }).code)));
  }, bo.id);
  assert.deepEqual(codes, ['store-failed', 'store-failed']);
  await save(ada.page, 'second', 'edit');
  await shows(bo.page, { first: 'edit', second: 'edit' });
});

test('a provider that has reconnected is saved without room, and so is its space', async () => {
  const [ada, bo] = await pair(world, root);
  await learnOfFullStorage(bo.page);
  await bo.page.evaluate(async () => {
    map.set('second', 'edit');
    provider.disconnect();
    provider.connect();
    await provider.whenSaved();
    await client.space(provider.board.id).flush();
  });
  await becomes(bo.page, () => provider.saveState, 'saved');
  await shows(ada.page, { first: 'edit', second: 'edit' });
});

test('signOut() after a takeover minds a tab that has yet to greet the new host', async () => {
  const ada = await newUser(world, root);
  const other = await resume(await openTab(ada), await createBoard(ada));
  await becomes(other, () => provider.synced, true);
  await ada.page.evaluate(() => client.published());
  await other.evaluate(() => (provider.disconnect(), void map.set('draft', 'unsent')));
  const dialog = other.waitForEvent('dialog');
  await other.evaluate(() => void setTimeout(() => confirm('Publish it?')));
  const blocking = await dialog;
  await ada.page.reload();
  await ada.page.evaluate(() => lib.start().then(() => client.published()));
  await assert.rejects(
    ada.page.evaluate(() => client.signOut()),
    /not saved/,
  );
  await blocking.accept();
  await other.evaluate(() => (provider.connect(), provider.whenSaved()));
  await ada.page.evaluate(() => client.signOut());
});
