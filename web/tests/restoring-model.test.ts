// Restores beside deletions and Undos in the app's store, without a browser. A real board works out each restore.

import assert from 'node:assert/strict';
import { after, test } from 'node:test';

import * as prng from 'lib0/prng';
import { TessellateProvider } from 'tessellate-sync';
import * as Y from 'yjs';

import { keepLateChanges } from '../app/src/board/late-changes.js';
import { applyRestore } from '../app/src/board/restoring-edit.js';
import { playSeeds } from './support/histories.js';
import { startLoneClient } from './support/lone-client.js';
import { FIRST, Member, assertGone, meet, newBoard } from './support/member.js';

const SEEDS = Number(process.env.SEEDS ?? 24);

const { client, stop } = await startLoneClient();
after(stop);

async function withVersions() {
  const all = newBoard([1, 2, 3].map((number) => number * 2 ** 24));
  const provider = new TessellateProvider(client, await client.createBoard(), new Y.Doc());
  await new Promise((resolve) => provider.once('synced', resolve));
  const save = async ({ shared }: Member) => {
    Y.applyUpdate(provider.doc, Y.encodeStateAsUpdate(shared));
    await provider.whenSaved();
    return provider.board.saveVersion('Kept');
  };
  /** Returns the version from before it. `meanwhile` follows the making of that. */
  const restore = async (member: Member, id: string, apply = applyRestore, meanwhile?: () => void) => {
    const [version, keptAs] = [new Y.Doc(), await save(member)];
    Y.applyUpdate(version, await provider.board.version(id));
    if (meanwhile) {
      meanwhile();
      Y.applyUpdate(provider.doc, Y.encodeStateAsUpdate(member.shared));
      await provider.whenSaved();
    }
    await provider.restoreVersionWith(id, (update) => apply(member.doc, version, update, keptAs), keptAs);
    member.hear(member);
    return keptAs;
  };
  const [ada, bo] = all;
  const shows = (words: string | undefined, id = 'one') => {
    meet(all);
    for (const member of all) assert.equal(member.words(id), words);
  };
  /** Returns the shapes of each version that this makes. */
  const keepLate = async (member: Member) => {
    const earlier = new Set((await provider.board.versions()).map(({ id }) => id));
    await keepLateChanges(provider.board, member.doc);
    const made = (await provider.board.versions()).filter(({ id }) => !earlier.has(id));
    const updates = await Promise.all(made.map(({ id }) => provider.board.version(id)));
    return updates.map((update, at) => {
      const reader = new Member(0);
      Y.applyUpdate(reader.doc, update);
      return { id: made[at]?.id ?? '', shapes: Object.fromEntries(reader.store.read()) };
    });
  };
  return { all, ada, bo, save, restore, keepLate, shows, first: await save(ada) };
}

const write = (member: Member, originalText: string) =>
  member.step(() => member.store.write([{ id: 'new', after: { type: 'text', originalText } }]));

test('Undo brings back the deleted shapes that a restore has not', async () => {
  const { all, ada, bo, restore, shows, first } = await withVersions();
  write(bo, 'Later');
  bo.step(() => bo.store.delete(['one', 'new']));
  meet(all);
  await restore(ada, first);
  shows(FIRST);
  assertGone(ada, 'new');
  bo.undo();
  shows(FIRST);
  shows('Later', 'new');
  bo.redo();
  shows(FIRST);
  assertGone(ada, 'new');
});

test('what a deleter does about one restore hides nothing that the next brings back', async () => {
  for (const hasLeft of [false, true]) {
    const { all, ada, bo, save, restore, shows, first } = await withVersions();
    write(bo, 'Later');
    const second = await save(bo);
    bo.delete('new');
    meet(all);
    await restore(ada, first);
    bo.hear(ada);
    await restore(ada, second);
    ada.hear(bo);
    if (hasLeft) ada.store.eraseDeletedBy([bo.store.name]);
    else meet(all);
    assert.equal(ada.words('new'), 'Later');
    if (hasLeft) continue;
    bo.undo();
    shows('Later', 'new');
  }
});

