// A dropped drawing is added to the board. Excalidraw would put it in the board's place.

import { MIME_TYPES, loadFromBlob, serializeLibraryAsJSON } from '@excalidraw/excalidraw';
import type { ExcalidrawImperativeAPI } from '@excalidraw/excalidraw/types';
import type { DragEvent } from 'react';
import type * as Y from 'yjs';

import { notesIn } from '../notes/text';
import { embeddedFiles, withoutPage } from './outside';

export async function handleDrop(api: ExcalidrawImperativeAPI, doc: Y.Doc, event: DragEvent): Promise<void> {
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
    await addNotes(notesIn(doc), file);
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

/** “Download my copy” puts them beside the drawing. */
async function addNotes(text: Y.Text, file: File): Promise<void> {
  const content: unknown = await file
    .text()
    .then(JSON.parse)
    .catch(() => undefined);
  const notes = (content as { notes?: unknown } | undefined)?.notes;
  if (typeof notes === 'string' && !text.toJSON().includes(notes))
    text.insert(text.length, text.length > 0 ? `\n\n${notes}` : notes);
}

const passedOn = new WeakSet<Event>();
