// How shapes are kept in the document. The map `shapes` has each as it was made, and the array `changes` has
// `[id, properties, ...rank]` for what has changed since. Of two changes to one property the higher rank wins, and then
// the later in the array. Placing something by hand raises its rank's first number and carrying it along keeps that, so
// nothing that is only carried beats a placing that it did not know of. Carrying a line's point raises the second.

import * as Y from 'yjs';

import { type Run, runOf, runsIn, setOf, without } from '../letter-runs';
import { RESTORING, type Step, UndoHistory } from '../undo-history';
import { Deletions } from './deletions';
import { madeShapes, parseKey } from './made-shapes';
import { MovedChanges } from './moved-changes';
import { isListed } from './taken-off';
import { copyOldText, readText, textOf, writeText } from './texts';

export type Properties = Record<string, unknown>;
type Change = [id: string, properties: Properties, ...rank: unknown[]];
type Rank = [placed: number, carried: number];
/** By property. */
export type Ranks = Map<string, Rank>;

export interface Edit {
  id: string;
  /** Missing for a new shape. */
  before?: Properties;
  /** Missing for a shape that has shrunk to nothing. */
  after?: Properties;
  /** The properties that were placed by hand. They are written even if they have not changed. */
  placed?: string[];
  /** Those of the shape as the user saw it. The write brings them up to date. */
  ranks?: Ranks;
}

/** Properties that only make sense together, and so are always written together. */
const TOGETHER = [
  ['x', 'y', 'containerId'],
  ['width', 'height', 'points', 'pressures', 'scale', 'crop', 'shift'],
  ['start', 'startBinding'],
  ['end', 'endBinding'],
];

/** A resize writes these again, so that nobody's Undo carries off its corners. A move that it did not know of does. */
function heldBy(placed: string[], { shifts }: Properties): string[] {
  if (placed.includes('shifts')) return Object.keys(shifts as Properties);
  return placed.includes('width') ? ['x', 'angle'] : [];
}

const UNRANKED: Rank = [0, 0];

export class ShapeStore {
  /** Tracks only this store's writes. */
  readonly history: UndoHistory;
  private readonly shapes: Y.Map<unknown>;
  private readonly changes: Y.Array<unknown>;
  private readonly deletions: Deletions;
  private readonly movedChanges: MovedChanges;
  private readonly texts = new Set<Y.Text>();
  /** The changes that there were when a step was undone. */
  private readonly undoneAt = new WeakMap<object, unknown[]>();
  private isSettlingDue = false;
  private cache = new Map<string, { parts: unknown[]; shape: Properties; changes: Change[] }>();

  constructor(
    private readonly doc: Y.Doc,
    private readonly onChange: () => void = () => {},
    /** Goes with each deletion, to say which visit can undo it. */
    readonly name = '',
  ) {
    this.shapes = doc.getMap('shapes');
    this.changes = doc.getArray('changes');
    this.deletions = new Deletions(doc, name);
    this.history = new UndoHistory([this.shapes, this.changes, this.deletions.entries], {
      trackedOrigins: new Set([this]),
      captureTimeout: Infinity,
      // All that others put under a shape's id is a copy of it.
      ignoreRemoteMapChanges: true,
      // Others may have typed in a text that this user made. Without words it does not show anyway.
      deleteFilter: ({ parent, content }) =>
        parent !== this.shapes || (content.getContent()[0] as Properties).originalText !== '',
    });
    this.history.on('stack-item-added', ({ stackItem, type, origin }) => {
      // Undoing a restore leaves entries alone. A copy of somebody's would hide shapes that their Undo has brought
      // back, and taking back the restore's copy of one would undo that deletion too.
      for (const part of origin === RESTORING ? (['deletions', 'insertions'] as const) : []) {
        let runs = runsIn(stackItem[part]);
        for (let entry = this.deletions.entries._start; entry; entry = entry.right)
          if (Y.isDeleted(stackItem[part], entry.id)) runs = without(runs, runOf(entry));
        stackItem[part] = setOf(runs);
      }
      if (type === 'redo') this.undoneAt.set(stackItem, this.changes.toArray());
    });
    this.history.beforeStep = (direction, step) => {
      if (direction === 'redo') this.spareLaterMoves(step);
      else if (this.history.isRestore(step)) this.spareRedrawn(step);
    };
    this.movedChanges = new MovedChanges(doc, this.history);
    for (const type of [this.shapes, this.changes, this.deletions.entries]) type.observe(onChange);
    this.deletions.entries.observe(this.noteDeletion);
    doc.on('beforeObserverCalls', this.deletions.heedRestore);
    doc.on('afterAllTransactions', this.settleOwn);
  }

