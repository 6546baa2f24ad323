// Stores that earlier releases of the package wrote. `fixtures/stores/make.ts` adds a release's archive.

import assert from 'node:assert/strict';
import { readFileSync, readdirSync } from 'node:fs';
import { join } from 'node:path';
import { test } from 'node:test';

import type { Page } from 'playwright-core';

import { buildHarness, invite, newUser, shows, startWatched } from './support/harness.js';
import { ARCHIVES, BLOB_BYTES, type Facts, startStoredCluster, writeDatabase } from './support/stored.js';
import { World, becomes, openTab } from './support/world.js';

async function hasAttachments(page: Page, { attachments }: Facts): Promise<void> {
  for (const [id, fill] of attachments) {
    const bytes = await page.evaluate(async (id) => [...(await provider.board.attachment(id))], id);
    assert.deepEqual([bytes.length, new Set(bytes)], [BLOB_BYTES, new Set([fill])]);
  }
}

const archives = readdirSync(ARCHIVES).filter((file) => file.endsWith('.tar.gz'));
const cases = archives.flatMap((archive) => [false, true].map((hasKey) => ({ archive, hasKey })));

for (const { archive, hasKey } of cases) {
  test(`the stores in ${archive} ${hasKey ? 'take a key' : 'open'} whole, and their waiting work goes out`, async (context) => {
    const world = await World.startWith((relays) => startStoredCluster(relays, join(ARCHIVES, archive)));
    context.after(() => world.stop());
    const root = await buildHarness(world);
    const facts = JSON.parse(readFileSync(join(world.folder, 'facts.json'), 'utf8')) as Facts;

    const browser = await world.visitor(root);
    const node = { ...(await world.visitor(root)), context: world.nodeProfile(root) };
    const [inBrowser, inNode] = [await openTab(browser), await openTab(node)];
    await writeDatabase(inBrowser, facts.database);
    const stores = [
      { where: 'browser', page: inBrowser, line: browser.line, name: 'tessellate' },
      { where: 'node', page: inNode, line: node.line, name: join(world.folder, 'node-store') },
    ];

    for (const { where, page, line, name } of stores) {
      line.cut();
      await page.evaluate(
        async ({ name, board, hasKey }) => {
          await lib.start({ name, storageKey: hasKey ? new Uint8Array(32) : undefined });
          lib.open(board);
        },
        { name, board: facts.board, hasKey },
      );
      const isOwn = (key: string) => !key.includes('waiting') || key.endsWith(where);
      await shows(page, Object.fromEntries(Object.entries(facts.contents).filter(([key]) => isOwn(key))));
      await becomes(page, () => provider.saveState, 'local');
    }
    for (const { page, line } of stores) {
      line.mend();
      await page.evaluate(() => provider.whenSaved());
    }
    for (const { page } of stores) {
      await shows(page, facts.contents);
      await hasAttachments(page, facts);
      await becomes(page, () => provider.board.info?.title, 'Renamed offline');
    }
    const devices = await inBrowser.evaluate(() => client.devices());
    assert.equal(devices.find(({ id }) => id === facts.revoked)?.state, 'revoked');

    const newcomer = await newUser(world, root);
    await invite({ ...browser, page: inBrowser, id: '' }, newcomer, 'viewer');
    await shows(newcomer.page, facts.contents);
    await hasAttachments(newcomer.page, facts);
  });
}

test(
  'the upgrade of a store of release 0.4 loads no closed board',
  { todo: 'a known issue' },
  async (context) => {
    const world = await World.startWith((relays) =>
      startStoredCluster(relays, join(ARCHIVES, '0.4.0.tar.gz')),
    );
    context.after(() => world.stop());
    const visitor = await world.visitor(await buildHarness(world));
    const page = await openTab(visitor);
    const { database } = JSON.parse(readFileSync(join(world.folder, 'facts.json'), 'utf8')) as Facts;
    await writeDatabase(page, database);
    visitor.line.cut();
    const read = await startWatched({ ...visitor, page }, 'b');
    assert.deepEqual(await read(), []);
  },
);
