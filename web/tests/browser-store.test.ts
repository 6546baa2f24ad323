// A device's store in a browser: damage, and too little room.

import assert from 'node:assert/strict';
import { after, afterEach, test } from 'node:test';

import {
  type User,
  buildHarness,
  createBoard,
  newUser,
  pair,
  resume,
  save,
  userWithQuota,
} from './support/harness.js';
import { World, becomes } from './support/world.js';

const world = await World.start();
const root = await buildHarness(world);
afterEach(() => world.closeProfiles());
after(() => world.stop());

test('an empty name is a name like any other', async () => {
  const ada = await newUser(world, root, { name: '' });
  await ada.page.reload();
  assert.equal(await ada.page.evaluate(() => lib.start({ name: '' })), ada.id);
  assert.notEqual(await ada.page.evaluate(() => lib.start()), ada.id);
});

test('a device whose unsent edit has gone from IndexedDB does not open, and the rest can be salvaged', async () => {
  const [ada, , board] = await pair(world, root);
  await save(ada.page, 'saved', 'yes');
  ada.line.cut();
  const id = await ada.page.evaluate(async () => {
    map.set('unsent', 'yes');
    const id = await provider.board.addAttachment(new Uint8Array(100_000).fill(7));
    await client.close();
    const request = indexedDB.open('tessellate');
    await new Promise((resolve) => (request.onsuccess = resolve));
    const transaction = request.result.transaction('rows', 'readwrite');
    const [outbox, next] = ['o', 'p'].map((table) => new TextEncoder().encode(table));
    const first = transaction.objectStore('rows').openCursor(IDBKeyRange.bound(outbox, next));
    first.onsuccess = () => first.result?.delete();
    await new Promise((resolve) => (transaction.oncomplete = resolve));
    request.result.close();
    return id;
  });
  await assert.rejects(
    ada.page.evaluate(() => lib.start()),
    /damaged/,
  );
  const salvaged = await ada.page.evaluate(async () =>
    (await lib.Tessellate.salvage()).map(({ id, update, attachments }) => {
      const copy = new lib.Y.Doc();
      lib.Y.applyUpdate(copy, update);
      const sums = attachments.map(({ id, content }) => [id, content.reduce((sum, byte) => sum + byte, 0)]);
      return [id, copy.getMap('board').toJSON(), sums];
    }),
  );
  assert.deepEqual(salvaged, [[board, { saved: 'yes', unsent: 'yes' }, [[id, 700_000]]]]);
});

test('a device whose whole outbox has gone from IndexedDB does not open', async () => {
  const [ada] = await pair(world, root);
  ada.line.cut();
  await ada.page.evaluate(async () => {
    map.set('unsent', 'yes');
    await client.close();
    const request = indexedDB.open('tessellate');
    await new Promise((resolve) => (request.onsuccess = resolve));
    const transaction = request.result.transaction('rows', 'readwrite');
    const [outbox, next] = ['o', 'p'].map((table) => new TextEncoder().encode(table));
    transaction.objectStore('rows').delete(IDBKeyRange.bound(outbox, next));
    await new Promise((resolve) => (transaction.oncomplete = resolve));
    request.result.close();
  });
  await assert.rejects(
    ada.page.evaluate(() => lib.start()),
    /damaged/,
  );
});

test('a device says so, once, if the browser has lost its last transactions', async () => {
  const [ada, , board] = await pair(world, root);
  await save(ada.page, 'saved', 'yes');
  ada.line.cut();
  await ada.page.evaluate(async () => {
    const request = indexedDB.open('tessellate');
    await new Promise((resolve) => (request.onsuccess = resolve));
    const names = ['rows', 'hosts'];
    const reading = request.result.transaction(names);
    const stores = names.map((name) => reading.objectStore(name));
    const earlier = stores.map((store) => [store.name, store.getAllKeys(), store.getAll()] as const);
    await new Promise((resolve) => (reading.oncomplete = resolve));
    map.set('lost', 'yes');
    await client.close();
    const writing = request.result.transaction(names, 'readwrite');
    for (const [name, keys, values] of earlier) {
      writing.objectStore(name).clear();
      keys.result.forEach((key, index) => writing.objectStore(name).put(values.result[index], key));
    }
    await new Promise((resolve) => (writing.oncomplete = resolve));
    request.result.close();
  });
  await assert.rejects(resume(ada.page, board), /latest writes are missing/);
  await becomes(await resume(ada.page, board), () => map.toJSON(), { saved: 'yes' });
});

