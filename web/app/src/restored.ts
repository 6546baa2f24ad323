// Yjs undoes a deletion by typing the words again, so they come back even if someone else deleted them too, and twice
// if both undo. Each Undo therefore notes what it copied. Every editor deletes all copies of a letter but one, and one
// whose own deletion of the letter still stands deletes that too. The notes also let whoever typed a letter, or
// changed a shape, undo that after someone else's Undo has copied it. Most of a restore's copies need no notes, and no earlier
// deletion stands against them.

import { restoredCopies } from 'tessellate-sync';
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
  shownIn,
  without,
  wordsIn,
} from './letter-runs';
import { unknownTo } from './crossed-restores';
import { keepTypedOrder } from './typed-order';

type Entry = [
  client: number,
  clock: number,
  length: number,
  copyClient: number,
  copyClock: number,
  byRestore?: 1,
];

interface Copy {
  of: Run;
  made: Run;
  isByRestore?: boolean;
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
      noteUndone(doc, items);
    }),
  );
}

/** For what an Undo has just copied. No restore that the document has can have reused those copies. */
export function noteUndone(doc: Y.Doc, items: Copied[]): void {
  if (items.some(({ content }) => content instanceof Y.ContentString))
    lookOverOthers(doc, untrustedRestores(doc));
  noteCopies(doc, items);
  doc.transact((transaction) => placeUndoneWords(transaction, items));
}

function placeUndoneWords(transaction: Y.Transaction, items: Copied[]): void {
  const { doc } = transaction;
  const made = items.flatMap(({ redone, length, content }): Run[] =>
    redone && content instanceof Y.ContentString ? [[redone.client, redone.clock, length]] : [],
  );
  if (made.length === 0) return;
  const [fresh, copies] = [setOf(made), stillCopies(doc, [...restoredBeside(doc, made), ...copiesIn(doc)])];
  const texts = new Set(
    runsIn(fresh).flatMap((run) => shownWords(transaction, run).map(({ parent }) => parent)),
  );
  for (const text of texts) {
    const parts = [...shownIn(text as Y.Text)]
      .filter(({ content }) => content instanceof Y.ContentString)
      .flatMap((item) => traceBack(runOf(item), copies).sort((a, b) => a.made[1] - b.made[1]))
      .map(({ of, made }) => ({ of, made, isNew: Y.isDeleted(fresh, Y.createID(made[0], made[1])) }));
    const moved = keepTypedOrder(transaction, parts).map(([[client, clock, length], redone]) => {
      return { id: Y.createID(client, clock), length, redone, content: Y.getItem(doc.store, redone).content };
    });
    noteCopies(doc, moved);
  }
}

export function noteCopies(doc: Y.Doc, items: Copied[], ...byRestore: [1?]): void {
  for (const kind of KINDS) {
    const entries: Entry[] = [];
    for (const { id, length, redone, content } of items) {
      if (!redone || content instanceof Y.ContentString !== (kind === 'words')) continue;
      const last = entries.at(-1);
      const follows = (at: 0 | 3, { client, clock }: Y.ID) =>
        last?.[at] === client && Number(last[at + 1]) + last[2] === clock;
      if (last && follows(0, id) && follows(3, redone)) last[2] += length;
      else entries.push([id.client, id.clock, length, redone.client, redone.clock, ...byRestore]);
    }
    if (entries.length > 0) entriesIn(doc, kind).push(entries);
  }
}

export function noteRestoredLetters(doc: Y.Doc, pairs: [original: Y.ID, copy: Y.ID][]): void {
  noteCopies(
    doc,
    pairs.map(([id, redone]) => ({ id, length: 1, redone, content: Y.getItem(doc.store, redone).content })),
    1,
  );
}

/** For the transaction in which the app restores. */
export function noteRestore(transaction: Y.Transaction): void {
  const { doc, beforeState } = transaction;
  const clients = [...doc.store.clients.keys()].filter(
    (client) => !beforeState.has(client) && client !== doc.clientID,
  );
  if (clients.length > 0) lookOverRestore(doc, clients, (copies) => traceShown(transaction, copies));
}

