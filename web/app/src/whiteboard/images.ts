// Images are attachments. The map `images` says which attachments hold each of Excalidraw's files. There may be
// several: a visit that makes a shape of a file stores it itself, since another's attachment may never be uploaded, or
// may be freed before the new shape arrives. The same goes for a shape that its Undo brings back.

import { CaptureUpdateAction, getDataURL } from '@excalidraw/excalidraw';
import type { ClipboardData } from '@excalidraw/excalidraw/clipboard';
import type { ExcalidrawImageElement } from '@excalidraw/excalidraw/element/types';
import type { BinaryFileData, ExcalidrawImperativeAPI } from '@excalidraw/excalidraw/types';
import { toHexString } from 'lib0/buffer';
import type { Board, TessellateProvider } from 'tessellate-sync';
import type * as Y from 'yjs';

import { madeShapes } from './made-shapes';
import { type Properties, type ShapeStore, deleteWhere } from './store';

const RETRY_AFTER_MS = 2000;
const LONGEST_RETRY_MS = 60_000;
/** Excalidraw's own limit for a picture's longer side. */
const MAX_PIXELS = 1440;
const MAX_MEGABYTES = 20;

export interface StoredImage {
  /** Up to version 0.4 this was the entry's key. */
  file?: string;
  attachment: string;
  mimeType: BinaryFileData['mimeType'];
  /** The visit that stored it, until that has written the shapes that waited for it. */
  heldBy?: string;
}

export interface Transfers {
  /** Leaving now would lose an image, or leave the others with a placeholder. */
  onStoring: (isStoring: boolean) => void;
  onLoading: (isLoading: boolean) => void;
}

/** With their keys. */
export const storedImages = (doc: Y.Doc): [string, StoredImage][] =>
  [...doc.getMap<StoredImage | null>('images')].filter(
    (entry): entry is [string, StoredImage] => typeof entry[1]?.attachment === 'string',
  );

/** By file id. */
export function imagesIn(doc: Y.Doc): Map<string, StoredImage[]> {
  const files = new Map<string, StoredImage[]>();
  for (const [key, image] of storedImages(doc))
    files.set(image.file ?? key, [...(files.get(image.file ?? key) ?? []), image]);
  return files;
}

/** A visit has deleted a shape of this file before it had loaded, and needs the file to undo that. */
type Awaited = [visit: string, file: string];

const awaitedIn = (doc: Y.Doc) => doc.getArray<unknown>('awaited-files');

const isAwaited = (value: unknown): value is Awaited =>
  Array.isArray(value) && typeof value[0] === 'string' && typeof value[1] === 'string';

export const awaitedFiles = (doc: Y.Doc): Awaited[] => awaitedIn(doc).toArray().filter(isAwaited);

export function stopAwaiting(doc: Y.Doc, isOver: (awaited: Awaited) => boolean): void {
  deleteWhere(
    awaitedIn(doc),
    awaitedIn(doc).map((value) => isAwaited(value) && isOver(value)),
  );
}

/** The files of the shapes that have come into the map `shapes`, and of those that have left it. */
export function filesIn({ keys, target }: Y.YMapEvent<unknown>): Record<'come' | 'gone', Set<string>> {
  const files = { come: new Set<string>(), gone: new Set<string>() };
  for (const [id, { action, oldValue }] of keys) {
    const file = ((action === 'delete' ? oldValue : target.get(id)) as Properties | null | undefined)?.fileId;
    if (typeof file === 'string') files[action === 'delete' ? 'gone' : 'come'].add(file);
  }
  return files;
}

const listed = new WeakMap<Y.Doc, Set<string>>();

/** The files that the board has had at any time while this page watched. */
function filesEverIn(doc: Y.Doc): Set<string> {
  const files = listed.get(doc) ?? new Set();
  listed.set(doc, files);
  for (const file of imagesIn(doc).keys()) files.add(file);
  return files;
}

