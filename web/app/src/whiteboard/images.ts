// Images are attachments. The map `images` takes Excalidraw's file ids to attachment ids.

import { getDataURL } from '@excalidraw/excalidraw';
import type { BinaryFileData, ExcalidrawImperativeAPI } from '@excalidraw/excalidraw/types';
import type { Board, TessellateProvider } from 'tessellate-sync';
import type * as Y from 'yjs';

/** An image's shape can arrive before its author has finished uploading it. */
const RETRY_AFTER_MS = 2000;

interface StoredImage {
  attachment: string;
  mimeType: BinaryFileData['mimeType'];
}

export function bindImages(api: ExcalidrawImperativeAPI, provider: TessellateProvider): () => void {
  const { board, doc } = provider;
  const images = doc.getMap<StoredImage>('images');
  const started = new Set<string>();

  const start = (id: string, work: () => Promise<void>) => {
    if (started.has(id)) return;
    started.add(id);
    work().catch(() => setTimeout(() => started.delete(id), RETRY_AFTER_MS));
  };

  const transfer = () => {
    const files = api.getFiles();
    for (const id of images.keys()) {
      if (!files[id]) start(id, async () => api.addFiles([await loadImage(board, doc, id)]));
    }
    for (const { id, dataURL, mimeType } of Object.values(files)) {
      if (images.has(id) || !provider.writable) continue;
      start(id, async () => {
        const content = new Uint8Array(await (await fetch(dataURL)).arrayBuffer());
        images.set(id, { attachment: await board.addAttachment(content), mimeType });
      });
    }
  };

  images.observe(transfer);
  const unsubscribe = api.onChange(transfer);
  const retries = setInterval(transfer, RETRY_AFTER_MS / 2);
  transfer();
  return () => {
    images.unobserve(transfer);
    unsubscribe();
    clearInterval(retries);
  };
}

export async function loadImage(board: Board, doc: Y.Doc, id: string): Promise<BinaryFileData> {
  const { attachment, mimeType } = doc.getMap('images').get(id) as StoredImage;
  const dataURL = await getDataURL(new Blob([await board.attachment(attachment)], { type: mimeType }));
  return { id: id as BinaryFileData['id'], dataURL, mimeType, created: Date.now() };
}
