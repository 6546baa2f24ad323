// What every Undo history of the app needs on top of Yjs's.

import type * as Y from 'yjs';

import { noteDeletedWords } from './deleted-words';
import { type Run, itemsIn, runsIn } from './letter-runs';
import { noteRestoredWords } from './restored-words';

export function mendHistory(history: Y.UndoManager): void {
  noteRestoredWords(history);
  noteDeletedWords(history);
  history.doc.on('beforeTransaction', (transaction) => {
    if (transaction.origin !== history || !(history.undoing || history.redoing)) return;
    const steps = history.undoing ? history.undoStack : history.redoStack;
    for (const run of steps.flatMap(({ insertions }) => runsIn(insertions))) splitCopies(transaction, run);
  });
}

/** Yjs takes back the whole item that holds a copy, though it may have merged with a copy of someone else's words. */
function splitCopies(transaction: Y.Transaction, run: Run): void {
  for (const { redone, length } of itemsIn(transaction, run))
    if (redone) splitCopies(transaction, [redone.client, redone.clock, length]);
}
