// The package restores the whole document. The app's also has records of who deleted and copied what, which must not go
// back in time, so the same transaction puts those right.

import { restoredCopies } from 'tessellate-sync';
import * as Y from 'yjs';

import { deleteItems, itemsIn, keyOf, lettersOf, runsIn, setOf, shownIn } from '../letter-runs';
import { noteRestore, noteRestoredLetters } from '../restored';
import { RESTORING } from '../undo-history';
import { Deletions, runsOf } from '../whiteboard/deletions';
import { madeShapes, parseKey } from '../whiteboard/made-shapes';
import { type Properties, deleteWhere } from '../whiteboard/store';
import { noteTakenOff } from '../whiteboard/taken-off';

export function applyRestore(doc: Y.Doc, version: Y.Doc, update: Uint8Array, keptAs?: string): void {
  const noteShapes = noteTakenOff(doc, keptAs);
  doc.transact((transaction) => {
    const [shapes, images] = [new Map(doc.getMap('shapes')), new Map(doc.getMap('images'))];
    const erased = doc.getArray('erased').toArray();
    Y.applyUpdate(doc, update);
    // Yjs takes any update for someone else's, and forgets its cached positions only after those.
    transaction.local = true;
    for (const type of transaction.changed.keys()) type._searchMarker?.splice(0);
    dropHiddenShapes(transaction, version);
    dropDeletions(transaction, version);
    keepErased(doc, erased);
    keepPlacesOfTexts(transaction, shapes);
    for (const name of ['restored', 'restored-changes']) putBack(transaction, name, (entry) => [entry]);
    noteDistantCopies(transaction, version);
    noteRestore(transaction);
    noteShapes(transaction);
    // This page frees those that no shape needs, as after a deletion.
    for (const [key, image] of images)
      if (!doc.getMap('images').has(key)) doc.getMap('images').set(key, image);
  }, RESTORING);
}

/** What the version has of shapes that it does not show. */
function dropHiddenShapes(transaction: Y.Transaction, version: Y.Doc): void {
  const { doc, beforeState } = transaction;
  const hidden = new Set(runsOf(version, new Deletions(version, '').test()).map(([shape]) => shape));
  // One that is hidden still may be all that an older app's Undo has.
  const isHiddenStill = (shape: string) =>
    [...shownIn(doc.getArray('deletions'))].some(
      ({ id, content }) => beforeState.has(id.client) && content.getContent().flat(2).includes(shape),
    );
  for (const [shape, run] of runsOf(doc, (shape) => hidden.has(shape))) {
    const [client, clock, length] = run;
    const known = Math.min(length, Y.getState(version.store, client) - clock);
    if (!beforeState.has(client)) deleteItems(transaction, itemsIn(transaction, run));
    else if (known > 0 && !isHiddenStill(shape))
      deleteItems(transaction, itemsIn(transaction, [client, clock, known]));
  }
}

/**
 * Only entries that both the version and the board have may stay. A later one would hide a shape that comes back, and a
 * copy would outlast its deleter's Undo.
 */
function dropDeletions(transaction: Y.Transaction, version: Y.Doc): void {
  for (const name of ['deletions', 'erased']) {
    const entries = transaction.doc.getArray(name);
    deleteItems(
      transaction,
      [...shownIn(entries)].filter(({ id }) => !transaction.beforeState.has(id.client)),
    );
    const earlier = new Set(version.getArray(name).map((entry) => JSON.stringify(entry)));
    deleteWhere(
      entries,
      entries.map((entry) => !earlier.has(JSON.stringify(entry))),
    );
  }
}

/** A final deletion stays so unless its shape has come back. */
function keepErased(doc: Y.Doc, before: unknown[]): void {
  const settled = new Set([...doc.getArray('erased'), ...madeShapes(doc).keys()]);
  const lost = before.filter((shape) => !settled.has(shape));
  if (lost.length > 0) doc.getArray('erased').push(lost);
}

/** Somebody may be typing in a text that the version lacks. Without words it does not show. */
function keepPlacesOfTexts(transaction: Y.Transaction, before: Map<string, unknown>): void {
  const [made, texts] = [madeShapes(transaction.doc), new Set<unknown>()];
  for (const [key, shape] of before) {
    const { id } = parseKey(key);
    if (made.has(id) || (shape as Properties | null)?.originalText !== '') continue;
    transaction.doc.getMap('shapes').set(key, withoutContent(shape));
    texts.add(id);
  }
  putBack(transaction, 'changes', (change) =>
    Array.isArray(change) && texts.has(change[0]) ? [change.with(1, withoutContent(change[1]))] : [],
  );
}

/** Guests can read a place that is kept. */
const withoutContent = (properties: unknown) =>
  Object.fromEntries(
    Object.entries(properties ?? {}).filter(([key]) => key !== 'link' && key !== 'customData'),
  );

/** A copy among earlier copies cannot lie beside its original, and so does not name it. */
function noteDistantCopies({ doc, changed, beforeState }: Y.Transaction, version: Y.Doc): void {
  const naming = new Set(restoredCopies(doc).map(({ copy }) => copy.client));
  const pairs: [original: Y.ID, copy: Y.ID][] = [];
  for (const [name, type] of doc.share) {
    if (!changed.has(type) || !(name === 'markdown' || name.startsWith('text/'))) continue;
    const [wanted, originals] = [version.getText(name).toJSON(), lettersOf(version.getText(name))];
    const places = new Map(originals.map((letter, at) => [keyOf(letter), at]));
    const shown = [...shownIn(type)].flatMap(({ content }) => content.getContent() as unknown[]);
    let next = 0;
    for (const [at, letter] of lettersOf(type).entries()) {
      next = places.get(keyOf(letter)) ?? next;
      const original = wanted[next] === shown[at] && originals[next++];
      if (original && !beforeState.has(letter.client) && !naming.has(letter.client))
        pairs.push([original, letter]);
    }
  }
  noteRestoredLetters(doc, pairs);
}

/** Appends what is to be kept of each entry of an array that the transaction has deleted. */
function putBack(transaction: Y.Transaction, name: string, keep: (entry: unknown) => unknown[]): void {
  const [array, deleted] = [transaction.doc.getArray(name), setOf(runsIn(transaction.deleteSet))];
  const entries: unknown[] = [];
  for (let item = array._start; item; item = item.right)
    if (Y.isDeleted(deleted, item.id))
      for (const entry of item.content.getContent()) entries.push(...keep(entry));
  if (entries.length > 0) array.push(entries);
}