test('Undo brings back the later words of a text that a restore has brought back', async () => {
  const { all, ada, bo, restore, shows, first } = await withVersions();
  bo.type(1, 0, 'XY');
  bo.link('later');
  bo.delete();
  meet(all);
  await restore(ada, first);
  shows(FIRST);
  bo.undo();
  shows('aXYb😀cd');
  assert.equal(ada.store.read().get('one')?.link, 'later');
  // The restore has overruled the deletion, so neither step takes any words.
  for (const step of ['redo', 'undo'] as const) {
    bo[step]();
    shows('aXYb😀cd');
  }
});

test('Undo does not double the words that a restore has brought back', async () => {
  for (const hasHeard of [true, false]) {
    const { all, ada, bo, restore, shows, first } = await withVersions();
    bo.type(4, 2, '');
    meet(all);
    await restore(ada, first);
    if (hasHeard) shows(FIRST);
    bo.undo();
    shows(FIRST);
  }
});

test('nor those that a second restore of the same version has', async () => {
  const { all, ada, bo, restore, shows, first } = await withVersions();
  for (const [at, length] of [
    [0, 6],
    [1, 3],
  ] as const) {
    bo.type(at, length, '');
    meet(all);
    await restore(ada, first);
    shows(FIRST);
  }
  bo.undo();
  shows(FIRST);
});

test('its user’s next keystroke after a restore goes where it was typed', async () => {
  const { ada, restore, shows, first } = await withVersions();
  ada.type(0, 0, 'XY');
  ada.type(7, 0, 'Z');
  await restore(ada, first);
  ada.type(4, 0, '!');
  shows('ab😀!cd');
});

test('a restore and the way back leave an Undo alone, made meanwhile or afterwards', async () => {
  for (const isOffline of [true, false]) {
    const { all, ada, bo, restore, shows, first } = await withVersions();
    write(bo, 'Later');
    bo.delete('new');
    meet(all);
    const before = await restore(ada, first);
    if (!isOffline) meet(all);
    await restore(ada, before);
    if (!isOffline) shows(undefined, 'new');
    bo.undo();
    bo.type(5, 0, ' still', 'new');
    shows('Later still', 'new');
  }
});

/** As the command line restores, which knows nothing of the app's records. */
const plainly: typeof applyRestore = (doc, _, update) => Y.applyUpdate(doc, update);

test('nor does a restore by another program hide what an Undo has brought back', async () => {
  for (const isOffline of [true, false]) {
    for (const restores of [2, 3, 4]) {
      const { all, ada, bo, restore, shows, first } = await withVersions();
      write(bo, 'Later');
      bo.delete('new');
      meet(all);
      for (let [count, id] = [0, first]; count < restores; count++) {
        id = await restore(ada, id, plainly);
        if (!isOffline) shows(undefined, 'new');
      }
      bo.undo();
      shows('Later', 'new');
      bo.store.eraseDeletedBy([bo.store.name]);
      shows('Later', 'new');
    }
  }
});

test('nor does a restore by release 0.6', async () => {
  for (const hasLeft of [false, true]) {
    const { all, ada, bo, shows } = await withVersions();
    bo.delete();
    meet(all);
    // What its restore and the way back do, under an ordinary client id.
    const entries = ada.doc.getArray('deletions');
    entries.push(entries.toArray());
    entries.delete(0);
    bo.undo();
    if (hasLeft) {
      ada.hear(bo);
      ada.store.eraseDeletedBy([bo.store.name]);
    }
    shows(FIRST);
  }
});

test('a deletion that is redone under a new client id does not pass for a restore’s copy', async () => {
  const { bo, shows } = await withVersions();
  bo.delete();
  for (let round = 0; round < 2; round++) {
    bo.undo();
    shows(FIRST);
    bo.doc.clientID++;
    bo.redo();
    shows(undefined);
    assertGone(bo, 'one');
  }
});

