import { serializeAsJSON } from '@excalidraw/excalidraw';
import type { TessellateProvider } from 'tessellate-sync';

import { readContents } from './contents';

/**
 * Saves the device's copy, refused edits included, as a file that Excalidraw opens. Its `notes` are Markdown.
 * Resolves to the number of images that it lacks.
 */
export async function downloadCopy({ board, access }: TessellateProvider, title: string): Promise<number> {
  const { elements, files, missingImages, notes } = await readContents(
    board,
    await board.export({ ownCopy: true }),
    access === 'removed' || access === 'deleted',
  );
  const scene = JSON.parse(serializeAsJSON(elements, {}, files, 'local')) as object;
  const copy = JSON.stringify({ ...scene, notes }, null, 2);
  const link = document.createElement('a');
  link.href = URL.createObjectURL(new Blob([copy], { type: 'application/vnd.excalidraw+json' }));
  link.download = `${title}.excalidraw`;
  link.click();
  URL.revokeObjectURL(link.href);
  return missingImages;
}
