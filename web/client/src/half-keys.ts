// Gives the author of a key with half of a surrogate pair the key that members get, which has U+FFFD in its place.

import * as Y from 'yjs';

export const HALF_PAIRS = /\p{Surrogate}/gu;

const asSent = (key: string): string => key.replace(HALF_PAIRS, '\ufffd');

/** Each key's last item. The app goes on using its own spelling, and its next value must follow that item. */
class LastItems extends Map<string, Y.Item> {
  override get(key: string): Y.Item | undefined {
    return super.get(asSent(key));
  }

  override set(key: string, item: Y.Item): this {
    return super.set(asSent(key), item);
  }
}

/** Returns whether the item's key had a half. */
export function mendKey(doc: Y.Doc, item: Y.Item, origin: unknown): boolean {
  const { parent, parentSub: written } = item;
  if (written === null || !(parent instanceof Y.AbstractType) || asSent(written) === written) return false;
  item.parentSub = asSent(written);
  if (parent._map instanceof LastItems) return true;
  const all = [...parent._map];
  parent._map = new LastItems(all.filter(([key]) => key === asSent(key)));
  // Members meet the keys in the order in which they were first set.
  doc.transact((transaction) => {
    for (const [key, last] of all) if (key !== asSent(key)) rename(transaction, last, asSent(key));
  }, origin);
  return true;
}

/** If the key has values already, members take the two runs for concurrent, and order them by their clients. */
function rename(transaction: Y.Transaction, last: Y.Item, key: string): void {
  const parent = last.parent as Y.AbstractType<unknown>;
  const [own, rival] = [runUpTo(last), parent._map.get(key)];
  const [first = last] = own;
  for (const item of own) item.parentSub = key;
  const right = runUpTo(rival).find((item) => !item.origin && item.id.client >= first.id.client);
  const left = right ? right.left : rival;
  if (left) [left.right, first.left] = [first, left];
  if (!right) {
    parent._map.set(key, last);
    rival?.delete(transaction);
    return;
  }
  [last.right, right.left] = [right, last];
  const isPlain = last.content instanceof Y.ContentAny || last.content instanceof Y.ContentBinary;
  // It was set after the value that beats it.
  if (!last.deleted && isPlain && parent instanceof Y.Map) parent.set(key, last.content.getContent().at(-1));
  last.delete(transaction);
}

function runUpTo(last: Y.Item | undefined): Y.Item[] {
  const items: Y.Item[] = [];
  for (let item = last ?? null; item; item = item.left) items.push(item);
  return items.reverse();
}