const trustedRestores = (doc: Y.Doc): Set<number> => new Set(numbersIn<[number]>(doc, 'words', 1).flat());

/** Other programs' restores that nobody has looked over, each with what it cannot have known. */
function untrustedRestores(doc: Y.Doc): Map<number, Run[]> {
  const [trusted, restores] = [trustedRestores(doc), new Map<number, Run[]>()];
  for (const copy of restoredCopies(doc)) {
    const { client } = copy.copy;
    if (trusted.has(client)) continue;
    const unknown = restores.get(client) ?? [];
    restores.set(client, unknown);
    for (const run of unknownTo(doc, copy)) unknown.push(run);
  }
  return restores;
}

/** Nothing says what such a restore has kept, so any copy that it may have known may be among that. */
function lookOverOthers(doc: Y.Doc, restores: Map<number, Run[]>): void {
  for (const [client, unknown] of restores)
    lookOverRestore(doc, [client], (copies) =>
      copies.flatMap(({ made }) => unknown.reduce(without, [made])).flatMap((run) => traceBack(run, copies)),
    );
}

/**
 * A restore keeps letters by how they read, so an earlier copy may now stand for other words than those it was made of.
 * Where the restore has copied those again, the earlier copy counts as newly typed. Only a restore that was looked over
 * like this is trusted to name its originals.
 */
function lookOverRestore(doc: Y.Doc, clients: number[], traceKept: (copies: Copy[]) => Traced[]): void {
  const made = clients.map((client): Run => [client, 0, Y.getState(doc.store, client)]);
  entriesIn(doc, 'words').push(made.map(([client]) => [client]));
  const kept = traceKept(stillCopies(doc, [...restoredBeside(doc, made), ...copiesIn(doc)]));
  const fresh = kept.filter(({ made }) => clients.includes(made[0]));
  const reused = kept
    // A copy of its own copies came after it.
    .filter(({ through }) => !through.some(({ made }) => clients.includes(made[0])))
    .flatMap((copy) => fresh.flatMap(({ of }) => copyOf(of, copy)));
  if (reused.length > 0) entriesIn(doc, 'words').push(runsIn(setOf(reused)));
}

function copyOf(run: Run, { of, made }: Copy): Run[] {
  const part = overlap(of, run);
  return part ? [moved(part, of, made)] : [];
}

/** Leaves out the letters that a restore has reused for other words. */
function stillCopies(doc: Y.Doc, copies: Copy[]): Copy[] {
  const reused = numbersIn<Run>(doc, 'words', 3);
  return copies.flatMap((copy) =>
    reused
      .reduce(without, [copy.made])
      .map((made) => ({ ...copy, of: moved(made, copy.made, copy.of), made })),
  );
}

const shownWords = (transaction: Y.Transaction, run: Run) =>
  wordsIn(transaction, run).filter(({ deleted }) => !deleted);

const traceShown = (transaction: Y.Transaction, copies: Copy[]): Traced[] =>
  copies
    .flatMap(({ made }) => runsIn(setOf(shownWords(transaction, made).map(runOf))))
    .flatMap((run) => traceBack(run, copies));

export const countCopies = (doc: Y.Doc): number =>
  KINDS.reduce((sum, kind) => sum + entriesIn(doc, kind).length, 0);

/** The runs, with all that is the same letter or change by anyone's Undo, or by one of these restores. */
export function copiesOf(doc: Y.Doc, runs: Run[], byRestores: Copy[] = []): Run[] {
  const copies = stillCopies(doc, [...KINDS.flatMap((kind) => notedIn(doc, kind)), ...byRestores]);
  const found = [...runs, ...runs.flatMap((run) => traceBack(run, copies)).map(({ of }) => of)];
  return [...runs, ...copiedFrom(found, copies)];
}

