// What stays in Chromium's own files of something that the package has erased.

import assert from 'node:assert/strict';
import { randomBytes } from 'node:crypto';
import { rmSync } from 'node:fs';
import { after, test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';

import type { Page } from 'playwright-core';

import { filesWith, leavesFiles } from './support/files.js';
import {
  buildHarness,
  createBoard,
  invite,
  newUser,
  resume,
  save,
  shows,
  userWithQuota,
} from './support/harness.js';
import { World, becomes, eventually, openTab } from './support/world.js';

const world = await World.start();
const root = await buildHarness(world);
after(() => world.stop());

/** A device with a secret on a deleted board, amid this many megabytes. */
async function deviceWithSecret(megabytes: number, addMore?: (page: Page, secret: string) => Promise<void>) {
  const visitor = await world.visitor(root, { isOnDisk: true });
  const [page, secret] = [await openTab(visitor), randomBytes(12).toString('base64')];
  const board = await createBoard({ ...visitor, page, id: await page.evaluate(() => lib.start()) });
  await save(page, 'first', secret);
  await addMore?.(page, secret);
  await page.evaluate(
    async ({ megabytes, secret }) => {
      const other = new lib.TessellateProvider(client, await client.createBoard(), new lib.Y.Doc());
      const noise = () => crypto.getRandomValues(new Uint8Array(16 << 10));
      for (let count = 0; count < megabytes * 32; count++) {
        map.set(String(count), [noise(), secret, noise().subarray(0, 64)]);
        other.doc.getMap().set(String(count), noise());
        await Promise.all([provider.whenSaved(), other.whenSaved()]);
      }
      await provider.board.delete();
    },
    { megabytes, secret },
  );
  assert.notDeepEqual(filesWith(world, secret), []);
  return { ...visitor, page, secret, board };
}

for (const megabytes of [0, 8]) {
  test(`no file holds a device of ${megabytes} MB once it has signed out`, async () => {
    const { page, secret } = await deviceWithSecret(megabytes);
    await page.evaluate(() => client.signOut({ discardUnsaved: true }));
    await leavesFiles(world, secret);
  });

  test(`no file of a device of ${megabytes} MB holds a board once it is cleared`, async () => {
    const { page, secret } = await deviceWithSecret(megabytes);
    await page.evaluate(() => provider.board.clear());
    await leavesFiles(world, secret);
  });
}

test('nor does one hold a large value or an attachment that the device had read back', async () => {
  const { page, secret, board } = await deviceWithSecret(0, async (page, secret) => {
    await save(page, 'large', secret + randomBytes(200_000).toString('base64'));
    await page.evaluate(async () => {
      map.set('file', await provider.board.addAttachment(new Blob([map.get('large') as string])));
      await provider.whenSaved();
    });
  });
  await page.evaluate(() => client.close());
  await becomes(await resume(page, board), () => map.has('file'), true);
  await page.evaluate(async () => {
    await provider.board.attachment(map.get('file') as string);
    await provider.board.clear();
  });
  await leavesFiles(world, secret);
});

test('a tab that ends at any step of shredding loses nothing, and the next start finishes it', async () => {
  const visitor = await world.visitor(root, { isOnDisk: true });
  const page = await openTab(visitor);
  const kept = await createBoard({ ...visitor, page, id: await page.evaluate(() => lib.start()) });
  for (let step = 1; ; step++) {
    const secret = randomBytes(12).toString('base64');
    const doomed = await page.evaluate(async (secret) => {
      const { id } = client.board(await client.createBoard(secret));
      await client.board(id).delete();
      return id;
    }, secret);
    visitor.line.cut();
    // The worker stops just before its nth opening or deletion of one of the two databases, or change between them.
    const worker = page.workers().at(-1);
    assert.ok(worker);
    const stopped = new Promise<false>((resolve) => worker.once('close', () => resolve(false)));
    await worker.evaluate('globalThis.__name = (value) => value');
    await worker.evaluate((left) => {
      const hook = (owner: object, name: string, counts: (...args: unknown[]) => boolean) => {
        const real = Reflect.get(owner, name) as (...args: unknown[]) => unknown;
        Reflect.set(owner, name, function (this: unknown, ...args: unknown[]): unknown {
          if (counts(...args)) left--;
          if (left > 0) return real.apply(this, args);
          Object.assign(globalThis, { postMessage: () => undefined });
          close();
          throw new Error('stopped');
        });
      };
      for (const name of ['open', 'deleteDatabase'])
        hook(IDBFactory.prototype, name, (database) => !String(database).includes('scratch'));
      hook(
        IDBDatabase.prototype,
        'transaction',
        (stores, mode) => mode === 'readwrite' && /^hosts(,late)?$/.test(String(stores)),
      );
    }, step);
    const clearing = page.evaluate(
      async ({ doomed, step }) => {
        map.set(String(step), 'unsent');
        await client.board(doomed).clear();
        return true;
      },
      { doomed, step },
    );
    const isDone = await Promise.race([clearing, stopped]);
    await page.reload();
    await becomes(await resume(page, kept), () => map.size, step);
    await leavesFiles(world, secret);
    // It takes its turn behind the shredding that the start has begun.
    await page.evaluate(() => client.confirmRecoveryKeyKept());
    await becomes(page, async () => (await indexedDB.databases()).map(({ name }) => name), ['tessellate']);
    visitor.line.mend();
    if (isDone) return assert.ok(step > 8);
  }
});

test('visits that are each too short for a copy of the store finish it together', async () => {
  const { page, secret, line } = await deviceWithSecret(0);
  line.cut();
  const kept = await page.evaluate(async () => {
    const other = new lib.TessellateProvider(client, await client.createBoard(), new lib.Y.Doc());
    const ids = Array.from({ length: 100 }, (_, byte) => other.board.addAttachment(Uint8Array.of(byte)));
    other.doc.getMap('board').set('ids', await Promise.all(ids));
    return other.board.id;
  });
  // A worker's fourth step of a copy never ends.
  const fault = `{
    let steps = 0;
    const { getAll } = IDBObjectStore.prototype;
    IDBObjectStore.prototype.getAll = function (range, limit) {
      if (limit && ++steps > 3) { globalThis.postMessage = () => {}; close(); }
      return getAll.call(this, range, limit);
    };
  }`;
  await page.context().route('**/assets/*.js', async (route) => {
    const response = await route.fetch();
    await route.fulfill({ response, body: fault + (await response.text()) });
  });
  await page.workers().at(-1)?.evaluate(fault);
  await page.evaluate(() => void provider.board.clear());
  let visits = 0;
  for (let isDone = false; !isDone;) {
    await eventually(() => Promise.resolve(assert.equal(page.workers().length, 0)));
    assert.ok(++visits < 12, 'each visit begins the copy anew');
    await page.reload();
    const stopped = page
      .waitForEvent('worker')
      .then((worker) => new Promise<false>((resolve) => worker.once('close', () => resolve(false))));
    const shredded = page.evaluate(async () => {
      await lib.start();
      await client.devices();
      return navigator.locks.request('tessellate/tessellate/shredding', () =>
        client.devices().then(() => true),
      );
    });
    isDone = await Promise.race([shredded, stopped]);
  }
  assert.ok(visits > 1);
  await leavesFiles(world, secret);
  await page.reload();
  await becomes(await resume(page, kept), () => map.has('ids'), true);
  const bytes = await page.evaluate(() =>
    Promise.all((map.get('ids') as string[]).map(async (id) => (await provider.board.attachment(id))[0])),
  );
  assert.deepEqual(bytes, [...Array(100).keys()]);
});

test('edits that are made during shredding are kept', async () => {
  const { page, line, board } = await deviceWithSecret(2);
  line.cut();
  const { kept, count } = await page.evaluate(async (board) => {
    lib.open(await client.createBoard());
    const state = { isDone: false };
    const clearing = client
      .board(board)
      .clear()
      .finally(() => (state.isDone = true));
    while (!state.isDone) {
      map.set(String(map.size), await provider.board.addAttachment(new Uint8Array(5000)));
    }
    await clearing.then(() => client.close());
    return { kept: provider.board.id, count: map.size };
  }, board);
  await becomes(await resume(page, kept), () => map.size, count);
  const sizes = await page.evaluate(() =>
    Promise.all([...map.values()].map(async (id) => (await provider.board.attachment(id as string)).length)),
  );
  assert.deepEqual(new Set(sizes), new Set([5000]));
});

test('signing out in the middle of shredding leaves nothing', async () => {
  const { page, secret } = await deviceWithSecret(1);
  await page.evaluate(async () => {
    // The copy cannot take over while this is held.
    await navigator.locks.request('tessellate/tessellate/connected', { mode: 'shared' }, async () => {
      const state = { isOver: false };
      void client.confirmRecoveryKeyKept().catch(() => (state.isOver = true));
      // The worker gives up its own share once the copy is whole.
      const isShare = ({ name = '' }: LockInfo) => name.endsWith('/connected');
      while (!state.isOver && (await navigator.locks.query()).held?.filter(isShare).length !== 1);
      await client.signOut({ discardUnsaved: true });
    });
  });
  await leavesFiles(world, secret);
});

test('a board and an attachment whose files the browser has lost are fetched again', async () => {
  const visitor = await world.visitor(root, { isOnDisk: true });
  const [page, text] = [await openTab(visitor), randomBytes(150_000).toString('base64')];
  const board = await createBoard({ ...visitor, page, id: await page.evaluate(() => lib.start()) });
  const writer = await newUser(world, root);
  await invite({ ...visitor, page, id: '' }, writer, 'editor');
  await save(writer.page, 'text', text);
  const id = await writer.page.evaluate((text) => provider.board.addAttachment(new Blob([text])), text);
  const hasAll = async () => {
    await shows(page, { text });
    assert.equal(
      await page.evaluate(async (id) => (await provider.board.attachment(id)).length, id),
      text.length,
    );
  };
  await hasAll();
  await page.evaluate(() => client.close());
  const files = filesWith(world, text.slice(1000, 1020)).filter((file) => file.includes('.blob'));
  assert.ok(files.length >= 2);
  for (const file of files) rmSync(file, { force: true });
  const salvaged = await page.evaluate(async () =>
    (await lib.Tessellate.salvage()).map(({ whole }) => whole),
  );
  assert.deepEqual(salvaged, [false]);
  await resume(page, board);
  await hasAll();
});

test(
  'a cleared board leaves the files of a store that is too full to copy',
  { todo: 'a known issue' },
  async () => {
    const [user, secret] = [await userWithQuota(world, root, 4 << 20), randomBytes(12).toString('base64')];
    const board = await createBoard(user);
    await save(user.page, 'first', secret);
    await user.page.evaluate(async (board) => {
      await provider.board.delete();
      lib.open(await client.createBoard());
      for (let key = 0; key < 50; key++) {
        map.set(String(key), crypto.getRandomValues(new Uint8Array(30_000)));
        await provider.whenSaved();
      }
      // It says that the files may still hold the board.
      await client
        .board(board)
        .clear()
        .catch(() => undefined);
    }, board);
    await sleep(5000);
    assert.deepEqual(filesWith(world, secret), []);
  },
);
