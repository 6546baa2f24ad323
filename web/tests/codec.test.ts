// The package's quicker reader and writer must agree with Yjs's own.

import assert from 'node:assert/strict';
import { test } from 'node:test';

import * as prng from 'lib0/prng';
import * as Y from 'yjs';

import { encodeState } from '../client/src/codec.js';
import { applyUpdate } from '../client/src/waiting-updates.js';

const random = prng.create(1);

function randomText(): string {
  const letters = prng.oneOf(random, [
    ['a', 'b'],
    ['x', 'é', 'Ã', '©', '\0', '😀'],
  ]);
  return Array.from({ length: prng.oneOf(random, [0, 1, 2, 3, 24, 25, 200]) }, () =>
    prng.oneOf(random, letters),
  ).join('');
}

function randomValue(depth: number): unknown {
  const several = () =>
    Array.from({ length: depth > 0 ? prng.int32(random, 0, 4) : 0 }, () => randomValue(depth - 1));
  return prng.oneOf<() => unknown>(random, [
    randomText,
    several,
    () => Object.fromEntries(several().map((value) => [randomText(), value])),
    () =>
      prng.oneOf(random, [
        null,
        undefined,
        true,
        0,
        -7,
        2 ** 40,
        0.5,
        Math.PI,
        NaN,
        -Infinity,
        5e-324,
        9n,
        new Uint8Array([1, 2]),
      ]),
  ])();
}

/** One update for each of `count` edits, in order. */
function history(count: number): { doc: Y.Doc; updates: Uint8Array[] } {
  const [doc, updates] = [new Y.Doc(), [] as Uint8Array[]];
  doc.clientID = 1;
  doc.on('update', (update) => updates.push(update));
  for (let edit = 0; edit < count; edit++) doc.getMap().set(String(edit % 500), [randomValue(3)]);
  return { doc, updates };
}

test('documents are read and written byte for byte as Yjs does', () => {
  const { doc, updates } = history(3000);
  const [stepwise, merged] = [new Y.Doc(), new Y.Doc()];
  for (const update of updates) applyUpdate(stepwise, update);
  applyUpdate(merged, Y.mergeUpdates(updates));
  for (const copy of [stepwise, merged]) {
    assert.deepEqual(copy.getMap().toJSON(), doc.getMap().toJSON());
    assert.deepEqual(encodeState(copy), Y.encodeStateAsUpdate(copy));
  }
});

test('an update that comes before those it builds on keeps its values', () => {
  const [updates, writers] = [[] as Uint8Array[], [new Y.Doc(), new Y.Doc()]];
  for (let edit = 0; edit < 40; edit++) {
    const doc = prng.oneOf(random, writers);
    for (const update of updates) Y.applyUpdate(doc, update);
    doc.once('update', (update) => updates.push(update));
    doc.getText().insert(doc.getText().length, 'x', { title: `${edit}${'😀'.slice(0, 1)}` });
  }
  const [inOrder, shuffled] = [new Y.Doc(), new Y.Doc()];
  for (const update of updates) Y.applyUpdate(inOrder, update);
  while (updates.length)
    applyUpdate(shuffled, updates.splice(prng.int32(random, 0, updates.length - 1), 1)[0] as Uint8Array);
  assert.equal(shuffled.getText().length, 40);
  assert.deepEqual(shuffled.getText().toDelta(), inOrder.getText().toDelta());
});

test("what another provider has left waiting goes in with the board's update", () => {
  const [first, second] = history(2).updates as [Uint8Array, Uint8Array];
  const doc = new Y.Doc();
  Y.applyUpdate(doc, second);
  applyUpdate(doc, first);
  assert.equal(doc.getMap().size, 2);
});

test('merged updates of several authors, with gaps, never wait for each other', () => {
  for (let round = 0; round < 500; round++) {
    const authors = [0, 1, 2, 0].map((relay) => ({ doc: new Y.Doc(), relay }));
    const logs: Uint8Array[][] = [[], [], []];
    for (let edit = 0; edit < 80; edit++) {
      const author = prng.oneOf(random, authors);
      let update: Uint8Array = new Uint8Array();
      author.doc.once('update', (made) => (update = made));
      author.doc.getMap().set(prng.oneOf(random, ['shared', `${edit}`, `${edit}`, `${edit}`]), edit);
      for (const { doc } of authors) Y.applyUpdate(doc, update);
      if (prng.int32(random, 0, 7) === 0) author.relay = prng.int32(random, 0, 2);
      const log = logs[author.relay] as Uint8Array[];
      log.push(Y.mergeUpdates([...(prng.int32(random, 0, 7) ? log.splice(-1) : []), update]));
    }
    const reader = new Y.Doc();
    for (const update of logs.flat()) applyUpdate(reader, update);
    assert.deepEqual(reader.getMap().toJSON(), authors[0]?.doc.getMap().toJSON());
  }
});

test('a waiting update goes in when another provider brings what it builds on', async () => {
  const [first, second] = history(2).updates as [Uint8Array, Uint8Array];
  const doc = new Y.Doc();
  applyUpdate(doc, second, 'board');
  Y.applyUpdate(doc, first, 'another');
  await Promise.resolve();
  assert.equal(doc.getMap().size, 2);
});
