import '@excalidraw/excalidraw/index.css';

import { Excalidraw, MainMenu } from '@excalidraw/excalidraw';
import type { ExcalidrawImperativeAPI, ExcalidrawProps } from '@excalidraw/excalidraw/types';
import { type DragEvent, memo, useCallback, useLayoutEffect, useMemo, useRef, useState } from 'react';
import type { Tessellate, TessellateProvider } from 'tessellate-sync';

import { newVisit } from '../board/visits';
import { bindCursors } from './cursors';
import { bindCutting } from './cutting';
import { handleDrop } from './drop';
import { bindErasing } from './erasing';
import { admitImage, bindImages, leaveOutPlaceholders } from './images';
import { embeddedFiles, withoutPage } from './outside';
import { bindPointer } from './pointer';
import { ShapeBinding } from './shapes';
import { bindUndo } from './undo';
import { bindView } from './view';

const UI_OPTIONS = { canvasActions: { loadScene: false, saveToActiveFile: false } };

interface Props {
  client: Tessellate;
  provider: TessellateProvider;
  writable: boolean;
  title: string;
  /** Hears whether the canvas holds work that the provider's save state does not cover. */
  onStoring: (isStoring: boolean) => void;
  /** Hears whether the canvas waits for an image. */
  onLoading: (isLoading: boolean) => void;
}

/** The page around it is drawn again twice for each edit. */
export const Whiteboard = memo(function Whiteboard({
  client,
  provider,
  writable,
  title,
  onStoring,
  onLoading,
}: Props) {
  const [api, setApi] = useState<ExcalidrawImperativeAPI>();
  // Excalidraw clears its scene once after mounting, so nothing is put there until it has.
  const [isLoaded, setLoaded] = useState(false);
  const noteLoaded = useCallback(() => setLoaded(true), []);
  const [hasUnwritten, setHasUnwritten] = useState(false);
  const [isStoringImage, setStoringImage] = useState(false);
  const [drops, setDrops] = useState(0);
  const isStoring = hasUnwritten || isStoringImage || drops > 0;
  useLayoutEffect(() => onStoring(isStoring), [onStoring, isStoring]);
  const binding = useRef<ShapeBinding>(undefined);
  // A later effect would end after Excalidraw has emptied its scene, with whatever was not yet written.
  useLayoutEffect(() => {
    if (!api || !isLoaded) return;
    const shapes = (binding.current = new ShapeBinding(api, provider, newVisit(client), setHasUnwritten));
    const unbinds = [
      bindUndo(api, provider.doc, shapes),
      bindImages(api, provider, shapes.store, { onStoring: setStoringImage, onLoading }),
      bindCutting(api, provider.doc),
      bindPointer(api),
      bindCursors(api, provider),
      bindView(api, provider),
      () => shapes.destroy(),
      bindErasing(client, provider, shapes.store),
    ];
    return () => unbinds.forEach((unbind) => unbind());
  }, [api, isLoaded, client, provider, onLoading]);

  const noteDuplicates = useCallback<NonNullable<ExcalidrawProps['onDuplicate']>>(
    (after, before) => binding.current?.copies.note(after, before),
    [],
  );
  const checkPaste = useCallback<NonNullable<ExcalidrawProps['onPaste']>>(
    (pasted) => {
      pasted.elements &&= pasted.elements.map(withoutPage);
      pasted.files &&= embeddedFiles(pasted.files);
      if (api) leaveOutPlaceholders(api, provider.doc, pasted);
      return pasted.elements?.length !== 0;
    },
    [api, provider],
  );
  const drop = (event: DragEvent) => {
    if (!api) return;
    setDrops((count) => count + 1);
    void handleDrop(api, provider.doc, event).finally(() => setDrops((count) => count - 1));
  };

  const showPointer = useCallback<NonNullable<ExcalidrawProps['onPointerUpdate']>>(
    ({ pointer, button }) => provider.awareness.setLocalStateField('pointer', { ...pointer, button }),
    [provider],
  );

  const generateIdForFile = useMemo(() => api && ((file: File) => admitImage(api, file)), [api]);

  return (
    <div className="whiteboard" onDropCapture={drop}>
      <Excalidraw
        excalidrawAPI={setApi}
        onChange={noteLoaded}
        onPointerUpdate={showPointer}
        onDuplicate={noteDuplicates}
        onPaste={checkPaste}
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
});