test('another program’s restore keeps a shape deleted that was so in the version', async () => {
  const { all, ada, bo, save, restore, shows } = await withVersions();
  bo.delete();
  const without = await save(bo);
  bo.undo();
  meet(all);
  await restore(ada, without, plainly);
  shows(undefined);
});

test('words stand that are typed into a text just as a restore deletes it', async () => {
  const { all, ada, bo, restore, shows, first } = await withVersions();
  write(bo, 'Later');
  bo.step(() => bo.store.write([{ id: 'new', before: {}, after: { fontSize: 36 } }]));
  meet(all);
  bo.type(5, 0, 'Last', 'new');
  await restore(ada, first);
  shows('Last', 'new');
  assert.equal(ada.store.read().get('new')?.fontSize, 36);
});

const change = (member: Member, id: string, after: Record<string, unknown>) =>
  member.step(() => member.store.write([{ id, before: {}, after, placed: 'x' in after ? ['x'] : [] }]));

/** A board that has gained a red box, with a label, since its first version. */
async function withLaterBox() {
  const board = await withVersions();
  const { all, bo } = board;
  const label = { type: 'text', originalText: 'Plan', containerId: 'box' };
  bo.step(() =>
    bo.store.write([
      { id: 'box', after: { type: 'rectangle', x: 0 } },
      { id: 'label', after: label },
    ]),
  );
  for (const id of ['box', 'label']) change(bo, id, { strokeColor: 'red' });
  change(bo, 'box', { x: 1 });
  meet(all);
  return board;
}

const shapesOf = ({ store }: Member) => Object.fromEntries(store.read());

const TIMINGS = ['reaches the restorer first', 'crosses the restore', 'ends after the restore'] as const;

test('a shape that is changed while a restore takes it off is whole in a version', async () => {
  for (const timing of TIMINGS) {
    for (const [id, after] of [
      ['box', { x: 2 }],
      ['label', { strokeColor: 'green' }],
    ] as const) {
      const { all, ada, bo, restore, keepLate, first } = await withLaterBox();
      const before = shapesOf(ada);
      await restore(ada, first, applyRestore, () => {
        if (timing !== 'ends after the restore') change(bo, id, after);
        if (timing === 'reaches the restorer first') ada.hear(bo);
      });
      meet(all);
      if (timing === 'ends after the restore') change(bo, id, after);
      meet(all);
      const [restored, wanted] = [shapesOf(ada), { ...before, [id]: { ...before[id], ...after } }];
      const [kept, ...further] = await keepLate(all[2]);
      assert.deepEqual([kept?.shapes, further], [wanted, []], `a change of the ${id} ${timing}`);
      meet(all);
      assertGone(ada, 'box');
      assert.deepEqual([Object.keys(shapesOf(bo)), await keepLate(bo)], [Object.keys(restored), []]);
      await restore(ada, kept?.id ?? '');
      assert.deepEqual(shapesOf(ada), wanted);
    }
  }
});

test('so it is if the change arrives after further restores, and those alone make no version', async () => {
  const { all, ada, bo, restore, keepLate, first } = await withLaterBox();
  const before = shapesOf(ada);
  change(bo, 'box', { x: 2 });
  await restore(ada, first);
  await restore(ada, await restore(ada, first));
  assert.deepEqual(await keepLate(ada), []);
  meet(all);
  const [kept] = await keepLate(ada);
  assert.deepEqual(kept?.shapes, { ...before, box: { ...before.box, x: 2 } });
});

test('a change during a restore beats the version’s, on a shape that both have', async () => {
  for (const hasHeard of [true, false]) {
    const { all, ada, bo, save, restore } = await withLaterBox();
    const id = await save(ada);
    for (const after of [{ strokeColor: 'blue' }, { x: 2 }]) change(ada, 'box', after);
    meet(all);
    await restore(ada, id, applyRestore, () => {
      for (const after of [{ strokeColor: 'green' }, { x: 3 }]) change(bo, 'box', after);
      if (hasHeard) ada.hear(bo);
    });
    meet(all);
    assert.deepEqual(shapesOf(ada).box, { type: 'rectangle', x: 3, strokeColor: 'green' });
  }
});

