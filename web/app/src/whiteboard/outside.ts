// A drawing can name things outside the board. The page's policy stops a browser from loading them, but not from
// looking up a host and connecting to it, which an embedded page can ask for.

import type { BinaryFiles } from '@excalidraw/excalidraw/types';

/** Excalidraw runs the HTML that an element of this type has in its custom data. */
export const withoutPage = <T extends { type?: unknown }>(element: T): T =>
  element.type === 'iframe' ? { ...element, customData: {} } : element;

/** Leaves out those that are only an address. */
export const embeddedFiles = (files: BinaryFiles = {}): BinaryFiles =>
  Object.fromEntries(Object.entries(files).filter(([, { dataURL }]) => /^data:/.test(dataURL)));
