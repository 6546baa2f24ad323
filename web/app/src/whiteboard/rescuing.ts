// Brings back the shapes that somebody changed while a restore swept them off.

import type { TessellateProvider, VersionId } from 'tessellate-sync';
import * as Y from 'yjs';

import { imagesIn, storeAgain } from './images';
import { type ShapeStore, filesOfShapes } from './store';

export function bindRescuing(provider: TessellateProvider, { swept }: ShapeStore): () => void {
  const { board, doc } = provider;
  const asked = new Set<VersionId>();
  let isBound = true;
  const mayWrite = () => isBound && provider.writable;

  const learn = async (id: VersionId) => {
    const version = new Y.Doc();
    Y.applyUpdate(version, await board.version(id));
    if (!mayWrite()) return;
    const earlier = filesOfShapes(doc);
    swept.learn(id, version);
    rescue(true);
    // The restore has freed their files, which only the version holds now.
    const used = filesOfShapes(doc);
    const freed = [...imagesIn(version)].filter(([file]) => used.has(file) && !earlier.has(file));
    for (const image of await storeAgain(board, freed)) doc.getMap('images').set(image.attachment, image);
  };
  const rescue = (isForAll: boolean) => {
    for (const id of mayWrite() ? swept.rescue(isForAll) : []) {
      if (asked.has(id)) continue;
      asked.add(id);
      // The version may be deleted, or older than this member. Another editor's page tries too.
      learn(id).catch(console.warn);
    }
  };
  // Ahead of the canvas's observers, so that a shape that is being dragged never leaves the scene.
  const rescueSoon = () => queueMicrotask(() => rescue(false));
  // The pages of the restore and of the change may both have closed before either heard of the other.
  const rescueAll = () => {
    asked.clear();
    if (provider.synced) rescue(true);
  };

  const events = ['synced', 'writable'] as const;
  doc.on('beforeObserverCalls', rescueSoon);
  for (const event of events) provider.on(event, rescueAll);
  rescueAll();
  return () => {
    isBound = false;
    doc.off('beforeObserverCalls', rescueSoon);
    for (const event of events) provider.off(event, rescueAll);
  };
}
