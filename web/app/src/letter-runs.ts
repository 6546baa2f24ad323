// Letters that follow each other in Yjs's numbering.

import * as Y from 'yjs';

export type Run = readonly [client: number, clock: number, length: number];

export type Content = Y.Item['content'] | Y.ContentString;

export function overlap([client, clock, length]: Run, other: Run): Run | undefined {
  const [from, to] = [Math.max(clock, other[1]), Math.min(clock + length, other[1] + other[2])];
  return client === other[0] && from < to ? [client, from, to - from] : undefined;
}

/** The part of `to` that lies where `part` does in `from`. */
export const moved = (part: Run, from: Run, to: Run): Run => [to[0], to[1] + part[1] - from[1], part[2]];

export function without(runs: Run[], cut: Run): Run[] {
  return runs.flatMap((run) => {
    const [[client, clock, length], shared] = [run, overlap(run, cut)];
    if (!shared) return [run];
    const end = shared[1] + shared[2];
    const sides: Run[] = [
      [client, clock, shared[1] - clock],
      [client, end, clock + length - end],
    ];
    return sides.filter((side) => side[2] > 0);
  });
}

export const runOf = ({ id, length }: Y.Item): Run => [id.client, id.clock, length];

export const runsIn = ({ clients }: Y.Transaction['deleteSet']): Run[] =>
  [...clients].flatMap(([client, ranges]) => ranges.map(({ clock, len }): Run => [client, clock, len]));

export function setOf(runs: Run[]): Y.Transaction['deleteSet'] {
  const set = Y.createDeleteSet();
  for (const [client, clock, len] of runs) {
    // eslint-disable-next-line @typescript-eslint/no-unsafe-class-instance-assignment -- Yjs does not export that class.
    if (!set.clients.get(client)?.push({ clock, len })) set.clients.set(client, [{ clock, len }]);
  }
  return Y.mergeDeleteSets([set]);
}

/** The items of text in the run, deleted or not. */
export const wordsIn = (transaction: Y.Transaction, run: Run): Y.Item[] =>
  itemsIn(transaction, run).filter(({ content }) => content instanceof Y.ContentString);

/** Splits the items at the run's ends, until the transaction is over. The document must have all of the run. */
export function itemsIn(transaction: Y.Transaction, run: Run): Y.Item[] {
  const items: Y.Item[] = [];
  Y.iterateDeletedStructs(transaction, setOf([run]), (item) => {
    if (item instanceof Y.Item) items.push(item);
  });
  return items;
}

export function isGone({ store }: Y.Doc, [client, start, length]: Run): boolean {
  for (let clock = start; clock < start + length;) {
    const item = Y.getItem(store, Y.createID(client, clock));
    if (!item.deleted) return false;
    clock = item.id.clock + item.length;
  }
  return true;
}

export function* shownIn(list: { _start: Y.Item | null }): Generator<Y.Item> {
  for (let item = list._start; item; item = item.right) if (!item.deleted) yield item;
}

/** Puts the content between `after` and `item` in a list, or under `key` in the map of `item`. */
export function addItem(
  transaction: Y.Transaction,
  client: number,
  item: Y.Item,
  content: Content,
  after = item.left,
  key = item.parentSub,
): void {
  const parent = item.parent as Y.AbstractType<unknown>;
  const [left, right] = key === null ? [after, item] : [parent._map.get(key) ?? null, null];
  const id = Y.createID(client, Y.getState(transaction.doc.store, client));
  // eslint-disable-next-line @typescript-eslint/no-unsafe-class-instance-assignment -- Yjs's contents do not extend that class.
  const added = new Y.Item(id, left, left?.lastId ?? null, right, right?.id ?? null, parent, key, content);
  added.integrate(transaction, 0);
  forgetPositions(item);
}

export function deleteItems(transaction: Y.Transaction, items: Y.Item[]): void {
  for (const item of items) {
    item.delete(transaction);
    forgetPositions(item);
  }
}

/** Yjs caches positions in a list, and keeps them right only in calls that go by position. */
const forgetPositions = ({ parent }: Y.Item) => (parent as Y.AbstractType<unknown>)._searchMarker?.splice(0);

/** Where a letter is in its text, or where it was. With `side` -1, the place after it. */
export function indexOfLetter(doc: Y.Doc, letter: Y.ID, side = 0): number {
  const position = new Y.RelativePosition(null, null, letter, side);
  return Y.createAbsolutePositionFromRelativePosition(position, doc, false)?.index ?? 0;
}

export function lettersOf(text: { _start: Y.Item | null }): Y.ID[] {
  const letters: Y.ID[] = [];
  for (let item = text._start; item; item = item.right) {
    if (item.deleted || !item.countable) continue;
    for (let at = 0; at < item.length; at++) letters.push(Y.createID(item.id.client, item.id.clock + at));
  }
  return letters;
}

export const keyOf = ({ client, clock }: Y.ID) => `${client}/${clock}`;
