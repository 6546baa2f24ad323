// Yjs's undo can give an item a right neighbour that does not follow its left one. A document that merges such an item
// may put it anywhere, so the board gives documents a mended copy. One that got it from elsewhere has the original.

import * as Y from 'yjs';

import { encodeState, readUpdate } from './codec.js';

export class UndoneOrder {
  /** Such items that have yet to be looked at. */
  private suspects: Y.ID[] = [];

  /** `origin` is that of the transactions which merge the board's updates. */
  constructor(
    private readonly doc: Y.Doc,
    private readonly origin: unknown,
  ) {
    this.search(new Map());
    doc.on('afterTransaction', this.handleTransaction);
  }

  get isDue(): boolean {
    return this.suspects.length > 0;
  }

  /** An item in a sequence that members show in another order, if any. `mend` gives a document as the board would. */
  async findMisplaced(mend: (update: Uint8Array) => Promise<Uint8Array>): Promise<Y.ID | undefined> {
    const suspects = this.suspects.splice(0);
    const [own, mended] = [ordersAround(this.doc, suspects), new Y.Doc()];
    readUpdate(mended, await mend(encodeState(this.doc)), null);
    const right = ordersAround(mended, suspects);
    mended.destroy();
    return suspects.find((_, index) => own[index] && right[index] && own[index] !== right[index]);
  }

  destroy(): void {
    this.doc.off('afterTransaction', this.handleTransaction);
  }

  /** An undo in this document puts the item where the mended copy goes. */
  private readonly handleTransaction = ({ origin, local, beforeState }: Y.Transaction) => {
    if (!local && origin !== this.origin) this.search(beforeState);
  };

  private search(known: Map<number, number>): void {
    const { store } = this.doc;
    for (const [client, structs] of store.clients) {
      const start = known.get(client) ?? 0;
      if (start >= Y.getState(store, client)) continue;
      for (const struct of structs.slice(Y.findIndexSS(structs, start)))
        if (struct instanceof Y.Item && hasCrossedNeighbours(this.doc, struct)) this.suspects.push(struct.id);
    }
  }
}

/** Whether the right neighbour is the left one, or earlier in the same run of typing. */
function hasCrossedNeighbours(doc: Y.Doc, { origin, rightOrigin: right }: Y.Item): boolean {
  if (!origin || origin.client !== right?.client || origin.clock < right.clock) return false;
  let left = itemAt(doc, origin);
  while (left && left.id.clock > right.clock) {
    const earlier = Y.createID(right.client, left.id.clock - 1);
    left = Y.compareIDs(left.origin, earlier) ? itemAt(doc, earlier) : undefined;
  }
  return left !== undefined;
}

function itemAt({ store }: Y.Doc, id: Y.ID): Y.Item | undefined {
  const struct: unknown = id.clock < Y.getState(store, id.client) && Y.getItem(store, id);
  return struct instanceof Y.Item ? struct : undefined;
}

/** For each id, what its sequence shows. */
function ordersAround(doc: Y.Doc, ids: Y.ID[]): (string | undefined)[] {
  const orders = new Map<Y.AbstractType<unknown>, string>();
  return ids.map((id) => {
    const parent = itemAt(doc, id)?.parent;
    if (!(parent instanceof Y.AbstractType)) return undefined;
    if (!orders.has(parent)) orders.set(parent, orderOf(parent._start));
    return orders.get(parent);
  });
}

/** The living ids from `first` on, in runs that do not depend on where the document has cut its items. */
function orderOf(first: Y.Item | null): string {
  const runs: [client: number, start: number, end: number][] = [];
  for (let item = first; item; item = item.right) {
    if (item.deleted) continue;
    const [{ client, clock }, last] = [item.id, runs.at(-1)];
    if (last?.[0] === client && last[2] === clock) last[2] += item.length;
    else runs.push([client, clock, clock + item.length]);
  }
  return runs.join(' ');
}
