// A copy of a board as the app would show it, apart from the open one.

import type { ExcalidrawElement } from '@excalidraw/excalidraw/element/types';
import type { BinaryFiles } from '@excalidraw/excalidraw/types';
import type { Board } from 'tessellate-sync';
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

export interface Contents {
  elements: ExcalidrawElement[];
  files: BinaryFiles;
  missingImages: number;
  /** Once no image is on its way any more. `files` then has those that came late too. */
  whenLoaded: Promise<unknown>;
  /** In Markdown. */
  notes: string;
}

export async function readContents(board: Board, update: Uint8Array, isLastCopy = false): Promise<Contents> {
  const doc = new Y.Doc();
  Y.applyUpdate(doc, update);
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
  await whileAnySettles(loads, isLastCopy ? LAST_COPY_WAIT_MS : IMAGE_WAIT_MS);

  const missingImages = [...wanted].filter((id) => !(id in files)).length;
  return {
    elements,
    files,
    missingImages,
    whenLoaded: Promise.allSettled(loads),
    notes: openNotes(doc, true).text.toJSON(),
  };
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
