// Images are attachments. The map `images` takes Excalidraw's file ids to attachment ids.

import { getDataURL } from '@excalidraw/excalidraw';
import type { BinaryFileData, ExcalidrawImperativeAPI } from '@excalidraw/excalidraw/types';
import { toHexString } from 'lib0/buffer';
import type { Board, TessellateProvider } from 'tessellate-sync';
import type * as Y from 'yjs';

const RETRY_AFTER_MS = 2000;
/** Excalidraw's own limit for a picture's longer side. */
const MAX_PIXELS = 1440;
const MAX_MEGABYTES = 20;

interface StoredImage {
  attachment: string;
  mimeType: BinaryFileData['mimeType'];
}

export const hasFile = (doc: Y.Doc, id: string | null): boolean =>
  id !== null && doc.getMap('images').has(id);

/**
 * Stores the files of the scene's images, and loads those that it lacks. `onStoring` hears whether leaving now
 * would lose one, or leave the others with a placeholder.
 */
export function bindImages(
  api: ExcalidrawImperativeAPI,
  provider: TessellateProvider,
  onStoring: (isStoring: boolean) => void,
): () => void {
  const { board, doc } = provider;
  const images = doc.getMap<StoredImage>('images');
  const started = new Set<string>();
  let isUploading = false;
  let isBound = true;

  const start = (id: string, work: () => Promise<void>) => {
    if (started.has(id)) return;
    started.add(id);
    work().catch(() => setTimeout(() => started.delete(id) && transfer(), RETRY_AFTER_MS));
  };

  const store = async ({ id, dataURL, mimeType }: BinaryFileData) => {
    const attachment = await board.addAttachment(new Uint8Array(await (await fetch(dataURL)).arrayBuffer()));
    images.set(id, { attachment, mimeType });
    isUploading = true;
    // The image's shape has waited for this, and is written at the scene's next change.
    api.refresh();
  };

  const transfer = () => {
    if (!isBound) return;
    const files = api.getFiles();
    let isUnstored = false;
    for (const element of api.getSceneElements()) {
      if (element.type !== 'image') continue;
      const id = element.fileId ?? '';
      const file = files[id];
      if (images.has(id)) {
        if (!file) start(id, async () => api.addFiles([await loadImage(board, doc, id)]));
      } else if (provider.writable && (file || !doc.getMap('shapes').has(element.id))) {
        isUnstored ||= !id || !!file;
        if (file) start(id, () => store(file));
      }
    }
    isUploading &&= provider.saveState === 'saving' || provider.saveState === 'local';
    onStoring(isUnstored || (isUploading && provider.status === 'connected' && !provider.cutOff));
  };

  const events = ['save-state', 'status', 'cut-off'] as const;
  for (const event of events) provider.on(event, transfer);
  images.observe(transfer);
  const unsubscribe = api.onChange(transfer);
  transfer();
  return () => {
    isBound = false;
    for (const event of events) provider.off(event, transfer);
    images.unobserve(transfer);
    unsubscribe();
    onStoring(false);
  };
}

export async function loadImage(board: Board, doc: Y.Doc, id: string): Promise<BinaryFileData> {
  const { attachment, mimeType } = doc.getMap('images').get(id) as StoredImage;
  return toFileData(id, new Blob([await board.attachment(attachment)], { type: mimeType }));
}

/** Gives Excalidraw a file before it looks at it, since it refuses one over 4 MB unless it has it already. */
export async function admitImage(api: ExcalidrawImperativeAPI, file: File): Promise<string> {
  const image = await shrink(file);
  if (image.size > MAX_MEGABYTES * 1e6) throw new Error(`This image is over ${MAX_MEGABYTES} MB.`);
  const id = toHexString(new Uint8Array(await crypto.subtle.digest('SHA-256', await image.arrayBuffer())));
  api.addFiles([await toFileData(id, image)]);
  return id;
}

async function shrink(file: File): Promise<Blob> {
  if (file.type === 'image/svg+xml') return file;
  const bitmap = await createImageBitmap(file).catch(() =>
    Promise.reject(new Error('This image is damaged.')),
  );
  const scale = MAX_PIXELS / Math.max(bitmap.width, bitmap.height);
  if (scale >= 1) return file;
  const canvas = new OffscreenCanvas(Math.ceil(bitmap.width * scale), Math.ceil(bitmap.height * scale));
  const context = canvas.getContext('2d') as OffscreenCanvasRenderingContext2D;
  context.imageSmoothingQuality = 'high';
  context.drawImage(bitmap, 0, 0, canvas.width, canvas.height);
  return canvas.convertToBlob({ type: file.type, quality: 0.85 });
}

async function toFileData(id: string, image: Blob): Promise<BinaryFileData> {
  const mimeType = image.type as BinaryFileData['mimeType'];
  return { id: id as BinaryFileData['id'], dataURL: await getDataURL(image), mimeType, created: Date.now() };
}
