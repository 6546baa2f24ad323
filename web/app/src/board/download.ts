import { serializeAsJSON } from '@excalidraw/excalidraw';
import type { BinaryFiles } from '@excalidraw/excalidraw/types';
import type { TessellateProvider } from 'tessellate-sync';
import * as Y from 'yjs';

import { loadImage } from '../whiteboard/images';
import { readShapes } from '../whiteboard/shapes';

/** An image that is not on the device will not come, and must not hold up the rest. */
const IMAGE_WAIT_MS = 2000;

/** Saves the device's copy, refused edits included, as a file that Excalidraw opens. Its `notes` are text. */
export async function downloadCopy({ board }: TessellateProvider, title: string): Promise<void> {
  const doc = new Y.Doc();
  Y.applyUpdate(doc, await board.export());

  const files: BinaryFiles = {};
  const loads = [...doc.getMap('images').keys()].map(
    async (id) => (files[id] = await loadImage(board, doc, id)),
  );
  await Promise.race([
    Promise.allSettled(loads),
    new Promise((resolve) => setTimeout(resolve, IMAGE_WAIT_MS)),
  ]);

  const shapes = doc.getMap('shapes');
  const scene = JSON.parse(serializeAsJSON(readShapes(shapes, shapes.keys()), {}, files, 'local')) as object;
  const copy = JSON.stringify({ ...scene, notes: textOf(doc.getXmlFragment('notes')) }, null, 2);
  const link = document.createElement('a');
  link.href = URL.createObjectURL(new Blob([copy], { type: 'application/vnd.excalidraw+json' }));
  link.download = `${title}.excalidraw`;
  link.click();
  URL.revokeObjectURL(link.href);
}

function textOf(node: unknown): string {
  if (node instanceof Y.XmlText)
    return (node.toDelta() as { insert: string }[]).map(({ insert }) => insert).join('');
  return node instanceof Y.XmlFragment ? node.toArray().map(textOf).join('\n') : '';
}
