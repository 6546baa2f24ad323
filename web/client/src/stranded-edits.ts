// Has the device keep, as refused, what a document holds and no edit can carry to its board.

import type * as Y from 'yjs';

import { encodeLeniently } from './codec.js';
import type { StrandedContents } from './protocol.js';
import type { Tab } from './tab.js';
import type { BoardId } from './types.js';

export class StrandedEdits {
  /** Each time, all that a document holds takes the place of what was kept under its key. */
  private readonly keys = new WeakMap<Y.Doc, string>();
  private readonly due = new Set<Y.Doc>();

  constructor(
    private readonly tab: Tab,
    private readonly board: BoardId,
    private readonly outer: Y.Doc,
  ) {}

  /** The app may be about to give a subdocument a provider, so it waits for the end of the task. */
  keepSoon(doc: Y.Doc): void {
    if (this.due.size === 0) queueMicrotask(() => this.keepDue());
    this.due.add(doc);
  }

  keepDue(): void {
    for (const doc of this.due) {
      const key = this.keys.get(doc) ?? crypto.randomUUID();
      this.keys.set(doc, key);
      this.tell(key, { update: encodeLeniently(doc), isSubdocument: doc !== this.outer });
    }
    this.due.clear();
  }

  /** The subdocument has got a provider, or has been deleted. */
  forget(subdoc: Y.Doc): void {
    const key = this.keys.get(subdoc);
    this.due.delete(subdoc);
    if (key && this.keys.delete(subdoc)) this.tell(key, undefined);
  }

  private tell(key: string, contents: StrandedContents | undefined): void {
    // The tab's `flush` waits for it, and reports a failure.
    this.tab.call('keepStranded', this.board, key, contents).catch(() => undefined);
  }
}
