import '../notes/notes.css';

import { EditorState } from '@codemirror/state';
import { EditorView, keymap, placeholder } from '@codemirror/view';
import { useCallback, useEffect, useRef, useSyncExternalStore } from 'react';
import type { TessellateProvider } from 'tessellate-sync';
import { yCollab, yUndoManagerKeymap } from 'y-codemirror.next';
import type * as Y from 'yjs';

import { carets } from '../notes/carets';
import { refuseFiles } from '../notes/files';
import { markdown } from '../notes/markdown';
import { oldNotesIn } from '../notes/old-notes';
import { historyOf, openNotes } from '../notes/text';
import { useToast } from '../parts';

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
        // A browser gives its own Undo to the last field that was typed in, wherever the focus is.
        EditorView.domEventHandlers({
          beforeinput: ({ inputType }, { hasFocus }) => inputType.startsWith('history') && !hasFocus,
        }),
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
