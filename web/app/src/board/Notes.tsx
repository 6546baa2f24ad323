import '../notes/notes.css';

import { EditorState } from '@codemirror/state';
import { EditorView, keymap, placeholder } from '@codemirror/view';
import { useCallback, useEffect, useRef, useSyncExternalStore } from 'react';
import type { TessellateProvider } from 'tessellate-sync';
import { yCollab, yUndoManagerKeymap } from 'y-codemirror.next';
import * as Y from 'yjs';

import { carets } from '../notes/carets';
import { refuseFiles } from '../notes/files';
import { markdown } from '../notes/markdown';
import { oldNotesIn } from '../notes/old-notes';
import { openNotes } from '../notes/text';
import { useToast } from '../parts';
import { UndoHistory } from '../undo-history';

export function Notes({ provider, writable }: { provider: TessellateProvider; writable: boolean }) {
  const panel = useRef<HTMLDivElement>(null);
  const needsCopy = useHasOldNotes(provider.doc) && !writable;
  const { toast, show } = useToast();
  useEffect(() => {
    const { text, close } = openNotes(provider.doc, writable);
    const undoManager = historyOf(text);
    const view = new EditorView({
      parent: panel.current ?? undefined,
      doc: text.toJSON(),
      extensions: [
        yCollab(text, null, { undoManager }),
        keymap.of(writable ? yUndoManagerKeymap : []),
        carets(text, provider.awareness),
        markdown,
        refuseFiles(() => show('The notes hold only text. Put images on the whiteboard.')),
        EditorState.readOnly.of(!writable),
        EditorView.editable.of(writable),
        EditorView.contentAttributes.of({ 'aria-label': 'Notes', spellcheck: 'true', autocapitalize: 'on' }),
        writable ? placeholder('Write together. Try # for a heading or - for a list.') : [],
      ],
    });
    return () => {
      view.destroy();
      close();
    };
  }, [provider, writable, needsCopy, show]);
  return (
    <>
      <div className="notes" ref={panel} />
      {toast}
    </>
  );
}

/** Each lasts as long as its document, so that hiding the notes does not end it. */
const histories = new WeakMap<Y.Text, Y.UndoManager>();

function historyOf(text: Y.Text): Y.UndoManager {
  let history = histories.get(text);
  if (!history) {
    // The binding adds its own edits to the origins, so Undo takes back nobody else's.
    histories.set(text, (history = new UndoHistory(text, { trackedOrigins: new Set() })));
  }
  return history;
}

function useHasOldNotes(doc: Y.Doc): boolean {
  const subscribe = useCallback(
    (listener: () => void) => {
      oldNotesIn(doc).observe(listener);
      return () => oldNotesIn(doc).unobserve(listener);
    },
    [doc],
  );
  return useSyncExternalStore(subscribe, () => oldNotesIn(doc).length > 0);
}
