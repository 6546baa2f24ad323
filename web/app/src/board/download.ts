import { serializeAsJSON } from '@excalidraw/excalidraw';
import type { BinaryFiles } from '@excalidraw/excalidraw/types';
import type { TessellateProvider } from 'tessellate-sync';
import * as Y from 'yjs';

import { openNotes } from '../notes/text';
import { middleOf, toElements } from '../whiteboard/elements';
import { imagesIn, loadImage } from '../whiteboard/images';
import { finish, place } from '../whiteboard/picture';
import { ShapeStore } from '../whiteboard/store';

/** An image that is not on the device may never come, so the wait ends once none has for this long. */
const IMAGE_WAIT_MS = 5000;
/** A former member's next click may erase the copy. Relays refuse it the images that it lacks, so few wait this long. */
const LAST_COPY_WAIT_MS = 60_000;

/**
 * Saves the device's copy, refused edits included, as a file that Excalidraw opens. Its `notes` are Markdown.
 * Resolves to the number of images that it lacks.
 */
export async function downloadCopy({ board }: TessellateProvider, title: string): Promise<number> {
  const doc = new Y.Doc();
  Y.applyUpdate(doc, await board.export());
  const elements = place(toElements(new ShapeStore(doc).read()), middleOf).map(finish);

  const files: BinaryFiles = {};
  const images = imagesIn(doc);
  const wanted = new Set(
    elements.flatMap((element) => (element.type === 'image' ? (element.fileId ?? []) : [])),
  );
  const loads = [...wanted].map(
    async (id) =>
      (files[id] = await Promise.any((images.get(id) ?? []).map((image) => loadImage(board, id, image)))),
  );
  const access = board.info?.access;
  await whileAnySettles(
    loads,
    access === 'removed' || access === 'deleted' ? LAST_COPY_WAIT_MS : IMAGE_WAIT_MS,
  );

  const scene = JSON.parse(serializeAsJSON(elements, {}, files, 'local')) as object;
  const copy = JSON.stringify({ ...scene, notes: openNotes(doc, true).text.toJSON() }, null, 2);
  const link = document.createElement('a');
  link.href = URL.createObjectURL(new Blob([copy], { type: 'application/vnd.excalidraw+json' }));
  link.download = `${title}.excalidraw`;
  link.click();
  URL.revokeObjectURL(link.href);
  return [...wanted].filter((id) => !(id in files)).length;
}

function whileAnySettles(loads: Promise<unknown>[], waitMs: number): Promise<unknown> {
  return new Promise((resolve) => {
    let timer = setTimeout(resolve, waitMs);
    const waitAnew = () => {
      clearTimeout(timer);
      timer = setTimeout(resolve, waitMs);
    };
    void Promise.allSettled(loads.map((load) => load.finally(waitAnew))).then(resolve);
  });
}