/** A board that has gained this shape, by Bo, since its first version. */
async function withLater(after: Record<string, unknown>) {
  const board = await withVersions();
  board.bo.step(() => board.bo.store.write([{ id: 'new', after }]));
  meet(board.all);
  return board;
}

const SECRET_TEXT = { type: 'text', originalText: 'Pay SECRET' };
const SECRET_STROKE = { type: 'freedraw', points: ['SECRET'] };

function cutSecret(member: Member): void {
  member.type(3, 7, '', 'new');
  change(member, 'new', { width: 30 });
}

/** The others' pages have closed, so they write nothing more. */
function assertNoSecret(open: Member[], closed: Member[] = []): void {
  for (const member of open) for (const other of closed) member.hear(other);
  meet(open);
  for (const { shared } of open) {
    const [words, bytes] = [shared.getText('text/new').toJSON(), Y.encodeStateAsUpdate(shared)];
    assert.ok(!words.includes('SECRET') && !Buffer.from(bytes).includes('SECRET'), 'a guest can read it');
  }
}

for (const timing of TIMINGS.slice(0, 2)) {
  test(`deleted words stay away if their deletion ${timing}`, async () => {
    for (const isClosed of [true, false]) {
      const { all, ada, bo, restore, first } = await withLater(SECRET_TEXT);
      await restore(ada, first, applyRestore, () => {
        cutSecret(bo);
        if (timing === 'reaches the restorer first') ada.hear(bo);
      });
      assertNoSecret(isClosed ? [ada] : all, [bo]);
      assertNoSecret([new Member(2 ** 27)], [ada, bo]);
    }
  });
}

test('words that were deleted before a restore stay away when somebody moves their text offline', async () => {
  const { all, ada, bo, restore, first } = await withLater(SECRET_TEXT);
  cutSecret(bo);
  meet([ada, bo]);
  await restore(ada, first);
  change(all[2], 'new', { x: 5 });
  all[2].hear(ada);
  assertNoSecret([ada, all[2]]);
});

test('a link stays away that is removed during a restore', async () => {
  const { all, ada, bo, restore, first } = await withLater({ type: 'rectangle' });
  bo.link('SECRET', 'new');
  meet(all);
  await restore(ada, first);
  change(bo, 'new', { link: null });
  assertNoSecret([ada], [bo]);
});

test('a stroke stays away that its maker undoes during a restore, although another moves it', async () => {
  const { all, ada, bo, restore, first } = await withLater(SECRET_STROKE);
  await restore(ada, first);
  bo.undo();
  change(all[2], 'new', { x: 5 });
  assertNoSecret([ada, all[2]], [bo]);
});

test('a stroke stays away that is deleted between two restores, although another moves it', async () => {
  for (const isFinal of [true, false]) {
    const { all, ada, bo, restore, first } = await withLater(SECRET_STROKE);
    await restore(ada, first);
    bo.delete('new');
    meet([ada, bo]);
    if (isFinal) ada.store.eraseDeletedBy([bo.store.name]);
    await restore(ada, first);
    change(all[2], 'new', { x: 5 });
    assertNoSecret([ada, all[2]]);
  }
});

test('Undo takes back one’s own restore first, and no deletion of others’ comes back with that', async () => {
  const { all, ada, bo, restore, shows, first } = await withVersions();
  ada.type(0, 2, 'XY');
  write(bo, 'Later');
  bo.delete('new');
  meet(all);
  bo.undo();
  await restore(ada, first);
  ada.undo();
  shows('XY😀cd');
  shows('Later', 'new');
  ada.undo();
  shows(FIRST);
});

