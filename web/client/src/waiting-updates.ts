// Yjs keeps the part of an update that has to wait in its version 2 encoding, which changes some values of formats
// and embeds. So the update waits here as it came, and is applied again once it can get further.

import * as Y from 'yjs';

import { readUpdate } from './codec.js';

const EMPTY_UPDATE = Uint8Array.of(0, 0);

interface Waiting {
  /** Updates of which a part builds on something that the document lacks, with the ids that they wait for. */
  held: Map<Uint8Array, Map<number, number>>;
  origin: unknown;
}

const waiting = new WeakMap<Y.Doc, Waiting>();

function startWaiting(doc: Y.Doc): Waiting {
  const entry: Waiting = { held: new Map(), origin: undefined };
  // What is missing may come from another provider.
  doc.on('afterTransactionCleanup', ({ origin, local }) => {
    if (entry.held.size > 0 && !local && origin !== entry.origin)
      queueMicrotask(() => applyUpdate(doc, EMPTY_UPDATE, entry.origin));
  });
  waiting.set(doc, entry);
  return entry;
}

/** Applies what it can of the update now, and the rest once the document has what that builds on. */
export function applyUpdate(doc: Y.Doc, update: Uint8Array, origin: unknown = null): void {
  const { store } = doc;
  const { held } = Object.assign(waiting.get(doc) ?? startWaiting(doc), { origin });
  const others = store.pendingStructs;
  const attempt = (update: Uint8Array) => {
    held.delete(update);
    store.pendingStructs = null;
    readUpdate(doc, update, origin);
    const rest = doc.store.pendingStructs;
    if (!rest) return;
    // Where parts of several authors wait, Yjs may name a later id than the one that would free some of them.
    if (Y.parseUpdateMetaV2(rest.update).from.size > 1)
      for (const client of rest.missing.keys()) rest.missing.set(client, Y.getState(store, client));
    held.set(update, rest.missing);
  };
  try {
    attempt(update);
    for (let isStuck = false; !isStuck;) {
      isStuck = true;
      for (const [update, missing] of held) {
        if (![...missing].some(([client, clock]) => clock < Y.getState(store, client))) continue;
        attempt(update);
        isStuck = false;
      }
    }
  } finally {
    store.pendingStructs = others;
  }
  // What another provider has left waiting is retried by any update, so also by an empty one.
  if (others) Y.applyUpdate(doc, EMPTY_UPDATE, origin);
}
