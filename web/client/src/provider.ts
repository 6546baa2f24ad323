import { ObservableV2 } from 'lib0/observable';
import { uint32 } from 'lib0/random';
import { Awareness } from 'y-protocols/awareness';
import * as Y from 'yjs';

import { check } from './arguments.js';
import type { Board } from './board.js';
import { noteAllSent, noteChosenBoard } from './chosen-boards.js';
import type { Tessellate } from './client.js';
import { giveOwnClientId, isWorn } from './client-ids.js';
import { Courier } from './courier.js';
import { TessellateError, errorOf } from './errors.js';
import { mendRootNames } from './half-keys.js';
import { platform } from './platform/index.js';
import { prepareUndo } from './preparing-undo.js';
import { noteMoved } from './moved-documents.js';
import { Presence } from './presence.js';
import type { ToView, ViewState } from './protocol.js';
import { SaveWaits } from './save-waits.js';
import { StrandedSubdocuments, type Subdocuments, watchersOf } from './subdocuments.js';
import { DelegatedSubdocuments, SyncedSubdocuments, noteSynced } from './synced-subdocuments.js';
import type { Access, BoardId, SaveState, UserId, VersionId } from './types.js';
import { UndoneOrder } from './undone-order.js';

const UNSENT = 'the provider was destroyed, and its document has edits that were never sent';
const MISPLACED =
  'the document was filled from elsewhere, and shows undone text in another order than the board';

/** The misplaced items that have caused a reset. An app that loads one again would be reset without end. */
const resetFor = new Set<string>();

/** By the options with which one provider makes another for a subdocument. */
const makers = new WeakMap<object, SyncedSubdocuments | undefined>();

/** The version that a board was kept as before a restore, or a function that keeps it once the restore has its turn. */
export type KeptAs = VersionId | (() => Promise<VersionId | undefined>);

/** `connecting` also covers being offline, since the device keeps trying. */
export type Status = 'connected' | 'connecting' | 'disconnected';

export interface ProviderEvents {
  status: (event: { status: Status }) => void;
  synced: (synced: boolean) => void;
  /** The same as `synced`, under its other usual name. */
  sync: (synced: boolean) => void;
  'caught-up': (caughtUp: boolean) => void;
  claimed: (claimed: boolean) => void;
  'save-state': (state: SaveState) => void;
  'cut-off': (cutOff: boolean) => void;
  access: (access: Access) => void;
  moved: (to: BoardId) => void;
  writable: (writable: boolean) => void;
  /** The document holds edits that turned out not to count, or shows some in a wrong order. Start again with a new one. */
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
  /** One relay alone says that it holds more, and has yet to supply it. The document may then lack a saved edit. */
  claimed = false;
  /** No relay in reach has a majority. Edits go on, but a removal could go unheard. */
  cutOff = false;
  access: Access = 'joining';
  /** The board that this one has become, once it has been detached. Give the document a provider for that instead. */
  movedTo: BoardId | undefined;
  /** False for viewers and former members, and until the device's copy has loaded. */
  writable = false;

  private readonly presence: Presence;
  private readonly subdocuments: Subdocuments;
  /** The same, if they are synced. */
  private readonly inner: SyncedSubdocuments | undefined;
  /** Set if another provider has made this one for a subdocument. */
  private readonly outer: SyncedSubdocuments | undefined;
  private readonly undoneOrder: UndoneOrder;
  private readonly ownsAwareness: boolean;
  private readonly stopWatchingPage: () => void;
  /** So that its restores are made in the order of their calls. */
  private lastRestore: Promise<void> = Promise.resolve();
  private readonly courier: Courier;
  /** Each runs after every change until it returns true. */
  private readonly waits = new Set<() => boolean>();
  private readonly saveWaits = new SaveWaits(
    () => this.client.tab.call('flushBoard', this.board.id, !!this.inner),
    () => this.endWaits(),
  );
  private toldSaveState: SaveState = 'saving';
  private isDestroyed = false;
  private isReleased = false;
  private hasLoaded = false;
  /** The device had some of the board, and the document has got that. */
  private hasCopy = false;
  private epoch: number | undefined;

