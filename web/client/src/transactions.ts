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

/** Replaces each half of a surrogate pair that it has typed alone, as its update does. Returns whether there was any. */
export function replaceHalfPairs({ doc: { store, clientID }, beforeState }: Y.Transaction): boolean {
  const [structs = [], start = 0] = [store.clients.get(clientID), beforeState.get(clientID)];
  if (start >= Y.getState(store, clientID)) return false;
  let hasReplaced = false;
  for (const struct of structs.slice(Y.findIndexSS(structs, start))) {
    if (!(struct instanceof Y.Item && struct.content instanceof Y.ContentString)) continue;
    const { str: typed } = struct.content;
    if (typed.slice(Math.max(0, start - struct.id.clock)).search(HALF_PAIRS) < 0) continue;
    struct.content.str = typed.replace(HALF_PAIRS, '\ufffd');
    hasReplaced ||= struct.content.str !== typed;
  }
  return hasReplaced;
}
