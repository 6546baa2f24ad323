// CodeMirror takes a paste that has no text for an empty one, which deletes the selection. It also reads any dropped
// file as text.

import type { Extension } from '@codemirror/state';
import { EditorView } from '@codemirror/view';

export function refuseFiles(onRefused: () => void): Extension {
  const refuse = (files: File[]) => {
    if (files.length > 0) onRefused();
    return true;
  };
  return EditorView.domEventHandlers({
    paste: ({ clipboardData: data }) =>
      !!data && !data.getData('text/plain') && !data.getData('text/uri-list') && refuse([...data.files]),
    drop: ({ dataTransfer }) => {
      const others = [...(dataTransfer?.files ?? [])].filter(({ type }) => !/^(text\/|$)/.test(type));
      return others.length > 0 && refuse(others);
    },
  });
}
