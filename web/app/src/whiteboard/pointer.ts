// Excalidraw counts any button as the start of a drag, and ends one only when the main button comes up.
// Writing and Undo wait for a drag to end.

import type { ExcalidrawImperativeAPI } from '@excalidraw/excalidraw/types';

export function bindPointer(api: ExcalidrawImperativeAPI): () => void {
  const release = () => {
    if (api.getAppState().cursorButton === 'down') api.updateScene({ appState: { cursorButton: 'up' } });
  };
  const listening = new AbortController();
  const options = { capture: true, signal: listening.signal };
  addEventListener('pointerup', ({ button, buttons }) => button !== 0 && buttons === 0 && release(), options);
  addEventListener('pointermove', ({ buttons }) => buttons === 0 && release(), options);
  addEventListener('pointercancel', release, options);
  // A system may keep the button's release to itself once it has asked for a menu.
  const unsubscribe = api.onChange((_, { contextMenu }) => contextMenu && release());
  return () => {
    listening.abort();
    unsubscribe();
  };
}