function copiedFrom(found: Run[], copies: Copy[]): Run[] {
  const copied: Run[] = [];
  for (let fresh = found; fresh.length > 0; copied.push(...fresh)) {
    const next = copies.flatMap((copy) => fresh.flatMap((run) => copyOf(run, copy)));
    fresh = copied.reduce(without, runsIn(setOf(next)));
  }
  return copied;
}

/** The runs, with all that anyone's Undo has copied from them. */
export function undoneFrom(doc: Y.Doc, runs: Run[]): Run[] {
  return [
    ...runs,
    ...copiedFrom(
      runs,
      stillCopies(
        doc,
        KINDS.flatMap((kind) => notedIn(doc, kind)),
      ),
    ),
  ];
}

/** What trusted restores have copied in the texts and arrays that these runs are in. */
export function restoredBeside(doc: Y.Doc, runs: Run[]): Copy[] {
  const named = restoredCopies(doc).map(({ original, copy, length }): Copy => ({
    of: [original.client, original.clock, length],
    made: [copy.client, copy.clock, length],
    isByRestore: true,
  }));
  const trusted = trustedRestores(doc);
  const all = [...named.filter(({ made }) => trusted.has(made[0])), ...copiesIn(doc, true)];
  const parents = new Set<unknown>();
  for (const [client, start, length] of all.length > 0 ? runs : []) {
    for (let clock = start; clock < start + length;) {
      const item = Y.getItem(doc.store, Y.createID(client, clock));
      parents.add(item.parent);
      clock = item.id.clock + item.length;
    }
  }
  return all.filter(({ made }) => parents.has(Y.getItem(doc.store, Y.createID(made[0], made[1])).parent));
}

/** Returns a way to stop. */
export function onCopies(doc: Y.Doc, listener: () => void): () => void {
  // An edit made inside an observer would count as part of the transaction that is observed.
  const callSoon = () => queueMicrotask(listener);
  // Each restore is a new client.
  const heedClients = ({ beforeState, afterState }: Y.Transaction) =>
    afterState.size > beforeState.size && callSoon();
  for (const kind of KINDS) entriesIn(doc, kind).observe(callSoon);
  doc.on('afterTransaction', heedClients);
  return () => {
    for (const kind of KINDS) entriesIn(doc, kind).unobserve(callSoon);
    doc.off('afterTransaction', heedClients);
  };
}

/**
 * Nobody else may be able to undo `deletions`. Two people who each acted on the other's could cross with both Undos,
 * and leave no copy.
 */
export function dropSurplusWords(doc: Y.Doc, deletions: Deletions[]): void {
  const undone = copiesIn(doc);
  if (undone.length === 0) return;
  const untrusted = untrustedRestores(doc);
  const hasCrossed = ({ made }: Copy) =>
    [...untrusted.values()].some((runs) => runs.some((run) => overlap(run, made)));
  if (undone.some(hasCrossed)) doc.transact(() => lookOverOthers(doc, untrusted));
  const byRestores = restoredBeside(
    doc,
    undone.map(({ made }) => made),
  );
  const standing = deletions.flatMap(({ clients, runs }) =>
    undone.filter(({ made }) => clients.includes(made[0])).reduce((runs, { of }) => without(runs, of), runs),
  );
  // All rank the copies alike. The longest wins, since a copy sits where its first letter was. A copy of a copy ranks
  // as that did, or two editors who had heard of different ones could each delete the one that the other kept.
  // What came by more restores wins, since somebody's deletion may yet take the other.
  const copies = stillCopies(doc, [...byRestores, ...undone.toSorted((a, b) => b.made[2] - a.made[2])]);
  const deleted = standing.flatMap((run) => traceBack(run, copies)).flatMap(earlierForms);
  const countRestores = ({ through }: Traced) => through.filter(({ isByRestore }) => isByRestore).length;
  const isRestored = ({ through }: Traced) => !!through.at(-1)?.isByRestore;
  const ranks = new Map(copies.map((copy, at) => [copy, at]));
  const byRank = (a: Traced, b: Traced) => {
    const fork = a.through.findIndex((copy, at) => copy !== b.through[at]);
    const rankOf = ({ through }: Traced) => ranks.get(through[fork] as Copy) ?? -1;
    return (
      Number(isRestored(b)) - Number(isRestored(a)) ||
      countRestores(b) - countRestores(a) ||
      rankOf(a) - rankOf(b)
    );
  };
  doc.transact((transaction) => {
    const drop = (copy: Copy, letters: Run[]) => {
      for (const part of letters.flatMap((run) => copyOf(run, copy)))
        deleteItems(transaction, shownWords(transaction, part));
    };
    for (const copy of traceShown(transaction, stillCopies(doc, undone))) drop(copy, deleted);
    const settled: Run[] = [];
    for (const copy of traceShown(transaction, copies).sort(byRank)) {
      // Of two restores at once either may yet be undone.
      if (!isRestored(copy)) drop(copy, settled);
      settled.push(copy.of);
    }
  });
}

