import '@excalidraw/excalidraw/index.css';

import { Excalidraw, MainMenu } from '@excalidraw/excalidraw';
import type { ExcalidrawImperativeAPI, ExcalidrawProps } from '@excalidraw/excalidraw/types';
import { useCallback, useEffect, useState } from 'react';
import type { TessellateProvider } from 'tessellate-sync';

import { bindCursors } from './cursors';
import { bindImages } from './images';
import { bindShapes } from './shapes';

const UI_OPTIONS = { canvasActions: { loadScene: false, saveToActiveFile: false } };

export function Whiteboard({
  provider,
  writable,
  title,
}: {
  provider: TessellateProvider;
  writable: boolean;
  title: string;
}) {
  const [api, setApi] = useState<ExcalidrawImperativeAPI>();
  // Excalidraw clears its scene once after mounting, so nothing is put there until it has.
  const [isLoaded, setLoaded] = useState(false);
  const noteLoaded = useCallback(() => setLoaded(true), []);
  useEffect(() => {
    if (!api || !isLoaded) return;
    const unbinds = [bindShapes, bindImages, bindCursors].map((bind) => bind(api, provider));
    return () => unbinds.forEach((unbind) => unbind());
  }, [api, isLoaded, provider]);

  const showPointer = useCallback<NonNullable<ExcalidrawProps['onPointerUpdate']>>(
    ({ pointer, button }) => provider.awareness.setLocalStateField('pointer', { ...pointer, button }),
    [provider],
  );

  return (
    <div className="whiteboard">
      <Excalidraw
        excalidrawAPI={setApi}
        onChange={noteLoaded}
        onPointerUpdate={showPointer}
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
