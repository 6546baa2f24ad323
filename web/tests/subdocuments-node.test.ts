// A document's subdocuments are saved by each of its providers, whatever has become of the others.

import assert from 'node:assert/strict';
import { after, test } from 'node:test';
import { setImmediate as nextTask } from 'node:timers/promises';

import { type Tessellate, TessellateProvider } from 'tessellate-sync';
import * as Y from 'yjs';

import { startLoneClient } from './support/lone-client.js';

const { client, openAnother, stop } = await startLoneClient();
after(stop);

async function withPage(owner: Tessellate) {
  const [doc, page, note] = [new Y.Doc(), new Y.Doc({ guid: 'page' }), new Y.Doc({ guid: 'note' })];
  const first = new TessellateProvider(owner, await owner.createBoard(), doc, { subdocs: true });
  doc.getMap().set('page', page);
  page.getMap().set('note', note);
  const type = (words: string) => [page, note].forEach((it) => it.getText('text').insert(0, words));
  type('first');
  await first.whenSaved();
  return { doc, first, type };
}

async function assertSaves(provider: TessellateProvider, type: (words: string) => void): Promise<void> {
  type('second ');
  await provider.whenSaved();
  for (const guid of ['page', 'note']) {
    const copy = new Y.Doc();
    Y.applyUpdate(copy, await client.board(`${provider.board.id}/${guid}`).export());
    assert.equal(copy.getText('text').toJSON(), 'second first');
  }
}

test('after the first provider’s client has closed', async () => {
  const earlier = await openAnother();
  const { doc, type } = await withPage(earlier);
  await earlier.close();
  await assertSaves(new TessellateProvider(client, await client.createBoard(), doc, { subdocs: true }), type);
});

test('beside a provider for another group', async () => {
  const { doc, first, type } = await withPage(client);
  await assertSaves(new TessellateProvider(client, await client.createBoard(), doc, { subdocs: true }), type);
  await assertSaves(first, () => {});
});

for (const isConnected of [true, false]) {
  test(`beside a ${isConnected ? '' : 'dis'}connected provider for the same board`, async () => {
    const { doc, first, type } = await withPage(client);
    if (!isConnected) first.disconnect();
    await assertSaves(new TessellateProvider(client, first.board.id, doc, { subdocs: true }), type);
    first.connect();
    await first.whenSaved();
  });
}

test('a provider that syncs no subdocuments does not count on those of a closed client', async () => {
  const earlier = await openAnother();
  const { doc } = await withPage(earlier);
  await earlier.close();
  const second = new TessellateProvider(client, await client.createBoard(), doc);
  await assert.rejects(second.whenSaved(), { code: 'refused-work' });
  second.destroy();
});

test('nor on those that a closed client’s provider would make', async () => {
  const [earlier, doc] = [await openAnother(), new Y.Doc()];
  await new TessellateProvider(earlier, await earlier.createBoard(), doc, { subdocs: true }).whenSaved();
  await earlier.close();
  const second = new TessellateProvider(client, await client.createBoard(), doc);
  doc.getMap<Y.Doc>().set('page', new Y.Doc()).getText().insert(0, 'words');
  await nextTask();
  await assert.rejects(second.whenSaved(), { code: 'refused-work' });
  second.destroy();
});

test('a subdocument with a private board stays out of the group after its client has closed', async () => {
  const [owner, doc, page] = [await openAnother(), new Y.Doc(), new Y.Doc({ guid: 'page' })];
  const [shared, own] = [await client.createBoard(), await owner.createBoard()];
  const outer = new TessellateProvider(client, shared, doc, { subdocs: true });
  doc.getMap().set('page', page);
  await new TessellateProvider(owner, own, page).whenSaved();
  await owner.close();
  page.getText().insert(0, 'private');
  await assert.rejects(outer.whenSaved(), { code: 'refused-work' });
  assert.equal(outer.providerOf(page), undefined);
  outer.destroy();
});

