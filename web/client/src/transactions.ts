// What a Yjs transaction has done to its document.

import * as Y from 'yjs';

/** Whether it has deleted anything, or the document has gained anything since it began. It may still be open. */
export function hasChanged({ doc: { store }, beforeState, deleteSet }: Y.Transaction): boolean {
  return (
    deleteSet.clients.size > 0 ||
    [...store.clients.keys()].some((client) => Y.getState(store, client) !== beforeState.get(client))
  );
}
