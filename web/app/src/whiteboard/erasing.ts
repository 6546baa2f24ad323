// Keeps what was deleted off the board: others' late edits to deleted shapes, and attachments that no shape needs.

import type { Tessellate, TessellateProvider } from 'tessellate-sync';
import type * as Y from 'yjs';

import { SETTLING_EVENTS, afterOtherVisits, isSettled } from '../board/visits';
import { RESTORING } from '../undo-history';
import { type StoredImage, awaitedFiles, filesIn, stopAwaiting, storedImages } from './images';
import { type ShapeStore, filesOfShapes } from './store';

export function bindErasing(client: Tessellate, provider: TessellateProvider, store: ShapeStore): () => void {
  const { doc } = provider;
  const [images, shapes] = [doc.getMap<StoredImage>('images'), doc.getMap('shapes')];
  /** Files that may have no shape. Others' deletions are theirs to clear up, since only they know if those are saved. */
  const doubtful = new Set<string>();
  /** The last attachment that this visit has stored for each file. It takes the place of the earlier ones. */
  const latest = new Map<string, string>();
  const replaced = new Set<string>();
  let isBound = true;

  const free = () => {
    if (doubtful.size + replaced.size === 0 || !isSettled(provider)) return;
    const [used, awaited] = [filesOfShapes(doc), new Set(awaitedFiles(doc).map(([, file]) => file))];
    for (const [key, { file = key, attachment, heldBy }] of storedImages(doc)) {
      const isUnused = doubtful.has(file) && !used.has(file) && !awaited.has(file);
      if (heldBy || !(isUnused || replaced.has(key))) continue;
      // The entry goes last, so that the next visit tries again if this fails.
      provider.board.removeAttachment(attachment).then(
        () => provider.writable && images.delete(key),
        () => {},
      );
    }
    replaced.clear();
    for (const file of doubtful) if (!awaited.has(file)) doubtful.delete(file);
  };

  const clearUp = (ended: string[]) => {
    for (const [key, { file = key }] of storedImages(doc)) doubtful.add(file);
    store.eraseDeletedBy(ended);
    stopAwaiting(doc, ([visit]) => ended.includes(visit));
    for (const [key, { heldBy, ...image }] of storedImages(doc))
      if (heldBy && ended.includes(heldBy)) images.set(key, image);
    free();
  };

  const noteShapes = (event: Y.YMapEvent<unknown>) => {
    if (event.transaction.local) for (const file of filesIn(event).gone) doubtful.add(file);
  };
  const noteImages = ({ keysChanged, transaction }: Y.YMapEvent<StoredImage>) => {
    if (!transaction.local) return;
    for (const [key, { file = key, heldBy }] of storedImages(doc)) {
      if (!keysChanged.has(key)) continue;
      doubtful.add(file);
      if (heldBy !== store.name) continue;
      const earlier = latest.get(file);
      if (earlier && earlier !== key) replaced.add(earlier);
      latest.set(file, key);
    }
  };
  const settle = () => {
    if (isBound && provider.writable) store.settle();
  };
  // An edit made inside an observer would count as part of the transaction that is observed.
  const settleSoon = ({ local, origin }: Y.Transaction) => {
    if (!local || origin === RESTORING) queueMicrotask(settle);
  };
  const freeSoon = () => queueMicrotask(() => isBound && free());

  const visits = () => [
    ...store.deleters(),
    ...storedImages(doc).flatMap(([, { heldBy }]) => heldBy ?? []),
    ...awaitedFiles(doc).map(([visit]) => visit),
  ];
  shapes.observe(noteShapes);
  images.observe(noteImages);
  doc.on('afterTransaction', settleSoon);
  provider.on('writable', settle);
  for (const event of SETTLING_EVENTS) provider.on(event, freeSoon);
  const endVisit = afterOtherVisits(client, provider, store.name, visits, clearUp);
  return () => {
    isBound = false;
    shapes.unobserve(noteShapes);
    images.unobserve(noteImages);
    doc.off('afterTransaction', settleSoon);
    provider.off('writable', settle);
    for (const event of SETTLING_EVENTS) provider.off(event, freeSoon);
    endVisit();
  };
}