  /** Every shape, unchecked. One that has not changed since the last call is the same object. */
  read(): Map<string, Properties> {
    const changesOf = new Map<string, Change[]>();
    for (const change of this.changes.toArray().filter(isChange)) {
      if (!changesOf.get(change[0])?.push(change)) changesOf.set(change[0], [change]);
    }
    const isDeleted = this.deletions.test();
    const before = this.cache;
    this.cache = new Map();
    for (const [id, made] of madeShapes(this.doc)) {
      if (!isObject(made) || isDeleted(id)) continue;
      const changes = changesOf.get(id) ?? [];
      const words = made.type === 'text' ? readText(this.doc, this.watchText(id), oldTextOf(made)) : null;
      const [parts, cached] = [[made, words, ...changes], before.get(id)];
      if (cached?.parts.length === parts.length && parts.every((part, at) => part === cached.parts[at])) {
        this.cache.set(id, cached);
      } else {
        changes.sort((a, b) => byRank(rankOf(a), rankOf(b)));
        const layers = [made, ...changes.map(([, properties]) => properties)];
        if (words !== null) layers.push({ originalText: words });
        this.cache.set(id, { parts, changes, shape: Object.fromEntries(layers.flatMap(Object.entries)) });
      }
    }
    return new Map([...this.cache].map(([id, { shape }]) => [id, shape]));
  }

  isDeleted(id: string): boolean {
    return this.deletions.test()(id);
  }

  /** Those of a shape as it was last read. */
  ranksOf(id: string): Ranks {
    const ranked = (this.cache.get(id)?.changes ?? []).filter(isRanked);
    return new Map(ranked.flatMap((change) => Object.keys(change[1]).map((name) => [name, rankOf(change)])));
  }

  /** Stores what differs between `before` and `after`. Words are taken only from a new shape. */
  write(edits: Edit[]): void {
    const pushed: Change[] = [];
    const isDeleted = this.deletions.test();
    const made = madeShapes(this.doc);
    const outdated = new Map<string, (change: Change) => boolean>();
    this.doc.transact(() => {
      for (const { id, before, after, placed = [], ranks = new Map<string, Rank>() } of edits) {
        const { originalText: words, ...properties } = after ?? {};
        if (!before || !after) {
          if (typeof words === 'string') writeText(this.doc, this.watchText(id), words);
          if (!after) this.unmake(id);
          else this.shapes.set(id, words === undefined ? after : { ...after, originalText: '' });
          outdated.set(id, () => true);
        } else if (made.has(id) || isDeleted(id) || isListed(this.doc, id)) {
          // By the clock, so that the later of two placings wins however long either drag was.
          const raised = Math.max(Date.now(), ...[...ranks.values()].flat().map((time) => time + 1));
          const written: Ranks = new Map();
          const held = heldBy(placed, properties);
          for (const changed of differences(before, properties, [...placed, ...held])) {
            const names = Object.keys(changed);
            let rank =
              names
                .map((name) => ranks.get(name) ?? UNRANKED)
                .sort(byRank)
                .at(-1) ?? UNRANKED;
            if (names.some((name) => placed.includes(name))) rank = [raised, 0];
            else if (held.length === 0 && names.some(isPart)) rank = [rank[0], raised];
            pushed.push([id, changed, ...rank.slice(0, rank.findLastIndex(Boolean) + 1)]);
            for (const name of names) for (const map of [written, ranks]) map.set(name, rank);
          }
          outdated.set(id, (old) =>
            Object.keys(old[1]).every((name) => byRank(rankOf(old), written.get(name) ?? [-1, 0]) <= 0),
          );
        }
      }
      this.deleteChanges((change) => outdated.get(change[0])?.(change) ?? false);
      if (pushed.length > 0) this.changes.push(pushed);
    }, this);
  }