test('a shape stays that Undo of a second restore brings back to its deleter', async () => {
  for (const deletions of [1, 2]) {
    const { all, ada, bo, save, restore, first } = await withVersions();
    const whoSees = () => (meet(all), all.filter(({ store }) => store.read().has('new')).length);
    bo.step(() => bo.store.write([{ id: 'new', after: { type: 'rectangle' } }]));
    const withBox = await save(bo);
    for (let count = 0; count < deletions; count++) {
      meet(all);
      ada.delete('new');
      await restore(ada, withBox);
    }
    await restore(ada, first);
    assert.equal(whoSees(), 0);
    ada.undo();
    bo.type(0, 0, 'X');
    assert.equal(whoSees(), all.length);
  }
});

test('a text that a restore deletes leaves no link for guests', async () => {
  const { ada, restore, first } = await withVersions();
  ada.step(() =>
    ada.store.write([{ id: 'new', after: { type: 'text', originalText: 'Hi', link: 'secret' } }]),
  );
  ada.link('secret too', 'new');
  await restore(ada, first);
  assert.doesNotMatch(
    JSON.stringify([ada.shared.getMap('shapes'), ada.shared.getArray('changes')]),
    /secret/,
  );
});

const PAYMENTS = 'Pay Ann 100\nPay Bob 200';

test('a second restore brings back words and items that repeat', async () => {
  const provider = new TessellateProvider(client, await client.createBoard(), new Y.Doc());
  await new Promise((resolve) => provider.once('synced', resolve));
  const [text, list] = [provider.doc.getText('text'), provider.doc.getArray('list')];
  text.insert(0, PAYMENTS);
  list.push([5, 7, 5, 9]);
  await provider.whenSaved();
  const id = await provider.board.saveVersion('Whole');
  for (const [letters, items] of [
    [PAYMENTS.length, 4],
    [12, 2],
  ] as const) {
    text.delete(0, letters);
    text.insert(text.length, ' today');
    list.delete(0, items);
    list.push([1]);
    await provider.whenSaved();
    await provider.restoreVersion(id);
    await provider.whenSaved();
    assert.deepEqual([text.toJSON(), list.toJSON()], [PAYMENTS, [5, 7, 5, 9]]);
  }
});

test('words that repeat outlast a restore among copies, and each Undo after it', async () => {
  for (const isByUndo of [true, false]) {
    const { ada, save, restore, shows } = await withVersions();
    ada.type(0, FIRST.length, PAYMENTS);
    const id = await save(ada);
    ada.type(0, PAYMENTS.length, '');
    if (isByUndo) ada.undo();
    else await restore(ada, id);
    ada.type(0, 12, '');
    ada.type(11, 0, ' today');
    await restore(ada, id);
    shows(PAYMENTS);
    ada.type(0, PAYMENTS.length, '');
    ada.undo();
    shows(PAYMENTS);
    ada.undo();
    shows('Pay Bob 200 today');
  }
});

test('so they do if another program restores', async () => {
  for (const earlier of [undefined, plainly, applyRestore]) {
    const { ada, bo, save, restore, shows } = await withVersions();
    ada.type(0, FIRST.length, PAYMENTS);
    const id = await save(ada);
    ada.type(0, PAYMENTS.length, '');
    if (earlier) await restore(ada, id, earlier);
    else ada.undo();
    ada.type(0, 12, '');
    ada.type(11, 0, ' today');
    await restore(ada, id, plainly);
    shows(PAYMENTS);
    for (const length of [1, PAYMENTS.length]) {
      bo.type(0, length, '');
      bo.undo();
      shows(PAYMENTS);
    }
  }
});

test('Undo and Redo of a restore keep the words that were there before and after it', async () => {
  for (const isByUndo of [true, false]) {
    const { all, ada, bo, restore, shows, first } = await withVersions();
    ada.delete();
    if (isByUndo) ada.undo();
    else await restore(ada, first);
    meet(all);
    bo.type(FIRST.length, 0, 'Z');
    bo.type(0, 0, 'X');
    meet(all);
    await restore(ada, first);
    shows(FIRST);
    ada.undo();
    shows(`X${FIRST}Z`);
    ada.redo();
    shows(FIRST);
  }
});

