// A restore puts each copy of letters or plain values just before its deleted original, under a client id that says so.

import * as Y from 'yjs';

/** So many ids from `copy` on repeat those from `original` on. */
export interface RestoredCopy {
  original: Y.ID;
  copy: Y.ID;
  length: number;
}

const isRestoring = (client: number) => Math.floor(client / 2 ** 32) === 2;

/**
 * What restores have copied, whether or not it still shows. Of two copies of one thing the earlier in this list stays.
 * That is the longer, since a copy sits where its first letter was.
 */
export function restoredCopies(doc: Y.Doc): RestoredCopy[] {
  const copies: RestoredCopy[] = [];
  for (const [client, structs] of doc.store.clients) {
    let last: RestoredCopy | undefined;
    for (const item of isRestoring(client) ? structs : []) {
      if (!(item instanceof Y.Item) || !item.rightOrigin) last = undefined;
      else if (last && Y.compareIDs(last.original, item.rightOrigin)) last.length += item.length;
      else copies.push((last = { original: item.rightOrigin, copy: item.id, length: item.length }));
    }
  }
  return copies.sort((a, b) => b.length - a.length || a.copy.client - b.copy.client);
}

/** What two restores at once have both brought back. */
export class DoubledCopies {
  private isDue = true;

  constructor(
    private readonly doc: Y.Doc,
    private readonly mayDrop: () => boolean,
  ) {
    doc.on('afterTransaction', this.handleTransaction);
  }

  /** Not at once, since an edit inside an observer would count as part of the transaction that is observed. */
  dropSoon(): void {
    if (this.isDue && this.mayDrop()) queueMicrotask(() => this.drop());
  }

  destroy(): void {
    this.doc.off('afterTransaction', this.handleTransaction);
  }

  private readonly handleTransaction = ({ beforeState, afterState }: Y.Transaction) => {
    for (const [client, clock] of afterState)
      this.isDue ||= isRestoring(client) && beforeState.get(client) !== clock;
    this.dropSoon();
  };

  private drop(): void {
    if (!this.isDue || !this.mayDrop()) return;
    this.isDue = false;
    const copies = restoredCopies(this.doc);
    if (new Set(copies.map(({ copy }) => copy.client)).size < 2) return;
    const [shown, surplus] = [new Set<string>(), [] as { first: Y.ID; last: Y.ID }[]];
    for (const { original, copy, length } of copies) {
      for (let at = 0; at < length; at++) {
        const [id, key] = [
          Y.createID(copy.client, copy.clock + at),
          `${original.client}/${original.clock + at}`,
        ];
        const run = surplus.at(-1);
        if (Y.getItem(this.doc.store, id).deleted) continue;
        if (!shown.has(key)) shown.add(key);
        else if (run?.last.client === id.client && run.last.clock + 1 === id.clock) run.last = id;
        else surplus.push({ first: id, last: id });
      }
    }
    if (surplus.length > 0)
      this.doc.transact(
        (transaction) => surplus.forEach((run) => deleteRun(transaction, run.first, run.last)),
        this,
      );
  }
}

function deleteRun(transaction: Y.Transaction, { client, clock }: Y.ID, last: Y.ID): void {
  Y.getItemCleanEnd(transaction, transaction.doc.store, last);
  while (clock <= last.clock) {
    const item = Y.getItemCleanStart(transaction, Y.createID(client, clock));
    item.delete(transaction);
    // Yjs keeps its cached positions right only in calls that go by position.
    (item.parent as Y.AbstractType<unknown>)._searchMarker?.splice(0);
    clock += item.length;
  }
}
