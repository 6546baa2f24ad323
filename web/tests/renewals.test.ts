// Each guest makes the writers renew the snapshot, which drops what they have deleted. They then undo some of that.
// HISTORIES=1000..2000 chooses the seeds.

import assert from 'node:assert/strict';
import { after, test } from 'node:test';

import { buildHarness } from './support/harness.js';
import { scriptsIn } from './support/scripts.js';
import { World } from './support/world.js';

const [first = 0, end = 0] = (process.env.HISTORIES ?? '0..2').split('..').map(Number);
const world = await World.start();
const { output } = scriptsIn(await buildHarness(world), world.cluster.federation);
after(() => world.stop());

const HISTORY = `
  import assert from 'node:assert/strict';
  import { setTimeout as sleep } from 'node:timers/promises';
  import { isDeepStrictEqual } from 'node:util';
  import * as prng from 'lib0/prng';

  const random = prng.create(seed + 1);
  const upTo = (most) => prng.int32(random, 0, most);
  const user = async (name) => {
    const client = await open(name + seed);
    return (await client.published(), client);
  };
  const rootsOf = (doc) => [doc.getMap('map'), doc.getArray('array'), doc.getText('text'), doc.getXmlFragment('xml')];
  const partsOf = (type) => (type instanceof Y.Map ? [...type.values()] : type instanceof Y.Text ? [] : type.toArray());
  const typesIn = (type) => [type, ...partsOf(type).filter((part) => part instanceof Y.AbstractType).flatMap(typesIn)];
  const shown = (value) =>
    value instanceof Y.Doc ? value.guid
    : value instanceof Y.Text ? value.toDelta()
    : value instanceof Y.Map ? Object.fromEntries([...value].map(([key, part]) => [key, shown(part)]))
    : value instanceof Y.AbstractType ? [value.getAttributes?.(), value.toArray().map(shown)]
    : value instanceof Uint8Array ? [...value] : value;
  const values = [
    () => new Y.Map([['a', 1]]), () => Y.Array.from([1, 2]), () => new Y.Text('words'), () => new Y.Doc(),
    () => ({ deep: [prng.real53(random), null] }), () => prng.uint8Array(random, 5), () => 'é'.repeat(upTo(9) ** 5),
  ];
  const value = () => prng.oneOf(random, values)();

  function edit(doc) {
    const type = prng.oneOf(random, typesIn(prng.oneOf(random, rootsOf(doc))));
    if (type instanceof Y.Map) return upTo(3) ? type.set('k' + upTo(3), value()) : type.delete('k' + upTo(3));
    const at = upTo(type.length);
    const span = Math.min(type.length - at, 1 + upTo(3));
    if (span && !upTo(2)) type.delete(at, span);
    else if (type instanceof Y.Array) type.insert(at, [value()]);
    else if (type instanceof Y.XmlElement && !upTo(2)) type.setAttribute('k' + upTo(1), 'v' + upTo(9));
    else if (type instanceof Y.XmlFragment) type.insert(at, [upTo(1) ? new Y.XmlElement('p') : new Y.XmlText('xml')]);
    else if (span && !upTo(2)) type.format(at, span, { bold: upTo(1) ? true : null });
    else if (!upTo(5)) type.insertEmbed(at, { image: upTo(9) });
    else type.insert(at, prng.word(random, 1, 5), upTo(1) ? { colour: upTo(2) } : undefined);
  }

  const [ann, bob] = [await user('ann'), await user('bob')];
  const board = await ann.createBoard();
  await ann.board(board).add([bob.user], 'editor');
  const connect = async (client) => {
    const provider = new TessellateProvider(client, board, new Y.Doc());
    while (!provider.synced) await sleep(10);
    return provider;
  };
  const updates = [];
  const writers = [await connect(ann), await connect(bob)].map((provider) => {
    provider.doc.on('update', (update, _origin, _doc, { local }) => local && updates.push(update));
    return { provider, undoing: new Y.UndoManager(rootsOf(provider.doc), { captureTimeout: 0 }) };
  });
  // Yjs would tidy up the formatting after a remote update, in a way that depends on what came together.
  function contentOf(parts) {
    const doc = new Y.Doc();
    for (const part of parts) doc.transact((transaction) => (Y.applyUpdate(doc, part), (transaction.local = true)));
    return rootsOf(doc).map(shown);
  }

  for (let round = 0; round < 5; round++) {
    for (let step = 0; step < 60; step++) {
      const { provider, undoing } = prng.oneOf(random, writers);
      if (step < 20 ? upTo(3) : !upTo(5)) upTo(3) ? undoing.undo() : undoing.redo();
      else edit(provider.doc);
      if (!upTo(9)) await sleep(30);
    }
    for (const { provider } of writers) await provider.whenSaved();
    const guest = await user('guest' + round + '-');
    await ann.board(board).add([guest.user], 'viewer');
    await connect(guest);
    const both = async () => [contentOf([await guest.board(board).export()]), contentOf(updates)];
    for (let wait = 0; wait < 100 && !isDeepStrictEqual(...(await both())); wait++) await sleep(50);
    assert.deepEqual(...(await both()));
    await guest.close();
  }
  await Promise.all([ann.close(), bob.close()]);
  console.log('same');`;

for (let seed = first; seed < end; seed++) {
  test(`guests hold what plain Yjs holds, though writers undo what renewals have dropped (${seed})`, async () =>
    assert.deepEqual(await output(`const seed = ${seed};${HISTORY}`), ['same']));
}