test('a subdocument stays synced when the first of two providers ends', async () => {
  const { doc, first } = await withPage(client);
  const page = doc.getMap().get('page') as Y.Doc;
  await page.whenSynced;
  const second = new TessellateProvider(client, first.board.id, doc, { subdocs: true });
  await new Promise((resolve) => second.providerOf(page)?.once('synced', resolve));
  first.destroy();
  assert.ok(page.isSynced);
  second.destroy();
  assert.ok(!page.isSynced);
});

/** The page's own provider has saved it, and is gone. */
async function withPageOn(choose: (shared: string) => Promise<string> | string) {
  const [doc, page, note] = [new Y.Doc(), new Y.Doc({ guid: 'page' }), new Y.Doc({ guid: 'note' })];
  const shared = await client.createBoard();
  const [own, errors] = [await choose(shared), [] as Error[]];
  const outer = new TessellateProvider(client, shared, doc, { subdocs: true });
  outer.on('error', (error) => errors.push(error));
  doc.getMap().set('page', page);
  const inner = new TessellateProvider(client, own, page, { subdocs: true });
  page.getMap('notes').set('note', note);
  await inner.whenSaved();
  inner.destroy();
  await outer.whenSaved();
  return { doc, page, note, outer, own, errors };
}

async function wordsOn(board: string): Promise<string> {
  const copy = new Y.Doc();
  Y.applyUpdate(copy, await client.board(board).export());
  return copy.getText().toJSON();
}

test('a subdocument with a private board stays out of the group after its provider is destroyed', async () => {
  for (const isInner of [false, true]) {
    const { page, note, outer, own, errors } = await withPageOn(() => client.createBoard());
    const edited = isInner ? note : page;
    edited.getText().insert(0, 'private');
    assert.ok(!outer.providerOf(edited), 'the group’s provider has taken it over');
    await assert.rejects(outer.whenSaved(), { code: 'refused-work' });
    assert.match(String(errors), /has edits and no provider/);

    await new TessellateProvider(client, own, page, { subdocs: true }).whenSaved();
    await outer.whenSaved();
    assert.equal(await wordsOn(isInner ? `${own}/note` : own), 'private');
  }
});

test('so it does under a new outer provider, and once it has been unloaded', async () => {
  const { doc, page, outer } = await withPageOn(() => client.createBoard());
  outer.destroy();
  const next = new TessellateProvider(client, outer.board.id, doc, { subdocs: true });
  assert.ok(!next.providerOf(page));
  page.destroy();
  await next.whenSaved();
  const again = doc.getMap().get('page') as Y.Doc;
  again.load();
  again.getText().insert(0, 'private');
  assert.ok(!next.providerOf(again));
  assert.equal(next.saveState, 'refused');
  next.destroy();
});

test('one whose own provider was for the board that its guid names is taken over', async () => {
  const { page, outer, own } = await withPageOn((shared) => `${shared}/page`);
  page.getText().insert(0, 'shared');
  await outer.whenSaved();
  assert.equal(await wordsOn(own), 'shared');
});

test('a private subdocument stays out of the group if its provider ends with edits under way', async () => {
  for (const isConnected of [true, false]) {
    const { page, note, outer, own } = await withPageOn(() => client.createBoard());
    const inner = new TessellateProvider(client, own, page, { subdocs: true });
    await inner.whenSaved();
    if (!isConnected) inner.disconnect();
    for (const edited of [page, note]) edited.getText().insert(0, 'private');
    inner.destroy();
    assert.deepEqual([outer.providerOf(page), outer.providerOf(note)], [undefined, undefined]);
    assert.equal(outer.saveState === 'refused', !isConnected);
    outer.destroy();
  }
});

test('no provider calls a subdocument’s edit saved that a destroyed one has not sent', async () => {
  for (const isLater of [true, false]) {
    const { doc, first, type } = await withPage(client);
    const plain = new TessellateProvider(client, first.board.id, doc);
    if (isLater) first.destroy();
    else first.disconnect();
    type('unsent');
    first.destroy();
    await assert.rejects(first.whenSaved(), { code: 'unsaved' });
    await assert.rejects(plain.whenSaved(), { code: 'refused-work' });
    plain.destroy();
  }
});

