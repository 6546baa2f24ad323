// Parts of shapes that have left the document, and the copies that bring them back.

import * as Y from 'yjs';

import { type Content, addItem } from '../letter-runs';
import type { Copied } from '../restored';
import { keyForCopy } from './made-shapes';

export interface Part {
  shape: string;
  id: Y.ID;
  content: Y.Item['content'];
}

/** Each letter or change goes just before its original, since others may have put theirs between any two. */
export function putBack(
  transaction: Y.Transaction,
  client: number,
  { id, content }: Part,
  keyFor = keyForCopy,
): Copied {
  const { doc } = transaction;
  const redone = Y.createID(client, Y.getState(doc.store, client));
  let length = 0;
  for (const piece of piecesOf(content)) {
    const original = Y.getItemCleanStart(transaction, Y.createID(id.client, id.clock + length));
    const { origin, parent, parentSub: key } = original;
    const isShape = key !== null && parent === doc.getMap('shapes');
    // As if made along with the original, so that it comes after all that has been put before that since.
    const after = origin && Y.getItemCleanEnd(transaction, doc.store, origin);
    addItem(transaction, client, original, piece, after, isShape ? keyFor(key, original) : key);
    length += piece.getLength();
  }
  return { id, length, redone, content };
}

/** Yjs spoils a letter of two UTF-16 units if it is split between them. */
const piecesOf = (content: Content): Content[] =>
  content instanceof Y.ContentString
    ? Array.from(content.str, (letter) => new Y.ContentString(letter))
    : [content];
