// Documents that differ from their own updates, or whose id could lose to a restore's.

import assert from 'node:assert/strict';
import { after, test } from 'node:test';

import { TessellateProvider } from 'tessellate-sync';
import { Awareness } from 'y-protocols/awareness';
import * as Y from 'yjs';

import { startLoneClient } from './support/lone-client.js';

const { client, stop } = await startLoneClient();
after(stop);

const HALF = '😀'.slice(1);

const whenSynced = (provider: TessellateProvider) =>
  new Promise((resolve) => provider.once('synced', resolve));

test('a root whose name has half an emoji looks the same to its author', async () => {
  for (const isEarly of [false, true]) {
    const [board, doc, copy] = [await client.createBoard(), new Y.Doc(), new Y.Doc()];
    if (isEarly) doc.getMap(HALF).set('early', 1);
    const provider = new TessellateProvider(client, board, doc);
    doc.getMap(HALF).set('key', 'value');
    await provider.whenSaved();
    Y.applyUpdate(copy, await provider.board.export());
    assert.deepEqual([...copy.share.keys()], [...doc.share.keys()]);

    for (const isCached of [false, true]) {
      const next = new Y.Doc();
      if (isCached) Y.applyUpdate(next, Y.encodeStateAsUpdate(doc));
      const root = next.getMap(HALF);
      const reopened = new TessellateProvider(client, board, next);
      await whenSynced(reopened);
      assert.deepEqual(root.toJSON(), doc.getMap(HALF).toJSON());
      root.set('key', isCached);
      await reopened.whenSaved();
      assert.equal(doc.getMap(HALF).get('key'), isCached);
    }
  }
});

const withLowId = () => Object.assign(new Y.Doc(), { clientID: 2 });

test('a value outlasts a restore that it crosses, whichever id Yjs has drawn', async () => {
  const board = await client.createBoard();
  const [ann, bob] = [new Y.Doc(), withLowId()].map((doc) => new TessellateProvider(client, board, doc));
  assert.ok(ann && bob);
  ann.doc.getMap().set('key', 'old');
  await ann.whenSaved();
  const version = await ann.board.saveVersion('Old');
  ann.doc.getMap().set('key', 'kept');
  await ann.whenSaved();
  bob.disconnect();
  assert.equal(bob.doc.getMap().get('key'), 'kept');
  bob.doc.getMap().set('key', 'late');
  await ann.restoreVersion(version);
  bob.connect();
  await Promise.all([ann.whenSaved(), bob.whenSaved()]);
  assert.deepEqual([ann.doc.getMap().get('key'), bob.doc.getMap().get('key')], ['late', 'late']);
});

test('the awareness and the earlier edits of a document follow it to a new id', async () => {
  const [board, doc, copy] = [await client.createBoard(), withLowId(), new Y.Doc()];
  const awareness = new Awareness(doc);
  awareness.setLocalState({ name: 'Bob' });
  doc.getText().insert(0, `a${HALF}`);
  await new TessellateProvider(client, board, doc, { awareness }).whenSaved();
  const states = [...awareness.getStates()];
  awareness.destroy();
  assert.deepEqual(states, [[doc.clientID, { name: 'Bob' }]]);
  Y.applyUpdate(copy, await client.board(board).export());
  assert.equal(doc.getText().toJSON(), copy.getText().toJSON());
});

test(
  'a copy of a document with a value that was altered in place is saved',
  { todo: 'a known issue' },
  async () => {
    const [first, copy] = [
      new TessellateProvider(client, await client.createBoard(), new Y.Doc()),
      new Y.Doc(),
    ];
    const point = { x: 1 };
    first.doc.getMap().set('point', point);
    await first.whenSaved();
    first.destroy();
    point.x = 2;
    Y.applyUpdate(copy, Y.encodeStateAsUpdate(first.doc));
    copy.getMap().set('later', 'edit');
    await assert.doesNotReject(new TessellateProvider(client, first.board.id, copy).whenSaved());
  },
);

test(
  'the author of a crafted update sees the order that members see',
  { todo: 'a known issue' },
  async () => {
    const [provider, copy] = [
      new TessellateProvider(client, await client.createBoard(), new Y.Doc()),
      new Y.Doc(),
    ];
    // After "ab", two letters that each name the start of the text and "b" as their neighbours.
    for (const update of [
      [1, 1, 1, 0, 4, 1, 0, 1, 97, 0],
      [1, 1, 4, 0, 132, 1, 0, 1, 98, 0],
      [1, 1, 8, 0, 68, 4, 0, 1, 99, 0],
      [1, 1, 9, 0, 68, 4, 0, 1, 100, 0],
    ])
      Y.applyUpdate(provider.doc, Uint8Array.from(update));
    await provider.whenSaved();
    Y.applyUpdate(copy, await provider.board.export());
    assert.equal(provider.doc.getText().toJSON(), copy.getText().toJSON());
  },
);

test(
  'two roots that differ only in half an emoji look the same to their author',
  { todo: 'a known issue' },
  async () => {
    const [doc, copy] = [new Y.Doc(), new Y.Doc()];
    for (const half of '😀'.split('')) doc.getMap(half).set(String(half.charCodeAt(0)), 'value');
    const provider = new TessellateProvider(client, await client.createBoard(), doc);
    await provider.whenSaved();
    Y.applyUpdate(copy, await provider.board.export());
    assert.deepEqual([...copy.share.keys()], [...doc.share.keys()]);
  },
);