  delete(ids: string[]): void {
    if (ids.length > 0) this.doc.transact(() => this.deletions.add(ids), this);
  }

  deleters(): string[] {
    return this.deletions.deleters();
  }

  /** For deletions that nobody can undo any more. */
  eraseDeletedBy(deleters: string[]): void {
    this.deletions.makeFinal(deleters);
  }

  /** For a writer, after others' edits: takes out what they have added to deleted shapes or undone steps. */
  settle(): void {
    this.history.dropCopies();
    this.deletions.settle();
    this.movedChanges.settle();
  }

  /** A placing that comes back would outrank the moves that others have made since it was undone, so it stays away. */
  private spareLaterMoves(step: Step): void {
    const undone = new Map<string, Run[]>();
    const known = new Set(this.undoneAt.get(step)?.map((change) => JSON.stringify(change)));
    let runs = runsIn(step.deletions);
    for (let item = this.changes._start; item; item = item.right) {
      for (const [at, change] of (item.content.getContent() as unknown[]).entries()) {
        if (!isChange(change)) continue;
        const id = Y.createID(item.id.client, item.id.clock + at);
        const isNew = !known.has(JSON.stringify(change));
        for (const key of Object.keys(change[1]).map((name) => `${change[0]}/${name}`)) {
          if (!item.deleted && isNew) runs = (undone.get(key) ?? []).reduce(without, runs);
          else if (item.deleted && isRanked(change) && Y.isDeleted(step.deletions, id))
            undone.set(key, [...(undone.get(key) ?? []), [id.client, id.clock, 1]]);
        }
      }
    }
    step.deletions = setOf(runs);
  }

  /** A stroke that a restore took off while it was being drawn has been written anew, and its beginning stays away. */
  private spareRedrawn(step: Step): void {
    const redrawn = new Set<string>();
    for (const [key, item] of this.shapes._map) {
      const shape = this.shapes.get(key);
      if (!isObject(shape) || 'originalText' in shape || Y.isDeleted(step.insertions, item.id)) continue;
      for (let old = item.left; old; old = old.left)
        if (Y.isDeleted(step.deletions, old.id) && !isSame(old.content.getContent()[0], shape))
          redrawn.add(key);
    }
    let runs = runsIn(step.deletions);
    for (const key of redrawn)
      for (let old = this.shapes._map.get(key)?.left; old; old = old.left) runs = without(runs, runOf(old));
    for (let item = this.changes._start; item && redrawn.size > 0; item = item.right)
      for (const [at, change] of (item.content.getContent() as unknown[]).entries())
        if (isChange(change) && redrawn.has(change[0]))
          runs = without(runs, [item.id.client, item.id.clock + at, 1]);
    step.deletions = setOf(runs);
  }

  /** A text's words, ready to be typed in. */
  openText(id: string): Y.Text {
    copyOldText(this.doc, id, oldTextOf(madeShapes(this.doc).get(id)));
    return textOf(this.doc, this.watchText(id));
  }

  destroy(): void {
    for (const type of [this.shapes, this.changes, this.deletions.entries, ...this.texts])
      type.unobserve(this.onChange);
    this.deletions.entries.unobserve(this.noteDeletion);
    this.doc.off('beforeObserverCalls', this.deletions.heedRestore);
    this.doc.off('afterAllTransactions', this.settleOwn);
    this.movedChanges.destroy();
    this.history.destroy();
  }

