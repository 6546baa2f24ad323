// The ids under which documents write.

import { uint32 } from 'lib0/random';
import type { Awareness } from 'y-protocols/awareness';
import type * as Y from 'yjs';

/** A restore sets values under an id below this. Of two values for one key, the one with the higher id wins. */
const FIRST_WRITER = 2 ** 22;

const idsOfSubdocuments = new WeakMap<Y.Doc, number>();

function drawId(): number {
  for (;;) {
    const id = uint32();
    if (id >= FIRST_WRITER) return id;
  }
}

/**
 * Yjs draws an id that could lose to a restore once in 1,024. It also gives a subdocument its parent's id, each time that
 * it is unloaded too, and its next edits would then repeat the ids of its earlier ones.
 */
export function giveOwnClientId(doc: Y.Doc, awareness?: Awareness): void {
  const former = doc.clientID;
  if (doc._item) idsOfSubdocuments.set(doc, (doc.clientID = idsOfSubdocuments.get(doc) ?? drawId()));
  else if (former < FIRST_WRITER) doc.clientID = drawId();
  if (awareness?.doc !== doc || doc.clientID === former) return;
  // Editors' bindings tell their user's cursor from others by the document's id.
  const state = awareness.getLocalState();
  awareness.setLocalState(null);
  awareness.clientID = doc.clientID;
  awareness.setLocalState(state);
}
