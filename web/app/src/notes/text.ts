// The notes are Markdown in one `Y.Text`. A heading or a list is a few characters, so making one replaces nothing.

import * as Y from 'yjs';

import { UndoHistory } from '../undo-history';
import { convertOldNotes, oldNotesIn } from './old-notes';

export const notesIn = (doc: Y.Doc): Y.Text => doc.getText('markdown');

/** Each lasts as long as its document, so that hiding the notes does not end it. */
const histories = new WeakMap<Y.Text, UndoHistory>();

export function historyOf(text: Y.Text): UndoHistory {
  let history = histories.get(text);
  if (!history) {
    // The binding adds its own edits to the origins, so Undo takes back nobody else's.
    histories.set(text, (history = new UndoHistory(text, { trackedOrigins: new Set() })));
  }
  return history;
}

/** The notes, with those of version 0.3 converted as they arrive. Who may not write converts in a copy. */
export function openNotes(shared: Y.Doc, writable: boolean): { text: Y.Text; close: () => void } {
  const doc = writable || oldNotesIn(shared).length === 0 ? shared : new Y.Doc();
  const text = notesIn(doc);
  const follow = (update: Uint8Array) => Y.applyUpdate(doc, update);
  const convert = () => (writable || doc !== shared) && convertOldNotes(doc, text);
  // An edit made inside an observer would count as part of the transaction that is observed.
  const convertSoon = () => queueMicrotask(convert);
  oldNotesIn(doc).observeDeep(convertSoon);
  if (doc !== shared) {
    follow(Y.encodeStateAsUpdate(shared));
    shared.on('update', follow);
  }
  convert();
  const close = () => {
    oldNotesIn(doc).unobserveDeep(convertSoon);
    shared.off('update', follow);
  };
  return { text, close };
}
