// What a Yjs transaction has done to its document.

import * as Y from 'yjs';

const HALF_PAIRS = /\p{Surrogate}/gu;

/** Whether it has deleted anything, or the document has gained anything since it began. It may still be open. */
export function hasChanged({ doc: { store }, beforeState, deleteSet }: Y.Transaction): boolean {
  return (
    deleteSet.clients.size > 0 ||
    [...store.clients.keys()].some((client) => Y.getState(store, client) !== beforeState.get(client))
  );
}

/**
 * An update has U+FFFD for each lone half of a surrogate pair. This gives the document's own items the same, from the
 * clock at which the update starts. Returns whether there was any.
 */
export function replaceHalfPairs({ store, clientID }: Y.Doc, update: Uint8Array, start = 0): boolean {
  if (start >= Y.getState(store, clientID) || !hasReplacement(update)) return false;
  let count = 0;
  const mendText = (text: string) => text.replace(HALF_PAIRS, () => (count++, '\ufffd'));
  /** An object is the app's, so it is copied if it has to change. */
  const mend = (value: unknown): unknown => {
    if (typeof value === 'string') return mendText(value);
    if (typeof value !== 'object' || value === null || value instanceof Uint8Array) return value;
    const before = count;
    const copy = Array.isArray(value)
      ? value.map(mend)
      : Object.fromEntries(Object.entries(value).map(([key, inner]) => [mendText(key), mend(inner)]));
    return count > before ? copy : value;
  };
  const structs = store.clients.get(clientID) ?? [];
  for (const struct of structs.slice(Y.findIndexSS(structs, start))) {
    const content = struct instanceof Y.Item && !struct.deleted && struct.content;
    if (content instanceof Y.ContentString) content.str = mendText(content.str);
    else if (content instanceof Y.ContentAny) content.arr = content.arr.map(mend);
  }
  return count > 0;
}

function hasReplacement(update: Uint8Array): boolean {
  for (let at = 0; (at = update.indexOf(0xef, at) + 1);)
    if (update[at] === 0xbf && update[at + 1] === 0xbd) return true;
  return false;
}
