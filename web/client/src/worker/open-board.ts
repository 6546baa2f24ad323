// A board that tabs have open: passes edits and presence between their views and the core.

import * as decoding from 'lib0/decoding';
import * as encoding from 'lib0/encoding';

import { messageOf } from '../errors.js';
import type { FromView, ToView, ViewState } from '../protocol.js';
import type { BoardId, BoardInfo, SaveState, UserId } from '../types.js';
import { type BoardEvent, type BoardStatus, rethrowTrap } from './core.js';
import type { Driver } from './driver.js';

/** Pages get updates at the end of a turn, or once this much has gathered. */
const FORWARD_BYTES = 128 << 10;

type Send = (message: ToView) => void;

type Edit = FromView & { type: 'edit' | 'catch-up' };

interface View {
  id: string;
  send: Send;
  unsent: Uint8Array[];
  unsentBytes: number;
  /** The view's last edit that the core has taken, and the last that is on disk. */
  taken: number;
  stored: number;
  /** An edit built on something that the board lacks, so the page has been asked for all that it has. */
  owesCatchUp?: boolean;
  /** Its document holds an edit that is past a limit. */
  isRefused?: boolean;
  presence?: Uint8Array;
  /** Its awareness state is past the limit, and the page has been told. */
  isPresenceRefused?: boolean;
  told?: ViewState;
}

export class OpenBoard {
  readonly views = new Map<string, View>();
  private isLoaded = false;
  private hasRefused: boolean;
  /** The view whose edit is going into the board. */
  private author: View | undefined;

  constructor(
    private readonly driver: Driver,
    readonly id: BoardId,
  ) {
    // This also throws for a malformed id.
    this.hasRefused = driver.core.hasRefusedEdits(id) || driver.disk.lateEdits(id).length > 0;
  }

  addView(id: string, stateVector: Uint8Array, send: Send): void {
    const view: View = { id, send, unsent: [], unsentBytes: 0, taken: 0, stored: 0 };
    this.views.set(id, view);
    // The first view gets the stored updates as they are loaded.
    if (this.isLoaded) view.unsent.push(this.driver.core.encodeSince(this.id, stateVector));
    this.load();
    this.sendOpened(view);
  }

