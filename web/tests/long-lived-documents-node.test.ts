// Yjs counts all that a document has ever inserted, and members take no count past 2^31.

import assert from 'node:assert/strict';
import { after, test } from 'node:test';

import { TessellateProvider } from 'tessellate-sync';
import * as Y from 'yjs';

import { startLoneClient } from './support/lone-client.js';

const { client, stop } = await startLoneClient();
after(stop);

/** Leaves the document as if it had typed and deleted so many letters. */
function age(doc: Y.Doc, letters: number): void {
  doc.transact((transaction) => {
    const next = Y.createID(doc.clientID, Y.getState(doc.store, doc.clientID));
    new Y.GC(next, letters).integrate(transaction, 0);
  });
}

function documentOf(...updates: Uint8Array[]): Y.Doc {
  const doc = new Y.Doc();
  for (const update of updates) Y.applyUpdate(doc, update);
  return doc;
}

test('a document that has typed ten billion letters goes on saving, and keeps its cursor', async () => {
  const doc = new Y.Doc();
  age(doc, 2 ** 31 - 2);
  const provider = new TessellateProvider(client, await client.createBoard(), doc);
  provider.awareness.setLocalState({ name: 'Bot' });
  for (let report = 1; report <= 10; report++) {
    age(doc, 1e9);
    doc.getMap().set('report', report);
    await provider.whenSaved();
  }
  assert.deepEqual([...provider.awareness.getStates()], [[doc.clientID, { name: 'Bot' }]]);
  assert.equal(
    documentOf(await provider.board.export())
      .getMap()
      .get('report'),
    10,
  );
});

test('so does a subdocument', async () => {
  const [doc, inner] = [new Y.Doc(), new Y.Doc()];
  const provider = new TessellateProvider(client, await client.createBoard(), doc, { subdocs: true });
  doc.getMap().set('inner', inner);
  await provider.whenSaved();
  for (let report = 1; report <= 4; report++) {
    age(inner, 1e9);
    inner.getMap().set('report', report);
    await provider.whenSaved();
  }
});

test('edits that are refused for their clock stay on the device, and are in the export', async () => {
  const [board, doc] = [await client.createBoard(), new Y.Doc()];
  const provider = new TessellateProvider(client, board, doc);
  provider.on('error', () => undefined);
  doc.getText().insert(0, 'saved');
  await provider.whenSaved();
  doc.transact(() => {
    age(doc, 2 ** 31);
    doc.getText().insert(5, ', refused');
  });
  doc.getText().insert(14, ', and built on that');
  await assert.rejects(provider.whenSaved(), { code: 'refused-work' });
  provider.destroy();

  const next = new TessellateProvider(client, board, new Y.Doc());
  await new Promise((resolve) => next.once('synced', resolve));
  await assert.rejects(next.whenSaved(), { code: 'refused-work' });
  assert.equal(
    documentOf(await next.board.export())
      .getText()
      .toJSON(),
    doc.getText().toJSON(),
  );
});

test('an edit under ids that the board has used otherwise can be taken out', async () => {
  const [board, first] = [await client.createBoard(), new Y.Doc()];
  first.getText().insert(0, 'first');
  await new TessellateProvider(client, board, first).whenSaved();
  const twin = Object.assign(new Y.Doc(), { clientID: first.clientID });
  twin.getText().insert(0, 'second');
  const provider = new TessellateProvider(client, board, twin);
  provider.on('error', () => undefined);
  await assert.rejects(provider.whenSaved(), { code: 'refused-work' });
  assert.equal(
    documentOf(...(await provider.board.refusedEdits()))
      .getText()
      .toJSON(),
    'second',
  );
});
