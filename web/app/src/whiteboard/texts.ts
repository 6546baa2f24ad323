// The words of each text on the canvas are a `Y.Text`, so that two people can type in one.

import { simpleDiffString } from 'lib0/diff';
import { uint32 } from 'lib0/random';
import * as Y from 'yjs';

import { addItem } from '../letter-runs';
import { stableClient } from '../stable-client';

const PREFIX = 'text/';

/** At the document's root, where two people who make it at once get the same one. */
export const textOf = (doc: Y.Doc, id: string): Y.Text => doc.getText(PREFIX + id);

/** Those that have words, with their shapes' ids. */
export const textsIn = (doc: Y.Doc): [string, { _start: Y.Item | null }][] =>
  [...doc.share]
    .filter(([name, text]) => text._length > 0 && name.startsWith(PREFIX))
    .map(([name, text]) => [name.slice(PREFIX.length), text]);

/** Version 0.3 kept the words in the shape. This has them as they were when they were copied to the `Y.Text`. */
export const copiedTextsIn = (doc: Y.Doc): Y.Map<unknown> => doc.getMap<unknown>('copied-texts');

/** `old` is what the shape itself says. */
export function readText(doc: Y.Doc, id: string, old: string): string {
  const [text, copied] = [textOf(doc, id).toJSON(), copiedTextsIn(doc).get(id)];
  if (!old || old === copied) return text;
  if (typeof copied !== 'string') return old;
  // An edit by version 0.3 has arrived late. Its words go in their place if that is unchanged, or else last.
  const { index, remove, insert } = simpleDiffString(copied, old);
  if (!text.startsWith(copied.slice(0, index + remove))) return `${text} ${insert}`;
  return text.slice(0, index) + insert + text.slice(index + remove);
}

/**
 * For the copies that bring back a deleted text, each of which goes just before its letter. It is above every real client,
 * so that Yjs puts a copy after whatever others type there at the same time.
 */
export const newCopyingClient = (): number => 2 ** 32 + uint32();

const isCopy = ({ id }: Y.Item) => Math.floor(id.client / 2 ** 32) === 1;

/** `Y.Text` would put the words among the next letter's copies, of which any may be the one that stays. */
export function typeInto(text: Y.Text, index: number, words: string): void {
  if (!words) return;
  const doc = text.doc as Y.Doc;
  doc.transact((transaction) => {
    const next = Y.createRelativePositionFromTypeIndex(text, index).item;
    let right = next && Y.getItemCleanStart(transaction, next);
    if (!right || !isCopy(right)) return text.insert(index, words);
    while (right.left?.deleted && isCopy(right.left)) right = right.left;
    addItem(transaction, doc.clientID, right, new Y.ContentString(words));
  });
}

export function writeText(doc: Y.Doc, id: string, words: string): void {
  const text = textOf(doc, id);
  const { index, remove, insert } = simpleDiffString(text.toJSON(), words);
  text.delete(index, remove);
  text.insert(index, insert);
}

/** Comes before a write, and outside Undo. Two people who copy the same words make the same edit. */
export function copyOldText(doc: Y.Doc, id: string, old: string): void {
  const copies = copiedTextsIn(doc);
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
