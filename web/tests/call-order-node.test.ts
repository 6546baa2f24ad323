// Calls that have to wait, for a connecting document or for a list, and those that are made behind them.

import assert from 'node:assert/strict';
import { join } from 'node:path';
import { after, test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';

import { type Space, Tessellate, TessellateProvider } from 'tessellate-sync';
import * as Y from 'yjs';

import { Line } from './support/line.js';
import { World, eventually } from './support/world.js';

const [world, line] = [await World.start(), new Line()];
const clients: Tessellate[] = [];
after(async () => {
  await Promise.allSettled(clients.map((client) => client.close()));
  line.close();
  await world.stop();
});

async function open(federation = world.cluster.federation): Promise<Tessellate> {
  const client = await Tessellate.open({ federation, name: join(world.folder, crypto.randomUUID()) });
  clients.push(client);
  await client.published();
  return client;
}

const holds = (check: () => unknown) => eventually(() => Promise.resolve(assert.ok(check(), String(check))));
const admin = await open();

async function share(editor: Tessellate): Promise<[Space, string, string]> {
  const space = admin.space(await admin.createSpace());
  const boards = await Promise.all([space.createBoard('One'), space.createBoard('Two')]);
  await space.flush();
  await space.add([editor.user], 'editor');
  await holds(() => editor.board(space.id).info?.access === 'member');
  return [space, ...boards];
}

async function synced(client: Tessellate, board: string, subdocs = false): Promise<TessellateProvider> {
  const provider = new TessellateProvider(client, board, new Y.Doc(), { subdocs });
  await holds(() => provider.synced);
  return provider;
}

function connectCached(board: string): TessellateProvider {
  const doc = new Y.Doc();
  doc.getText().insert(0, 'cached');
  return new TessellateProvider(admin, board, doc);
}

test('a removed user reads nothing that was written after the call, while a document was connecting', async () => {
  const editor = await open();
  const [space, one, two] = await share(editor);
  const removedViews = await Promise.all([synced(editor, one), synced(editor, two)]);
  const [hers, cached] = [await synced(admin, one), connectCached(two)];
  const changes = [space.setRole(editor.user, 'viewer'), space.remove(editor.user)];
  for (const { doc } of [hers, cached]) doc.getText().insert(0, 'secret');
  await Promise.all([...changes, hers.whenSaved(), cached.whenSaved()]);
  await holds(() => removedViews.every(({ access }) => access === 'removed'));
  for (const { doc } of removedViews) assert.doesNotMatch(doc.getText().toJSON(), /secret/);
});

test("the user's own changes keep their order, although the first waits for its edits", async () => {
  const editor = await open();
  const [space, one] = await share(editor);
  await space.setRole(editor.user, 'admin');
  connectCached(one);
  await Promise.allSettled([space.setRole(admin.user, 'viewer'), space.setRole(admin.user, 'editor')]);
  assert.equal((await space.members()).find(({ user }) => user === admin.user)?.role, 'viewer');
});

test('renamings on a device that has not read the list keep their order, and flush() waits for them', async () => {
  const editor = await open();
  const [space, one, two] = await share(editor);
  const calls = [editor.board(two).trash()];
  for (let title = 1; title <= 20; title++) {
    calls.push(editor.board(one).rename(String(title)));
    if (title % 4 === 1) await sleep(1);
  }
  await editor.space(space.id).flush();
  await editor.close();
  await Promise.all(calls);
  const titles = (await space.sync()).map(({ title }) => title);
  assert.deepEqual([titles.slice(1), space.trashed.length], [['20'], 1]);
});

test('a renaming that waits for the list offline holds up nothing else, and close() reports it', async () => {
  const editor = await open(await line.reroute(world.cluster.federation));
  const [space, one] = await share(editor);
  line.cut();
  const unknown = await space.createBoard();
  const renamed = assert.rejects(editor.board(unknown).rename('Lost'), { code: 'closed' });
  await editor.board(await editor.space(space.id).createBoard()).rename('Kept');
  await editor.board(one).refusedEdits();
  await assert.rejects(editor.signOut(), { code: 'unsaved' });
  await assert.rejects(editor.close(), { code: 'unsaved' });
  await renamed;
});

// The leave and the edit used to race.
for (const round of [1, 2, 3, 4])
  test(`leave() saves an edit to a subdocument that was loaded in the same tick, round ${round}`, async () => {
    const editor = await open();
    const [space, one] = await share(editor);
    const [hers, his] = await Promise.all([synced(admin, one, true), synced(editor, one, true)]);
    const page = hers.doc.getMap<Y.Doc>().set('page', new Y.Doc());
    await holds(() => his.doc.subdocs.size > 0 && his.saveState === 'saved');
    const hisPage = his.doc.getMap<Y.Doc>().get('page') as Y.Doc;
    hisPage.load();
    hisPage.getText().insert(0, 'last words');
    await editor.space(space.id).leave();
    await holds(() => page.getText().toJSON() === 'last words');
  });

test('a provider that was destroyed with content is not refused once its board has closed', async () => {
  const provider = connectCached(await admin.createBoard());
  provider.destroy();
  await admin.board(provider.board.id).export();
  // The device closes a board 2 s after its last use.
  await sleep(5000);
  await provider.whenSaved();
});
