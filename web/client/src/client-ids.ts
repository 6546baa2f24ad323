// The ids under which documents write.

import { uint32 } from 'lib0/random';
import type { Awareness } from 'y-protocols/awareness';
import * as Y from 'yjs';

/** A restore sets values under an id below this. Of two values for one key, the one with the higher id wins. */
const FIRST_WRITER = 2 ** 22;

/** Members take no clock past 2^31. Half of that is left for one transaction. */
const WORN_CLOCK = 2 ** 30;

const idsOfSubdocuments = new WeakMap<Y.Doc, number>();

function drawId(): number {
  for (;;) {
    const id = uint32();
    if (id >= FIRST_WRITER) return id;
  }
}

export function isWorn(doc: Y.Doc, client = doc.clientID): boolean {
  return Y.getState(doc.store, client) >= WORN_CLOCK;
}

/**
 * Yjs draws an id that could lose to a restore once in 1,024. It also gives a subdocument its parent's id, each time that
 * it is unloaded too, and its next edits would then repeat the ids of its earlier ones. And it keeps an id however far
 * its clock has run. Call it between transactions.
 */
export function giveOwnClientId(doc: Y.Doc, awareness?: Awareness): void {
  const former = doc.clientID;
  const kept = doc._item ? idsOfSubdocuments.get(doc) : former;
  doc.clientID = kept === undefined || kept < FIRST_WRITER || isWorn(doc, kept) ? drawId() : kept;
  if (doc._item) idsOfSubdocuments.set(doc, doc.clientID);
  if (awareness?.doc !== doc || doc.clientID === former) return;
  // Editors' bindings tell their user's cursor from others by the document's id.
  const state = awareness.getLocalState();
  awareness.setLocalState(null);
  awareness.clientID = doc.clientID;
  awareness.setLocalState(state);
}