test('Undo of a restore keeps the words that their deleter has brought back too', async () => {
  const { all, ada, bo, restore, shows, first } = await withVersions();
  bo.type(0, 0, 'X');
  bo.delete();
  meet(all);
  await restore(ada, first);
  meet(all);
  for (const member of [bo, ada]) {
    member.undo();
    shows(`X${FIRST}`);
  }
});

test('Undo leaves out restored words that another has replaced', async () => {
  const { all, ada, bo, restore, shows, first } = await withVersions();
  bo.delete();
  meet(all);
  await restore(ada, first);
  ada.type(4, 2, 'XY');
  meet(all);
  bo.undo();
  shows('ab😀XY');
});

test('but brings them back once that, or the restore itself, is undone', async () => {
  for (const undos of [1, 2]) {
    const { all, ada, bo, restore, shows, first } = await withVersions();
    bo.type(4, 2, '');
    meet(all);
    await restore(ada, first);
    ada.type(4, 2, 'XY');
    for (let count = 0; count < undos; count++) ada.undo();
    shows(undos === 1 ? FIRST : 'ab😀');
    bo.undo();
    shows(FIRST);
  }
});

async function undoBesideAnotherProgram(hasHeard: boolean): Promise<void> {
  for (const isWholeShape of [false, true]) {
    const { all, ada, bo, restore, shows, first } = await withVersions();
    if (isWholeShape) bo.delete();
    else bo.type(4, 2, '');
    meet(all);
    await restore(ada, first, plainly);
    if (hasHeard) meet(all);
    bo.undo();
    shows(FIRST);
  }
}

test('Undo does not double what another program has restored', () => undoBesideAnotherProgram(true));

test('nor what the app has restored after that', async () => {
  const { all, ada, bo, save, restore, shows, first } = await withVersions();
  ada.type(4, 2, '');
  await restore(ada, first, plainly);
  const second = await save(ada);
  meet(all);
  bo.type(4, 2, '');
  meet(all);
  await restore(ada, second);
  meet(all);
  bo.undo();
  shows(FIRST);
});

test('nor does an Undo that crosses such a restore', () => undoBesideAnotherProgram(false));

test('nor one that crosses a restore of only the later of its words', { todo: 'a known issue' }, async () => {
  const { all, ada, bo, save, restore, shows } = await withVersions();
  ada.type(0, 2, '');
  const shorter = await save(ada);
  bo.type(0, FIRST.length, '');
  ada.hear(bo);
  await restore(ada, shorter, plainly);
  bo.undo();
  meet(all);
  shows('😀cd');
});

async function playHistory(seed: number, apply = applyRestore): Promise<string[]> {
  const random = prng.create(seed + 1);
  const { all, ada, save, restore, first } = await withVersions();
  const versions: [id: string, words: string | undefined][] = [[first, FIRST]];
  for (let step = 0; step < 40; step++) {
    const member = prng.oneOf(random, all);
    const action = prng.oneOf(random, [
      'type',
      'type',
      'cut',
      'delete',
      'undo',
      'undo',
      'hear',
      'save',
      'restore',
    ]);
    const shown = Array.from(member.words() ?? '');
    const at = prng.int32(random, 0, shown.length);
    const index = shown.slice(0, at).join('').length;
    if (action === 'hear') member.hear(prng.oneOf(random, all));
    else if (action === 'undo') member.undo();
    else if (action === 'save' || action === 'restore') {
      meet(all);
      const [id, words] = prng.oneOf(random, versions);
      if (action === 'save') versions.push([await save(member), member.words()]);
      else {
        await restore(member, id, apply);
        meet(all);
        assert.equal(member.words() ?? '', words ?? '');
      }
    } else if (shown.length === 0) continue;
    else if (action === 'delete') member.delete();
    else if (action === 'type') member.type(index, 0, String.fromCharCode(0x100 + step));
    else member.type(index, shown[at]?.length ?? 0, '');
  }
  meet(all);
  for (const member of all) assert.deepEqual(member.store.read(), ada.store.read());
  return Array.from(ada.words() ?? '');
}

