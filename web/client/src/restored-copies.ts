// A restore puts each copy of letters or plain values just before its deleted original, under a client id that says so.

import * as Y from 'yjs';

/** So many ids from `copy` on repeat those from `original` on. */
export interface RestoredCopy {
  original: Y.ID;
  copy: Y.ID;
  length: number;
}

const isRestoring = (client: number) => Math.floor(client / 2 ** 32) === 2;

/**
 * What restores have copied, whether or not it still shows. Of two copies of one thing the earlier in this list stays.
 * That is the longer, since a copy sits where its first letter was.
 */
export function restoredCopies(doc: Y.Doc): RestoredCopy[] {
  const copies: RestoredCopy[] = [];
  for (const [client, structs] of doc.store.clients) {
    let last: RestoredCopy | undefined;
    for (const item of isRestoring(client) ? structs : []) {
      if (!(item instanceof Y.Item) || !item.rightOrigin) last = undefined;
      else if (last && Y.compareIDs(last.original, item.rightOrigin)) last.length += item.length;
      else copies.push((last = { original: item.rightOrigin, copy: item.id, length: item.length }));
    }
  }
  return copies.sort((a, b) => b.length - a.length || a.copy.client - b.copy.client);
}
