// What every Undo history of the app needs on top of Yjs's.

import * as Y from 'yjs';

import { noteDeletedWords } from './deleted-words';
import { type Run, deleteItems, isGone, itemsIn, runOf, runsIn, setOf, without } from './letter-runs';
import { copiesOf, countCopies, noteRestored, restoredBeside, undoneFrom } from './restored';

type Step = Y.UndoManager['undoStack'][number];

/** The origin of this user's restores, each of which is a step of its own. */
export const RESTORING = Symbol('restoring');

export class UndoHistory extends Y.UndoManager {
  /** What each Undo or Redo that still stands took back, by the step that would reverse it. */
  private readonly takenBack = new Map<Step, Run[]>();
  private readonly afterRestore = new WeakMap<Step, Map<number, number>>();
  /** The steps that are a restore, or would reverse one of these. */
  private readonly restores = new WeakSet<Step>();
  private copiesSeen = 0;

  constructor(...parameters: ConstructorParameters<typeof Y.UndoManager>) {
    super(...parameters);
    noteRestored(this);
    this.addTrackedOrigin(RESTORING);
    this.on('stack-item-added', ({ stackItem, origin }) => {
      if (origin === RESTORING)
        this.afterRestore.set(stackItem, Y.decodeStateVector(Y.encodeStateVector(this.doc)));
      if (origin === RESTORING || (this.currStackItem && this.restores.has(this.currStackItem)))
        this.restores.add(stackItem);
    });
    noteDeletedWords(this, this.takenBack, this.restores);
    for (const event of ['beforeTransaction', 'afterTransaction'] as const)
      this.doc.on(event, ({ origin }: Y.Transaction) => origin === RESTORING && this.stopCapturing());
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

  /** Takes back again what this user has undone and someone else's Undo has copied since. */
  dropCopies(): void {
    if (this.copiesSeen === (this.copiesSeen = countCopies(this.doc))) return;
    this.doc.transact((transaction) => {
      for (const [reverse, runs] of this.takenBack) {
        const items = copiesOf(this.doc, runs).flatMap((run) => itemsIn(transaction, run));
        const shown = items.filter(
          (item) =>
            !item.deleted && this.scope.some((type) => type === item.parent) && this.deleteFilter(item),
        );
        for (const item of shown) item.keep = true;
        deleteItems(transaction, shown);
        reverse.deletions = setOf([...runsIn(reverse.deletions), ...shown.map(runOf)]);
      }
    });
  }

  /** Yjs knows only of the copies that this page's own Undo has made. */
  private toTakeBack(step: Step): Run[] {
    const [made, known] = [runsIn(step.insertions), this.afterRestore.get(step)];
    // Yjs would not bring back what counts as both made and deleted by the step.
    const copies = runsIn(step.deletions).reduce(without, this.withCopies(made));
    if (!known) return [...made, ...copies];
    // What others have brought back since a restore no longer depends on it. That leaves out what they have copied from
    // it, and later restores that are gone again.
    const restored = restoredBeside(this.doc, made).map((copy) => copy.made);
    const byOthers = [...undoneFrom(this.doc, made), ...restored.filter((run) => isGone(this.doc, run))]
      .reduce(without, copies)
      .filter(
        ([client, clock, length]) =>
          client !== this.doc.clientID && clock + length > (known.get(client) ?? 0),
      );
    return this.withCopies(byOthers).reduce(without, [...made, ...copies]);
  }

  private withCopies(runs: Run[]): Run[] {
    return copiesOf(this.doc, runs, restoredBeside(this.doc, runs));
  }

  /** Yjs would go on past a step that others have overridden, and take back one that the user did not mean. */
  private takeOneStep(steps: Step[], take: () => Step | null): Step | null {
    // One that took back all that it made, as an escaped arrow does, is no step to the user.
    const last = steps.findLastIndex((step) => !Y.equalDeleteSets(step.insertions, step.deletions));
    const older = steps.splice(0, Math.max(last, 0));
    steps.splice(1);
    const [step] = steps;
    const made = step ? runsIn(step.insertions) : [];
    if (step) step.insertions = setOf(this.toTakeBack(step));
    const taken = take();
    if (step) this.takenBack.delete(step);
    const reverse = (steps === this.undoStack ? this.redoStack : this.undoStack).at(-1);
    // A restore's letters are older than it, so whoever brings them back later may do so.
    if (taken && reverse && !this.restores.has(reverse)) {
      const returned = this.withCopies(runsIn(reverse.insertions));
      // A Redo deletes again, and no deletion stands against a restore's letters.
      const gone = steps === this.redoStack ? copiesOf(this.doc, made) : runsIn(taken.insertions);
      this.takenBack.set(reverse, returned.reduce(without, gone));
    }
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
