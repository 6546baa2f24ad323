// How much of a document is known to agree with its board.
//
// A state vector says which ids a board has, and not what is under them. A document that repeats a `clientID` uses
// the same ids for something else, so all that it has not been seen to share with the board is sent to be checked.

import * as Y from 'yjs';

import type { BoardId } from './types.js';

/** For each client, the end of the ids that agree. It outlives a provider, since the app may give the document another. */
const agreed = new WeakMap<Y.Doc, Map<BoardId, Map<number, number>>>();

/** The board has taken or given all that the document holds now. */
export function noteAgreement(doc: Y.Doc, board: BoardId): void {
  const boards = agreed.get(doc) ?? new Map<BoardId, Map<number, number>>();
  const ends = boards.get(board) ?? new Map<number, number>();
  for (const client of doc.store.clients.keys()) ends.set(client, Y.getState(doc.store, client));
  agreed.set(doc, boards.set(board, ends));
}

export function agreedStateVector(doc: Y.Doc, board: BoardId): Uint8Array {
  return Y.encodeStateVector(agreed.get(doc)?.get(board) ?? new Map<number, number>());
}
