// Brings the board into view as it loads.

import { getCommonBounds, getVisibleSceneBounds } from '@excalidraw/excalidraw';
import type { ExcalidrawImperativeAPI } from '@excalidraw/excalidraw/types';
import type { TessellateProvider } from 'tessellate-sync';

const USER_EVENTS = ['pointerdown', 'wheel', 'keydown', 'paste', 'drop'];

/** A board arrives in parts, so this follows them until it is whole or the user turns to the canvas. */
export function bindView(api: ExcalidrawImperativeAPI, provider: TessellateProvider): () => void {
  let count = 0;
  const fit = () => {
    const elements = api.getSceneElements();
    const state = api.getAppState();
    if (elements.length === 0 || state.width === 0) return;
    const [left, top, right, bottom] = getCommonBounds(elements);
    const view = getVisibleSceneBounds(state);
    const isInView = left >= view[0] && top >= view[1] && right <= view[2] && bottom <= view[3];
    if (elements.length !== count && !isInView)
      api.scrollToContent(undefined, { fitToContent: true, viewportZoomFactor: 0.85 });
    count = elements.length;
    if (provider.synced) stop();
  };
  const handleUser = ({ target }: Event) =>
    target instanceof Element && target.closest('.excalidraw') && stop();
  const unsubscribe = api.onChange(fit);
  const stop = () => {
    unsubscribe();
    for (const event of USER_EVENTS) removeEventListener(event, handleUser, true);
  };
  for (const event of USER_EVENTS) addEventListener(event, handleUser, true);
  fit();
  return stop;
}