  constructor(
    private readonly client: Tessellate,
    board: BoardId,
    readonly doc: Y.Doc,
    options: { awareness?: Awareness; connect?: boolean; subdocs?: boolean } = {},
  ) {
    super();
    check.options({ options });
    const { awareness, connect = true, subdocs } = options;
    check.doc({ doc });
    check.awareness({}, { awareness });
    check.flag({}, { connect, subdocs });
    this.board = client.board(board);
    giveOwnClientId(doc, awareness);
    mendRootNames(doc);
    doc.on('beforeTransaction', prepareUndo);
    const handleError = (error: Error) => this.emit('error', [error]);
    this.ownsAwareness = !awareness;
    this.awareness = awareness ?? new Awareness(doc);
    doc.on('afterAllTransactions', this.renewClientId);
    this.undoneOrder = new UndoneOrder(doc, this);
    this.courier = new Courier(client.tab, this.board.id, doc, this, {
      outermost: subdocs ? this.board.id : makers.get(options)?.board,
      receive: (message, before) => this.receive(message, before),
      leave: () => this.presence.leave(),
      hasStrandedEdits: () => this.subdocuments.haveStrandedEdits,
      handleChange: this.refresh,
      handleError,
    });
    this.presence = new Presence(this.awareness, this, (update) => {
      const { view, isConnected } = this.courier;
      if (view && isConnected) client.tab.send({ type: 'presence', view, update });
    });
    const { stranded } = this.courier;
    this.inner = subdocs
      ? new SyncedSubdocuments(doc, this.refresh, handleError, stranded, this.board.id, this.provide)
      : undefined;
    this.outer = makers.get(options);
    this.subdocuments = this.outer
      ? new DelegatedSubdocuments(doc, this.refresh, handleError, stranded)
      : (this.inner ?? new StrandedSubdocuments(doc, this.refresh, handleError, stranded));
    if (!this.outer) noteChosenBoard(doc, this.board.id);
    if (!(this.outer && client.tab.closedBy)) this.subdocuments.start();
    if (!this.outer) doc.on('destroy', this.handleDestroy);
    this.stopWatchingPage = platform.onLeaving(() => this.presence.leave());
    this.courier.attach(connect);
    if (client.tab.closedBy) {
      this.release();
      return;
    }
    client.on('boards', this.handleBoards);
    client.on('connectivity', this.refresh);
    client.tab.onClose.add(this.release);
  }

  /** `saved` covers the document with its synced subdocuments, and the work of all this device's tabs on the board. */
  get saveState(): SaveState {
    return this.inner?.saveStateWith(this.courier.saveState) ?? this.courier.saveState;
  }

  /** Members may have some of the refused edits, since their receipts were lost or a copy of the device sent them. */
  get mayBeSaved(): boolean {
    return this.courier.state?.mayBeSaved ?? false;
  }

  /** @internal */
  get hasGivenUp(): boolean {
    return this.courier.hasGivenUp || !!this.inner?.haveGivenUp;
  }

  /** @internal */
  get hasMissedEdits(): boolean {
    return this.courier.hasMissedEdits || !!this.inner?.haveMissedEdits;
  }

  /** @internal */
  get borrows(): boolean {
    return !!this.courier.state?.borrows || !!this.inner?.borrow;
  }

  /** @internal */
  get awaitsConnect(): boolean {
    return !this.courier.isConnected && this.saveState === 'saving';
  }

  /** @internal */
  markStored(): () => boolean {
    const [own, inner] = [this.courier.markStored(), this.inner?.markStored()];
    return () => own() && (inner?.() ?? true);
  }

  /**
   * Destroys it, and resolves once its work is saved. Refused work may yet be, or be discarded.
   * @internal
   */
  retire(): Promise<void> {
    return new Promise((resolve) => {
      this.waits.add(() => {
        if (this.saveState === 'saved') resolve();
        return this.saveState === 'saved' || this.hasGivenUp || !!this.client.tab.closedBy;
      });
      this.endWaits();
      this.destroy();
    });
  }

  connect(): void {
    if (!this.courier.isConnected && !this.isDestroyed) this.courier.attach(true);
    this.inner?.connect();
  }

  /** Edits so far are still stored and sent. Until {@link connect}, new ones stay in the document. */
  disconnect(): void {
    if (!this.courier.isConnected) return;
    this.inner?.provideDue();
    this.inner?.providers.forEach((provider) => provider.disconnect());
    this.presence.leave();
    this.courier.attach(false);
    this.refresh();
  }

  /** Resolves once every edit so far is saved. Rejects if some were refused or cannot be sent, or the client ends first. */
  whenSaved(): Promise<void> {
    return new Promise((resolve, reject) => {
      if (this.hasMissedEdits) throw new TessellateError('unsaved', UNSENT);
      if (!this.courier.view && !this.client.tab.closedBy) this.courier.attach(false);
      const isStored = this.markStored();
      this.saveWaits.add({ isStored: () => this.saveState === 'local' || isStored(), resolve, reject });
      this.endWaits();
    });
  }