test('attachments are stored in a browser that refuses blobs', async () => {
  const ada = await newUser(world, root);
  const board = await createBoard(ada);
  await ada.page.workers()[0]?.evaluate(() => {
    const put = Reflect.get(IDBObjectStore.prototype, 'put');
    IDBObjectStore.prototype.put = function (value, key) {
      if (value instanceof Blob) throw new DOMException('no blobs here', 'DataCloneError');
      return put.call(this, value, key);
    };
  });
  ada.line.cut();
  const id = await ada.page.evaluate(() => provider.board.addAttachment(new Uint8Array(100_000)));
  await ada.page.reload();
  await resume(ada.page, board);
  assert.equal(await ada.page.evaluate(async (id) => (await provider.board.attachment(id)).length, id), 1e5);
});

for (const [kind, mask] of Object.entries({ download: 255, 'compressible download': 1 }))
  test(`a ${kind} that does not fit is given up, and the device goes on`, async () => {
    const [ada, { page }, board] = await pair(world, root, 'editor', userWithQuota(world, root, 4 << 20));
    const id = await ada.page.evaluate((mask) => {
      const parts = Array.from({ length: 300 }, () => crypto.getRandomValues(new Uint8Array(1 << 16)));
      return provider.board.addAttachment(new Blob(parts.map((part) => part.map((byte) => byte & mask))));
    }, mask);
    await assert.rejects(
      page.evaluate(
        (id) =>
          provider.board.attachment(id).catch((error: unknown) => {
            throw new Error(`${(error as { code: string }).code} ${String(error)}`);
          }),
        id,
      ),
      /store-failed.*Quota/i,
    );
    await page.reload();
    await save(await resume(page, board), 'after', 'x'.repeat(200_000));
    await becomes(ada.page, () => map.has('after'), true);
    // That edit could have gone out from memory. This resolves only once the disk has it too.
    await page.evaluate(() => client.createBoard());
  });

test('a board that does not fit holds up no other work', { todo: 'a known issue' }, async () => {
  const [ada, { page }] = await pair(world, root, 'editor', userWithQuota(world, root, 1 << 20));
  await ada.page.evaluate(() => {
    for (let key = 0; key < 40; key++) map.set(String(key), crypto.getRandomValues(new Uint8Array(50_000)));
  });
  await becomes(page, () => map.size, 40);
  const outcome = await page.evaluate(() =>
    Promise.race([
      client.createBoard().then(() => 'stored'),
      new Promise((resolve) => setTimeout(resolve, 3000, 'it waits')),
    ]),
  );
  assert.equal(outcome, 'stored');
});

/** Offline, it adds attachments until one does not fit and then edits until one does not. */
async function fillStorage({ page, line }: User): Promise<{ attachments: string[]; keys: number }> {
  line.cut();
  return page.evaluate(async () => {
    const noise = () => crypto.getRandomValues(new Uint8Array(30_000));
    const add = () => provider.board.addAttachment(new Blob([noise(), noise(), noise(), noise()]));
    // It is said once, which may be as soon as the device has started again without the last attachment.
    const failed = new Promise<false>((resolve) =>
      client.on('error', (error) => error.message.includes('wait for room') && resolve(false)),
    );
    map.set('first', noise());
    const attachments = [];
    for (let id; (id = await add().catch(() => undefined));) attachments.push(id);
    const other = new Promise<never>((_, reject) =>
      client.on('error', (error) => error.message.includes('wait for room') || reject(error)),
    );
    const stored = () =>
      new Promise<true>((resolve) =>
        provider.on('save-state', (state) => state === 'local' && resolve(true)),
      );
    do map.set(String(map.size), noise());
    while (await Promise.race([failed, other, stored()]));
    return { attachments, keys: map.size };
  });
}

