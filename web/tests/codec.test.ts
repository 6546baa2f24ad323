// The package's quicker reader and writer must agree with Yjs's own, on good input and bad.

import assert from 'node:assert/strict';
import { test } from 'node:test';

import * as prng from 'lib0/prng';
import * as Y from 'yjs';

import { applyUpdate, encodeState, outlineUpdate } from '../client/src/codec.js';
import { Replica, mergeUpdates } from '../client/src/worker/replica.js';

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
      prng.oneOf(random, [null, undefined, true, 0, -7, 2 ** 40, 0.5, Math.PI, 9n, new Uint8Array([1, 2])]),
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
  applyUpdate(merged, mergeUpdates(updates));
  for (const copy of [stepwise, merged]) {
    assert.deepEqual(copy.getMap().toJSON(), doc.getMap().toJSON());
    assert.deepEqual(encodeState(copy), Y.encodeStateAsUpdate(copy));
  }
  const ids = ({ structs }: { structs: { id: Y.ID }[] }) => structs.map(({ id }) => id);
  assert.deepEqual(ids(outlineUpdate(encodeState(doc))), ids(Y.decodeUpdate(encodeState(doc))));
});

test('an update that is cut short changes nothing and reaches no page', () => {
  const update = encodeState(history(20).doc);
  const replica = new Replica(() => assert.fail('it was passed on'));
  for (let length = 0; length < update.length; length++) {
    assert.throws(
      () => replica.apply(update.slice(0, length)),
      (error) => !(error instanceof assert.AssertionError),
    );
  }
  assert.equal(replica.doc.store.clients.size, 0);
});

test('a replica knows which update it is waiting for, and keeps what waits', () => {
  const [first, second, third] = history(3).updates as [Uint8Array, Uint8Array, Uint8Array];
  const replica = new Replica(() => undefined);
  replica.apply(third);
  assert.ok(replica.isMissingDependencies());
  assert.deepEqual(
    [first, second].map((update) => replica.suppliesMissing(update)),
    [true, false],
  );

  const page = new Y.Doc();
  for (const update of [encodeState(replica.doc), first, second]) Y.applyUpdate(page, update);
  assert.equal(page.getMap().size, 3);

  for (const update of [first, second]) replica.apply(update);
  assert.ok(!replica.isMissingDependencies());
  assert.deepEqual(
    [
      [first, second, third],
      [first, second],
    ].map((updates) => replica.isRebuiltBy(updates)),
    [true, false],
  );
});
