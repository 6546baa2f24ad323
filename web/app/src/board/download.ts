import { serializeAsJSON } from '@excalidraw/excalidraw';
import type { BinaryFiles } from '@excalidraw/excalidraw/types';
import type { TessellateProvider } from 'tessellate-sync';
import * as Y from 'yjs';

import { openNotes } from '../notes/text';
import { toElements } from '../whiteboard/elements';
import { imagesIn, loadImage } from '../whiteboard/images';
import { finish, place } from '../whiteboard/picture';
import { ShapeStore } from '../whiteboard/store';

/** An image that is not on the device may never come, so the wait ends once none has for this long. */
const IMAGE_WAIT_MS = 5000;

/** Saves the device's copy, refused edits included, as a file that Excalidraw opens. Its `notes` are Markdown. */
export async function downloadCopy({ board }: TessellateProvider, title: string): Promise<void> {
  const doc = new Y.Doc();
  Y.applyUpdate(doc, await board.export());
  const elements = place(toElements(new ShapeStore(doc).read())).map(finish);

  const files: BinaryFiles = {};
  const images = imagesIn(doc);
  const wanted = new Set(elements.flatMap((element) => (element.type === 'image' ? (element.fileId ?? []) : [])));
  await whileAnySettles(
    [...wanted].map(
      async (id) =>
        (files[id] = await Promise.any((images.get(id) ?? []).map((image) => loadImage(board, id, image)))),
    ),
  );

  const scene = JSON.parse(serializeAsJSON(elements, {}, files, 'local')) as object;
  const copy = JSON.stringify({ ...scene, notes: openNotes(doc, true).text.toJSON() }, null, 2);
  const link = document.createElement('a');
  link.href = URL.createObjectURL(new Blob([copy], { type: 'application/vnd.excalidraw+json' }));
  link.download = `${title}.excalidraw`;
  link.click();
  URL.revokeObjectURL(link.href);
  const lacking = [...wanted].filter((id) => !(id in files)).length;
  if (lacking > 0)
    throw new Error(`The download lacks ${lacking} of the board’s ${wanted.size} images, which did not load.`);
}

function whileAnySettles(loads: Promise<unknown>[]): Promise<unknown> {
  return new Promise((resolve) => {
    let timer = setTimeout(resolve, IMAGE_WAIT_MS);
    const waitAnew = () => {
      clearTimeout(timer);
      timer = setTimeout(resolve, IMAGE_WAIT_MS);
    };
    void Promise.allSettled(loads.map((load) => load.finally(waitAnew))).then(resolve);
  });
}
