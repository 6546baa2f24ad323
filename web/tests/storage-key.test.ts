// A store that is encrypted with the app's key.

import assert from 'node:assert/strict';
import { randomBytes } from 'node:crypto';
import { after, test } from 'node:test';

import type { Page } from 'playwright-core';

import { filesWith, leavesFiles } from './support/files.js';
import { buildHarness, createBoard, save, shows, userWithQuota } from './support/harness.js';
import { IN_NODE, World, becomes, openTab } from './support/world.js';

const world = await World.start();
const root = await buildHarness(world);
after(() => world.stop());

/** The key is one byte, repeated. The app wipes it once it has been handed over. */
function start(page: Page, byte?: number): Promise<string> {
  return page.evaluate(async (byte) => {
    const storageKey = byte === undefined ? undefined : new Uint8Array(32).fill(byte);
    const user = await lib.start({ storageKey }).catch((error: unknown) => (error as { code: string }).code);
    storageKey?.fill(0);
    return user;
  }, byte);
}

const close = (page: Page) => page.evaluate(() => client.close());

async function deviceWithSecret(byte?: number) {
  const visitor = await world.visitor(root, { isOnDisk: true });
  const [page, secret] = [await openTab(visitor), randomBytes(12).toString('base64')];
  const user = { ...visitor, page, id: await start(page, byte) };
  const board = await createBoard(user);
  await save(page, 'saved', secret);
  await page.evaluate((secret) => provider.board.rename(secret), secret);
  visitor.line.cut();
  const attachment = await page.evaluate((secret) => {
    map.set('unsent', secret);
    return provider.board.addAttachment(new TextEncoder().encode(secret.repeat(10_000)));
  }, secret);
  await close(page);
  return { ...user, board, secret, attachment };
}

for (const [kind, firstKey] of Object.entries({ 'a new store': 1, 'a store that takes a key': undefined })) {
  test(`${kind} has no plain text in its files, and opens whole with that key alone`, async () => {
    const { page, id, line, board, secret, attachment } = await deviceWithSecret(firstKey);
    assert.equal(filesWith(world, secret).length > 0, !firstKey);
    assert.equal(await start(page, 1), id);
    await leavesFiles(world, secret);
    await close(page);

    for (const wrong of [2, undefined]) assert.equal(await start(page, wrong), 'wrong-key');
    const salvage = (byte: number) =>
      page.evaluate(async (byte) => {
        const boards = await lib.Tessellate.salvage({ storageKey: new Uint8Array(32).fill(byte) });
        return boards.map(({ id, whole, attachments }) => [id, whole, attachments[0]?.content.length]);
      }, byte);
    await assert.rejects(salvage(2), /storage key/);
    assert.deepEqual(await salvage(1), [[board, true, 160_000]]);

    assert.equal(await start(page, 1), id);
    await page.evaluate((board) => lib.open(board), board);
    await shows(page, { saved: secret, unsent: secret });
    const read = async (id: string) => new TextDecoder().decode(await provider.board.attachment(id));
    assert.equal(await page.evaluate(read, attachment), secret.repeat(10_000));
    line.mend();
    await page.evaluate(() => provider.whenSaved());
    await close(page);
    assert.deepEqual(filesWith(world, secret), []);
  });
}

test('another tab needs the key too, and takes over with it', async () => {
  const device = await deviceWithSecret(1);
  await start(device.page, 1);
  const other = await openTab(device);
  for (const wrong of [2, undefined]) assert.equal(await start(other, wrong), 'wrong-key');
  assert.equal(await start(other, 1), device.id);
  await close(device.page);
  await other.evaluate((board) => lib.open(board), device.board);
  await becomes(other, () => map.size, 2);
});

test('a key is refused while a tab runs the device without one, or if it is not 32 bytes', async () => {
  const device = await deviceWithSecret();
  await start(device.page);
  const other = await openTab(device);
  assert.equal(await start(other, 1), 'wrong-key');
  await assert.rejects(
    other.evaluate(() => lib.start({ storageKey: new Uint8Array(16) })),
    /32 bytes/,
  );
});

test('an `open()` that is refused gives the store no key', async () => {
  const { page, id } = await deviceWithSecret();
  const recoveryKey = await page.evaluate(async () => {
    await lib.start({ name: 'another' });
    return client.close().then(() => client.recoveryKey);
  });
  for (const options of [{ recoveryKey }, { federation: 'no federation file' }]) {
    await assert.rejects(
      page.evaluate((options) => lib.start({ ...options, storageKey: new Uint8Array(32) }), options),
    );
    assert.equal(await start(page), id);
    await close(page);
  }
});

if (!IN_NODE) {
  test('a store that runs out of room as it takes a key still opens, says so and sends its work', async () => {
    const ada = await userWithQuota(world, root, 12 << 20);
    const [{ page, line }, board] = [ada, await createBoard(ada)];
    line.cut();
    await page.evaluate(async () => {
      const noise = () => crypto.getRandomValues(new Uint8Array(1 << 16));
      while (map.size < 10) {
        const file = new Blob(Array.from({ length: 16 }, noise));
        map.set(String(map.size), await provider.board.addAttachment(file));
      }
      await client.close();
    });
    const said = await page.evaluate(async (board) => {
      await lib.start({ storageKey: new Uint8Array(32).fill(1) });
      lib.open(board);
      return new Promise<string>((resolve) => client.on('error', ({ message }) => resolve(message)));
    }, board);
    assert.match(said, /unencrypted/);
    await becomes(page, () => map.size, 10);
    line.mend();
    await page.evaluate(() => provider.whenSaved());
    await page.reload();
    assert.equal(await start(page), 'wrong-key');
    assert.equal(await start(page, 1), ada.id);
  });
}
