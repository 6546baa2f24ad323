import Collaboration from '@tiptap/extension-collaboration';
import CollaborationCaret from '@tiptap/extension-collaboration-caret';
import { Placeholder } from '@tiptap/extensions';
import { EditorContent, useEditor } from '@tiptap/react';
import StarterKit from '@tiptap/starter-kit';
import { useEffect } from 'react';
import type { TessellateProvider } from 'tessellate-sync';

import { nameIn } from './people';

interface Props {
  provider: TessellateProvider;
  writable: boolean;
  name: string;
  colour: string;
}

export function Notes({ provider, writable, name, colour }: Props) {
  const editor = useEditor({
    editable: writable,
    editorProps: { attributes: { role: 'textbox', 'aria-label': 'Notes' } },
    extensions: [
      // A trailing paragraph would be an edit that the user never made, even a viewer.
      StarterKit.configure({ undoRedo: false, trailingNode: false }),
      Placeholder.configure({ placeholder: 'Write together. Try # for a heading or - for a list.' }),
      Collaboration.configure({ document: provider.doc, field: 'notes' }),
      CollaborationCaret.configure({
        provider,
        user: { name, color: colour },
        render: caret,
        selectionRender: (user) => ({ style: `background-color: ${colourIn(user)}33` }),
      }),
    ],
  });
  useEffect(() => editor.setEditable(writable, false), [editor, writable]);
  return <EditorContent className="notes" editor={editor} />;
}

function caret(user: Record<string, unknown>): HTMLElement {
  const [caret, label] = [document.createElement('span'), document.createElement('span')];
  caret.className = 'caret';
  caret.style.color = label.style.background = colourIn(user);
  label.textContent = nameIn(user);
  caret.append(label);
  return caret;
}

/** Another member wrote this, and it goes into a style. */
function colourIn({ color }: Record<string, unknown>): string {
  return typeof color === 'string' && /^#[0-9a-f]{6}$/i.test(color) ? color : '#666666';
}
