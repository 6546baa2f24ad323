import '@excalidraw/excalidraw/index.css';

import { Excalidraw, MainMenu } from '@excalidraw/excalidraw';
import type { ExcalidrawImperativeAPI, ExcalidrawProps } from '@excalidraw/excalidraw/types';
import { useCallback, useEffect, useMemo, useState } from 'react';
import type { TessellateProvider } from 'tessellate-sync';

import { bindCursors } from './cursors';
import { handleDrop } from './drop';
import { admitImage, bindImages } from './images';
import { ShapeBinding } from './shapes';
import { bindUndo } from './undo';
import { bindView } from './view';

const UI_OPTIONS = { canvasActions: { loadScene: false, saveToActiveFile: false } };

export function Whiteboard({
  provider,
  writable,
  title,
  onStoring,
}: {
  provider: TessellateProvider;
  writable: boolean;
  title: string;
  /** Hears whether the canvas holds work that the provider's save state does not cover. */
  onStoring?: (isStoring: boolean) => void;
}) {
  const [api, setApi] = useState<ExcalidrawImperativeAPI>();
  // Excalidraw clears its scene once after mounting, so nothing is put there until it has.
  const [isLoaded, setLoaded] = useState(false);
  const noteLoaded = useCallback(() => setLoaded(true), []);
  const [hasUnwritten, setHasUnwritten] = useState(false);
  const [isStoringImage, setStoringImage] = useState(false);
  useEffect(() => onStoring?.(hasUnwritten || isStoringImage), [onStoring, hasUnwritten, isStoringImage]);
  useEffect(() => {
    if (!api || !isLoaded) return;
    const shapes = new ShapeBinding(api, provider, setHasUnwritten);
    const unbinds = [
      bindUndo(api, provider.doc, shapes),
      bindImages(api, provider, setStoringImage),
      bindCursors(api, provider),
      bindView(api, provider),
      () => shapes.destroy(),
    ];
    return () => unbinds.forEach((unbind) => unbind());
  }, [api, isLoaded, provider]);

  const showPointer = useCallback<NonNullable<ExcalidrawProps['onPointerUpdate']>>(
    ({ pointer, button }) => provider.awareness.setLocalStateField('pointer', { ...pointer, button }),
    [provider],
  );

  const generateIdForFile = useMemo(() => api && ((file: File) => admitImage(api, file)), [api]);

  return (
    <div className="whiteboard" onDropCapture={(event) => api && void handleDrop(api, event)}>
      <Excalidraw
        excalidrawAPI={setApi}
        onChange={noteLoaded}
        onPointerUpdate={showPointer}
        generateIdForFile={generateIdForFile}
        name={title}
        viewModeEnabled={!writable}
        isCollaborating
        aiEnabled={false}
        validateEmbeddable={false}
        UIOptions={UI_OPTIONS}
      >
        <MainMenu>
          <MainMenu.DefaultItems.SaveAsImage />
          <MainMenu.DefaultItems.Export />
          <MainMenu.DefaultItems.SearchMenu />
          <MainMenu.DefaultItems.Help />
        </MainMenu>
      </Excalidraw>
    </div>
  );
}
