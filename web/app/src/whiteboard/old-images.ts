// Version 0.4 gave up an image's upload when its author was refused, and kept too little to take it up again.

import type { Board } from 'tessellate-sync';
import * as Y from 'yjs';

import type { StoredImage } from './images.js';

/** Gives `copy` back with a new attachment for each image of version 0.4 that `doc` lacks. */
export async function storeOldImagesAgain(
  board: Pick<Board, 'attachment' | 'addAttachment'>,
  doc: Y.Doc,
  copy: Uint8Array,
): Promise<Uint8Array> {
  const whole = new Y.Doc();
  Y.applyUpdate(whole, copy);
  const [images, known] = [
    whole.getMap<StoredImage | null>('images'),
    doc.getMap<StoredImage | null>('images'),
  ];
  for (const [key, image] of [...images]) {
    if (!image || image.file || known.get(key)?.attachment === image.attachment) continue;
    // One that has been removed must not hold back the other edits.
    const content = await board.attachment(image.attachment).catch(() => undefined);
    if (content) images.set(key, { ...image, attachment: await board.addAttachment(content) });
  }
  return Y.encodeStateAsUpdate(whole);
}
