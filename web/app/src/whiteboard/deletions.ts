// Deleting a shape has two parts. An entry in the array `deletions` hides it, and is all that the Undo history knows of.
// While a visit's entry stands, that visit moves whatever the document has of the shape into its own memory, and it
// copies that back once the entry has gone. So nobody who joins in between gets any of it.

import { restoredCopies } from 'tessellate-sync';
import * as Y from 'yjs';

import {
  type Content,
  type Run,
  addItem,
  deleteItems,
  itemsIn,
  overlap,
  runOf,
  runsIn,
  shownIn,
} from '../letter-runs';
import { type Copied, copiesOf, noteCopies, noteUndone } from '../restored';
import { RESTORING } from '../undo-history';
import { keyForCopy, madeShapes, parseKey, shapesBroughtBack } from './made-shapes';
import { copiedTextsIn, newCopyingClient, textOf, textsIn } from './texts';

/**
 * `unrestored` shapes are hidden from nobody, since a further restore may bring them. Only their deleter goes by it.
 * `client` is the Yjs client that wrote the entry, so one under any other id is a restore's copy.
 */
type Deletion = [deleter: string, ids: unknown[], unrestored?: unknown, client?: unknown];

interface Kept {
  shape: string;
  id: Y.ID;
  content: Y.Item['content'];
  /** A restore has brought the shape back, perhaps as it was earlier, so this waits for the Undo of these. */
  heldFor?: Step[] | undefined;
}

/** One of this visit's deletions, whichever entry stands for it now. */
interface Step {
  /** The shapes that someone has brought back since. */
  returned: Set<unknown>;
}

export class Deletions {
  readonly entries: Y.Array<unknown>;
  /** The ids of shapes with a deletion that nobody can undo any more. */
  private readonly erased: Y.Array<unknown>;
  private erasedIds: Set<unknown> | undefined;
  private restorers = { ids: new Set<number>(), clientsSeen: 0 };
  private kept: Kept[] = [];
  /** This visit's entries that a restore has taken out, with the shapes that it has not brought back. */
  private unrestored: [entry: Y.ID, shapes: string[], step: Step][] = [];
  /** The entries that have taken the place of those, each with the one that the user made. */
  private readonly replacements: { entry: Y.ID; first: Y.ID }[] = [];
  /** By an entry's list of ids, which a Redo keeps. */
  private readonly steps = new WeakMap<object, Step>();
  private readonly client = newCopyingClient();

  constructor(
    private readonly doc: Y.Doc,
    private readonly visit: string,
  ) {
    this.entries = doc.getArray('deletions');
    this.erased = doc.getArray('erased');
  }

  add(ids: string[]): void {
    this.entries.push([[this.visit, ids, [], this.doc.clientID] satisfies Deletion]);
  }

  deleters(): string[] {
    return [...new Set(this.list().map(([deleter]) => deleter))];
  }

  /** Tells which shapes are deleted now. */
  test(): (id: string) => boolean {
    const [hidden, erased] = [this.idsOf(() => true), this.final()];
    return (id) => hidden.has(id) || erased.has(id);
  }

  /** For visits that have ended. */
  makeFinal(deleters: string[]): void {
    const ids = this.idsOf((deleter) => deleters.includes(deleter));
    this.doc.transact(() => {
      if (ids.size > 0) this.erased.push([...ids]);
      for (const [at, entry] of [...this.entries.toArray().entries()].reverse())
        if (isDeletion(entry) && deleters.includes(entry[0])) this.entries.delete(at);
    });
    this.settle();
  }

  /**
   * Restoring a version takes entries out too. It brings its own copies of the shapes that it has. This visit may
   * have the last copy of the others, and of what was done to any since the version.
   */
  readonly heedRestore = (transaction: Y.Transaction): void => {
    const types: Map<unknown, unknown> = transaction.changed;
    if (types.has(this.erased)) this.erasedIds = undefined;
    if (transaction.origin === this || this.kept.length === 0) return;
    const isRestore = (!transaction.local || transaction.origin === RESTORING) && types.has(this.entries);
    const holding = isRestore || types.has(this.doc.getMap('shapes')) ? this.leftByRestores() : [];
    if (!isRestore && holding.length === 0) return;
    const made: Map<unknown, unknown> = madeShapes(this.doc);
    const overruled = new Map<unknown, Step[]>();
    const noteReturns = (step: Step, shapes: unknown[]) => {
      for (const shape of shapes.filter((shape) => made.has(shape) && !step.returned.has(shape))) {
        step.returned.add(shape);
        overruled.set(shape, [...(overruled.get(shape) ?? []), step]);
      }
    };
    // The user's own Undo or Redo of a restore can bring one back too.
    if (types.has(this.doc.getMap('shapes'))) for (const [step, shapes] of holding) noteReturns(step, shapes);
    const own = this.ownIds();
    const left = new Set<unknown>(this.kept.map(({ shape }) => shape).filter((shape) => !own.has(shape)));
    for (const { id, parent, content } of runsIn(transaction.deleteSet).flatMap((run) =>
      isRestore ? itemsIn(transaction, run) : [],
    )) {
      if (parent !== this.entries) continue;
      for (const [at, entry] of (content.getContent() as unknown[]).entries()) {
        if (!isDeletion(entry) || entry[0] !== this.visit || this.isByRestore(entry, id)) continue;
        const shapes = [...entry[1], ...unrestoredIn(entry)].filter(
          (shape): shape is string => left.has(shape) && !this.final().has(shape),
        );
        const step = this.stepOf(entry);
        noteReturns(step, shapes);
        if (shapes.length > 0) this.unrestored.push([Y.createID(id.client, id.clock + at), shapes, step]);
      }
    }
    for (const kept of this.kept) if (!own.has(kept.shape)) kept.heldFor ??= overruled.get(kept.shape);
  };