/** The letters as they were first typed, and as each restore on the way brought them back. */
function earlierForms({ of, through }: Traced): Run[] {
  const forms = [of];
  let letters = of;
  for (const copy of through) {
    letters = moved(letters, copy.of, copy.made);
    if (copy.isByRestore) forms.push(letters);
  }
  return forms;
}

/** Takes out others' copies of the changes and shapes that a page, now closed, had undone. A text's place stays. */
export function dropUndoneChanges(doc: Y.Doc, undone: Run[]): void {
  const copies = undone.length > 0 ? copiesOf(doc, undone).slice(undone.length) : [];
  if (copies.length === 0) return;
  const isChange = ({ content }: Y.Item) =>
    content instanceof Y.ContentAny &&
    (content.arr[0] as { originalText?: unknown } | null)?.originalText !== '';
  doc.transact((transaction) =>
    deleteItems(transaction, copies.flatMap((run) => itemsIn(transaction, run)).filter(isChange)),
  );
}

function copiesIn(doc: Y.Doc, byRestores = false): Copy[] {
  const copies: Copy[] = [];
  // A copy that is noted twice would count as its own double.
  for (const copy of notedIn(doc, 'words', byRestores))
    if (!copies.some(({ made }) => overlap(made, copy.made))) copies.push(copy);
  return copies;
}

/** An entry's length says what it is. */
function numbersIn<T extends readonly unknown[]>(doc: Y.Doc, kind: Kind, length: T['length']): T[] {
  const isEntry = (value: unknown): value is T =>
    Array.isArray(value) && value.length === length && value.every((n) => Number.isInteger(n) && n >= 0);
  return entriesIn(doc, kind).toArray().filter(isEntry);
}

/** Those that the document has, oldest first. */
function notedIn(doc: Y.Doc, kind: Kind, isByRestore = false): Copy[] {
  return numbersIn<Entry>(doc, kind, isByRestore ? 6 : 5)
    .filter(([, , length, client, clock]) => length > 0 && clock + length <= Y.getState(doc.store, client))
    .map(([client, clock, length, copyClient, copyClock]) => ({
      of: [client, clock, length],
      made: [copyClient, copyClock, length],
      isByRestore,
    }));
}

/** Splits the run by the letters that were first typed, through any number of copies. */
function traceBack(run: Run, copies: Copy[]): Traced[] {
  const [traced, due]: [Traced[], Traced[]] = [[], [{ of: run, made: run, through: [] }]];
  for (const part of due) {
    const { of, made, through } = part;
    const copy = copies.findLast((copy) => overlap(of, copy.made) && !through.includes(copy));
    const shared = copy && overlap(of, copy.made);
    if (!shared) {
      traced.push(part);
      continue;
    }
    for (const side of without([of], shared)) due.push({ of: side, made: moved(side, of, made), through });
    due.push({
      of: moved(shared, copy.made, copy.of),
      made: moved(shared, of, made),
      through: [copy, ...through],
    });
  }
  return traced;
}