  /**
   * Like {@link Board.restoreVersion}, but as a transaction of the document with this origin, which an undo manager can
   * track. If the board was kept as a version first, `keptAs` names that, and nothing written after it is deleted.
   */
  restoreVersion(id: VersionId, origin: unknown = null, keptAs?: KeptAs): Promise<void> {
    return this.restoreVersionWith(id, (update) => Y.applyUpdate(this.doc, update, origin), keptAs);
  }

  /** The same, but `apply` puts the update into the document, so that it can change more in the same transaction. */
  async restoreVersionWith(
    id: VersionId,
    apply: (update: Uint8Array) => void,
    keptAs?: KeptAs,
  ): Promise<void> {
    check.text({ id }, typeof keptAs === 'function' ? {} : { keptAs });
    const expectConnected = () => {
      if (!this.courier.isConnected)
        throw new TessellateError('invalid', 'only a connected provider can restore a version');
    };
    expectConnected();
    const restored = this.lastRestore.then(async () => {
      const [{ tab }, turn] = [this.client, uint32()];
      try {
        if (typeof keptAs === 'function') await tab.call('takeTurn', this.board.id, id, turn);
        const kept = typeof keptAs === 'function' ? await keptAs() : keptAs;
        const update = await tab.call('prepareRestore', this.board.id, id, kept, turn);
        expectConnected();
        apply(update);
      } finally {
        this.endTurnOnceStored(turn);
      }
    });
    this.lastRestore = restored.catch(() => undefined);
    return restored;
  }

  /** With `subdocs: true`, the provider of a loaded subdocument, at any depth. */
  providerOf(subdoc: Y.Doc): TessellateProvider | undefined {
    const subdocuments = this.inner ?? this.outer;
    subdocuments?.provideDue();
    return subdocuments?.providers.get(subdoc);
  }

  /** The user who signed an awareness client's state. Unlike the state itself, it cannot be made up. */
  userOf(client: number): UserId | undefined {
    return client === this.awareness.clientID ? this.client.user : this.presence.users.get(client);
  }

  /** Edits so far are still stored and sent, and {@link whenSaved} goes on waiting for them. */
  override destroy(): void {
    if (this.isDestroyed) return;
    this.disconnect();
    this.isDestroyed = true;
    this.courier.leaveDocument();
    this.endWaits();
    this.release();
    this.subdocuments.destroy();
    // The documents around a subdocument answer for its unsent edits, as they would for a later one.
    if (this.courier.hasGivenUp && !this.doc.isDestroyed)
      for (const around of watchersOf(this.doc)) around.notice(this.doc, true, true);
    this.undoneOrder.destroy();
    this.doc.off('destroy', this.handleDestroy);
    this.doc.off('afterAllTransactions', this.renewClientId);
    this.client.off('boards', this.handleBoards);
    this.client.off('connectivity', this.refresh);
    this.client.tab.onClose.delete(this.release);
    super.destroy();
  }

  /** The next restore must find this one's copies. */
  private endTurnOnceStored(turn: number): void {
    const [{ tab }, isStored] = [this.client, this.courier.markStored()];
    this.waits.add(() => {
      if (!(isStored() || this.isDestroyed || this.saveState === 'refused' || tab.closedBy)) return false;
      // If that fails, the turn runs out by itself.
      tab.call('endRestore', this.board.id, turn).catch(() => undefined);
      return true;
    });
    this.endWaits();
  }

  private readonly provide = (board: BoardId, subdoc: Y.Doc): TessellateProvider => {
    const options = { connect: this.courier.isConnected };
    makers.set(options, this.inner);
    const provider = new TessellateProvider(this.client, board, subdoc, options);
    // Cursors go through the outermost provider.
    provider.awareness.setLocalState(null);
    provider.on('sync', (synced) => noteSynced(subdoc, provider, synced));
    provider.on('reset', () => this.emit('reset', []));
    provider.on('error', (error) => this.emit('error', [error]));
    return provider;
  };

  private receive(message: ToView, before: ViewState | undefined): void {
    if (message.type === 'opened') this.hasCopy ||= message.stateVector.length > 1;
    if (
      message.type === 'opened' ||
      (message.type === 'progress' && message.state.synced && !before?.synced)
    ) {
      this.presence.announce();
    } else if (message.type === 'presence') {
      this.presence.receive(message.states);
      this.client.tab.send({ type: 'presence-taken', view: message.view });
    } else if (message.type === 'renew-presence') {
      this.presence.renew();
    } else if (message.type === 'reset') {
      this.emit('reset', []);
    } else if (message.type === 'error') {
      this.emit('error', [errorOf(message)]);
    }
  }

