// Gives the author of a key or a root's name with half of a surrogate pair the one that members get, which has U+FFFD in its place.

import * as Y from 'yjs';

export const HALF_PAIRS = /\p{Surrogate}/gu;

const asSent = (key: string): string => key.replace(HALF_PAIRS, '\ufffd');

/** A document's roots, or each key's last item. The app goes on using its own spelling, and must find the same by it. */
class ByEitherSpelling<T> extends Map<string, T> {
  override get(key: string): T | undefined {
    return super.get(key) ?? super.get(asSent(key));
  }

  override set(key: string, value: T): this {
    return super.set(this.has(key) ? key : asSent(key), value);
  }
}

type Root = ReturnType<Y.Doc['get']>;

/** It must run before the document gets anything from the board, since two roots with content cannot become one. */
export function mendRootNames(doc: Y.Doc): void {
  const { share } = doc;
  if (share instanceof ByEitherSpelling) return;
  for (const [name, root] of [...share]) {
    const loaded = share.get(asSent(name));
    if (loaded && !(loaded !== root && takeOver(root, loaded))) continue;
    share.delete(name);
    share.set(asSent(name), root);
  }
  Object.setPrototypeOf(share, ByEitherSpelling.prototype);
}

/** Gives an empty root what a cached copy has put under its other spelling, as Yjs does when a root gets its type. */
function takeOver(root: Root, loaded: Root): boolean {
  if (root._start || root._map.size > 0 || loaded.constructor !== Y.AbstractType) return false;
  [root._start, root._map, root._length] = [loaded._start, loaded._map, loaded._length];
  for (let item = root._start; item; item = item.right) item.parent = root;
  for (const last of root._map.values()) for (const item of runUpTo(last)) item.parent = root;
  return true;
}

/** Returns whether the item's key had a half. */
export function mendKey(doc: Y.Doc, item: Y.Item, origin: unknown): boolean {
  const { parent, parentSub: written } = item;
  if (written === null || !(parent instanceof Y.AbstractType) || asSent(written) === written) return false;
  item.parentSub = asSent(written);
  if (parent._map instanceof ByEitherSpelling) return true;
  const all = [...parent._map];
  parent._map = new ByEitherSpelling(all.filter(([key]) => key === asSent(key)));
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
