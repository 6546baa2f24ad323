// The words of each text on the canvas are a `Y.Text`, so that two people can type in one.

import { simpleDiffString } from 'lib0/diff';
import * as Y from 'yjs';

import { stableClient } from '../stable-client';

/** At the document's root, where two people who make it at once get the same one. */
export const textOf = (doc: Y.Doc, id: string): Y.Text => doc.getText(`text/${id}`);

/** Version 0.3 kept the words in the shape. This has them as they were when they were copied to the `Y.Text`. */
const copiesIn = (doc: Y.Doc) => doc.getMap<unknown>('copied-texts');

/** `old` is what the shape itself says. */
export function readText(doc: Y.Doc, id: string, old: string): string {
  const [text, copied] = [textOf(doc, id).toJSON(), copiesIn(doc).get(id)];
  if (!old || old === copied) return text;
  if (typeof copied !== 'string') return old;
  // An edit by version 0.3 has arrived late. Its words go in their place if that is unchanged, or else last.
  const { index, remove, insert } = simpleDiffString(copied, old);
  if (!text.startsWith(copied.slice(0, index + remove))) return `${text} ${insert}`;
  return text.slice(0, index) + insert + text.slice(index + remove);
}

export function writeText(doc: Y.Doc, id: string, words: string): void {
  const text = textOf(doc, id);
  const { index, remove, insert } = simpleDiffString(text.toJSON(), words);
  text.delete(index, remove);
  text.insert(index, insert);
}

export function eraseText(doc: Y.Doc, id: string): void {
  writeText(doc, id, '');
  copiesIn(doc).delete(id);
}

/** Comes before a write, and outside Undo. Two people who copy the same words make the same edit. */
export function copyOldText(doc: Y.Doc, id: string, old: string): void {
  const copies = copiesIn(doc);
  if (!old || old === copies.get(id)) return;
  doc.transact(() => {
    if (copies.has(id)) {
      writeText(doc, id, readText(doc, id, old));
    } else {
      const copy = new Y.Doc();
      copy.clientID = stableClient(0, id, old);
      textOf(copy, id).insert(0, old);
      Y.applyUpdate(doc, Y.encodeStateAsUpdate(copy));
    }
    copies.set(id, old);
  });
}
