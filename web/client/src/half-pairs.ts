// An update has U+FFFD for each lone half of a surrogate pair, as when an app streams text in pieces of fixed length.

import * as Y from 'yjs';

import { HALF_PAIRS, mendKey } from './half-keys.js';

export class HalfPairs {
  /** The first halves that have gone into a text, by their ids. */
  private readonly firsts = new Map<string, string>();

  constructor(private readonly doc: Y.Doc) {}

  /**
   * Gives the document's own items what the update has, from the clock at which that starts. A second half that
   * follows its first in a text brings the pair back, by another edit. Returns whether any half is left alone.
   */
  adopt(update: Uint8Array, start = 0, origin: unknown = null): boolean {
    const { store, clientID } = this.doc;
    if ((start > 0 && start >= Y.getState(store, clientID)) || !hasReplacement(update)) return false;
    let count = 0;
    const mendText = (text: string) => text.replace(HALF_PAIRS, () => (count++, '\ufffd'));
    /** An object is the app's, so it is copied if it has to change. */
    const mend = (value: unknown): unknown => {
      if (typeof value === 'string') return mendText(value);
      if (typeof value !== 'object' || value === null || value instanceof Uint8Array) return value;
      const before = count;
      const copy = Array.isArray(value)
        ? value.map(mend)
        : Object.fromEntries(Object.entries(value).map(([key, inner]) => [mendText(key), mend(inner)]));
      return count > before ? copy : value;
    };
    const [structs, pairs] = [store.clients.get(clientID) ?? [], [] as [Y.ID, Y.ID, string][]];
    // The document's first edits may be under an id that it has since given up.
    const sent =
      start > 0 ? structs.slice(Y.findIndexSS(structs, start)) : [...store.clients.values()].flat();
    for (const struct of sent) {
      if (!(struct instanceof Y.Item) || struct.deleted) continue;
      const { content } = struct;
      if (content instanceof Y.ContentAny) content.arr = content.arr.map(mend);
      if (!(content instanceof Y.ContentString)) continue;
      pairs.push(...this.noteHalves(struct, content.str));
      content.str = mendText(content.str);
    }
    count += sent.filter((struct) => struct instanceof Y.Item && mendKey(this.doc, struct, origin)).length;
    return count > pairs.filter((pair) => this.join(...pair, origin)).length;
  }

  /** Yields the ids and the text of each pair that the item completes. */
  private *noteHalves({ id, origin }: Y.Item, text: string): Generator<[Y.ID, Y.ID, string]> {
    for (const { 0: half, index } of text.matchAll(HALF_PAIRS)) {
      const own = Y.createID(id.client, id.clock + index);
      const left = index > 0 ? Y.createID(own.client, own.clock - 1) : origin;
      const first = left && this.firsts.get(JSON.stringify(left));
      if (half < '\udc00') this.firsts.set(JSON.stringify(own), half);
      else if (first) yield [left, own, first + half];
    }
  }

  /** The text keeps its length and formats. Returns false if the halves are not neighbours any more. */
  private join(first: Y.ID, second: Y.ID, pair: string, origin: unknown): boolean {
    const place = (id: Y.ID, side: number) =>
      Y.createAbsolutePositionFromRelativePosition(
        new Y.RelativePosition(null, null, id, side),
        this.doc,
        false,
      );
    const [start, end] = [place(first, 0), place(second, -1)];
    const text = start?.type;
    if (
      !start ||
      !(text instanceof Y.Text) ||
      Y.getItem(this.doc.store, first).deleted ||
      end?.index !== start.index + 2
    )
      return false;
    this.doc.transact(() => {
      text.insert(start.index + 1, pair);
      text.delete(start.index + 3, 1);
      text.delete(start.index, 1);
    }, origin);
    return true;
  }
}

function hasReplacement(update: Uint8Array): boolean {
  for (let at = 0; (at = update.indexOf(0xef, at) + 1);)
    if (update[at] === 0xbf && update[at + 1] === 0xbd) return true;
  return false;
}