  /** For the transaction of a Redo, which repeats an entry although Yjs may have given the document a new client since. */
  signRedone({ beforeState }: Y.Transaction): void {
    const { clientID } = this.doc;
    for (const { id, content } of shownIn(this.entries))
      if (
        id.client === clientID &&
        id.clock >= (beforeState.get(clientID) ?? 0) &&
        content instanceof Y.ContentAny
      )
        content.arr = (content.arr as Deletion[]).map((entry) => entry.with(3, clientID));
  }

  /**
   * Takes out and puts back what the entries call for. No entry takes out again what it had yielded to a restore, so it
   * returns what it has put back of such shapes, if the restore's copies were gone.
   */
  settle(): Run[] {
    for (const replaced of this.unrestored.splice(0)) this.replace(...replaced);
    this.noteReplacements();
    const [own, erased] = [this.ownIds(), this.final()];
    if (own.size + erased.size + this.kept.length === 0) return [];
    const found = runsOf(this.doc, (shape) => own.has(shape) || erased.has(shape));
    const lost = found.filter(([shape]) => erased.has(shape));
    if (lost.length > 0)
      this.doc.transact((transaction) =>
        deleteItems(
          transaction,
          lost.flatMap(([, run]) => itemsIn(transaction, run)),
        ),
      );

    const taken = found.filter(([shape]) => !erased.has(shape));
    const undoable = new Set(this.leftByRestores().map(([step]) => step));
    const isHeld = ({ shape, heldFor }: Kept) =>
      own.has(shape) || heldFor?.some((step) => undoable.has(step));
    const back = this.kept.filter((kept) => !isHeld(kept) && !erased.has(kept.shape));
    if (taken.length + back.length === 0) return [];
    this.kept = this.kept.filter(isHeld);
    const shown = back.some(({ heldFor }) => heldFor) ? this.shownShapes() : undefined;
    return this.doc.transact((transaction) => {
      for (const [shape, run] of taken) {
        const items = itemsIn(transaction, run);
        for (const { id, content } of items) this.kept.push({ shape, id, content: content.copy() });
        deleteItems(transaction, items);
      }
      const copies = back.map((kept) => ({ ...kept, ...this.putBack(transaction, kept) }));
      noteUndone(this.doc, copies);
      return copies.flatMap(({ shape, heldFor, redone, length }): Run[] =>
        heldFor && redone && !shown?.has(shape) ? [[redone.client, redone.clock, length]] : [],
      );
    }, this);
  }

  private replace(old: Y.ID, shapes: string[], step: Step): void {
    const { clientID, store } = this.doc;
    const first = this.replacements.find(({ entry }) => Y.compareIDs(entry, old))?.first ?? old;
    this.replacements.push({ first, entry: Y.createID(clientID, Y.getState(store, clientID)) });
    const entry: Deletion = [this.visit, [], shapes, clientID];
    this.steps.set(entry[1], step);
    this.entries.push([entry]);
  }

  /**
   * A replacement counts as a copy of the first entry, so that the same step of the Undo history takes it out. Another
   * program's restore can delete that note.
   */
  private noteReplacements(): void {
    for (const { first, entry } of this.replacements) {
      const { deleted, content } = Y.getItem(this.doc.store, entry);
      const isEntry = (run: Run) => overlap(run, [entry.client, entry.clock, 1]);
      if (!deleted && !copiesOf(this.doc, [[first.client, first.clock, 1]]).some(isEntry))
        noteCopies(this.doc, [{ id: first, length: 1, redone: entry, content }]);
    }
  }

