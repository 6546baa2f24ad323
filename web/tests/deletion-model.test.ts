// Three people change, delete and bring back texts in the app's store, without a browser, and hear of each other at random.

import assert from 'node:assert/strict';
import { test } from 'node:test';

import * as prng from 'lib0/prng';

import { ownUndone } from '../app/src/deleted-words.js';
import { dropUndoneChanges } from '../app/src/restored.js';
import { FIRST, IDS, type Member, assertGone, meet, newBoard } from './support/member.js';

const SEEDS = Number(process.env.SEEDS ?? 300);

test('a deleted text leaves nothing in the document, and is whole once all have undone their deletions', () => {
  for (let seed = 0; seed < SEEDS; seed++) {
    const [random, message] = [prng.create(seed + 1), `seed ${seed}`];
    const members = newBoard([0, 1, 2].map(() => prng.uint32(random, 1, 2 ** 32 - 1)));
    const letters = new Map(IDS.map((id) => [id, new Set(FIRST)]));
    const orders: [id: string, letters: string[]][] = [];
    /** How many of each member's last steps are deletions. Until it has undone them, it only deletes. */
    const standing = new Map(members.map((member) => [member, 0]));
    const links = new Map<string, string>();
    for (let step = 0; step < 60; step++) {
      const [member, id] = [prng.oneOf(random, members), prng.oneOf(random, IDS)];
      const action = prng.oneOf(random, [
        'type',
        'cut',
        'link',
        'delete',
        'undo',
        'undo',
        'again',
        'hear',
        'hear',
      ]);
      const [shown, count] = [Array.from(member.words(id) ?? ''), standing.get(member) ?? 0];
      const at = prng.int32(random, 0, shown.length);
      const index = shown.slice(0, at).join('').length;
      if (action === 'hear') member.hear(prng.oneOf(random, members));
      else if (action === 'undo' || action === 'again') {
        if (count === 0) continue;
        member.undo();
        if (action === 'again') member.redo();
        else standing.set(member, count - 1);
      } else if (shown.length === 0) continue;
      else if (action === 'delete') {
        member.delete(id);
        standing.set(member, count + 1);
        assertGone(member, id, message);
      } else if (count > 0) continue;
      else if (action === 'type') {
        const letter = String.fromCharCode(0x100 + step);
        member.type(index, 0, letter, id);
        letters.get(id)?.add(letter);
        orders.push([id, Array.from(member.words(id) ?? '')]);
      } else if (action === 'cut' && shown[at]) {
        member.type(index, shown[at].length, '', id);
        letters.get(id)?.delete(shown[at]);
      } else if (action === 'link' && member === members[0]) {
        links.set(id, String(step));
        member.link(String(step), id);
      }
    }
    meet(members);
    for (const id of IDS) if (members[0].words(id) === undefined) assertGone(members[0], id, message);
    for (const [member, count] of standing) for (let undone = 0; undone < count; undone++) member.undo();
    meet(members);
    for (const member of members) assert.deepEqual(member.store.read(), members[0].store.read(), message);
    for (const id of IDS) {
      assert.deepEqual(
        Array.from(members[0].words(id) ?? '?').sort(),
        [...(letters.get(id) ?? [])].sort(),
        message,
      );
      assert.equal(members[0].store.read().get(id)?.link, links.get(id) ?? 'first', message);
    }
    for (const [id, seen] of orders) {
      const last = Array.from(members[0].words(id) ?? '');
      assert.deepEqual(
        last.filter((letter) => seen.includes(letter)),
        seen.filter((letter) => last.includes(letter)),
        message,
      );
    }
  }
});

for (const when of ['before it hears of the deletion', 'while the text is deleted'])
  test(`an Undo that one makes ${when} stands once the other brings the text back, and can be redone`, () => {
    const members = newBoard();
    const [ada, bo] = members;
    const shown = () => [ada.words(), ada.store.read().get('one')?.link];
    bo.step(() => {
      bo.type(0, 2, 'XY');
      bo.link('second');
    });
    meet(members);
    ada.delete();
    if (when.startsWith('while')) meet(members);
    bo.undo();
    ada.undo();
    meet(members);
    assert.deepEqual(shown(), [FIRST, 'first']);
    bo.redo();
    meet(members);
    assert.deepEqual(shown(), ['XY😀cd', 'second']);
  });

test('such an Undo stands too if its page has closed, once that browser is back', () => {
  const members = newBoard();
  const [ada, bo, nextVisit] = members;
  for (const link of ['second', 'third']) bo.link(link);
  meet(members);
  ada.delete();
  ada.undo();
  bo.undo();
  nextVisit.hear(bo);
  nextVisit.hear(ada);
  dropUndoneChanges(nextVisit.doc, ownUndone(bo.doc));
  ada.hear(nextVisit);
  assert.equal(ada.store.read().get('one')?.link, 'second');
});

test('a later visit takes out nothing that was redone or undone again', () => {
  const [ada] = newBoard();
  for (const link of ['second', 'third', 'fourth']) ada.link(link);
  for (const step of ['undo', 'undo', 'redo', 'redo', 'undo', 'undo', 'redo'] as const) {
    ada[step]();
    const link = ada.store.read().get('one')?.link;
    dropUndoneChanges(ada.doc, ownUndone(ada.doc));
    assert.equal(ada.store.read().get('one')?.link, link);
  }
});

