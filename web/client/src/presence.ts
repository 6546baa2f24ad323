// Carries a Yjs awareness over the board's encrypted presence messages.

import * as decoding from 'lib0/decoding';
import * as encoding from 'lib0/encoding';
import { applyAwarenessUpdate, encodeAwarenessUpdate, removeAwarenessStates } from 'y-protocols/awareness';
import type { Awareness } from 'y-protocols/awareness';

import type { UserId } from './types.js';

type Changes = Record<'added' | 'updated' | 'removed', number[]>;

/** Presence may be lost on the way, and Yjs renews it only every 15 seconds. */
const REPEAT_AFTER_MS = [500, 2000, 6000];

export class Presence {
  /** Who signed each client's state. */
  readonly users = new Map<number, UserId>();
  /** The id that each user's client has here, by both. Like the awareness's clocks, it outlasts the state. */
  private readonly localIds = new Map<string, number>();
  private readonly takenIds = new Set<number>();
  private spareId = Number.MAX_SAFE_INTEGER;
  private isDestroyed = false;
  private sender: UserId | undefined;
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
    // The state is set again, since others ignore one whose clock has not risen.
    const renew = () => this.awareness.setLocalState(this.awareness.getLocalState());
    renew();
    this.repeats.forEach(clearTimeout);
    this.repeats = REPEAT_AFTER_MS.map((ms) => setTimeout(renew, ms));
  }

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

  receive(user: UserId, updates: Uint8Array[]): void {
    this.sender = user;
    for (const update of updates) {
      try {
        applyAwarenessUpdate(this.awareness, this.withLocalIds(user, update), this.origin);
      } catch (error) {
        console.warn('Skipped a presence message', error);
      }
    }
    this.sender = undefined;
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
    for (id = client; id === this.awareness.clientID || this.takenIds.has(id);) id = this.spareId--;
    this.localIds.set(key, id);
    this.takenIds.add(id);
    return id;
  }

  private withLocalIds(user: UserId, update: Uint8Array): Uint8Array {
    const decoder = decoding.createDecoder(update);
    const entries: [client: number, clock: number, state: string][] = [];
    for (let left = decoding.readVarUint(decoder); left > 0; left--) {
      const [client, clock] = [decoding.readVarUint(decoder), decoding.readVarUint(decoder)];
      const state = decoding.readVarString(decoder);
      if (client !== this.awareness.clientID) entries.push([this.localId(user, client), clock, state]);
    }
    return encoding.encode((encoder) => {
      encoding.writeVarUint(encoder, entries.length);
      for (const [client, clock, state] of entries) {
        encoding.writeVarUint(encoder, client);
        encoding.writeVarUint(encoder, clock);
        encoding.writeVarString(encoder, state);
      }
    });
  }

  private readonly noteUsers = ({ added, updated, removed }: Changes) => {
    for (const client of removed) this.users.delete(client);
    for (const client of [...added, ...updated]) {
      if (this.sender && client !== this.awareness.clientID) this.users.set(client, this.sender);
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