/** A new image's shape waits until this visit has loaded and stored its file, if it has one. */
export function isBeingStored(
  api: ExcalidrawImperativeAPI,
  doc: Y.Doc,
  visit: string,
  { id, fileId }: ExcalidrawImageElement,
): boolean {
  if (madeShapes(doc).has(id)) return false;
  const isHeld = () => storedImages(doc).some(([, { file, heldBy }]) => file === fileId && heldBy === visit);
  return !fileId || ((fileId in api.getFiles() || filesEverIn(doc).has(fileId)) && !isHeld());
}

/** An image that was copied before it had loaded brings no file, and this board may not have it either. */
export function leaveOutPlaceholders(api: ExcalidrawImperativeAPI, doc: Y.Doc, pasted: ClipboardData): void {
  const [files, stored] = [{ ...api.getFiles(), ...pasted.files }, imagesIn(doc)];
  const isLost = (file: string | null) => !!file && !(file in files) && !stored.has(file);
  const rest = pasted.elements?.filter((one) => one.type !== 'image' || !isLost(one.fileId));
  if (rest?.length === pasted.elements?.length) return;
  pasted.elements = rest;
  const appState = { errorMessage: 'An image was copied before it had loaded, so it was left out.' };
  // Excalidraw's paste follows in this task, and would overwrite the message.
  setTimeout(() => api.updateScene({ appState }));
}

