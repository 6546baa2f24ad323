// Documents that follow their board to a group of its own.
//
// Such a document may have edits of the old board that have yet to be brought to the new one. Someone who could not
// write there has made none of them, so they are not that user's work.

import * as Y from 'yjs';

import type { BoardId } from './types.js';

const moved = new WeakMap<Y.Doc, { to: BoardId; state: Y.Snapshot }>();

/** All that the document holds now is saved on the board that has moved. */
export function noteMoved(doc: Y.Doc, to: BoardId): void {
  moved.set(doc, { to, state: Y.snapshot(doc) });
}

export function holdsOnlyOldCopy(doc: Y.Doc, board: BoardId): boolean {
  const noted = moved.get(doc);
  return noted?.to === board && Y.equalSnapshots(noted.state, Y.snapshot(doc));
}
