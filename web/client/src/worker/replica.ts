// The host's copy of a board: the core's `Document`, on Yjs. `core/src/document.rs` calls it.

import * as Y from 'yjs';

import { applyUpdate, encodeState, isMissingDependencies, outlineUpdate } from '../codec.js';

/** Yjs sorts all its inputs at every step of a merge, so a long list is merged as a tree. */
const FAN_IN = 8;

export class Replica {
  doc = new Y.Doc();
  /** `onUpdate` hears of an update before it goes in, so that pages can merge a large one meanwhile. */
  constructor(private readonly onUpdate?: (update: Uint8Array, view: string | undefined) => void) {}

  apply(update: Uint8Array, view?: string): void {
    // Yjs integrates as it reads, so without this a corrupt update would go in partly.
    outlineUpdate(update);
    this.onUpdate?.(update, view);
    applyUpdate(this.doc, update);
  }

  contains(update: Uint8Array): boolean {
    return Y.snapshotContainsUpdate(Y.snapshot(this.doc), update);
  }

  isMissingDependencies(): boolean {
    return isMissingDependencies(this.doc);
  }

  suppliesMissing(update: Uint8Array): boolean {
    const { store } = this.doc;
    const awaited = store.pendingDs && Y.decodeUpdateV2(store.pendingDs).ds.clients;
    return outlineUpdate(update).structs.some((struct) => {
      if (struct instanceof Y.Skip) return false;
      const { client, clock } = struct.id;
      const overlaps = (start: number, length: number) =>
        clock < start + length && start < clock + struct.length;
      const isNext = store.pendingStructs?.missing.has(client) && overlaps(Y.getState(store, client), 1);
      return isNext === true || awaited?.get(client)?.some((range) => overlaps(range.clock, range.len));
    });
  }

  encodeState(): Uint8Array {
    return encodeState(this.doc);
  }

  isRebuiltBy(updates: Uint8Array[]): boolean {
    const scratch = new Y.Doc();
    for (const update of updates) if (update.length > 0) applyUpdate(scratch, update);
    return !isMissingDependencies(scratch) && Y.equalSnapshots(Y.snapshot(scratch), Y.snapshot(this.doc));
  }

  reset(): void {
    this.doc = new Y.Doc();
  }
}

export function mergeUpdates(updates: Uint8Array[]): Uint8Array {
  if (updates.length <= FAN_IN) return Y.mergeUpdates(updates);
  const size = Math.ceil(updates.length / FAN_IN);
  const parts = Array.from({ length: Math.ceil(updates.length / size) }, (_, index) =>
    mergeUpdates(updates.slice(index * size, (index + 1) * size)),
  );
  return Y.mergeUpdates(parts);
}
