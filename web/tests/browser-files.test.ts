// What stays in Chromium's own files of something that the package has erased.

import assert from 'node:assert/strict';
import { randomBytes } from 'node:crypto';
import { readFileSync, readdirSync } from 'node:fs';
import { join } from 'node:path';
import { after, test } from 'node:test';

import { buildHarness, createBoard, save } from './support/harness.js';
import { World, openTab } from './support/world.js';

const world = await World.start();
const root = await buildHarness(world);
after(() => world.stop());

function filesWith(secret: string): string[] {
  const holds = (file: string) => {
    try {
      return readFileSync(join(world.folder, file)).includes(secret);
    } catch {
      // It is a folder, or has just gone.
      return false;
    }
  };
  const files = readdirSync(world.folder, { recursive: true, encoding: 'utf8' });
  return files.filter((file) => file.startsWith('profile-') && holds(file));
}

/** A device with a secret on a deleted board, amid this many megabytes. */
async function deviceWithSecret(megabytes: number) {
  const visitor = await world.visitor(root, { isOnDisk: true });
  const [page, secret] = [await openTab(visitor), randomBytes(12).toString('base64')];
  await createBoard({ ...visitor, page, id: await page.evaluate(() => lib.start()) });
  await save(page, 'first', secret);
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
  assert.notDeepEqual(filesWith(secret), []);
  return { page, secret };
}

for (const megabytes of [0, 8]) {
  test(`no file holds a device of ${megabytes} MB once it has signed out`, async () => {
    const { page, secret } = await deviceWithSecret(megabytes);
    await page.evaluate(() => client.signOut({ discardUnsaved: true }));
    assert.deepEqual(filesWith(secret), []);
  });

  const todo = megabytes > 0 && 'a known issue: a page cannot have all of a live database compacted';
  test(`no file of a device of ${megabytes} MB holds a board once it is cleared`, { todo }, async () => {
    const { page, secret } = await deviceWithSecret(megabytes);
    await page.evaluate(() => provider.board.clear());
    assert.deepEqual(filesWith(secret), []);
  });
}
