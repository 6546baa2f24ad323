// The keys of the map `shapes`. A shape is made under its id, where version 0.3 also writes each of its edits.
// A copy that brings it back has a key of its own, since Yjs would rank it above such an edit that comes late.

import type * as Y from 'yjs';

const COPY = /^restored\/(\d+)\/(.*)$/s;

/** Of a shape's entries, the one with the highest rank counts. */
export function parseKey(key: string): { id: string; rank: number } {
  const [, rank = Infinity, id = key] = COPY.exec(key) ?? [];
  return { id, rank: Number(rank) };
}

/** A copy ranks by the number of writes up to its original. A copy of a copy ranks as that did. */
export function keyForCopy(key: string, entry: Y.Item): string {
  if (COPY.test(key)) return key;
  // Yjs may have merged the entry with later ones that are deleted too.
  let writes = 1;
  for (let item = entry.left; item; item = item.left) writes += item.length;
  return `restored/${writes}/${key}`;
}

/** By id, hidden ones included. */
export function madeShapes(doc: Y.Doc): Map<string, unknown> {
  const [shapes, ranks] = [new Map<string, unknown>(), new Map<string, number>()];
  for (const [key, shape] of doc.getMap('shapes')) {
    const { id, rank } = parseKey(key);
    if (rank <= (ranks.get(id) ?? -1)) continue;
    shapes.set(id, shape);
    ranks.set(id, rank);
  }
  return shapes;
}

/** The ids of those that an Undo has copied. */
export const shapesBroughtBack = (doc: Y.Doc): Set<unknown> =>
  new Set([...doc.getMap('shapes').keys()].filter((key) => COPY.test(key)).map((key) => parseKey(key).id));
