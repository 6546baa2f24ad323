// How the notes look, and the keys that write Markdown.

import { indentLess, indentMore, standardKeymap } from '@codemirror/commands';
import {
  deleteMarkupBackward,
  insertNewlineContinueMarkupCommand,
  markdownLanguage,
} from '@codemirror/lang-markdown';
import { HighlightStyle, syntaxHighlighting, syntaxTree } from '@codemirror/language';
import { EditorSelection, EditorState, type Extension } from '@codemirror/state';
import { type Command, EditorView, keymap } from '@codemirror/view';
import { tags } from '@lezer/highlight';

const LOOK = HighlightStyle.define([
  { tag: tags.heading1, fontSize: '21px', fontWeight: 'bold' },
  { tag: tags.heading2, fontSize: '17px', fontWeight: 'bold' },
  { tag: [tags.heading, tags.strong], fontWeight: 'bold' },
  { tag: tags.emphasis, fontStyle: 'italic' },
  { tag: tags.strikethrough, textDecoration: 'line-through' },
  { tag: tags.monospace, fontFamily: 'monospace' },
  { tag: tags.url, textDecoration: 'underline' },
  { tag: [tags.processingInstruction, tags.quote], color: 'var(--faint)' },
]);

/** Puts the mark on both sides of the selection, or takes it away. */
const toggle =
  (mark: string): Command =>
  (view) => {
    const { state } = view;
    const { from, to } = state.selection.main;
    const size = mark.length;
    const isOn =
      from >= size && state.sliceDoc(from - size, from) + state.sliceDoc(to, to + size) === mark + mark;
    const changes = isOn
      ? [from - size, to].map((from) => ({ from, to: from + size }))
      : [from, to].map((from) => ({ from, insert: mark }));
    const shift = isOn ? -size : size;
    if (!state.readOnly)
      view.dispatch({ changes, selection: EditorSelection.range(from + shift, to + shift) });
    return true;
  };

/** Elsewhere Tab moves the focus on, as it does on any page. */
const inList =
  (command: Command): Command =>
  (view) =>
    /^\s*([-*+]|\d+\.) /.test(view.state.doc.lineAt(view.state.selection.main.head).text) && command(view);

/** A plain click places the caret, unless there is nothing to edit. */
function followLink(event: MouseEvent, view: EditorView): void {
  const { state } = view;
  if (!event.ctrlKey && !event.metaKey && !state.readOnly) return;
  const { name, from, to } = syntaxTree(state).resolveInner(view.posAtCoords(event, false));
  const url = state.sliceDoc(from, to);
  if (name === 'URL' && /^https?:\/\//.test(url)) open(url, '_blank', 'noreferrer');
}

export const markdown: Extension = [
  markdownLanguage,
  syntaxHighlighting(LOOK),
  EditorView.lineWrapping,
  // CodeMirror would count "\r\n" as one character, and Yjs as two.
  EditorState.lineSeparator.of('\n'),
  EditorView.clipboardInputFilter.of((text) => text.replace(/\r\n?/g, '\n')),
  EditorView.domEventHandlers({ click: followLink }),
  keymap.of([
    { key: 'Enter', run: insertNewlineContinueMarkupCommand({ nonTightLists: false }) },
    { key: 'Backspace', run: deleteMarkupBackward },
    { key: 'Tab', run: inList(indentMore), shift: inList(indentLess) },
    { key: 'Mod-b', run: toggle('**') },
    { key: 'Mod-i', run: toggle('_') },
    ...standardKeymap,
  ]),
];