  /** Each letter or change goes just before its original, since others may have put theirs between any two. */
  private putBack(transaction: Y.Transaction, { id, content }: Kept): Copied {
    const redone = Y.createID(this.client, Y.getState(this.doc.store, this.client));
    let length = 0;
    for (const piece of piecesOf(content)) {
      const original = Y.getItemCleanStart(transaction, Y.createID(id.client, id.clock + length));
      const { origin, parent, parentSub: key } = original;
      const isShape = key !== null && parent === this.doc.getMap('shapes');
      // As if made along with the original, so that it comes after all that has been put before that since.
      const after = origin && Y.getItemCleanEnd(transaction, this.doc.store, origin);
      addItem(transaction, this.client, original, piece, after, isShape ? keyForCopy(key, original) : key);
      length += piece.getLength();
    }
    return { id, length, redone, content };
  }

  /** The place of a text does not show without words. */
  private shownShapes(): Set<string> {
    const shown = [...madeShapes(this.doc)].filter(
      ([id, shape]) =>
        (shape as { originalText?: unknown } | null)?.originalText !== '' || textOf(this.doc, id).length > 0,
    );
    return new Set(shown.map(([id]) => id));
  }

  private stepOf([, ids]: Deletion): Step {
    const step = this.steps.get(ids) ?? { returned: new Set() };
    this.steps.set(ids, step);
    return step;
  }

  private final(): Set<unknown> {
    return (this.erasedIds ??= new Set(this.erased.toArray()));
  }

  /** The shapes that this visit keeps off the board. */
  private ownIds(): Set<unknown> {
    return new Set([...this.ownEntries().flatMap(([, ids]) => ids), ...this.ownUnrestored()]);
  }

  private ownUnrestored(): unknown[] {
    return this.leftByRestores().flatMap(([step, shapes]) =>
      shapes.filter((shape) => !step.returned.has(shape)),
    );
  }

  /** The deletions that this visit can still undo, although a restore has taken out their entries. */
  private leftByRestores(): [Step, shapes: unknown[]][] {
    const written = this.ownEntries().filter((entry) => unrestoredIn(entry).length > 0);
    return [
      ...written.map((entry): [Step, unknown[]] => [this.stepOf(entry), unrestoredIn(entry)]),
      ...this.unrestored.map(([, shapes, step]): [Step, unknown[]] => [step, shapes]),
    ];
  }

  private idsOf(isMeant: (deleter: string) => boolean): Set<unknown> {
    return new Set(this.list().flatMap(([deleter, ids]) => (isMeant(deleter) ? ids : [])));
  }

  private ownEntries(): Deletion[] {
    return this.written(false).filter(([deleter]) => deleter === this.visit);
  }

  /** Another program's restore copies entries too. No Undo takes those out, so they do not hide what one brings back. */
  private list(): Deletion[] {
    const copies = this.written(true);
    const undone = copies.length > 0 ? shapesBroughtBack(this.doc) : new Set();
    return [
      ...this.written(false),
      ...copies.map(([deleter, ids]): Deletion => [deleter, ids.filter((id) => !undone.has(id))]),
    ];
  }

  private written(byRestore: boolean): Deletion[] {
    return [...shownIn(this.entries)].flatMap(({ id, content }) =>
      (content.getContent() as unknown[])
        .filter(isDeletion)
        .filter((entry) => this.isByRestore(entry, id) === byRestore),
    );
  }

  private isByRestore([, , , writer]: Deletion, { client }: Y.ID): boolean {
    if (writer !== undefined) return writer !== client;
    const { size } = this.doc.store.clients;
    if (this.restorers.clientsSeen !== size) {
      const ids = new Set(restoredCopies(this.doc).map(({ copy }) => copy.client));
      this.restorers = { ids, clientsSeen: size };
    }
    return this.restorers.ids.has(client);
  }
}

/** All that the document has of these shapes. */
export function runsOf(doc: Y.Doc, isMeant: (shape: string) => boolean): [shape: string, run: Run][] {
  const found: [string, Run][] = [];
  for (const map of [doc.getMap('shapes'), copiedTextsIn(doc)])
    for (const [key, item] of map._map) {
      const shape = parseKey(key).id;
      if (!item.deleted && isMeant(shape)) found.push([shape, runOf(item)]);
    }
  for (const { id, content } of shownIn(doc.getArray('changes'))) {
    for (const [at, change] of (content.getContent() as unknown[]).entries()) {
      const shape: unknown = Array.isArray(change) && change[0];
      if (typeof shape === 'string' && isMeant(shape)) found.push([shape, [id.client, id.clock + at, 1]]);
    }
  }
  for (const [shape, text] of textsIn(doc))
    if (isMeant(shape)) for (const item of shownIn(text)) found.push([shape, runOf(item)]);
  return found;
}

/** Yjs spoils a letter of two UTF-16 units if it is split between them. */
const piecesOf = (content: Content): Content[] =>
  content instanceof Y.ContentString
    ? Array.from(content.str, (letter) => new Y.ContentString(letter))
    : [content];

const unrestoredIn = ([, , shapes]: Deletion): unknown[] => (Array.isArray(shapes) ? shapes : []);

const isDeletion = (value: unknown): value is Deletion =>
  Array.isArray(value) && typeof value[0] === 'string' && Array.isArray(value[1]);
