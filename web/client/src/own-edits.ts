// Tells what has entered a document from anywhere but its board. It goes by transactions, since Yjs emits an update
// only after the observers have run, and not at all once a listener has thrown.

import { equalFlat } from 'lib0/array';
import * as Y from 'yjs';

import { hasChanged } from './transactions.js';
import { applyUpdate } from './waiting-updates.js';

export interface Listener {
  handleUpdate(update: Uint8Array, transaction: Y.Transaction): void;
  /** The document may hold something that no update has carried. */
  handleMissed(): void;
  /** The latest transactions are over. */
  handleRest(): void;
}

export class OwnEdits {
  /** Begun, and not seen to have emitted their updates. */
  private readonly unfinished = new Set<Y.Transaction>();
  /** The listener need not hear of these: they merge the board's updates, or went out with the whole document. */
  private readonly covered = new WeakSet<Y.Transaction>();
  /** Deletions of the board's that wait for their target, which are no work of this device's. */
  private parkedByBoard: Uint8Array | null = null;
  private isCheckDue = false;

  /** `origin` is that of the transactions which merge the board's updates. */
  constructor(
    private readonly doc: Y.Doc,
    private readonly origin: unknown,
    private readonly listener: Listener,
  ) {
    doc.on('beforeTransaction', this.begin);
    doc.on('afterTransaction', this.preventTidying);
    doc.on('afterTransactionCleanup', this.listenIfOwn);
    doc.on('afterAllTransactions', this.finish);
  }

  /** An edit is in the document, and the listener has yet to hear of it. */
  get areUnreported(): boolean {
    return [...this.unfinished].some((transaction) => !this.covered.has(transaction));
  }

  /** Yjs holds back part of an update from elsewhere, until the document has what that builds on. */
  get areParked(): boolean {
    const { pendingStructs, pendingDs } = this.doc.store;
    return pendingStructs !== null || (pendingDs !== null && !areSame(pendingDs, this.parkedByBoard));
  }

  /** Merges updates of the board. */
  merge(updates: Uint8Array[]): void {
    if (updates.length === 0) return;
    const { store } = this.doc;
    const [wereParked, structs, deletions] = [this.areParked, store.pendingStructs?.update, store.pendingDs];
    const apply = (transaction: Y.Transaction) => {
      this.covered.add(transaction);
      // Yjs announces a transaction once it is open, so an edit by a listener is part of it.
      if (hasChanged(transaction)) this.listener.handleMissed();
      for (const update of updates) {
        try {
          applyUpdate(this.doc, update, this.origin);
        } catch (error) {
          console.warn('Skipped an edit', error);
        }
      }
      if (!wereParked) this.parkedByBoard = store.pendingDs;
      // What they have set free is part of this transaction.
      else if (!areSame(structs, store.pendingStructs?.update) || !areSame(deletions, store.pendingDs))
        this.listener.handleMissed();
    };
    Y.transact(this.doc, apply, this.origin, false);
  }

  /** The whole document has just been sent. Only a transaction that is still open can add to that. */
  noteAllSent(): void {
    for (const transaction of this.unfinished)
      if (transaction !== this.doc._transaction) this.covered.add(transaction);
  }

  destroy(): void {
    this.doc.off('beforeTransaction', this.begin);
    this.doc.off('afterTransaction', this.preventTidying);
    this.doc.off('afterTransactionCleanup', this.listenIfOwn);
    this.doc.off('afterAllTransactions', this.finish);
    this.doc.off('update', this.handleUpdate);
    this.unfinished.clear();
  }

  private readonly begin = (transaction: Y.Transaction) => {
    this.unfinished.add(transaction);
    if (!this.isCheckDue) queueMicrotask(this.check);
    this.isCheckDue = true;
  };

  private readonly finish = (_: Y.Doc, transactions: Y.Transaction[]) => {
    for (const transaction of transactions) this.unfinished.delete(transaction);
  };

  /** No transaction runs between tasks. So one that is left was cut short by an exception. */
  private readonly check = () => {
    this.isCheckDue = false;
    if (this.unfinished.size > 0) {
      this.unfinished.clear();
      // Yjs would wait for it for ever, and never call an observer or emit an update again.
      this.doc._transactionCleanups = [];
      this.listener.handleMissed();
    }
    this.listener.handleRest();
  };

  /** Yjs encodes a transaction whenever anyone listens for updates, which doubles the cost of merging. */
  private readonly listenIfOwn = (transaction: Y.Transaction) => {
    if (this.covered.has(transaction)) this.doc.off('update', this.handleUpdate);
    else this.doc.on('update', this.handleUpdate);
  };

  private readonly handleUpdate = (update: Uint8Array, _origin: unknown, _doc: Y.Doc, made: Y.Transaction) =>
    this.listener.handleUpdate(update, made);

  /**
   * Yjs deletes formats that look redundant after each update that is applied. What it picks depends on the order
   * of arrival and can alter the text. A viewer could not publish it, and no undo would take it back.
   */
  private readonly preventTidying = (transaction: Y.Transaction) => {
    transaction._needFormattingCleanup = false;
  };
}

function areSame(one: Uint8Array | null | undefined, other: Uint8Array | null | undefined): boolean {
  return one && other ? equalFlat(one, other) : !one && !other;
}