  private readonly noteDeletion = (_: unknown, transaction: Y.Transaction) => {
    const origin: unknown = transaction.origin;
    if (origin === this.history) this.deletions.signRedone(transaction);
    this.isSettlingDue ||= origin === this || origin === this.history;
  };

  /** After the user's transaction, so that it is no part of an Undo step. */
  private readonly settleOwn = () => {
    if (!this.isSettlingDue) return;
    this.isSettlingDue = false;
    const [returned, redo] = [this.deletions.settle(), this.history.redoStack.at(-1)];
    if (redo && returned.length > 0) redo.insertions = setOf([...runsIn(redo.insertions), ...returned]);
  };

  /** Yjs keeps a run of deleted entries as one number, so the array does not grow with use as a map does. */
  private deleteChanges(isOutdated: (change: Change) => boolean): void {
    deleteWhere(
      this.changes,
      this.changes.toArray().map((change) => isChange(change) && isOutdated(change)),
    );
  }

  private watchText(id: string): string {
    const text = textOf(this.doc, id);
    if (!this.texts.has(text)) {
      this.texts.add(text);
      text.observe(this.onChange);
      this.history.addToScope(text);
    }
    return id;
  }

  private unmake(id: string): void {
    for (const key of this.shapes.keys()) if (parseKey(key).id === id) this.shapes.delete(key);
  }
}

function oldTextOf(made: unknown): string {
  return isObject(made) && typeof made.originalText === 'string' ? made.originalText : '';
}

export function deleteWhere(list: Y.Array<unknown> | Y.Text, doomed: boolean[]): void {
  for (let last = doomed.lastIndexOf(true); last >= 0;) {
    const first = doomed.lastIndexOf(false, last) + 1;
    list.delete(first, last - first + 1);
    last = first > 0 ? doomed.lastIndexOf(true, first - 1) : -1;
  }
}

/** The properties of `after` that differ or are forced, one object for each that can be written alone. */
function differences(before: Properties, after: Properties, forced: string[]): Properties[] {
  const changed = Object.keys(after).filter(
    (name) => forced.includes(name) || !isSame(before[name], after[name]),
  );
  const groups = new Set(changed.map((name) => TOGETHER.find((group) => group.includes(name)) ?? [name]));
  return [...groups].map((group) =>
    Object.fromEntries(group.filter((name) => name in after).map((name) => [name, after[name]])),
  );
}

const timeOf = (value: unknown): number => (Number.isFinite(value) ? Math.max(0, value as number) : 0);

const rankOf = ([, , placed, carried]: Change): Rank => [timeOf(placed), timeOf(carried)];

const isRanked = (change: Change): boolean => rankOf(change).some(Boolean);

const byRank = (a: Rank, b: Rank): number => a[0] - b[0] || a[1] - b[1];

/** The rest of a bend's name sorts it between its neighbours. */
export const BEND = 'bend/';

/** Whether a property says where a line runs. */
export const isPart = (name: string): boolean =>
  ['start', 'end', 'route', 'shifts'].includes(name) || name.startsWith(BEND);

export const isSame = (a: unknown, b: unknown): boolean =>
  a === b || (typeof a === 'object' && JSON.stringify(a) === JSON.stringify(b));

const isObject = (value: unknown): value is Properties => typeof value === 'object' && value !== null;

const isChange = (value: unknown): value is Change =>
  Array.isArray(value) && typeof value[0] === 'string' && isObject(value[1]);

/** The ids of the files that shapes have, hidden ones included. */
export function filesOfShapes(doc: Y.Doc): Set<unknown> {
  const changed = doc.getArray('changes').toArray().filter(isChange);
  const parts = [...doc.getMap('shapes').values(), ...changed.map(([, properties]) => properties)];
  return new Set(parts.filter(isObject).map(({ fileId }) => fileId));
}
