// An image that has not loaded is not cut. The clipboard would get no picture, and the board would free the only one.

import type { ExcalidrawImperativeAPI } from '@excalidraw/excalidraw/types';
import type * as Y from 'yjs';

import { imagesIn } from './images';

export function bindCutting(api: ExcalidrawImperativeAPI, doc: Y.Doc): () => void {
  const check = (event: Event) => {
    const [{ selectedElementIds: selected }, files, stored] = [
      api.getAppState(),
      api.getFiles(),
      imagesIn(doc),
    ];
    const chosen = api
      .getSceneElements()
      .filter(({ id, frameId }) => selected[id] ?? selected[frameId ?? '']);
    if (
      !chosen.some(
        (one) => one.type === 'image' && one.fileId && !(one.fileId in files) && stored.has(one.fileId),
      )
    )
      return;
    event.preventDefault();
    event.stopPropagation();
    api.setToast({ message: 'An image has yet to load, so nothing was cut.' });
  };
  const isIn = ({ target }: Event, selector: string) =>
    target instanceof Element && !!target.closest(selector);
  const listening = new AbortController();
  const options = { capture: true, signal: listening.signal };
  const isOnCanvas = () =>
    document.activeElement?.matches(':is(.excalidraw, .excalidraw *):not(input, textarea)');
  const isCut = ({ key, ctrlKey, metaKey }: KeyboardEvent) => key === 'x' && (ctrlKey || metaKey);
  addEventListener('keydown', (event) => isCut(event) && isOnCanvas() && check(event), options);
  addEventListener('cut', (event) => isOnCanvas() && check(event), options);
  addEventListener(
    'click',
    (event) => isIn(event, '.context-menu [data-testid=cut]') && check(event),
    options,
  );
  return () => listening.abort();
}
