// The app's document, without a browser: many histories of old notes, and a board that is used for long.

import assert from 'node:assert/strict';
import { test } from 'node:test';

import * as prng from 'lib0/prng';
import * as Y from 'yjs';

import { convertOldNotes, oldNotesIn } from '../app/src/notes/old-notes.js';
import { notesIn } from '../app/src/notes/text.js';
import { storeOldImagesAgain } from '../app/src/whiteboard/old-images.js';
import { ShapeStore } from '../app/src/whiteboard/store.js';

const SEEDS = Number(process.env.SEEDS ?? 100);
const BLOCKS = ['paragraph', 'heading', 'blockquote', 'bulletList', 'orderedList', 'listItem', 'codeBlock'];
/** Every letter is used once. Those that the old app types come before those of the new. */
const [OLD_LETTERS, NEW_LETTERS] = [0x4e00, 0x8000];

const sync = (from: Y.Doc, to: Y.Doc) =>
  Y.applyUpdate(to, Y.encodeStateAsUpdate(from, Y.encodeStateVector(to)));
const convert = (doc: Y.Doc) => convertOldNotes(doc, notesIn(doc));

function editTree(random: prng.PRNG, doc: Y.Doc, letters: string): void {
  const root = oldNotesIn(doc);
  const node = prng.oneOf<unknown>(random, [root, ...root.createTreeWalker(() => true)]) as
    Y.XmlText | Y.XmlFragment;
  const at = prng.int32(random, 0, node.length);
  const count = Math.min(prng.int32(random, 1, 3), node.length - at);
  if (prng.int32(random, 0, 5) === 0) node.delete(at, count);
  else if (!(node instanceof Y.XmlText)) {
    const block = new Y.XmlElement(prng.oneOf(random, BLOCKS));
    block.insert(0, [new Y.XmlText(letters)]);
    node.insert(at, [block]);
  } else if (prng.bool(random)) node.insert(at, letters);
  else node.format(at, count, prng.oneOf(random, [{ bold: {} }, { bold: null }, { link: { href: 'h' } }]));
}

test('old notes that are converted in any states, and edited on both sides, end with each letter once and in order', () => {
  for (let seed = 0; seed < SEEDS; seed++) {
    const random = prng.create(seed);
    const docs = Array.from({ length: 5 }, () =>
      Object.assign(new Y.Doc(), { clientID: prng.uint32(random, 0, 2 ** 32 - 1) }),
    );
    const [old, upgraded] = [docs.slice(0, 3), docs.slice(2)];
    let typed = '';
    for (let step = 0; step < 120; step++) {
      const kind = prng.int32(random, 0, 5);
      if (kind < 3) {
        const letters = String.fromCharCode(...[0, 1, 2].map((at) => OLD_LETTERS + step * 3 + at));
        editTree(random, prng.oneOf(random, old), letters);
      } else if (kind < 5) {
        sync(prng.oneOf(random, docs), prng.oneOf(random, docs));
      } else {
        const doc = prng.oneOf(random, upgraded);
        convert(doc);
        typed += String.fromCharCode(NEW_LETTERS + step);
        notesIn(doc).insert(prng.int32(random, 0, notesIn(doc).length), typed.slice(-1));
      }
    }
    for (const from of docs) for (const to of docs) sync(from, to);
    docs.forEach(convert);
    for (const doc of docs) {
      const notes = notesIn(doc).toJSON();
      assert.equal(notes, notesIn(docs[0] as Y.Doc).toJSON(), `seed ${seed}`);
      const oldLetters = (text: string) => text.replace(/[^\u4e00-\u7fff]/g, '');
      assert.equal(oldLetters(notes), oldLetters(oldNotesIn(doc).toJSON()), `seed ${seed}`);
      assert.equal((notes.match(/[\u8000-\u9fff]/g) ?? []).sort().join(''), typed, `seed ${seed}`);
    }
  }
});

for (const how of ['written away', 'deleted and erased'])
  test(`a board that is moved a hundred times is no larger than after the first, and small once ${how}`, () => {
    const [doc, stored] = [new Y.Doc(), new Y.Doc()];
    doc.on('update', (update: Uint8Array) => Y.applyUpdate(stored, update));
    const store = new ShapeStore(doc);
    const ids = Array.from({ length: 1000 }, () => crypto.randomUUID());
    const at = (x: number) => ({ type: 'rectangle', x, y: 0, colour: 'x'.repeat(300) });
    const move = (x: number) => store.write(ids.map((id) => ({ id, before: at(x - 1), after: at(x) })));
    const size = () => Y.encodeStateAsUpdate(stored).length;

    store.write(ids.map((id) => ({ id, after: at(100) })));
    move(101);
    const first = size();
    for (let x = 102; x <= 200; x++) move(x);
    assert.ok(size() < first + 100);
    if (how === 'written away') {
      store.write(ids.map((id) => ({ id, before: at(200) })));
    } else {
      store.delete(ids);
      store.eraseDeletedBy(store.deleters());
    }
    assert.ok(size() < first / 5);
  });

test('a refused image of version 0.4 is stored again, and no other is', async () => {
  const [doc, own] = [new Y.Doc(), new Y.Doc()];
  doc.getMap('images').set('saved', { attachment: 'saved' });
  sync(doc, own);
  own.getMap('images').set('old', { attachment: 'old' });
  own.getMap('images').set('new', { file: 'file', attachment: 'new' });
  const board = {
    attachment: (id: string) => Promise.resolve(new TextEncoder().encode(id)),
    addAttachment: (content: unknown) =>
      Promise.resolve(`${new TextDecoder().decode(content as Uint8Array)} again`),
  };
  Y.applyUpdate(doc, await storeOldImagesAgain(board, doc, Y.encodeStateAsUpdate(own)));
  assert.deepEqual(doc.getMap('images').toJSON(), {
    saved: { attachment: 'saved' },
    old: { attachment: 'old again' },
    new: { file: 'file', attachment: 'new' },
  });
});
