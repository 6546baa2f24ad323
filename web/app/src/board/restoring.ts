import type { TessellateProvider, VersionId } from 'tessellate-sync';
import * as Y from 'yjs';

import { type StoredImage, imagesIn } from '../whiteboard/images';
import { filesOfShapes } from '../whiteboard/store';

/** Keeps the board as it is, and then has it show the version. */
export async function restore(provider: TessellateProvider, id: VersionId): Promise<void> {
  const { board } = provider;
  // An outage can last for hours, and by then nobody expects the restore.
  let wasCutOff = false;
  const noteSync = (isSynced: boolean) => void (wasCutOff ||= !isSynced);
  const expectNoOutage = () => {
    if (wasCutOff) throw new Error('the connection was lost before the restore');
  };
  provider.on('synced', noteSync);
  try {
    // Nothing is kept for a version that cannot be had.
    const version = await board.version(id);
    expectNoOutage();
    // A full board must be restorable too.
    const keptAs = await board.saveVersion('Before restoring').catch((error: unknown) => {
      expectNoOutage();
      const question = 'The board as it is now could not be kept as a version. Restore anyway?';
      if (!provider.writable || !confirm(question)) throw error;
      return undefined;
    });
    expectNoOutage();
    const images = storeDoomedImages(provider, version);
    await provider.restoreVersion(id, null, keptAs);
    for (const image of await images) provider.doc.getMap('images').set(image.attachment, image);
  } finally {
    provider.off('synced', noteSync);
  }
}

/**
 * The board lists a file that no shape has until its deleter has freed it, which may arrive after the restore. So
 * whoever brings back a shape of such a file stores that anew.
 */
async function storeDoomedImages(
  { board, doc }: TessellateProvider,
  update: Uint8Array,
): Promise<StoredImage[]> {
  const version = new Y.Doc();
  Y.applyUpdate(version, update);
  const [listed, used, wanted] = [imagesIn(doc), filesOfShapes(doc), filesOfShapes(version)];
  const doomed = [...imagesIn(version)].filter(
    ([file]) => wanted.has(file) && listed.has(file) && !used.has(file),
  );
  const copies = doomed.map(async ([file, images]): Promise<StoredImage> => {
    const read = async ({ attachment, mimeType }: StoredImage) => ({
      mimeType,
      bytes: await board.attachment(attachment),
    });
    const { mimeType, bytes } = await Promise.any(images.map(read));
    return { file, mimeType, attachment: await board.addAttachment(bytes) };
  });
  // An image that cannot be had must not keep the rest from being restored.
  return (await Promise.allSettled(copies)).flatMap((copy) =>
    copy.status === 'fulfilled' ? copy.value : [],
  );
}
