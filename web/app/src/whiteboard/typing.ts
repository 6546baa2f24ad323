// Binds the text area of an open canvas text to its words in the document. It goes by the ids of letters, since a
// comparison of strings cannot tell where the caret belongs, or which of two spaces is whose.

import { simpleDiffString } from 'lib0/diff';
import * as Y from 'yjs';

import { indexOfLetter, keyOf, lettersOf } from '../letter-runs';
import { type ShapeStore, deleteWhere } from './store';
import { typeInto } from './texts';

export const EDITOR = 'textarea.excalidraw-wysiwyg';

export class OpenText {
  /** An input method is at work. Any change to the text area would end that, and leave its half-made letters. */
  isComposing = false;
  private readonly text: Y.Text;
  private readonly doc: Y.Doc;
  /** What the text area held when it was last written or drawn, with an id for each UTF-16 unit. */
  private words: string;
  private letters: Y.ID[];

  constructor(
    readonly id: string,
    readonly editor: HTMLTextAreaElement,
    private readonly store: ShapeStore,
    onComposed: () => void,
  ) {
    this.text = store.openText(id);
    this.doc = this.text.doc as Y.Doc;
    [this.words, this.letters] = [this.text.toJSON(), lettersOf(this.text)];
    if (editor.value !== this.words) editor.value = this.words;
    editor.addEventListener('compositionstart', () => (this.isComposing = true));
    editor.addEventListener('compositionend', () => {
      this.isComposing = false;
      onComposed();
    });
  }

  /** Puts what the user has typed into the document, which may have changed meanwhile. */
  write(): void {
    const { doc, text, letters } = this;
    const { value, selectionEnd } = this.editor;
    if (value === this.words) return;
    const { index, remove, insert } = editEndingAt(selectionEnd, this.words, value);
    doc.transact(() => {
      const removed = new Set(letters.slice(index, index + remove).map(keyOf));
      deleteWhere(
        text,
        lettersOf(text).map((letter) => removed.has(keyOf(letter))),
      );
      const clock = Y.getState(doc.store, doc.clientID);
      typeInto(text, this.placeAfter(index - 1), insert);
      const typed = Array.from({ length: insert.length }, (_, at) => Y.createID(doc.clientID, clock + at));
      this.letters = [...letters.slice(0, index), ...typed, ...letters.slice(index + remove)];
      this.words = value;
    }, this.store);
  }

  /** Shows the document's words. A caret stays behind the letter that it followed. */
  draw(): void {
    this.write();
    if (this.isComposing) return;
    const { editor } = this;
    const words = this.store.openText(this.id).toJSON();
    if (words !== this.words) {
      const { selectionStart, selectionEnd, selectionDirection } = editor;
      const first = selectionStart < selectionEnd && this.letters[selectionStart];
      const end = this.placeAfter(selectionEnd - 1);
      editor.value = this.words = words;
      editor.setSelectionRange(first ? indexOfLetter(this.doc, first) : end, end, selectionDirection);
    }
    this.letters = lettersOf(this.text);
  }

  /**
   * Excalidraw shrinks an open label's box back to the height that it first saw, which someone else may have changed
   * since. It looks again only when it finds the text area in another font size, and then puts that right.
   */
  keepNextHeight(): void {
    this.editor.style.fontSize = '0px';
  }

  close(): void {
    this.editor.dispatchEvent(new KeyboardEvent('keydown', { key: 'Escape' }));
  }

  private placeAfter(index: number): number {
    const letter = this.letters[index];
    return letter ? indexOfLetter(this.doc, letter, -1) : 0;
  }
}

/** Typing, pasting and deleting all leave the caret at the end of what they changed. */
function editEndingAt(caret: number, before: string, after: string) {
  const rest = before.endsWith(after.slice(caret)) ? after.length - caret : 0;
  return simpleDiffString(before.slice(0, before.length - rest), after.slice(0, after.length - rest));
}
