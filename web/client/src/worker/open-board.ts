// A board that tabs have open: passes edits and presence between their views and the core.

import * as decoding from 'lib0/decoding';
import * as encoding from 'lib0/encoding';
import * as Y from 'yjs';

import { encodeState } from '../codec.js';
import type { FromView, ToView, ViewState } from '../protocol.js';
import type { BoardId, SaveState, UserId } from '../types.js';
import type { BoardEvent, BoardStatus } from './core.js';
import type { Driver } from './driver.js';
import { Replica, mergeUpdates } from './replica.js';

/** Pages get updates at the end of a turn, or once this much has gathered. */
const FORWARD_BYTES = 128 << 10;

type Send = (message: ToView) => void;

interface View {
  send: Send;
  unsent: Uint8Array[];
  unsentBytes: number;
  /** The view's last edit that the core has taken, and the last that is on disk. */
  taken: number;
  stored: number;
  presence?: Uint8Array;
  told?: ViewState;
}

export class OpenBoard {
  readonly views = new Map<string, View>();
  private readonly replica = new Replica((update, source) => this.forward(update, source));
  private isLoaded = false;
  private hasRefused: boolean;

  constructor(
    private readonly driver: Driver,
    readonly id: BoardId,
  ) {
    this.hasRefused = this.refusedEdits().length > 0;
  }

  addView(id: string, stateVector: Uint8Array, send: Send): void {
    const view: View = { send, unsent: [], unsentBytes: 0, taken: 0, stored: 0 };
    this.views.set(id, view);
    // The first view gets the stored updates as they are loaded.
    if (this.isLoaded) view.unsent.push(encodeState(this.replica.doc, stateVector));
    this.load();
    const state = (view.told = this.stateOf(view, this.status()));
    send({
      type: 'opened',
      view: id,
      updates: takeUnsent(view),
      stateVector: Y.encodeStateVector(this.replica.doc),
      state,
    });
  }

  receive(message: FromView): void {
    const view = this.views.get(message.view);
    if (!view) return;
    if (message.type === 'presence') {
      this.setPresence(view, message.update);
    } else if (message.type === 'edit' || message.type === 'catch-up') {
      const { update, sequence } = message;
      if (message.type === 'edit' || !this.replica.contains(update)) this.submit(update, message.view);
      view.taken = sequence;
      void this.driver.durable().then(() => {
        view.stored = sequence;
        this.driver.requestTurn();
      });
    }
  }

  handleEvent(event: BoardEvent): void {
    if (event.type === 'presence') {
      if (event.user) this.showPresence(event.user, splitPresence(event.state));
    } else if (event.type === 'refused') {
      this.hasRefused = true;
    } else {
      for (const [view, { send }] of this.views) send({ type: 'reset', view });
    }
  }

  /** Tells each view what the turn has changed. */
  endTurn(): void {
    const status = this.status();
    for (const [id, view] of this.views) {
      const updates = takeUnsent(view);
      const state = this.stateOf(view, status);
      if (updates.length > 0 || JSON.stringify(state) !== JSON.stringify(view.told))
        view.send({ type: 'progress', view: id, updates, state });
      view.told = state;
    }
  }

  export(): Uint8Array {
    this.load();
    return mergeUpdates([this.replica.encodeState(), ...this.refusedEdits()]);
  }

  close(): void {
    this.driver.act((core) => core.closeBoard(this.id));
  }

  private load(): void {
    if (!this.isLoaded) this.driver.act((core) => core.openBoard(this.id, this.replica));
    this.isLoaded = true;
  }

  private forward(update: Uint8Array, source: string | undefined): void {
    for (const [id, view] of this.views) {
      if (id === source) continue;
      view.unsent.push(update);
      view.unsentBytes += update.length;
      if (view.unsentBytes > FORWARD_BYTES)
        view.send({ type: 'updates', view: id, updates: takeUnsent(view) });
    }
  }

  private submit(update: Uint8Array, view: string): void {
    if (this.driver.core.isWritable(this.id)) {
      this.replica.apply(update, view);
      this.driver.act((core) => core.submitEdit(this.id, update));
    } else {
      this.driver.disk.keepLateEdit(this.id, update);
      this.hasRefused = true;
    }
  }

  /** A device has one presence state, so it holds the awareness update of every view. */
  private setPresence(from: View, update: Uint8Array): void {
    from.presence = update;
    this.showPresence(this.driver.core.user(), [update], from);
    const state = encoding.encode((encoder) => {
      for (const { presence } of this.views.values())
        if (presence) encoding.writeVarUint8Array(encoder, presence);
    });
    this.driver.act((core) => core.setPresence(this.id, state));
  }

  private showPresence(user: UserId, updates: Uint8Array[], except?: View): void {
    for (const [id, view] of this.views) {
      if (view !== except) view.send({ type: 'presence', view: id, user, updates });
    }
  }

  private refusedEdits(): Uint8Array[] {
    return [...this.driver.core.refusedEdits(this.id), ...this.driver.disk.lateEdits(this.id)];
  }

  private status(): BoardStatus {
    return this.driver.core.boardStatus(this.id) as BoardStatus;
  }

  private stateOf({ taken, stored, told }: View, { synced, writable, unsaved }: BoardStatus): ViewState {
    const state = (saveState: SaveState, through: number) => ({ synced, writable, saveState, through });
    if (this.hasRefused && !writable) return state('refused', stored);
    if (unsaved === 0) return state('saved', taken);
    // A page that is ahead of the disk knows that it is saving, and every message costs its main thread.
    return stored < taken && told ? state(told.saveState, told.through) : state('local', stored);
  }
}

function takeUnsent(view: View): Uint8Array[] {
  view.unsentBytes = 0;
  return view.unsent.splice(0);
}

/** A native device may use presence for something else, which is ignored. */
function splitPresence(state: Uint8Array): Uint8Array[] {
  const [decoder, updates] = [decoding.createDecoder(state), [] as Uint8Array[]];
  try {
    while (decoding.hasContent(decoder)) updates.push(decoding.readVarUint8Array(decoder));
    return updates;
  } catch {
    return [];
  }
}
