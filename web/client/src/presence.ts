// Carries a Yjs awareness over the board's encrypted presence messages.

import * as decoding from 'lib0/decoding';
import * as encoding from 'lib0/encoding';
import { applyAwarenessUpdate, encodeAwarenessUpdate, removeAwarenessStates } from 'y-protocols/awareness';
import type { Awareness } from 'y-protocols/awareness';

import type { SignedState } from './protocol.js';
import type { UserId } from './types.js';

type Entry = [client: number, clock: number, state: string];
type Changes = Record<'added' | 'updated' | 'removed', number[]>;

/** Presence may be lost on the way, and Yjs renews it only every 15 seconds. */
const REPEAT_AFTER_MS = [500, 2000, 6000];

export class Presence {
  /** Who signed each client's state. */
  readonly users = new Map<number, UserId>();
  /** The id that each user's client has here, by both. Like the awareness's clocks, it outlasts the state. */
  private readonly localIds = new Map<string, number>();
  /** The user of each of those. */
  private readonly owners = new Map<number, UserId>();
  private spareId = Number.MAX_SAFE_INTEGER;
  private isDestroyed = false;
  private isReceiving = false;
  private repeats: ReturnType<typeof setTimeout>[] = [];

  constructor(
    private readonly awareness: Awareness,
    private readonly origin: unknown,
    private readonly send: (update: Uint8Array) => void,
  ) {
    awareness.on('change', this.noteUsers);
    awareness.on('update', this.handleUpdate);
  }

  announce(): void {
    if (this.isDestroyed) return;
    this.renew();
    this.repeats.forEach(clearTimeout);
    this.repeats = REPEAT_AFTER_MS.map((ms) => setTimeout(this.renew, ms));
  }

  /** The state is set again, since others ignore one whose clock has not risen. */
  readonly renew = (): void => this.awareness.setLocalState(this.awareness.getLocalState());

  /** Tells the others that this client has gone, and forgets them. Its own state is kept for its return. */
  leave(): void {
    if (this.isDestroyed) return;
    this.repeats.forEach(clearTimeout);
    const { awareness } = this;
    const state = awareness.getLocalState();
    awareness.setLocalState(null);
    removeAwarenessStates(awareness, [...this.users.keys()], this.origin);
    awareness.off('update', this.handleUpdate);
    awareness.setLocalState(state);
    awareness.on('update', this.handleUpdate);
  }

  /** They make one update of the awareness, so that the app draws once. */
  receive(states: SignedState[]): void {
    const entries = states.flatMap(([user, update]) => skippingErrors(() => this.read(user, update)) ?? []);
    const update = encoding.encode((encoder) => {
      encoding.writeVarUint(encoder, entries.length);
      for (const [client, clock, state] of entries) {
        encoding.writeVarUint(encoder, client);
        encoding.writeVarUint(encoder, clock);
        encoding.writeVarString(encoder, state);
      }
    });
    this.isReceiving = true;
    skippingErrors(() => applyAwarenessUpdate(this.awareness, update, this.origin));
    this.isReceiving = false;
  }

  destroy(): void {
    if (this.users.size > 0) this.leave();
    this.isDestroyed = true;
    this.repeats.forEach(clearTimeout);
    this.awareness.off('change', this.noteUsers);
    this.awareness.off('update', this.handleUpdate);
  }

  /** Nothing ties an id to a user, so the second to use one gets a spare. Neither can then replace or hide the other. */
  private localId(user: UserId, client: number): number {
    const key = `${user} ${String(client)}`;
    let id = this.localIds.get(key);
    if (id !== undefined) return id;
    for (id = client; id === this.awareness.clientID || this.owners.has(id);) id = this.spareId--;
    this.localIds.set(key, id);
    this.owners.set(id, user);
    return id;
  }

  private read(user: UserId, update: Uint8Array): Entry[] {
    const [decoder, entries] = [decoding.createDecoder(update), [] as Entry[]];
    for (let left = decoding.readVarUint(decoder); left > 0; left--) {
      const [client, clock] = [decoding.readVarUint(decoder), decoding.readVarUint(decoder)];
      const state = decoding.readVarString(decoder);
      // A malformed one must not cost the others theirs.
      JSON.parse(state);
      if (client !== this.awareness.clientID) entries.push([this.localId(user, client), clock, state]);
    }
    return entries;
  }

  private readonly noteUsers = ({ added, updated, removed }: Changes) => {
    for (const client of removed) this.users.delete(client);
    for (const client of [...added, ...updated]) {
      const user = this.owners.get(client);
      if (this.isReceiving && user && client !== this.awareness.clientID) this.users.set(client, user);
    }
  };

  // Relays store no presence, so a newcomer hears of this client only if it speaks again.
  private readonly handleUpdate = ({ added, updated, removed }: Changes) => {
    const own = this.awareness.clientID;
    if ([...added, ...updated, ...removed].includes(own))
      this.send(encodeAwarenessUpdate(this.awareness, [own]));
    else if (added.length > 0) this.announce();
  };
}

function skippingErrors<T>(work: () => T): T | undefined {
  try {
    return work();
  } catch (error) {
    console.warn('Skipped a presence message', error);
    return undefined;
  }
}