test('in random histories each restore shows its version, and no letter is there twice', () =>
  playSeeds(SEEDS, async (seed) => {
    const letters = await playHistory(seed);
    assert.deepEqual(letters, [...new Set(letters)]);
  }));

test('in random histories Undo of a restore shows the board from before it', () =>
  playSeeds(SEEDS, async (seed) => {
    const random = prng.create(seed + 1);
    const { all, ada, bo, save, restore, first } = await withVersions();
    const boxes = () => (meet(all), [...ada.store.read().keys()].filter((id) => id.startsWith('box')).sort());
    const versions: [id: string, boxes: string[]][] = [[first, []]];
    for (let step = 0; step < 24; step++) {
      const [member, before] = [prng.oneOf(random, [ada, bo]), boxes()];
      const action = prng.oneOf(random, ['draw', 'delete', 'delete', 'save', 'restore', 'restore', 'undo']);
      if (action === 'draw')
        member.step(() => member.store.write([{ id: `box${step}`, after: { type: 'rectangle' } }]));
      else if (action === 'delete' && before.length > 0) member.delete(prng.oneOf(random, before));
      else if (action === 'save') versions.push([await save(member), before]);
      else if (action === 'undo') member.undo();
      if (action !== 'restore') continue;
      const [id, restored] = prng.oneOf(random, versions);
      await restore(member, id);
      assert.deepEqual(boxes(), restored, `restore in step ${step}`);
      if (String(restored) === String(before) || prng.bool(random)) continue;
      member.undo();
      assert.deepEqual(boxes(), before, `Undo in step ${step}`);
    }
  }));

test('words return when their deleter undoes that, though the restore that it deleted from is undone', async () => {
  const { all, ada, bo, restore, shows, first } = await withVersions();
  ada.type(0, 4, '');
  await restore(ada, first);
  meet(all);
  bo.type(0, 2, '');
  for (const member of [ada, ada, bo]) {
    meet(all);
    member.undo();
  }
  shows(FIRST);
});

test('such words return in their order', async () => {
  const { all, ada, bo, restore, shows, first } = await withVersions();
  ada.type(0, FIRST.length, '');
  await restore(ada, first);
  meet(all);
  bo.type(4, 2, '');
  for (const member of [ada, ada, bo]) {
    meet(all);
    member.undo();
  }
  shows(FIRST);
});

test('no letter is lost once everybody has undone every deletion and restore', () =>
  playSeeds(SEEDS, async (seed) => {
    const random = prng.create(seed + 1);
    const { all, ada, bo, restore, first } = await withVersions();
    const log: string[] = [];
    const undo = (member: Member) => (
      member.undo(),
      meet(all),
      log.push(`${member === ada ? 'A' : 'B'}undo=${ada.words()}`)
    );
    for (let step = 0; step < 12; step++) {
      const [member, shown] = [prng.oneOf(random, [ada, bo]), Array.from(ada.words() ?? '')];
      const action = prng.oneOf(random, ['cut', 'cut', 'delete', 'restore', 'restore', 'undo']);
      const at = prng.int32(random, 0, Math.max(shown.length - 1, 0));
      const [index, length] = [shown.slice(0, at), shown.slice(at, at + 2)].map((it) => it.join('').length);
      if (action === 'undo') undo(member);
      else if (action === 'restore') await restore(member, first);
      else if (shown.length === 0) continue;
      else if (action === 'delete') member.delete();
      else member.type(index ?? 0, length ?? 0, '');
      meet(all);
      if (action !== 'undo') log.push(`${member === ada ? 'A' : 'B'}${action}=${ada.words()}`);
    }
    for (let left; (left = [ada, bo].filter(({ store }) => store.history.canUndo())).length > 0;)
      undo(prng.oneOf(random, left));
    const lost = Array.from(FIRST).filter((letter) => !ada.words()?.includes(letter));
    assert.deepEqual(lost, [], log.join(' '));
    assert.equal(ada.words(), FIRST, log.join(' '));
  }));

