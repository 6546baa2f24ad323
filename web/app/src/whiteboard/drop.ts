// A dropped drawing is added to the board. Excalidraw would put it in the board's place.

import { MIME_TYPES, loadFromBlob, serializeLibraryAsJSON } from '@excalidraw/excalidraw';
import type { ExcalidrawImperativeAPI } from '@excalidraw/excalidraw/types';
import type { DragEvent } from 'react';

import { embeddedFiles, withoutPage } from './outside';

export async function handleDrop(api: ExcalidrawImperativeAPI, event: DragEvent): Promise<void> {
  const { target, clientX, clientY } = event;
  const file = event.dataTransfer.files[0];
  if (!file || passedOn.has(event.nativeEvent)) return;
  event.preventDefault();
  event.stopPropagation();
  if (api.getAppState().viewModeEnabled) return;

  const dataTransfer = new DataTransfer();
  // An exported PNG or SVG may hold a drawing too.
  const drawing = await loadFromBlob(file, null, null).catch(() => undefined);
  if (drawing) {
    // Excalidraw gives a library's shapes new ids, and puts them where they are dropped.
    const item = {
      id: '',
      status: 'unpublished',
      created: 0,
      elements: drawing.elements.map(withoutPage),
    } as const;
    dataTransfer.setData(MIME_TYPES.excalidrawlib, serializeLibraryAsJSON([item]));
    api.addFiles(Object.values(embeddedFiles(drawing.files)));
  } else {
    dataTransfer.items.add(file);
  }
  const again = new window.DragEvent('drop', {
    dataTransfer,
    clientX,
    clientY,
    bubbles: true,
    cancelable: true,
  });
  passedOn.add(again);
  target.dispatchEvent(again);
}

const passedOn = new WeakSet<Event>();
