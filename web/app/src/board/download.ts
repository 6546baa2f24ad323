import { serializeAsJSON } from '@excalidraw/excalidraw';
import type { BinaryFiles } from '@excalidraw/excalidraw/types';
import type { TessellateProvider } from 'tessellate-sync';
import * as Y from 'yjs';

import { openNotes } from '../notes/text';
import { toElements } from '../whiteboard/elements';
import { imagesIn, loadImage } from '../whiteboard/images';
import { finish, place } from '../whiteboard/picture';
import { ShapeStore } from '../whiteboard/store';

/** An image that is not on the device will not come, and must not hold up the rest. */
const IMAGE_WAIT_MS = 2000;

/** Saves the device's copy, refused edits included, as a file that Excalidraw opens. Its `notes` are Markdown. */
export async function downloadCopy({ board }: TessellateProvider, title: string): Promise<void> {
  const doc = new Y.Doc();
  Y.applyUpdate(doc, await board.export());
  const elements = place(toElements(new ShapeStore(doc).read())).map(finish);

  const files: BinaryFiles = {};
  const images = imagesIn(doc);
  const loads = elements
    .flatMap((element) => (element.type === 'image' ? (element.fileId ?? []) : []))
    .map(
      async (id) =>
        (files[id] = await Promise.any((images.get(id) ?? []).map((image) => loadImage(board, id, image)))),
    );
  await Promise.race([
    Promise.allSettled(loads),
    new Promise((resolve) => setTimeout(resolve, IMAGE_WAIT_MS)),
  ]);

  const scene = JSON.parse(serializeAsJSON(elements, {}, files, 'local')) as object;
  const copy = JSON.stringify({ ...scene, notes: openNotes(doc, true).text.toJSON() }, null, 2);
  const link = document.createElement('a');
  link.href = URL.createObjectURL(new Blob([copy], { type: 'application/vnd.excalidraw+json' }));
  link.download = `${title}.excalidraw`;
  link.click();
  URL.revokeObjectURL(link.href);
}
