import { ObservableV2 } from 'lib0/observable';
import { Awareness } from 'y-protocols/awareness';
import * as Y from 'yjs';

import type { Board } from './board.js';
import type { Tessellate } from './client.js';
import { encodeState } from './codec.js';
import { platform } from './platform/index.js';
import { Presence } from './presence.js';
import type { ToView, ViewState } from './protocol.js';
import { Subdocuments } from './subdocuments.js';
import type { Access, BoardId, SaveState, UserId } from './types.js';
import { applyUpdate } from './waiting-updates.js';

/** `connecting` also covers being offline, since the device keeps trying. */
export type Status = 'connected' | 'connecting' | 'disconnected';

export interface ProviderEvents {
  status: (event: { status: Status }) => void;
  synced: (synced: boolean) => void;
  /** The same as `synced`, under its other usual name. */
  sync: (synced: boolean) => void;
  'caught-up': (caughtUp: boolean) => void;
  'save-state': (state: SaveState) => void;
  'cut-off': (cutOff: boolean) => void;
  access: (access: Access) => void;
  writable: (writable: boolean) => void;
  /** The document holds edits that turned out not to count. To shed them, start again with a new one. */
  reset: () => void;
  error: (error: Error) => void;
}

/** Keeps a Yjs document in step with a board, on this device's disk and at the relays. */
export class TessellateProvider extends ObservableV2<ProviderEvents> {
  readonly board: Board;
  readonly awareness: Awareness;
  status: Status = 'disconnected';
  /** The document has everything that a majority of relays held when the device connected. */
  synced = false;
  /** The document has everything that the device's own relay held. Unlike `synced`, it needs no majority. */
  caughtUp = false;
  /** `saved` covers the edits of all this device's tabs. */
  saveState: SaveState = 'saving';
  /** No relay in reach has a majority. Edits go on, but a removal could go unheard. */
  cutOff = false;
  access: Access = 'joining';
  /** False for viewers and former members, and until the device's copy has loaded. */
  writable = false;

  private readonly presence: Presence;
  private readonly subdocuments: Subdocuments;
  private readonly ownsAwareness: boolean;
  private readonly stopWatchingPage: () => void;
  private view: string | undefined;
  private state: ViewState | undefined;
  private hostStateVector: Uint8Array | undefined;
  /** Counts local edits. The host says how many its save state covers. */
  private sequence = 0;
  /** Edits were made while no host had the board open. */
  private hasUnsent = false;
  /** Yjs has failed to encode a change, which then reaches no provider. */
  private hasUnencoded = false;
  private epoch: number | undefined;

  constructor(
    private readonly client: Tessellate,
    board: BoardId,
    readonly doc: Y.Doc,
    { awareness, connect = true }: { awareness?: Awareness; connect?: boolean } = {},
  ) {
    super();
    this.board = client.board(board);
    this.ownsAwareness = !awareness;
    this.awareness = awareness ?? new Awareness(doc);
    this.presence = new Presence(this.awareness, this, (update) => {
      if (this.view) client.tab.send({ type: 'presence', view: this.view, update });
    });
    this.subdocuments = new Subdocuments(doc, this.refresh, (error) => this.emit('error', [error]));
    doc.on('afterTransaction', this.preventTidying);
    doc.on('afterTransactionCleanup', this.listenIfLocal);
    doc.on('destroy', this.handleDestroy);
    client.on('boards', this.handleBoards);
    client.on('connectivity', this.refresh);
    client.tab.onClose.add(this.stopTimers);
    this.stopWatchingPage = platform.onLeaving(() => this.presence.leave());
    if (connect) this.connect();
  }

  connect(): void {
    if (this.view) return;
    const view = (this.view = crypto.randomUUID());
    this.client.tab.attach(view, {
      open: () => this.open(view),
      receive: (message) => this.receive(message),
      leave: () => this.presence.leave(),
    });
  }

  /** Until {@link connect}, new edits stay in the document and are not stored. */
  disconnect(): void {
    if (!this.view) return;
    this.presence.leave();
    this.client.tab.detach(this.view);
    this.view = this.state = undefined;
    this.refresh();
  }

  /** Resolves once every edit so far is saved. Rejects if some were refused, or the client ends first. */
  whenSaved(): Promise<void> {
    return new Promise((resolve, reject) => {
      const { tab } = this.client;
      const check = () => {
        if (this.saveState === 'saved') resolve();
        else if (this.saveState === 'refused') reject(new Error('some edits were refused'));
        else if (tab.closedBy) reject(tab.closedBy);
        else return;
        this.off('save-state', check);
        tab.onClose.delete(check);
      };
      this.on('save-state', check);
      tab.onClose.add(check);
      this.refresh();
      check();
    });
  }

  /** The user who signed an awareness client's state. Unlike the state itself, it cannot be made up. */
  userOf(client: number): UserId | undefined {
    return client === this.awareness.clientID ? this.client.user : this.presence.users.get(client);
  }

  override destroy(): void {
    this.disconnect();
    this.presence.destroy();
    if (this.ownsAwareness) this.awareness.destroy();
    this.subdocuments.destroy();
    this.doc.off('afterTransaction', this.preventTidying);
    this.doc.off('afterTransactionCleanup', this.listenIfLocal);
    this.doc.off('update', this.handleUpdate);
    this.doc.off('destroy', this.handleDestroy);
    this.client.off('boards', this.handleBoards);
    this.client.off('connectivity', this.refresh);
    this.client.tab.onClose.delete(this.stopTimers);
    this.stopWatchingPage();
    super.destroy();
  }

