// What is known of the providers that the app itself has given a subdocument, also once they have ended.

import type * as Y from 'yjs';

import type { BoardId } from './types.js';

const ofDocument = new WeakMap<Y.Doc, Set<BoardId>>();
/** By outer document and guid. Unloading, moving and Undo each put a new document in a subdocument's place. */
const ofFormer = new WeakMap<Y.Doc, Map<string, BoardId[]>>();
const allSent = new WeakSet<Y.Doc>();

export function noteChosenBoard(doc: Y.Doc, board: BoardId): void {
  ofDocument.set(doc, (ofDocument.get(doc) ?? new Set<BoardId>()).add(board));
}

export function chosenBoards(outer: Y.Doc, subdoc: Y.Doc): BoardId[] {
  return [...new Set([...(ofDocument.get(subdoc) ?? []), ...(ofFormer.get(outer)?.get(subdoc.guid) ?? [])])];
}

/** The app has put a document that has no provider into another, and so wants its content there. */
export function noteInserted(doc: Y.Doc, isReadByOuterMembers: (board: BoardId) => boolean): void {
  allSent.delete(doc);
  const boards = ofDocument.get(doc);
  for (const board of boards ?? []) if (isReadByOuterMembers(board)) boards?.delete(board);
}

/** For a subdocument that may be about to be replaced. */
export function rememberChosenBoards(outer: Y.Doc, subdoc: Y.Doc): void {
  const boards = chosenBoards(outer, subdoc);
  if (boards.length > 0)
    ofFormer.set(outer, (ofFormer.get(outer) ?? new Map<string, BoardId[]>()).set(subdoc.guid, boards));
}

/** A provider has ended, and had sent all that the document holds. */
export function noteAllSent(doc: Y.Doc): void {
  if (allSent.has(doc)) return;
  allSent.add(doc);
  const watch = ({ changed }: Y.Transaction) => {
    if (changed.size === 0) return;
    allSent.delete(doc);
    doc.off('beforeObserverCalls', watch);
  };
  doc.on('beforeObserverCalls', watch);
}

export const isAllSent = (doc: Y.Doc): boolean => allSent.has(doc);
