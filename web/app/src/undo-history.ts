// What every Undo history of the app needs on top of Yjs's.

import * as Y from 'yjs';

import { noteDeletedWords } from './deleted-words';
import { type Run, deleteItems, isGone, itemsIn, runOf, runsIn, setOf, without } from './letter-runs';
import { copiesOf, countCopies, noteRestored, restoredBeside, undoneFrom } from './restored';

export type Step = Y.UndoManager['undoStack'][number];
export type Direction = 'undo' | 'redo';

/** The origin of this user's restores, each of which is a step of its own. */
export const RESTORING = Symbol('restoring');

const isBlank = (step: Step) => Y.equalDeleteSets(step.insertions, step.deletions);

export class UndoHistory extends Y.UndoManager {
  /** What each Undo or Redo that still stands took back, by the step that would reverse it. */
  private readonly takenBack = new Map<Step, Run[]>();
  private readonly afterRestore = new WeakMap<Step, Map<number, number>>();
  /** The steps that are a restore, or would reverse one of these, each with an object that stands for the restore. */
  private readonly restores = new WeakMap<Step, object>();
  private copiesSeen = 0;
  /** The history of the document's other part. A restore is one step of both. */
  private partner: UndoHistory | undefined;
  /** Called just before a step is taken, which it may narrow. */
  beforeStep?: (direction: Direction, step: Step) => void;

  constructor(...parameters: ConstructorParameters<typeof Y.UndoManager>) {
    super(...parameters);
    noteRestored(this);
    this.addTrackedOrigin(RESTORING);
    this.on('stack-item-added', ({ stackItem, origin }) => {
      if (origin === RESTORING)
        this.afterRestore.set(stackItem, Y.decodeStateVector(Y.encodeStateVector(this.doc)));
      const restore =
        origin === RESTORING ? stackItem : this.currStackItem && this.restores.get(this.currStackItem);
      if (restore) this.restores.set(stackItem, restore);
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
    return this.take('undo');
  }

  override redo() {
    return this.take('redo');
  }

  /** Returns a way to part them again. */
  shareRestoresWith(partner: UndoHistory): () => void {
    const both = [this, partner];
    const noteRestore = (transaction: Y.Transaction) => {
      if (transaction.origin !== RESTORING) return;
      const restore = {};
      for (const history of both) history.joinRestore(restore);
    };
    [this.partner, partner.partner] = [partner, this];
    this.doc.on('afterTransaction', noteRestore);
    return () => {
      this.partner = partner.partner = undefined;
      this.doc.off('afterTransaction', noteRestore);
    };
  }

  /** Whether the next step is a restore, with nothing of the user's after it in either history. */
  isRestoreNext(direction: Direction): boolean {
    const restore = this.nextRestore(direction);
    return !!restore && restore === this.partner?.nextRestore(direction);
  }

  isRestore(step: Step): boolean {
    return this.restores.has(step);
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

  private take(direction: Direction): Step | null {
    const [restore, { partner }] = [this.nextRestore(direction), this];
    if (!restore || !partner) return this.takeOneStep(direction);
    const steps = partner[`${direction}Stack`];
    const at = steps.findIndex((step) => partner.restores.get(step) === restore);
    // Who takes back steps in one part does not mean a restore that left it alone and lies under later steps elsewhere.
    const own = this.nextStep(direction);
    if (at >= 0 && (this.isRestoreNext(direction) || (own && !isBlank(own)))) {
      steps.push(...steps.splice(at, 1));
      partner.takeOneStep(direction);
    }
    return this.takeOneStep(direction);
  }

  /** A step that took back all that it made, as an escaped arrow does, is none to the user. */
  private nextIn(steps: Step[]): number {
    return steps.findLastIndex((step) => !isBlank(step) || (!!this.partner && this.restores.has(step)));
  }

  private nextStep(direction: Direction): Step | undefined {
    const steps = this[`${direction}Stack`];
    return steps[this.nextIn(steps)];
  }

  private nextRestore(direction: Direction): object | undefined {
    const step = this.nextStep(direction);
    return step && this.restores.get(step);
  }

  /** For the end of a restore's transaction. Yjs has made a step only if that has changed this part. */
  private joinRestore(restore: object): void {
    const step = this.undoStack.at(-1);
    if (step && this.restores.get(step) === step) return void this.restores.set(step, restore);
    this.clear(false, true);
    this.addBlankStep(this.undoStack, restore);
    this.reportStacks();
  }

  private addBlankStep(steps: Step[], restore: object): void {
    // eslint-disable-next-line @typescript-eslint/no-unsafe-class-instance-assignment -- Yjs does not export that class.
    const step: Step = { insertions: Y.createDeleteSet(), deletions: Y.createDeleteSet(), meta: new Map() };
    this.restores.set(step, restore);
    steps.push(step);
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
  private takeOneStep(direction: Direction): Step | null {
    const steps = this[`${direction}Stack`];
    const last = this.nextIn(steps);
    const older = steps.splice(0, Math.max(last, 0));
    steps.splice(1);
    const [step] = steps;
    const made = step ? runsIn(step.insertions) : [];
    if (step) this.beforeStep?.(direction, step);
    if (step) step.insertions = setOf(this.toTakeBack(step));
    const taken = direction === 'undo' ? super.undo() : super.redo();
    if (step) this.takenBack.delete(step);
    const [reverses, restore] = [
      steps === this.undoStack ? this.redoStack : this.undoStack,
      step && this.restores.get(step),
    ];
    if (restore && this.partner && !taken) this.addBlankStep(reverses, restore);
    const reverse = reverses.at(-1);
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
    this.reportStacks();
    return taken;
  }

  private reportStacks(): void {
    this.emit('stack-cleared', [{ undoStackCleared: !this.canUndo(), redoStackCleared: !this.canRedo() }]);
  }
}

/** Yjs takes back the whole item that holds a copy, though it may have merged with a copy of someone else's words. */
function splitCopies(transaction: Y.Transaction, run: Run): void {
  for (const { redone, length } of itemsIn(transaction, run))
    if (redone) splitCopies(transaction, [redone.client, redone.clock, length]);
}
