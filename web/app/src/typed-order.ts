// Yjs puts the copy of a run before the run's first letter. So of words that were typed in one go, a part that an Undo
// brings back can land on the wrong side of a part that an earlier Undo or a restore has brought back.

import * as Y from 'yjs';

import { type Run, addItem, deleteItems, itemsIn } from './letter-runs';

/** Letters that show, with those that were first typed. */
export interface Part {
  of: Run;
  made: Run;
  /** The Undo has just made them. */
  isNew: boolean;
}

interface Letter {
  made: Run;
  /** The clock of its original, and its index among the letters that were typed in one go with that. */
  typedAt: number;
  shownAt: number;
  isNew: boolean;
}

/** `parts` are all of one text, in its order. Returns the new letters that it has replaced by copies in better places. */
export function keepTypedOrder(transaction: Y.Transaction, parts: Part[]): [from: Run, to: Y.ID][] {
  const [goes, starts] = [new Map<string, Part[]>(), new Map<Y.Item, string>()];
  for (const part of parts) {
    const go = startOfTyping(transaction.doc, part.of, starts);
    if (!goes.get(go)?.push(part)) goes.set(go, [part]);
  }
  return [...goes.values()]
    .filter((go) => go.some(({ isNew }) => isNew) && !isInOrder(go))
    .filter((go) => isInOrder(go.filter(({ isNew }) => !isNew)))
    .flatMap((go) => moveNewLetters(transaction, lettersIn(transaction.doc, go)));
}

const isInOrder = (parts: Part[]): boolean =>
  parts.every(({ of: [, clock, length] }, at) => clock + length <= (parts[at + 1]?.of[1] ?? Infinity));

/** Names the first of the letters that were each typed just behind the last, up to these. */
function startOfTyping({ store }: Y.Doc, [client, clock]: Run, known: Map<Y.Item, string>): string {
  const passed: Y.Item[] = [];
  let item = Y.getItem(store, Y.createID(client, clock));
  while (!known.has(item) && item.origin?.client === client && item.origin.clock === item.id.clock - 1) {
    passed.push(item);
    item = Y.getItem(store, item.origin);
  }
  const start = known.get(item) ?? `${client}/${item.id.clock}`;
  for (const one of passed) known.set(one, start);
  return start;
}

function lettersIn({ store }: Y.Doc, parts: Part[]): Letter[] {
  const letters: Letter[] = [];
  for (const { of, made, isNew } of parts) {
    const { id, content } = Y.getItem(store, Y.createID(made[0], made[1]));
    let offset = 0;
    for (const { length } of (content as unknown as Y.ContentString).str
      .slice(made[1] - id.clock)
      .slice(0, made[2])) {
      const place = { typedAt: of[1] + offset, shownAt: letters.length };
      letters.push({ ...place, made: [made[0], made[1] + offset, length], isNew });
      offset += length;
    }
  }
  return letters;
}

/** Each goes between the two old letters that it was typed between. A double goes behind the other, as either may stay. */
function moveNewLetters(transaction: Y.Transaction, letters: Letter[]): [Run, Y.ID][] {
  const old = letters.filter(({ isNew }) => !isNew);
  const gaps = Array.from({ length: old.length + 1 }, (): Letter[] => []);
  let gap = 0;
  for (const letter of letters.filter(({ isNew }) => isNew).sort((a, b) => a.typedAt - b.typedAt)) {
    while ((old[gap]?.typedAt ?? Infinity) <= letter.typedAt) gap++;
    gaps[gap]?.push(letter);
  }
  const moves: [Run, Y.ID][] = [];
  for (const [at, due] of gaps.entries()) {
    const [left, right] = [old[at - 1], old[at]];
    const isPlaced = ({ shownAt }: Letter) =>
      (left?.shownAt ?? -1) < shownAt && shownAt < (right?.shownAt ?? Infinity);
    if (due.every(isPlaced)) continue;
    const neighbour = left ?? right;
    const [beside] = neighbour ? itemsIn(transaction, neighbour.made) : [];
    // An old letter that ends the list has no copy, and so no new letter that should follow it.
    const next = left ? beside?.right : beside;
    for (const { made } of next ? due : []) moves.push([made, move(transaction, made, next as Y.Item)]);
  }
  return moves;
}

function move(transaction: Y.Transaction, letter: Run, next: Y.Item): Y.ID {
  const [[client], items] = [letter, itemsIn(transaction, letter)];
  const id = Y.createID(client, Y.getState(transaction.doc.store, client));
  for (const { content } of items) addItem(transaction, client, next, content.copy());
  deleteItems(transaction, items);
  return id;
}
