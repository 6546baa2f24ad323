// The package restores the whole document. The app's also has records of who deleted and copied what, which must not go
// back in time, so the same transaction puts those right.

import { type VersionId, restoredCopies } from 'tessellate-sync';
import * as Y from 'yjs';

import { deleteItems, itemsIn, keyOf, lettersOf, runsIn, setOf, shownIn } from '../letter-runs';
import { noteRestore, noteRestoredLetters } from '../restored';
import { RESTORING } from '../undo-history';
import { Deletions, runsOf } from '../whiteboard/deletions';
import { isPlace, madeShapes, parseKey, shownShapes } from '../whiteboard/made-shapes';
import {
  type Change,
  type Properties,
  byRankOfChange,
  deleteWhere,
  isChange,
  withChanges,
} from '../whiteboard/store';
import { noteSwept } from '../whiteboard/swept';

export function applyRestore(doc: Y.Doc, version: Y.Doc, update: Uint8Array, keptAs?: VersionId): void {
  doc.transact((transaction) => {
    const [shapes, images] = [new Map(doc.getMap('shapes')), new Map(doc.getMap('images'))];
    const erased = doc.getArray('erased').toArray();
    const changes = doc.getArray('changes').toArray().filter(isChange);
    const isDeleted = new Deletions(doc, '').test();
    const shown = [...shownShapes(doc)].filter((shape) => !isDeleted(shape));
    Y.applyUpdate(doc, update);
    // Yjs takes any update for someone else's, and forgets its cached positions only after those.
    transaction.local = true;
    for (const type of transaction.changed.keys()) type._searchMarker?.splice(0);
    dropHiddenShapes(transaction, version);
    dropDeletions(transaction, version);
    keepErased(doc, erased);
    const swept = sweep(transaction, version, shown, keptAs);
    keepPlacesOfTexts(doc, shapes, changes, swept);
    for (const name of ['restored', 'restored-changes'])
      doc.getArray(name).push(deletedFrom(transaction, name));
    noteDistantCopies(transaction, version);
    noteRestore(transaction);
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
    dropCopies(transaction, name);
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

/** Lists those of the shapes that no longer show, and leaves them only the changes that no version has. */
function sweep(transaction: Y.Transaction, version: Y.Doc, shown: string[], keptAs?: VersionId): Set<string> {
  const { doc, beforeState } = transaction;
  const left = shownShapes(doc);
  const swept = new Set(shown.filter((shape) => !left.has(shape)));
  const earlier = deletedFrom(transaction, 'swept');
  dropCopies(transaction, 'swept');
  doc.getArray('swept').push(earlier);
  noteSwept(doc, [...swept], keptAs);
  const listed = new Set(doc.getArray('swept'));
  for (const [, run] of runsOf(doc, (shape) => listed.has(shape) && !left.has(shape))) {
    const [client, clock] = run;
    if (beforeState.has(client) && clock >= Y.getState(version.store, client)) continue;
    deleteItems(
      transaction,
      itemsIn(transaction, run).filter(({ parent }) => parent === doc.getArray('changes')),
    );
  }
  return swept;
}

/**
 * Somebody may be typing in a text that the version lacks. Without words it does not show. Its earlier changes become
 * part of it, so that any later one wins.
 */
function keepPlacesOfTexts(
  doc: Y.Doc,
  before: Map<string, unknown>,
  changes: Change[],
  swept: Set<string>,
): void {
  const [made, left] = [madeShapes(doc), new Set(doc.getArray('changes'))];
  const gone = new Map<string, Change[]>();
  for (const change of changes.filter((change) => !left.has(change)).sort(byRankOfChange))
    if (!gone.get(change[0])?.push(change)) gone.set(change[0], [change]);
  for (const [key, shape] of before) {
    const { id } = parseKey(key);
    if (!isPlace(shape) || (made.has(id) && !swept.has(id))) continue;
    const place = withChanges(shape as Properties, gone.get(id) ?? []);
    doc.getMap('shapes').set(key, { ...withoutContent(place), originalText: '' });
  }
}

/** Guests can read a place that is kept. */
const withoutContent = (properties: Properties) =>
  Object.fromEntries(Object.entries(properties).filter(([key]) => key !== 'link' && key !== 'customData'));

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

function dropCopies(transaction: Y.Transaction, name: string): void {
  const items = [...shownIn(transaction.doc.getArray(name))];
  const isCopy = ({ id }: Y.Item) => !transaction.beforeState.has(id.client);
  deleteItems(transaction, items.filter(isCopy));
}

/** The entries of an array that the transaction has deleted. */
function deletedFrom(transaction: Y.Transaction, name: string): unknown[] {
  const [array, deleted] = [transaction.doc.getArray(name), setOf(runsIn(transaction.deleteSet))];
  const entries: unknown[] = [];
  for (let item = array._start; item; item = item.right)
    if (Y.isDeleted(deleted, item.id)) for (const entry of item.content.getContent()) entries.push(entry);
  return entries;
}
