// Yjs undoes a deletion by typing the words again, so they come back even if someone else deleted them too, and twice
// if both undo. Each Undo therefore notes what it copied. Every editor deletes all copies of a letter but one, and one
// whose own deletion of the letter still stands deletes that too. The notes also let whoever typed a letter, or
// changed a shape, undo that after someone else's Undo has copied it.

import * as Y from 'yjs';

import {
  type Run,
  deleteItems,
  itemsIn,
  moved,
  overlap,
  runOf,
  runsIn,
  setOf,
  without,
  wordsIn,
} from './letter-runs';

type Entry = [client: number, clock: number, length: number, copyClient: number, copyClock: number];

interface Copy {
  of: Run;
  made: Run;
}

/** A copy of what was first typed, with the copies that led to it, oldest first. */
type Traced = Copy & { through: Copy[] };

/** `redone` is where its copy begins, if it has one. */
export type Copied = Pick<Y.Item, 'id' | 'length' | 'redone' | 'content'>;

/** What the user of one page has deleted, whether or not that was undone. */
export interface Deletions {
  /** The Yjs clients that it has undone as. Yjs can give a document a new one at any time. */
  clients: number[];
  runs: Run[];
}

/** A change that is there twice does no harm, so changes stay out of the list that is searched for doubles. */
const ARRAYS = { words: 'restored', changes: 'restored-changes' };
const KINDS = ['words', 'changes'] as const;
type Kind = (typeof KINDS)[number];

const entriesIn = (doc: Y.Doc, kind: Kind) => doc.getArray<unknown>(ARRAYS[kind]);

export function noteRestored(history: Y.UndoManager): void {
  const { doc } = history;
  history.on('stack-item-popped', ({ stackItem }) =>
    doc.transact((transaction) => {
      const items = runsIn(stackItem.deletions).flatMap((run) => itemsIn(transaction, run));
      noteCopies(doc, items);
    }),
  );
}

export function noteCopies(doc: Y.Doc, items: Copied[]): void {
  for (const kind of KINDS) {
    const entries: Entry[] = [];
    for (const { id, length, redone, content } of items) {
      if (!redone || content instanceof Y.ContentString !== (kind === 'words')) continue;
      const last = entries.at(-1);
      const follows = (at: 0 | 3, { client, clock }: Y.ID) =>
        last?.[at] === client && Number(last[at + 1]) + last[2] === clock;
      if (last && follows(0, id) && follows(3, redone)) last[2] += length;
      else entries.push([id.client, id.clock, length, redone.client, redone.clock]);
    }
    if (entries.length > 0) entriesIn(doc, kind).push(entries);
  }
}

export const countCopies = (doc: Y.Doc): number =>
  KINDS.reduce((sum, kind) => sum + entriesIn(doc, kind).length, 0);

/** The runs, with all that is the same letter or change by anyone's Undo. */
export function copiesOf(doc: Y.Doc, runs: Run[]): Run[] {
  const copies = KINDS.flatMap((kind) => notedIn(doc, kind));
  const found = [...runs, ...runs.flatMap((run) => traceBack(run, copies)).map(({ of }) => of)];
  const copied: Run[] = [];
  for (const { of, made } of copies) {
    const parts = runsIn(
      setOf([...found, ...copied].map((run) => overlap(of, run)).filter((part) => !!part)),
    );
    copied.push(...parts.map((part) => moved(part, of, made)));
  }
  return [...runs, ...copied];
}

/** Returns a way to stop. */
export function onRestoredWords(doc: Y.Doc, listener: () => void): () => void {
  // An edit made inside an observer would count as part of the transaction that is observed.
  const callSoon = () => queueMicrotask(listener);
  entriesIn(doc, 'words').observe(callSoon);
  return () => entriesIn(doc, 'words').unobserve(callSoon);
}

/**
 * Nobody else may be able to undo `deletions`. Two people who each acted on the other's could cross with both Undos,
 * and leave no copy.
 */
export function dropSurplusWords(doc: Y.Doc, deletions: Deletions[]): void {
  const copies = copiesIn(doc);
  if (copies.length === 0) return;
  const standing = deletions.flatMap(({ clients, runs }) =>
    copies.filter(({ made }) => clients.includes(made[0])).reduce((runs, { of }) => without(runs, of), runs),
  );
  const settled = standing.flatMap((run) => traceBack(run, copies)).map(({ of }) => of);
  // All rank the copies alike. The longest wins, since a copy sits where its first letter was. A copy of a copy ranks
  // as that did, or two editors who had heard of different ones could each delete the one that the other kept.
  const ranks = new Map(copies.toSorted((a, b) => b.made[2] - a.made[2]).map((copy, at) => [copy, at]));
  const byRank = (a: Traced, b: Traced) => {
    const fork = a.through.findIndex((copy, at) => copy !== b.through[at]);
    const rankOf = ({ through }: Traced) => ranks.get(through[fork] as Copy) ?? -1;
    return rankOf(a) - rankOf(b);
  };
  doc.transact((transaction) => {
    const shown = (run: Run) => wordsIn(transaction, run).filter(({ deleted }) => !deleted);
    const runs = copies.flatMap(({ made }) => runsIn(setOf(shown(made).map(runOf))));
    const surplus: Run[] = [];
    for (const { of, made } of runs.flatMap((run) => traceBack(run, copies)).sort(byRank)) {
      for (const run of settled) {
        const part = overlap(of, run);
        if (part) surplus.push(moved(part, of, made));
      }
      settled.push(of);
    }
    deleteItems(transaction, surplus.flatMap(shown));
  });
}

function copiesIn(doc: Y.Doc): Copy[] {
  const copies: Copy[] = [];
  // A copy that is noted twice would count as its own double.
  for (const copy of notedIn(doc, 'words'))
    if (!copies.some(({ made }) => overlap(made, copy.made))) copies.push(copy);
  return copies;
}

/** Those that the document has, oldest first. */
function notedIn(doc: Y.Doc, kind: Kind): Copy[] {
  const isEntry = (value: unknown): value is Entry =>
    Array.isArray(value) && value.length === 5 && value.every((n) => Number.isInteger(n) && n >= 0);
  return entriesIn(doc, kind)
    .toArray()
    .filter(isEntry)
    .filter(([, , length, client, clock]) => length > 0 && clock + length <= Y.getState(doc.store, client))
    .map(([client, clock, length, ...copy]) => ({ of: [client, clock, length], made: [...copy, length] }));
}

/** Splits the run by the letters that were first typed, through any number of Undos. */
function traceBack(run: Run, copies: Copy[]): Traced[] {
  let parts: Traced[] = [{ of: run, made: run, through: [] }];
  for (let at = copies.length - 1; at >= 0; at--) {
    const copy = copies[at] as Copy;
    if (!parts.some(({ of }) => overlap(of, copy.made))) continue;
    parts = parts.flatMap(({ of, made, through }) => {
      const shared = overlap(of, copy.made);
      if (!shared) return [{ of, made, through }];
      const rest = without([of], shared).map((side) => ({ of: side, made: moved(side, of, made), through }));
      const earlier = { of: moved(shared, copy.made, copy.of), made: moved(shared, of, made) };
      return [...rest, { ...earlier, through: [copy, ...through] }];
    });
  }
  return parts;
}