/** Stores every file that the user brings to the scene, and loads those that the scene lacks. */
export function bindImages(
  api: ExcalidrawImperativeAPI,
  provider: TessellateProvider,
  shapeStore: ShapeStore,
  { onStoring, onLoading }: Transfers,
): () => void {
  const { board, doc } = provider;
  const images = doc.getMap<StoredImage>('images');
  const [shapes, visit] = [doc.getMap('shapes'), shapeStore.name];
  /** Files whose shapes an Undo or Redo has brought back, until they are stored again. */
  const returned = new Set<string>();
  /** Files that this page has read from the board or given to it. */
  const onBoard = new Set<string>();
  /** By file id for storing, and by attachment for loading. */
  const started = new Set<string>();
  const failures = new Map<string, number>();
  const removed = new Set<string>();
  /** Attachments that have not come soon, so that the file's next one is tried too. */
  const slow = new Set<string>();
  /** Images' shapes that the document has, or had before they were erased. */
  const written = new Set<string>();
  let isUploading = false;
  let isBound = true;

  const start = (key: string, work: () => Promise<void>) => {
    if (started.has(key)) return;
    started.add(key);
    work().catch((error: unknown) => {
      const earlier = failures.get(key) ?? 0;
      failures.set(key, earlier + 1);
      if (/has been removed/.test(String(error))) removed.add(key);
      transfer();
      // A file that does not fit restarts the device, which can make room only if it has time to send its work.
      const wait = Math.min(RETRY_AFTER_MS * 2 ** earlier, LONGEST_RETRY_MS);
      setTimeout(() => started.delete(key) && transfer(), wait);
    });
  };

  const store = async ({ id, dataURL, mimeType }: BinaryFileData) => {
    const attachment = await board.addAttachment(new Uint8Array(await (await fetch(dataURL)).arrayBuffer()));
    if (!isBound) return board.removeAttachment(attachment);
    images.set(attachment, { file: id, attachment, mimeType, heldBy: visit });
    onBoard.add(id);
    returned.delete(id);
    started.delete(id);
    isUploading = true;
    // The image's shape has waited for this, and is written at the scene's next change.
    api.refresh();
  };

  const load = async (id: string, image: StoredImage) => {
    const timer = setTimeout(() => {
      slow.add(image.attachment);
      transfer();
    }, RETRY_AFTER_MS);
    const file = await loadImage(board, id, image).finally(() => clearTimeout(timer));
    onBoard.add(id);
    api.addFiles([file]);
    transfer();
  };

  /** A duplicate of a placeholder can get no picture once the original's has been freed. */
  const takeBackOrphans = () => {
    const [files, stored, all] = [api.getFiles(), imagesIn(doc), api.getSceneElementsIncludingDeleted()];
    const freed = [...filesEverIn(doc)].filter((file) => !(file in files) && !stored.has(file));
    const made = madeShapes(doc);
    for (const { id, type } of all) if (type === 'image' && made.has(id)) written.add(id);
    const elements = all.filter(
      (one) => one.type !== 'image' || written.has(one.id) || !freed.includes(one.fileId ?? ''),
    );
    if (elements.length === all.length) return;
    const appState = {
      errorMessage: 'An image was deleted before it had loaded, so your copy of it was not made.',
    };
    api.updateScene({ elements, appState, captureUpdate: CaptureUpdateAction.NEVER });
  };

  const noteOwnStep = (event: Y.YMapEvent<unknown>, { local, origin }: Y.Transaction) => {
    if (!local || origin === null) return;
    const [{ come, gone }, files] = [filesIn(event), api.getFiles()];
    for (const file of come) if (origin !== shapeStore && file in files) returned.add(file);
    // Inside the observer, so that nobody hears of the deletion without it.
    for (const file of gone) if (!(file in files)) awaitedIn(doc).push([[visit, file] satisfies Awaited]);
  };

  /** Ends this visit's claims on attachments as soon as it can, since it may never come back to do so. */
  const letGo = () => {
    if (!isBound || !provider.writable) return;
    const [files, elements] = [api.getFiles(), api.getSceneElements()];
    stopAwaiting(doc, ([name, file]) => name === visit && file in files);
    for (const [key, { heldBy, ...image }] of storedImages(doc)) {
      if (heldBy !== visit) continue;
      if (!elements.some((one) => one.type === 'image' && one.fileId === image.file && !written.has(one.id)))
        images.set(key, image);
    }
  };

  const transfer = () => {
    if (!isBound) return;
    takeBackOrphans();
    const [files, stored] = [api.getFiles(), imagesIn(doc)];
    let [isUnstored, isMissing] = [false, false];
    const [toLoad, toStore] = [new Set<string>(), new Set(returned)];
    for (const element of api.getSceneElements()) {
      if (element.type !== 'image') continue;
      const id = element.fileId ?? '';
      const isWaiting = !written.has(element.id) && isBeingStored(api, doc, visit, element);
      if (!(id in files)) {
        isUnstored ||= provider.writable && isWaiting;
        isMissing ||= (stored.get(id) ?? []).some(({ attachment }) => !removed.has(attachment));
        toLoad.add(id);
      } else if (!onBoard.has(id) || isWaiting) {
        toStore.add(id);
      }
    }
    for (const [name, id] of awaitedFiles(doc)) if (name === visit && !(id in files)) toLoad.add(id);
    for (const id of toLoad) {
      for (const image of stored.get(id) ?? []) {
        start(image.attachment, () => load(id, image));
        if (!failures.has(image.attachment) && !slow.has(image.attachment)) break;
      }
    }
    for (const id of provider.writable ? toStore : []) {
      isUnstored = true;
      start(id, () => store(files[id] as BinaryFileData));
    }
    queueMicrotask(letGo);
    isUploading &&= provider.saveState === 'saving' || provider.saveState === 'local';
    onStoring(isUnstored || (isUploading && provider.status === 'connected' && !provider.cutOff));
    onLoading(isMissing);
  };

  const events = ['save-state', 'status', 'cut-off'] as const;
  for (const event of events) provider.on(event, transfer);
  images.observe(transfer);
  shapes.observe(noteOwnStep);
  const unsubscribe = api.onChange(transfer);
  transfer();
  return () => {
    isBound = false;
    for (const event of events) provider.off(event, transfer);
    images.unobserve(transfer);
    shapes.unobserve(noteOwnStep);
    unsubscribe();
    onStoring(false);
    onLoading(false);
  };
}

export async function loadImage(board: Board, id: string, image: StoredImage): Promise<BinaryFileData> {
  return toFileData(id, new Blob([await board.attachment(image.attachment)], { type: image.mimeType }));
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