test('each restore by another program shows its version too', () =>
  playSeeds(SEEDS, async (seed) => {
    await playHistory(seed, plainly);
  }));

test('Undo takes back a restore whose shape its user has deleted and brought back since', async () => {
  const { ada, restore, shows, first } = await withVersions();
  ada.delete();
  await restore(ada, first);
  ada.delete();
  ada.undo();
  shows(FIRST);
  ada.undo();
  // The place of a text stays, and does not show without words.
  shows('');
});

test('Undo and Redo of a restore cover the words that another has deleted from it and brought back', async () => {
  const { all, ada, bo, restore, shows, first } = await withVersions();
  ada.type(2, 4, '');
  await restore(ada, first);
  meet(all);
  bo.type(4, 2, '');
  bo.undo();
  meet(all);
  for (const [step, words] of [
    ['undo', 'ab'],
    ['undo', FIRST],
    ['redo', 'ab'],
    ['redo', FIRST],
  ] as const) {
    ada[step]();
    shows(words);
  }
});

/** Each step is followed by the words that all must then have. */
async function walk(
  begin: (ada: Member) => void,
  steps: string[],
  restorer: 'ada' | 'bo' = 'ada',
): Promise<void> {
  const board = await withVersions();
  const { all, ada, restore, first } = board;
  begin(ada);
  meet(all);
  await restore(board[restorer], first);
  for (const [at, [name = '', step, words]] of steps.map((step) => step.split(' ')).entries()) {
    meet(all);
    board[name as 'ada' | 'bo'][step as 'undo' | 'redo']();
    meet(all);
    for (const member of all) assert.equal(member.words() ?? '', words ?? '', `step ${at}`);
  }
}

test('a deletion and the restore after it can be undone and redone again and again', async () => {
  for (const restorer of ['ada', 'bo'] as const) {
    for (const [begin, rest] of [
      [(ada: Member) => ada.delete(), ''],
      [(ada: Member) => ada.type(0, 4, ''), 'cd'],
    ] as const) {
      const round = [
        `${restorer} undo ${rest}`,
        `ada undo ${FIRST}`,
        `ada redo ${rest}`,
        `${restorer} redo ${FIRST}`,
      ];
      await walk(begin, [...round, ...round, ...round.slice(0, 2)], restorer);
    }
  }
});

test('Undo takes back a restore once a later one is undone', async () => {
  const { ada, restore, shows, first } = await withVersions();
  ada.type(0, FIRST.length, '');
  await restore(ada, first);
  ada.type(4, 2, '');
  await restore(ada, first);
  for (const words of ['ab😀', FIRST, '']) {
    ada.undo();
    shows(words);
  }
});

test('Undo of a second deletion brings a shape back, although a restore had overruled the first', async () => {
  const { all, ada, bo, save, restore, first } = await withVersions();
  bo.step(() => bo.store.write([{ id: 'new', after: { type: 'rectangle' } }]));
  for (const id of [await save(bo), first]) {
    bo.delete('new');
    meet(all);
    await restore(ada, id);
    meet(all);
  }
  bo.undo();
  meet(all);
  assert.ok(ada.store.read().has('new'));
});

test('Undo of a restore leaves no words, whatever was undone since', { todo: 'a known issue' }, async () => {
  const { ada, restore, shows, first } = await withVersions();
  ada.type(0, FIRST.length, '');
  await restore(ada, first);
  ada.type(4, 2, '');
  await restore(ada, first);
  ada.delete();
  for (const words of [FIRST, 'ab😀', FIRST, '']) {
    ada.undo();
    shows(words);
  }
});
