// What every Undo history of the app needs on top of Yjs's.

import * as Y from 'yjs';

import { noteDeletedWords } from './deleted-words';
import { type Run, itemsIn, runsIn, setOf } from './letter-runs';
import { copiesOf, noteRestored } from './restored';

export class UndoHistory extends Y.UndoManager {
  constructor(...parameters: ConstructorParameters<typeof Y.UndoManager>) {
    super(...parameters);
    noteRestored(this);
    noteDeletedWords(this);
    this.doc.on('beforeTransaction', (transaction) => {
      if (transaction.origin !== this || !(this.undoing || this.redoing)) return;
      const steps = this.undoing ? this.undoStack : this.redoStack;
      for (const run of steps.flatMap(({ insertions }) => runsIn(insertions))) splitCopies(transaction, run);
    });
  }

  override undo() {
    return this.takeOneStep(this.undoStack, () => super.undo());
  }

  override redo() {
    return this.takeOneStep(this.redoStack, () => super.redo());
  }

  /** Yjs would go on past a step that others have overridden, and take back one that the user did not mean. */
  private takeOneStep<Step>(steps: Y.UndoManager['undoStack'], take: () => Step): Step {
    // One that took back all that it made, as an escaped arrow does, is no step to the user.
    const last = steps.findLastIndex((step) => !Y.equalDeleteSets(step.insertions, step.deletions));
    const older = steps.splice(0, Math.max(last, 0));
    steps.splice(1);
    const [step] = steps;
    // Yjs knows only of the copies that this page's own Undo has made.
    if (step) step.insertions = setOf(copiesOf(this.doc, runsIn(step.insertions)));
    const taken = take();
    steps.unshift(...older);
    this.stopCapturing();
    // Yjs reported nothing, or stacks without the older steps.
    this.emit('stack-cleared', [{ undoStackCleared: !this.canUndo(), redoStackCleared: !this.canRedo() }]);
    return taken;
  }
}

/** Yjs takes back the whole item that holds a copy, though it may have merged with a copy of someone else's words. */
function splitCopies(transaction: Y.Transaction, run: Run): void {
  for (const { redone, length } of itemsIn(transaction, run))
    if (redone) splitCopies(transaction, [redone.client, redone.clock, length]);
}