test('a private subdocument that was unloaded stays out of the group under the next outer provider', async () => {
  const { doc, page, outer } = await withPageOn(() => client.createBoard());
  page.destroy();
  outer.destroy();
  const next = new TessellateProvider(client, outer.board.id, doc, { subdocs: true });
  const again = doc.getMap().get('page') as Y.Doc;
  again.getText('text').insert(0, 'private');
  assert.ok(!next.providerOf(again));
  next.destroy();
});

test('nor is one taken over that the app keeps on another board of the group', async () => {
  const { page, outer } = await withPageOn((shared) => `${shared}/other`);
  page.getText('text').insert(0, 'elsewhere');
  await assert.rejects(outer.whenSaved(), { code: 'refused-work' });
  outer.destroy();
});

for (const isClosed of [false, true])
  test(`a saved private subdocument is not refused once its ${isClosed ? 'client has closed' : 'provider is gone'}, until it is edited`, async () => {
    for (const isEdited of [false, true]) {
      const [owner, doc, page, note] = [
        isClosed ? await openAnother() : client,
        new Y.Doc(),
        new Y.Doc(),
        new Y.Doc(),
      ];
      doc.getMap().set('page', page);
      page.getMap().set('note', note);
      note.getText().insert(0, 'saved');
      const own = new TessellateProvider(owner, await owner.createBoard(), page, { subdocs: true });
      await own.whenSaved();
      if (isClosed) await owner.close();
      else own.destroy();
      if (isEdited) note.getText().insert(0, 'not ');
      own.destroy();
      for (const subdocs of [false, true]) {
        const outer = new TessellateProvider(client, await client.createBoard(), doc, { subdocs });
        await (isEdited ? assert.rejects(outer.whenSaved(), { code: 'refused-work' }) : outer.whenSaved());
        outer.destroy();
      }
    }
  });

test('the app hears of edits that go with a subdocument which it unloads', async () => {
  const { page, errors } = await withPageOn(() => client.createBoard());
  page.getText('text').insert(0, 'lost');
  page.destroy();
  await nextTask();
  assert.match(String(errors), /has edits and no provider/);
});

for (const isOfSameGroup of [true, false])
  test(`a saved document that is inserted is ${isOfSameGroup ? 'saved again in its group' : 'refused in another group'}`, async () => {
    const [shared, doc, draft] = [await client.createBoard(), new Y.Doc(), new Y.Doc()];
    const outer = new TessellateProvider(client, shared, doc, { subdocs: true });
    outer.on('error', () => undefined);
    const own = new TessellateProvider(
      client,
      isOfSameGroup ? `${shared}/draft` : await client.createBoard(),
      draft,
    );
    draft.getText().insert(0, 'draft');
    await own.whenSaved();
    own.destroy();
    doc.getMap().set('page', draft);
    if (isOfSameGroup) {
      await outer.whenSaved();
      assert.equal(await wordsOn(`${shared}/${draft.guid}`), 'draft');
    } else await assert.rejects(outer.whenSaved(), { code: 'refused-work' });
    outer.destroy();
  });

test(
  'a subdocument gets others’ edits once its own provider is gone',
  { todo: 'a known issue' },
  async () => {
    const { page, outer } = await withPageOn((shared) => `${shared}/page`);
    const provider = outer.providerOf(page);
    outer.destroy();
    assert.ok(provider);
  },
);

test(
  'a private subdocument that was unloaded before any outer provider stays out of the group',
  { todo: 'a known issue' },
  async () => {
    const [doc, page] = [new Y.Doc(), new Y.Doc()];
    doc.getMap().set('page', page);
    new TessellateProvider(client, await client.createBoard(), page).destroy();
    page.destroy();
    const outer = new TessellateProvider(client, await client.createBoard(), doc, { subdocs: true });
    outer.on('error', () => undefined);
    const again = doc.getMap().get('page') as Y.Doc;
    again.getText('text').insert(0, 'private');
    const provider = outer.providerOf(again);
    outer.destroy();
    assert.ok(!provider);
  },
);
