// What a restore cannot have known of, as the places of its copies show.

import type { RestoredCopy } from 'tessellate-sync';
import * as Y from 'yjs';

import { type Run, overlap, runOf } from './letter-runs';

/** The restorer saw nothing between a copy's left neighbour and the end of its original, so all else there is news to it. */
export function unknownTo({ store }: Y.Doc, { copy, original, length }: RestoredCopy): Run[] {
  const { origin, parent } = Y.getItem(store, copy);
  if (!(parent instanceof Y.AbstractType)) return [];
  const last: Run = [original.client, original.clock + length - 1, 1];
  const found: Run[] = [];
  for (let item = origin ? Y.getItem(store, origin).right : parent._start; item; item = item.right) {
    if (overlap(runOf(item), last)) return found;
    const isOriginal = overlap(runOf(item), [original.client, original.clock, length]);
    if (!isOriginal && item.id.client !== copy.client) found.push(runOf(item));
  }
  return [];
}