test('a text that two have deleted stays away once one of them cannot undo that, and so do late edits to it', () => {
  const members = newBoard();
  const [ada, bo, cy] = members;
  for (const member of [ada, bo]) member.delete();
  bo.store.eraseDeletedBy([bo.store.name]);
  ada.undo();
  cy.type(0, 0, 'Late');
  meet(members);
  assertGone(cy, 'one');
});

test('a shape that version 0.5 has only hidden stays hidden, and is whole if that version undoes it', () => {
  const members = newBoard();
  const [old, bo] = members;
  old.doc.getArray('deletions').push([['old visit', ['one']]]);
  meet(members);
  assert.equal(bo.words(), undefined);
  old.doc.getArray('deletions').delete(0);
  meet(members);
  assert.equal(bo.words(), FIRST);
});

const todo = 'a known issue: only the deleter’s browser can tell that a deletion is final';
test('words that reach a deleted text after its deleter has left are taken out', { todo }, () => {
  const [ada, bo, cy] = newBoard();
  ada.delete();
  bo.type(0, 0, 'Late');
  bo.hear(ada);
  ada.store.destroy();
  meet([bo, cy]);
  assertGone(cy, 'one');
});

test('so is a text that one of its two deleters brings back after the other has left', { todo }, () => {
  const [ada, bo, cy] = newBoard();
  for (const member of [ada, bo]) member.delete();
  meet([ada, bo, cy]);
  bo.store.destroy();
  ada.undo();
  meet([ada, cy]);
  assertGone(cy, 'one');
});

/** Version 0.3 writes the whole shape again. */
function editAsVersion03(beforeUndo: boolean): void {
  const [ada, old] = newBoard();
  old.doc.getMap('shapes').set('one', { type: 'text', originalText: '', link: 'late' });
  ada.delete();
  if (beforeUndo) ada.hear(old);
  ada.undo();
  ada.hear(old);
  assert.equal(ada.store.read().get('one')?.link, 'late');
}

test('an edit by version 0.3 that reaches a deleted shape comes back with it', () => editAsVersion03(true));

test('an edit by version 0.3 that arrives after the Undo counts too', () => editAsVersion03(false));

test('the last edit by version 0.3 counts, whoever has deleted and brought back its shape meanwhile', () => {
  for (let seed = 0; seed < SEEDS; seed++) {
    const random = prng.create(seed + 1);
    const members = newBoard([0, 1, 2].map(() => prng.uint32(random, 1, 2 ** 32 - 1)));
    const [old, ...others] = members;
    const deleters = new Set<Member>();
    let link = 'first';
    for (let step = 0; step < 30; step++) {
      const [member, action] = [prng.oneOf(random, others), prng.oneOf(random, ['edit', 'hear', 'toggle'])];
      if (action === 'edit')
        old.doc.getMap('shapes').set('one', { type: 'text', originalText: '', link: (link = String(step)) });
      else if (action === 'hear') member.hear(prng.oneOf(random, members));
      else if (deleters.delete(member)) member.undo();
      else if (member.words() !== undefined) {
        member.delete();
        deleters.add(member);
        assertGone(member, 'one', `seed ${seed}`);
      }
    }
    for (const member of deleters) member.undo();
    meet(members);
    for (const { store } of members) assert.equal(store.read().get('one')?.link, link, `seed ${seed}`);
  }
});

test('a copy of an older edit by version 0.3 does not rank with a later one that came deleted', () => {
  // Copies of one rank share a key, and their random Yjs clients would then decide.
  for (let round = 0; round < 32; round++) {
    const members = newBoard();
    const [old, ann, bob] = members;
    for (const [deleter, link] of [
      [ann, 'older'],
      [bob, 'later'],
    ] as const) {
      old.doc.getMap('shapes').set('one', { type: 'text', originalText: '', link });
      deleter.hear(old);
      deleter.delete();
    }
    ann.hear(bob);
    ann.undo();
    bob.undo();
    meet(members);
    for (const { store } of members) assert.equal(store.read().get('one')?.link, 'later');
  }
});

test('words that two have deleted return in their order', () => {
  const members = newBoard();
  const [ada, bo] = members;
  ada.type(0, FIRST.length, '');
  bo.type(0, 4, '');
  for (const member of [ada, bo]) {
    meet(members);
    member.undo();
  }
  meet(members);
  for (const member of members) assert.equal(member.words(), FIRST);
});

test('words that two have deleted stay away while one of them is absent', { todo }, () => {
  const [ada, bo, cy] = newBoard();
  for (const member of [ada, bo]) member.type(0, 2, '');
  meet([ada, bo, cy]);
  ada.undo();
  meet([ada, cy]);
  assert.equal(cy.words(), '😀cd');
});

test('words that two have deleted return if both undo that at once', () => {
  const members = newBoard();
  const [ada, bo] = members;
  for (const member of [ada, bo]) member.type(0, 2, '');
  meet(members);
  for (const member of [ada, bo]) member.undo();
  meet(members);
  assert.equal(ada.words(), FIRST);
});
