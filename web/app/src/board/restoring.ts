import type { TessellateProvider, VersionId } from 'tessellate-sync';
import * as Y from 'yjs';

import { noteOthersRestore } from '../Restores';
import { RESTORING } from '../undo-history';
import { type StoredImage, imagesIn } from '../whiteboard/images';
import { filesOfShapes } from '../whiteboard/store';
import { keepLateChanges } from './late-changes';
import { applyRestore } from './restoring-edit';

const OUTAGE_EVENTS = ['status', 'cut-off'] as const;

const lastRestoreIn = (doc: Y.Doc) => doc.getMap('last-restore');

/** For a writer, who is told when someone else's restore changes the board that it has seen. */
export function bindOthersRestores(provider: TessellateProvider): () => void {
  const { doc, board } = provider;
  let wasSynced = provider.synced;
  const noteSynced = () => void (wasSynced ||= provider.synced);
  const tell = (_: unknown, { local }: Y.Transaction) => {
    const keptAs = lastRestoreIn(doc).get('kept-as');
    if (!local && keptAs !== undefined && (wasSynced || doc.store.clients.has(doc.clientID)))
      noteOthersRestore(board.id, keptAs !== null);
  };
  provider.on('synced', noteSynced);
  lastRestoreIn(doc).observe(tell);
  return () => {
    provider.off('synced', noteSynced);
    lastRestoreIn(doc).unobserve(tell);
  };
}

/** Keeps the board as it is, and then has it show the version. */
export async function restore(provider: TessellateProvider, id: VersionId): Promise<void> {
  const { board } = provider;
  // An outage can last for hours, and by then nobody expects the restore. A board that only lags has had none.
  let wasCutOff = false;
  const noteOutage = () => void (wasCutOff ||= provider.status !== 'connected' || provider.cutOff);
  const expectNoOutage = () => {
    if (provider.doc.isDestroyed) throw new Error('the board was closed before the restore');
    if (wasCutOff) throw new Error('the connection was lost before the restore');
  };
  const version = new Y.Doc();
  for (const event of OUTAGE_EVENTS) provider.on(event, noteOutage);
  try {
    // Nothing is kept for a version that cannot be had.
    Y.applyUpdate(version, await board.version(id));
    expectNoOutage();
    let images: Promise<StoredImage[]> = Promise.resolve([]);
    let keptAs: VersionId | undefined;
    // It follows any other restore, whose copies would otherwise be spared as later work.
    const keep = async () => {
      // This restore would take them out.
      await keepLateChanges(board, provider.doc);
      expectNoOutage();
      // A full board must be restorable too.
      keptAs = await board.saveVersion('Before restoring').catch((error: unknown) => {
        expectNoOutage();
        const question = 'The board as it is now could not be kept as a version. Restore anyway?';
        if (!provider.writable || !confirm(question)) throw error;
        return undefined;
      });
      expectNoOutage();
      images = storeDoomedImages(provider, version);
      return keptAs;
    };
    await provider.restoreVersionWith(
      id,
      (update) =>
        provider.doc.transact(() => {
          applyRestore(provider.doc, version, update, keptAs);
          lastRestoreIn(provider.doc).set('kept-as', keptAs ?? null);
        }, RESTORING),
      keep,
    );
    for (const image of await images) provider.doc.getMap('images').set(image.attachment, image);
  } finally {
    for (const event of OUTAGE_EVENTS) provider.off(event, noteOutage);
  }
}

/**
 * The board lists a file that no shape has until its deleter has freed it, which may arrive after the restore. So
 * whoever brings back a shape of such a file stores that anew.
 */
async function storeDoomedImages({ board, doc }: TessellateProvider, version: Y.Doc): Promise<StoredImage[]> {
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
