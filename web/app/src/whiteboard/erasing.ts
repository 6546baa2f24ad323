// A deleted shape is only hidden while its deleter can still undo that. The same device erases it afterwards, and an
// image's attachment is freed once no shape has its file.

import type { Tessellate, TessellateProvider } from 'tessellate-sync';

import { afterOtherVisits } from '../board/visits';
import { storedImages } from './images';
import type { ShapeStore } from './store';

export function bindErasing(client: Tessellate, provider: TessellateProvider, store: ShapeStore): () => void {
  const images = provider.doc.getMap('images');
  const holders = () => storedImages(provider.doc).flatMap(([, { heldBy }]) => heldBy ?? []);
  const clearUp = (ended: string[]) => {
    store.eraseDeletedBy(ended);
    const used = store.files();
    for (const [key, { heldBy, ...image }] of storedImages(provider.doc)) {
      if (heldBy && !ended.includes(heldBy)) continue;
      if (heldBy) images.set(key, image);
      if (used.has(image.file ?? key)) continue;
      // The entry goes last, so that the next visit tries again if this fails.
      provider.board.removeAttachment(image.attachment).then(
        () => provider.writable && images.delete(key),
        () => {},
      );
    }
  };
  return afterOtherVisits(client, provider, store.name, () => [...store.deleters(), ...holders()], clearUp);
}
