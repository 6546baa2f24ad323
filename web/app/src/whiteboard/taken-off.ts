// The map `taken-off` says which shapes each restore has taken off the board, by the version that was kept before it.
// A restore takes out every change to them that this version has, so any other was made meanwhile.

import * as Y from 'yjs';

import { type Run, overlap, runOf, shownIn } from '../letter-runs';
import { madeShapes } from './made-shapes';
import { readText } from './texts';

/** `written` are the changes that the restore itself has made to shapes that do not show. */
type Entry = [shapes: string[], written: Run[]];

export interface LateChange {
  /** The version that has its shape. */
  keptAs: string;
  id: Y.ID;
  change: unknown[];
}

export const takenOff = (doc: Y.Doc): Y.Map<unknown> => doc.getMap('taken-off');

export const isListed = (doc: Y.Doc, shape: string): boolean =>
  entriesOf(takenOff(doc)).some(([, [shapes]]) => shapes.includes(shape));

/** The place of a text stays, and does not show without words. */
export function shownShapes(doc: Y.Doc): Set<unknown> {
  const isBlank = (id: string, shape: unknown) =>
    (shape as { originalText?: unknown } | null)?.originalText === '' && !readText(doc, id, '');
  return new Set([...madeShapes(doc)].flatMap(([id, shape]) => (isBlank(id, shape) ? [] : id)));
}

/** Call it before a restore, and the result at the end of its transaction. */
export function noteTakenOff(doc: Y.Doc, keptAs: string | undefined): (transaction: Y.Transaction) => void {
  const [map, before] = [takenOff(doc), shownShapes(doc)];
  const entries = new Map(entriesOf(map));
  return ({ beforeState }) => {
    const shown = shownShapes(doc);
    const written = [...shownIn(doc.getArray('changes'))].filter(
      ({ id, content }) =>
        id.clock >= (beforeState.get(id.client) ?? 0) &&
        (content.getContent() as unknown[]).some((change) => Array.isArray(change) && !shown.has(change[0])),
    );
    // A shape is listed once at most, and not while it shows.
    for (const [key, [shapes, runs]] of entries)
      entries.set(key, [shapes.filter((shape) => !before.has(shape) && !shown.has(shape)), runs]);
    const gone = keptAs ? ([...before].filter((shape) => !shown.has(shape)) as string[]) : [];
    entries.set(keptAs ?? crypto.randomUUID(), [gone, written.map(runOf)]);
    for (const key of [...map.keys()]) if (!entries.has(key)) map.delete(key);
    for (const [key, entry] of entries) {
      if (entry.flat().length === 0) map.delete(key);
      else if (JSON.stringify(map.get(key)) !== JSON.stringify(entry)) map.set(key, entry);
    }
  };
}

/** In the order of the array. */
export function lateChanges(doc: Y.Doc, isDeleted: (shape: string) => boolean): LateChange[] {
  const entries = entriesOf(takenOff(doc));
  if (entries.length === 0) return [];
  const versions = new Map(entries.flatMap(([key, [shapes]]) => shapes.map((shape) => [shape, key])));
  const [shown, written] = [shownShapes(doc), entries.flatMap(([, [, runs]]) => runs)];
  return [...shownIn(doc.getArray('changes'))].flatMap(({ id: { client, clock }, content }) =>
    (content.getContent() as unknown[]).flatMap((change, at) => {
      if (!Array.isArray(change)) return [];
      const shape = change[0] as string;
      const keptAs = versions.get(shape);
      if (!keptAs || shown.has(shape) || isDeleted(shape)) return [];
      if (written.some((run) => overlap(run, [client, clock + at, 1]))) return [];
      return { keptAs, id: Y.createID(client, clock + at), change };
    }),
  );
}

const entriesOf = (map: Y.Map<unknown>) =>
  [...map].filter((pair): pair is [string, Entry] => isEntry(pair[1]));

const isEntry = (value: unknown) =>
  Array.isArray(value) && Array.isArray(value[0]) && Array.isArray(value[1]) && value[1].every(Array.isArray);
