// The device keeps the edits that no update can carry to the board.

import assert from 'node:assert/strict';
import { after, test } from 'node:test';

import { TessellateProvider } from 'tessellate-sync';
import * as Y from 'yjs';

import { startLoneClient } from './support/lone-client.js';

const { client, stop } = await startLoneClient();
after(stop);

function documentOf(...updates: Uint8Array[]): Y.Doc {
  const doc = new Y.Doc();
  for (const update of updates) Y.applyUpdate(doc, update);
  return doc;
}

async function savedProvider(): Promise<TessellateProvider> {
  const provider = new TessellateProvider(client, await client.createBoard(), new Y.Doc());
  provider.on('error', () => undefined);
  provider.doc.getText().insert(0, 'saved');
  await provider.whenSaved();
  return provider;
}

const nextTask = () => new Promise((resolve) => setTimeout(resolve));

for (const [name, color] of Object.entries({ undefined, 'a BigInt': 1n })) {
  test(`text with ${name} for an attribute is exported, and so are the edits after it`, async () => {
    const provider = await savedProvider();
    const { board, doc } = provider;
    assert.throws(() => doc.getText().insert(5, ', refused', { color }));
    await nextTask();
    doc.getText('notes').insert(0, 'later');
    await assert.rejects(provider.whenSaved(), { code: 'refused-work' });
    provider.destroy();

    const exported = documentOf(await board.export());
    assert.deepEqual(
      [exported.getText().toJSON(), exported.getText('notes').toJSON()],
      ['saved, refused', 'later'],
    );
    assert.equal((await board.refusedEdits()).length, 1);
    await board.discardRefused();
    assert.equal(
      documentOf(await board.export())
        .getText()
        .toJSON(),
      'saved',
    );
  });
}

test('a subdocument without a provider is kept once, and apart from the export', async () => {
  const provider = await savedProvider();
  const { board, doc } = provider;
  const inner = doc.getMap('pages').set('first', new Y.Doc());
  for (const word of ['text', 'inner ']) {
    inner.getText().insert(0, word);
    await nextTask();
  }
  inner.destroy();
  provider.destroy();

  const refused = await board.refusedEdits();
  assert.deepEqual(
    refused.map((update) => documentOf(update).getText().toJSON()),
    ['inner text'],
  );
  assert.equal(
    documentOf(await board.export())
      .getText()
      .toJSON(),
    'saved',
  );
  assert.equal((await board.refusedEdits()).length, 1, 'a sync has not ended the refusal');
  await board.discardRefused();
  assert.deepEqual(await board.refusedEdits(), []);
});

test('it is refused no more once it has a provider', async () => {
  const provider = await savedProvider();
  const inner = provider.doc.getMap('pages').set('first', new Y.Doc());
  inner.getText().insert(0, 'text');
  await nextTask();
  assert.equal((await provider.board.refusedEdits()).length, 1);
  const own = new TessellateProvider(client, await client.createBoard(), inner);
  await Promise.all([own.whenSaved(), provider.whenSaved()]);
  assert.deepEqual(await provider.board.refusedEdits(), []);
});