  private open(view: string): void {
    this.hasUnsent ||= this.state !== undefined && this.state.through < this.sequence;
    this.sequence = 0;
    this.state = undefined;
    const stateVector = Y.encodeStateVector(this.doc);
    this.client.tab.send({ type: 'open', view, board: this.board.id, stateVector });
    queueMicrotask(this.refresh);
  }

  private receive(message: ToView): void {
    const before = this.state;
    if (message.type === 'opened') {
      this.hostStateVector = message.stateVector;
      this.state = message.state;
      // A viewer's surplus can only be other members' edits, which the host will read again.
      if (message.state.writable || this.hasUnsent) this.catchUp(message.view);
      this.merge(message.updates);
      this.presence.announce();
    } else if (message.type === 'progress') {
      this.state = message.state;
      // Later edits build on any that were refused, so those have to go again.
      if (message.state.writable && !before?.writable) this.catchUp(message.view);
      this.merge(message.updates);
      if (message.state.synced && !before?.synced) this.presence.announce();
    } else if (message.type === 'updates') {
      this.merge(message.updates);
    } else if (message.type === 'presence') {
      this.presence.receive(message.user, message.updates);
    } else if (message.type === 'reset') {
      this.emit('reset', []);
    } else {
      this.emit('error', [new Error(message.reason)]);
    }
    this.refresh();
  }

  private catchUp(view: string): void {
    try {
      const [update, keepsHistory] = [encodeState(this.doc, this.hostStateVector), !this.doc.gc];
      this.hasUnsent = this.hasUnencoded = false;
      const message = { type: 'catch-up', view, update, keepsHistory, sequence: ++this.sequence } as const;
      this.client.tab.send(message);
    } catch (cause) {
      this.hasUnencoded = true;
      this.emit('error', [new Error('Yjs cannot encode this document', { cause })]);
    }
  }

  private merge(updates: Uint8Array[]): void {
    if (updates.length === 0) return;
    const apply = () => {
      for (const update of updates) {
        try {
          applyUpdate(this.doc, update, this);
        } catch (error) {
          console.warn('Skipped an edit', error);
        }
      }
    };
    Y.transact(this.doc, apply, this, false);
  }

  /** Yjs encodes a transaction whenever anyone listens for updates, which doubles the cost of merging. */
  private readonly listenIfLocal = ({ origin, beforeState, afterState }: Y.Transaction) => {
    if (origin === this) return this.doc.off('update', this.handleUpdate);
    this.doc.on('update', this.handleUpdate);
    // The update follows at once, unless Yjs throws, as it does on an attribute that JSON cannot hold.
    if (afterState.get(this.doc.clientID) === beforeState.get(this.doc.clientID)) return;
    this.hasUnencoded = true;
    queueMicrotask(() => this.hasUnencoded && this.refresh());
  };

  /**
   * Yjs deletes formats that look redundant after each remote change. What it picks depends on the order
   * of arrival and can alter the text, and a viewer could not publish it.
   */
  private readonly preventTidying = (transaction: Y.Transaction) => {
    if (transaction.origin === this) transaction._needFormattingCleanup = false;
  };

  private readonly handleUpdate = (update: Uint8Array) => {
    const { view } = this;
    this.hasUnencoded = false;
    if (view && this.state) this.client.tab.send({ type: 'edit', view, update, sequence: ++this.sequence });
    else this.hasUnsent = true;
    this.refresh();
  };

  /** A newcomer's greeting is dropped if it arrives before its epoch does, so the greeting starts here too. */
  private readonly handleBoards = () => {
    const epoch = this.board.info?.epoch;
    if (epoch !== this.epoch && this.state) this.presence.announce();
    this.epoch = epoch;
    this.refresh();
  };

  private readonly handleDestroy = () => this.destroy();

  /** They would keep Node.js running after the client has closed. */
  private readonly stopTimers = () => {
    this.presence.leave();
    if (this.ownsAwareness) this.awareness.destroy();
  };

  /** Brings every public property up to date before telling listeners of any. */
  private readonly refresh = () => {
    const { status, synced, caughtUp, saveState, cutOff, access, writable } = this;
    const link = this.client.connectivity.state;
    this.status = !this.view ? 'disconnected' : this.state && link !== 'offline' ? 'connected' : 'connecting';
    this.synced = this.status === 'connected' && this.state?.synced === true;
    this.caughtUp = this.status === 'connected' && this.state?.caughtUp === true;
    this.cutOff = link === 'cut-off';
    this.access = this.board.info?.access ?? 'joining';
    this.saveState = this.currentSaveState();
    this.writable = this.state?.writable ?? writable;

    if (this.status !== status) this.emit('status', [{ status: this.status }]);
    if (this.cutOff !== cutOff) this.emit('cut-off', [this.cutOff]);
    if (this.access !== access) this.emit('access', [this.access]);
    if (this.writable !== writable) this.emit('writable', [this.writable]);
    if (this.saveState !== saveState) this.emit('save-state', [this.saveState]);
    if (this.caughtUp !== caughtUp) this.emit('caught-up', [this.caughtUp]);
    if (this.synced !== synced) {
      this.emit('synced', [this.synced]);
      this.emit('sync', [this.synced]);
    }
  };

  private currentSaveState(): SaveState {
    const { state, sequence } = this;
    if (this.hasUnencoded || this.subdocuments.haveStrandedEdits) return 'refused';
    if (!state) return this.hasUnsent ? 'saving' : this.saveState;
    if (state.through < sequence) return 'saving';
    return state.saveState === 'saved' && this.access === 'creating' ? 'local' : state.saveState;
  }
}