  receive(message: FromView): void {
    const view = this.views.get(message.view);
    if (!view) return;
    if (message.type === 'presence') {
      this.setPresence(view, message.update);
    } else if (message.type === 'edit' || message.type === 'catch-up') {
      const { sequence } = message;
      this.take(view, message);
      if (view.owesCatchUp && !view.isRefused) return;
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
    return this.driver.core.exportBoard(this.id, this.driver.disk.lateEdits(this.id));
  }

  close(): void {
    this.driver.act((core) => core.closeBoard(this.id));
  }

  private load(): void {
    if (this.isLoaded) return;
    this.driver.act((core) => core.openBoard(this.id, (update) => this.forward(update)));
    this.isLoaded = true;
    this.hasRefused &&= this.lacksRefusedEdits();
  }

  /** A page that may write answers with a catch-up. */
  private sendOpened(view: View): void {
    const state = (view.told = this.stateOf(view, this.status()));
    const stateVector = this.driver.core.stateVector(this.id);
    view.send({ type: 'opened', view: view.id, updates: takeUnsent(view), stateVector, state });
  }

  private forward(update: Uint8Array): void {
    for (const [id, view] of this.views) {
      if (view === this.author) continue;
      view.unsent.push(update);
      view.unsentBytes += update.length;
      if (view.unsentBytes > FORWARD_BYTES)
        view.send({ type: 'updates', view: id, updates: takeUnsent(view) });
    }
  }

  /** Gives an edit to the core, or else keeps it for export. */
  private take(view: View, edit: Edit): void {
    const { core } = this.driver;
    const [isCatchUp, isWritable] = [edit.type === 'catch-up', core.isWritable(this.id)];
    view.owesCatchUp &&= !isCatchUp;
    try {
      if (edit.type === 'catch-up' && edit.keepsHistory && isWritable)
        this.driver.act((core) => core.keepHistory(this.id));
      const update = isCatchUp ? core.newsIn(this.id, edit.update) : edit.update;
      if (update && !isWritable) return this.keepForExport(update);
      if (update && !core.supports(this.id, update)) return this.askToCatchUp(view, edit);
      this.author = view;
      if (update) this.driver.act((core) => core.applyEdit(this.id, update));
      view.isRefused &&= !isCatchUp;
    } catch (error) {
      rethrowTrap(error);
      // The edits that make up this catch-up have been kept one by one.
      if (view.isRefused && isCatchUp) return;
      this.keepForExport(edit.update);
      view.isRefused = true;
      view.send({ type: 'error', view: view.id, reason: messageOf(error) });
    } finally {
      this.author = undefined;
    }
  }

  /** That succeeds unless the document still holds what was refused. */
  private askToCatchUp(view: View, edit: Edit): void {
    if (view.isRefused) this.keepForExport(edit.update);
    if (!view.owesCatchUp) this.sendOpened(view);
    view.owesCatchUp = true;
  }

  private keepForExport(update: Uint8Array): void {
    this.driver.disk.keepLateEdit(this.id, update);
    this.hasRefused = true;
  }

  /** A device has one presence state, so it holds the awareness update of every view. */
  private setPresence(from: View, update: Uint8Array): void {
    try {
      this.sendPresence(from, update);
      from.isPresenceRefused = false;
    } catch (error) {
      rethrowTrap(error);
      this.sendPresence(from, withoutState(update));
      if (!from.isPresenceRefused) from.send({ type: 'error', view: from.id, reason: messageOf(error) });
      from.isPresenceRefused = true;
    }
  }

  private sendPresence(from: View, update: Uint8Array): void {
    from.presence = update;
    const state = encoding.encode((encoder) => {
      for (const { presence } of this.views.values())
        if (presence) encoding.writeVarUint8Array(encoder, presence);
    });
    this.driver.act((core) => core.setPresence(this.id, state));
    this.showPresence(this.driver.core.user(), [update], from);
  }

  private showPresence(user: UserId, updates: Uint8Array[], except?: View): void {
    for (const [id, view] of this.views) {
      if (view !== except) view.send({ type: 'presence', view: id, user, updates });
    }
  }

  /** A refused edit may have gone out since, or another member may have made the same change. */
  private lacksRefusedEdits(): boolean {
    // A former member's copy is never rebuilt, so it still holds them.
    if (!(this.driver.core.groups() as BoardInfo[]).some(({ id, role }) => id === this.id && role))
      return true;
    try {
      return this.driver.core.newsIn(this.id, this.export()) !== undefined;
    } catch (error) {
      rethrowTrap(error);
      return true;
    }
  }

  private status(): BoardStatus {
    return this.driver.core.boardStatus(this.id) as BoardStatus;
  }

  private stateOf(
    { taken, stored, told, isRefused }: View,
    { synced, caughtUp, writable, unsaved }: BoardStatus,
  ): ViewState {
    const state = (saveState: SaveState, through: number) => ({
      synced,
      caughtUp,
      writable,
      saveState,
      through,
    });
    if (isRefused || (this.hasRefused && !writable)) return state('refused', stored);
    if (unsaved === 0) return state('saved', taken);
    // A page that is ahead of the disk knows that it is saving, and every message costs its main thread.
    return stored < taken && told ? state(told.saveState, told.through) : state('local', stored);
  }
}

function takeUnsent(view: View): Uint8Array[] {
  view.unsentBytes = 0;
  return view.unsent.splice(0);
}

/** The awareness update of one client, changed to say that it has no state. Others then drop the last. */
function withoutState(update: Uint8Array): Uint8Array {
  const decoder = decoding.createDecoder(update);
  return encoding.encode((encoder) => {
    // The number of clients, the client and its clock.
    for (let field = 0; field < 3; field++) encoding.writeVarUint(encoder, decoding.readVarUint(decoder));
    encoding.writeVarString(encoder, 'null');
  });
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
