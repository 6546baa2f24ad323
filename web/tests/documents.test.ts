// A synced document equals its board, whatever the app does around the provider's own work.

import assert from 'node:assert/strict';
import { randomBytes } from 'node:crypto';
import { after, afterEach, test } from 'node:test';

import type * as Y from 'yjs';

import { buildHarness, createBoard, newUser, pair, save } from './support/harness.js';
import { World, becomes } from './support/world.js';

const world = await World.start();
const root = await buildHarness(world);
afterEach(() => world.closeProfiles());
after(() => world.stop());

async function alone() {
  const ada = await newUser(world, root);
  await createBoard(ada);
  return ada.page;
}

test('an edit that a listener makes just before a merge is sent', async () => {
  const [ada, bo] = await pair(world, root);
  for (const event of ['beforeAllTransactions', 'beforeTransaction'] as const) {
    await bo.page.evaluate((event) => provider.doc.once(event, () => map.set('flushed', event)), event);
    await save(ada.page, 'merged', event);
    await becomes(bo.page, () => map.get('merged'), event);
    const exported = await bo.page.evaluate(async () => {
      const copy = new lib.Y.Doc();
      await provider.whenSaved();
      lib.Y.applyUpdate(copy, await provider.board.export());
      return copy.getMap('board').get('flushed');
    });
    assert.equal(exported, event);
  }
});

test('neither a cached copy nor a restore makes Yjs delete formats', async () => {
  const origins = await (
    await alone()
  ).evaluate(async () => {
    const [one, other, text] = [new lib.Y.Doc(), new lib.Y.Doc(), provider.doc.getText()];
    one.getText().insert(0, 'draft plan');
    lib.Y.applyUpdate(other, lib.Y.encodeStateAsUpdate(one));
    for (const doc of [one, other]) doc.getText().format(0, 5, { bold: true });
    const cached = lib.Y.mergeUpdates([one, other].map((doc) => lib.Y.encodeStateAsUpdate(doc)));
    const origins: unknown[] = [];
    provider.doc.on('update', (_, origin) => origins.push(origin));
    lib.Y.applyUpdate(provider.doc, cached, 'cache');
    const version = await provider.board.saveVersion('Bold');
    provider.doc.transact(() => text.delete(0, text.length), 'editor');
    await provider.restoreVersion(version, 'restore');
    return origins;
  });
  assert.deepEqual(origins, ['cache', 'editor', 'restore']);
});

test('the author of half a surrogate pair is told, and sees what members see', async () => {
  const outcome = await (
    await alone()
  ).evaluate(async () => {
    const [text, copy, errors] = [provider.doc.getText(), new lib.Y.Doc(), [] as Error[]];
    provider.on('error', (error) => errors.push(error));
    const type = () => '😀'.split('').forEach((half) => text.insert(text.length, half));
    provider.doc.transact(type);
    type();
    lib.Y.applyUpdate(copy, await provider.board.export());
    return [text.toJSON(), copy.getText().toJSON(), errors.length];
  });
  assert.deepEqual(outcome, ['😀\ufffd\ufffd', '😀\ufffd\ufffd', 2]);
});

test('a subdocument stays synced when it is reloaded, and when its provider is replaced', async () => {
  const page = await alone();
  await page.evaluate(async () => {
    const doc = new lib.Y.Doc();
    doc.on('subdocs', ({ added }) =>
      added.forEach((inner) => doc.isDestroyed || inner.getArray().push([crypto.randomUUID()])),
    );
    const provide = () => new lib.TessellateProvider(client, provider.board.id, doc, { subdocs: true });
    const [first, pages] = [provide(), doc.getMap<Y.Doc>()];
    pages.set('page', new lib.Y.Doc({ guid: 'page' }));
    await first.whenSaved();
    pages.get('page')?.destroy();
    await first.whenSaved();
    lib.variables.provider = provide();
    first.destroy();
    new lib.TessellateProvider(client, `${provider.board.id}/page`, new lib.Y.Doc()).doc.getArray().push([1]);
  });
  await becomes(page, () => provider.doc.getMap<Y.Doc>().get('page')?.getArray().length, 3);
});

test('whenSaved() resolves after a saved document with a subdocument has been destroyed', async () => {
  const torn = (await alone()).evaluate(async () => {
    map.set('page', new lib.Y.Doc());
    await provider.whenSaved();
    provider.destroy();
    provider.doc.destroy();
    await provider.whenSaved();
  });
  await assert.doesNotReject(torn);
});

test('after a removal no provider is writable, and one with a late edit is reset on return as a viewer', async () => {
  const [ada, bo] = await pair(world, root);
  const idle = await bo.page.evaluateHandle(async () => {
    const idle = new lib.TessellateProvider(client, provider.board.id, new lib.Y.Doc());
    await new Promise((resolve) => idle.once('synced', resolve));
    idle.disconnect();
    return idle;
  });
  await ada.page.evaluate((id) => provider.board.remove(id), bo.id);
  await becomes(bo.page, () => [provider.access, provider.writable], ['removed', false]);
  await bo.page.evaluate(() => void map.set('late', 'keystroke'));
  await becomes(bo.page, () => provider.saveState, 'refused');
  const wasWritable = await idle.evaluate(({ writable }) => writable);
  await bo.page.evaluate(() =>
    provider.once('reset', () => (provider.destroy(), lib.open(provider.board.id))),
  );
  await ada.page.evaluate((id) => provider.board.add([id], 'viewer'), bo.id);
  await save(ada.page, 'goal', 'May');
  await becomes(bo.page, () => map.get('goal'), 'May');
  assert.deepEqual([wasWritable, await bo.page.evaluate(() => map.has('late'))], [false, false]);
});

test('an export that outlasts an outage does not make the provider synced ahead of its board', async () => {
  const [ada, bo] = await pair(world, root);
  bo.line.hang();
  await bo.page.evaluate(() => Promise.race([provider.board.export(), provider.board.members()]));
  bo.line.cut();
  await becomes(bo.page, () => provider.synced, false);
  await save(ada.page, 'goal', randomBytes(100_000).toString('base64'));
  await bo.page.evaluate(() => provider.once('synced', () => map.set('had it', map.has('goal'))));
  bo.line.kbitPerS = 1000;
  bo.line.mend();
  await becomes(bo.page, () => provider.synced, true);
  assert.equal(await bo.page.evaluate(() => map.get('had it')), true);
});