  private async checkOrder(): Promise<void> {
    const id = await this.undoneOrder.findMisplaced((update) => this.client.tab.call('mendDocument', update));
    if (!id || this.isDestroyed) return;
    const key = [this.client.device, this.board.id, id.client, id.clock].join();
    if (resetFor.has(key)) return this.emit('error', [new Error(MISPLACED)]);
    resetFor.add(key);
    this.emit('reset', []);
  }

  private endWaits(): void {
    for (const wait of this.waits) if (wait()) this.waits.delete(wait);
    if (!this.saveWaits.areEnded) {
      const unsent = this.hasGivenUp ? new TessellateError('unsaved', UNSENT) : undefined;
      const end = this.client.tab.closedBy ?? unsent;
      this.saveWaits.review({ state: this.saveState, borrows: this.borrows, end });
    }
    if (this.isDestroyed && this.waits.size === 0 && this.saveWaits.areEnded) this.courier.detach();
  }

  /** A newcomer's greeting is dropped if it arrives before its epoch does, so the greeting starts here too. */
  private readonly handleBoards = () => {
    const epoch = this.board.groupInfo?.epoch;
    if (epoch !== this.epoch && this.courier.state) this.presence.announce();
    this.epoch = epoch;
    this.refresh();
  };

  private readonly renewClientId = () => {
    if (isWorn(this.doc)) giveOwnClientId(this.doc, this.awareness);
  };

  private readonly handleDestroy = () => this.destroy();

  /** Once it is destroyed or its client has closed. Timers would keep Node.js running, and the document in memory. */
  private readonly release = () => {
    // After its client has closed, nothing goes anywhere.
    if (!this.isReleased && this.courier.isAllSent) noteAllSent(this.doc);
    this.isReleased = true;
    this.subdocuments.withdraw();
    this.presence.destroy();
    if (this.ownsAwareness) this.awareness.destroy();
    this.stopWatchingPage();
  };

  /** Brings every public property up to date before telling listeners of any. */
  private readonly refresh = () => {
    const { status, synced, caughtUp, claimed, toldSaveState, cutOff, access, writable, movedTo } = this;
    const link = this.client.connectivity.state;
    const { isConnected } = this.courier;
    this.courier.reportUnsendable();
    const state = isConnected ? this.courier.state : undefined;
    this.status = !isConnected ? 'disconnected' : state && link !== 'offline' ? 'connected' : 'connecting';
    this.synced = this.status === 'connected' && state?.synced === true;
    this.caughtUp = this.status === 'connected' && state?.caughtUp === true;
    this.claimed = state?.claimed === true;
    this.cutOff = link === 'cut-off';
    const { purged, outsider } = this.courier.state ?? {};
    this.access = purged ? 'deleted' : (this.board.groupInfo?.access ?? (outsider ? 'none' : 'joining'));
    this.movedTo ??= this.courier.state?.movedTo;
    this.toldSaveState = this.saveState;
    this.hasLoaded ||= !!state;
    this.writable = this.hasLoaded && (this.courier.state?.writable ?? writable);
    this.endWaits();
    if (this.toldSaveState !== toldSaveState) this.outer?.handleSaveState(this);
    // A document that cannot be encoded, or a client that has closed, is reported elsewhere.
    if (this.synced && this.undoneOrder.isDue) this.checkOrder().catch(() => undefined);

    if (this.status !== status) this.emit('status', [{ status: this.status }]);
    if (this.cutOff !== cutOff) this.emit('cut-off', [this.cutOff]);
    if (this.access !== access) this.emit('access', [this.access]);
    if (this.writable !== writable) this.emit('writable', [this.writable]);
    if (this.toldSaveState !== toldSaveState) this.emit('save-state', [this.toldSaveState]);
    if (this.caughtUp !== caughtUp) this.emit('caught-up', [this.caughtUp]);
    if (this.claimed !== claimed) this.emit('claimed', [this.claimed]);
    // Yjs takes a subdocument for loaded once it is synced, which it cannot be now.
    if (this.outer && this.hasCopy && link !== 'online' && !this.doc.isLoaded)
      this.doc.emit('load', [this.doc]);
    if (this.synced !== synced) {
      this.emit('synced', [this.synced]);
      this.emit('sync', [this.synced]);
    }
    if (this.movedTo && !movedTo && !this.writable && this.saveState === 'saved')
      noteMoved(this.doc, this.movedTo);
    if (this.movedTo && !movedTo) this.emit('moved', [this.movedTo]);
  };
}