test('a device whose own work fills the browser opens, exports that work and sends it', async () => {
  const [ada, bo, board] = await pair(world, root, 'editor', userWithQuota(world, root, 1 << 20));
  const { attachments, keys } = await fillStorage(bo);
  assert.ok(attachments.length > 0);
  const close = () => client.close().catch((error: unknown) => (error as { code: string }).code);
  assert.equal(await bo.page.evaluate(close), 'unsaved');
  await bo.page.reload();
  await becomes(await resume(bo.page, board), () => map.size, keys - 1);
  assert.ok(await bo.page.evaluate(async () => (await provider.board.export()).length > 30_000 * map.size));

  bo.line.mend();
  await save(bo.page, 'after', 'yes');
  await becomes(ada.page, () => map.size, keys);
  for (const id of attachments)
    assert.equal(
      await ada.page.evaluate(async (id) => (await provider.board.attachment(id)).length, id),
      120_000,
    );
  // The attachments have made room by now.
  await becomes(bo.page, () => client.createBoard().then(() => true), true);
});

test('signing out needs no room, and no script that a deployment may have removed', async () => {
  const [, bo] = await pair(world, root, 'editor', userWithQuota(world, root, 1 << 20));
  await fillStorage(bo);
  await bo.page.evaluate(() => void Reflect.deleteProperty(globalThis, 'Worker'));
  await assert.rejects(
    bo.page.evaluate(() => client.signOut()),
    /not saved/,
  );
  await bo.page.evaluate(() => client.signOut({ discardUnsaved: true }));
  await bo.page.reload();
  assert.deepEqual(await bo.page.evaluate(() => lib.Tessellate.salvage()), []);
});

for (const end of ['destroy', 'disconnect'] as const)
  test(`edits that wait for room outlast a restart of the device after ${end}()`, async () => {
    const [ada, bo] = await pair(world, root);
    bo.line.cut();
    // The next worker has room again.
    await bo.page.workers()[0]?.evaluate(() => {
      IDBObjectStore.prototype.put = () => {
        throw new DOMException('full', 'QuotaExceededError');
      };
    });
    await bo.page.evaluate(async (end) => {
      const isFull = new Promise((resolve) => client.once('error', resolve));
      map.set('waits', 'for room');
      await isFull;
      provider[end]();
      await provider.board.addAttachment(new Uint8Array(100_000)).catch(() => undefined);
    }, end);
    bo.line.mend();
    await bo.page.evaluate(() => provider.whenSaved());
    await becomes(ada.page, () => map.get('waits'), 'for room');
  });

test('a transaction that may only delete, as Firefox makes after a lack of room, does not stop the device', async () => {
  const ada = await newUser(world, root);
  await createBoard(ada);
  await ada.page.workers()[0]?.evaluate(() => {
    const begin = Reflect.get(IDBDatabase.prototype, 'transaction');
    IDBDatabase.prototype.transaction = function (...parameters) {
      const transaction = begin.apply(this, parameters);
      if (transaction.mode !== 'readwrite') return transaction;
      IDBDatabase.prototype.transaction = begin;
      transaction.objectStore('hosts').add = () => {
        throw new DOMException('no mutations', 'InvalidStateError');
      };
      return Object.defineProperty(transaction, 'mode', { value: 'cleanup' });
    };
  });
  const errors = await ada.page.evaluate(async () => {
    const errors: string[] = [];
    client.on('error', ({ message }) => errors.push(message));
    map.set('next', 'edit');
    await provider.whenSaved();
    return errors;
  });
  assert.deepEqual(errors, []);
});
