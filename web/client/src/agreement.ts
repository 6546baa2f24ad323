// How much of a document is known to agree with its board.
//
// A state vector says which ids a board has, and not what is under them. A document that repeats a `clientID` uses
// the same ids for something else, so all that it has not been seen to share with the board is sent to be checked.

import * as encoding from 'lib0/encoding';
import * as Y from 'yjs';

import type { BoardId } from './types.js';

/** For each client, the end of some of its ids. */
type Ends = Map<number, number>;

interface Agreement {
  agreed: Ends;
  /** The part of that which the board is known not to have from others' unsaved edits alone. */
  vetted: Ends;
}

/** It outlives a provider, since the app may give the document another. */
const agreements = new WeakMap<Y.Doc, Map<BoardId, Agreement>>();

/** The board has taken or given all that the document holds now. */
export function noteAgreement(doc: Y.Doc, board: BoardId, isBorrowed: boolean): void {
  const boards = agreements.get(doc) ?? new Map<BoardId, Agreement>();
  const agreed: Ends = new Map();
  for (const client of doc.store.clients.keys()) agreed.set(client, Y.getState(doc.store, client));
  const vetted = isBorrowed ? (boards.get(board)?.vetted ?? new Map<number, number>()) : agreed;
  agreements.set(doc, boards.set(board, { agreed, vetted }));
}

export function agreedStateVector(doc: Y.Doc, board: BoardId): Uint8Array {
  return Y.encodeStateVector(agreements.get(doc)?.get(board)?.agreed ?? new Map<number, number>());
}

/** An update that has the ids of all that the document may have borrowed, and no content. */
export function unvettedIds(doc: Y.Doc, board: BoardId): Uint8Array {
  const vetted = agreements.get(doc)?.get(board)?.vetted;
  const runs = [...doc.store.clients.keys()]
    .map((client) => ({ client, start: vetted?.get(client) ?? 0, end: Y.getState(doc.store, client) }))
    .filter(({ start, end }) => start < end)
    .sort((a, b) => b.client - a.client);
  const [ONE_BLOCK, COLLECTED, NO_DELETIONS] = [1, 0, 0];
  const blocks = runs.flatMap(({ client, start, end }) => [ONE_BLOCK, client, start, COLLECTED, end - start]);
  return encoding.encode((encoder) => {
    for (const number of [runs.length, ...blocks, NO_DELETIONS]) encoding.writeVarUint(encoder, number);
  });
}
