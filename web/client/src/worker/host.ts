// Runs the device for every tab.

import { ruleOf } from '../call-rules.js';
import { TessellateError, VACANT, failureOf, hasDevice, storageCleared, wrongKey } from '../errors.js';
import { OTHER_RELEASE, PROTOCOL_VERSION, digestOf, names, secretOf } from '../protocol.js';
import type {
  FromHost,
  FromView,
  Hello,
  News,
  Request,
  Start,
  Term,
  ToEveryone,
  ToHost,
  ToTab,
} from '../protocol.js';
import type { BoardId, BoardInfo, ChangeInfo, Connectivity } from '../types.js';
import { AbsentTabs } from './absent-tabs.js';
import { CallWaits } from './call-waits.js';
import { makeCalls } from './calls.js';
import { Core, type CoreEvent, type Rows, rethrowTrap } from './core.js';
import { type Database, Disk, waitsForRoom } from './disk.js';
import { Driver } from './driver.js';
import { Inbox } from './inbox.js';
import { EVERY_KEY } from './keys.js';
import { Lists, PAUSE_PER_WORK } from './lists.js';
import { OpenBoard } from './open-board.js';
import { encrypt, loadDevice } from './rows.js';
import { StartedCalls } from './started-calls.js';
import { InOrder } from './turns.js';

/** A board without views stays open this long, for its last presence to go out and for a quick return. */
const LINGER_MS = 2000;
const FEW_BOARDS = 32;

/** What the host needs of the worker that it runs in. */
export interface Surroundings {
  /** The line to the worker's own tab. */
  postMessage(message: FromHost): void;
  onMessage(listener: (message: ToHost) => void): void;
  onLockFree(name: string, listener: () => void): void;
  heldLocks(): Promise<string[]>;
  /** Killing the process must lose nothing that a document has shown, so updates wait for the disk. */
  showsOnlyStored?: boolean;
  /** Then none is blocked while another makes a call. */
  tabsShareThread?: boolean;
  /** The network has come back. */
  onOnline?(listener: () => void): void;
}

interface Guest {
  tell(message: ToTab): void;
  views: Map<string, OpenBoard>;
  /** Aborted once the tab has gone. */
  life: AbortController;
}

export class Host {
  private readonly term: Term;
  private readonly driver: Driver;
  private readonly calls: ReturnType<typeof makeCalls>;
  private readonly inbox: Inbox;
  private readonly spaces: Lists;
  private readonly waits: CallWaits;
  private readonly absent: AbsentTabs;
  private readonly started: StartedCalls;
  private readonly tabs = new Map<string, Guest>();
  private readonly boards = new Map<BoardId, OpenBoard>();
  /** The newest change that is on disk. A later one is not listed as waiting, since a reload would lose it. */
  private storedChange: number;
  private pause: { hasSkipped: boolean } | undefined;

  static async start(
    start: Start & { job: 'host' },
    database: Database,
    worker: Surroundings,
  ): Promise<void> {
    const [keys, late, locks] = await Promise.all([
      database.readKeys(EVERY_KEY, 1),
      database.readLateEdits(),
      worker.heldLocks(),
    ]);
    if (start.expected && keys.length === 0) throw storageCleared();
    const { storageKey } = start.options;
    let rows = await loadDevice(database, storageKey);
    let whyPlain: string | undefined;
    if (rows.hasPlainRows()) {
      if (start.expected) rows.free();
      else checkOpens(start, rows);
      whyPlain = await encrypt(database, storageKey);
      rows = await loadDevice(database, storageKey);
    }
    const core = new Core(start.options, rows, keys.length === 0);
    for (const { board, update } of late) core.keepRefused(board, update);
    const host = new Host(start, worker, database, core, locks, whyPlain);
    const lackOfRoom = await host.driver.durableOrFull();
    if (lackOfRoom && keys.length === 0) throw lackOfRoom;
    if (late.length > 0) {
      const dropped = host.driver.disk.synced().then(() => database.dropLateEdits());
      if (!lackOfRoom) await dropped;
    }
    // In case the last host was cut short, or was of an earlier release. It stays owed if this fails.
    database.shred().catch(() => undefined);
    worker.onOnline?.(() => host.driver.act((core) => core.reconnectNow()));
    worker.onMessage((message) => host.receive(message));
    new BroadcastChannel(names.host(start.device)).onmessage = ({ data }: MessageEvent<ToHost>) =>
      host.receive(data);
    new BroadcastChannel(names.everyone(start.device)).postMessage({
      type: 'host-started',
    } satisfies ToEveryone);
  }

  private constructor(
    private readonly start: Start & { job: 'host' },
    private readonly worker: Surroundings,
    database: Database,
    private readonly core: Core,
    locks: string[],
    /** Why the store has not finished taking its key. */
    private readonly whyPlain: string | undefined,
  ) {
    this.term = database.term;
    const disk = new Disk(database, {
      cachedAttachments: () => core.cachedAttachments(),
      hasUnstoredCalls: () => this.started.unstored > 0,
      handleFull: () => this.tabs.forEach((tab) => this.tellIfFull(tab)),
    });
    this.storedChange = this.newestChange();
    this.driver = new Driver(
      core,
      disk,
      (events) => this.endTurn(events),
      () => this.inbox.advance(),
      () => {
        this.inbox.beginTurn();
        return this.started.store();
      },
    );
    this.inbox = new Inbox(this.driver, (id) => !!this.boards.get(id)?.isLoaded);
    this.started = new StartedCalls(this.driver, (tab) => locks.includes(names.tab(start.device, tab)));
    this.spaces = new Lists(
      this.driver,
      (news) => this.tellAll(news),
      () => this.tellFirstBoards(),
    );
    this.absent = new AbsentTabs(start.device, worker.tabsShareThread ? [] : locks, (name, listener) =>
      worker.onLockFree(name, listener),
    );
    this.waits = new CallWaits(this.driver, this.inbox, this.spaces, this.boards, this.absent);
    this.calls = makeCalls(
      this.driver,
      this.spaces,
      (id) => this.openBoard(id),
      (group) =>
        [...this.boards.keys()].filter((id) => id.startsWith(group)).forEach((id) => this.dropBoard(id)),
      (news) => this.tellAll(news),
      (group) =>
        this.absent.areAny ||
        this.waits.awaitsList(group) ||
        [...this.boards.values()].some((board) => board.id.startsWith(group ?? '') && board.awaitsEdits),
      () => this.waits.awaitsList(),
    );
  }

  private receive(message: ToHost): void {
    if (message.type === 'hello') return this.welcome(message.tab, message);
    const tab = this.tabs.get(message.tab);
    if (!tab || message.host !== this.term) return;
    this.inbox.add({
      tab: message.tab,
      request: message,
      subject: this.subjectOf(tab, message),
      prepare: () => (message.type === 'call' ? this.waits.before(message, tab.views) : undefined),
      handle: (failed) => this.handle(tab, message, failed),
    });
  }

  private subjectOf(tab: Guest, request: Request): BoardId | undefined {
    if ('view' in request && request.type !== 'open') return tab.views.get(request.view)?.id;
    const name = request.type === 'call' ? request.args[0] : request.type === 'open' && request.board;
    try {
      return typeof name === 'string' ? this.core.boardId(name) : undefined;
    } catch (error) {
      // It names something else, or will say itself what is wrong with the id.
      rethrowTrap(error);
      return undefined;
    }
  }

  private handle(tab: Guest, message: Exclude<ToHost, Hello>, failed?: { error: unknown }): void {
    if (message.type === 'call') return void this.answer(tab, message, failed);
    if (message.type === 'reported') return this.absent.forget(message.tab);
    if (message.type === 'answered') return this.started.forget(message.tab, message.id);
    try {
      this.receiveFromView(tab, message);
    } catch (error) {
      rethrowTrap(error);
      tab.tell({ type: 'error', view: message.view, ...failureOf(error) });
      if (message.type === 'open') tab.tell({ type: 'dropped', view: message.view });
    }
  }

  private welcome(id: string, { version, secret, keyDigest }: Hello): void {
    const tab = this.tabs.get(id) ?? this.addTab(id);
    if (version !== PROTOCOL_VERSION) {
      return tab.tell({ type: 'failed', reason: OTHER_RELEASE, code: 'needs-upgrade' });
    }
    const { storageKey } = this.start.options;
    if (keyDigest !== digestOf(storageKey)) {
      const reason = 'another tab has the device open without a storage key; close that tab first';
      return tab.tell({ type: 'failed', ...failureOf(wrongKey(storageKey ? undefined : reason)) });
    }
    try {
      checkSecret(this.core, secret);
    } catch (error) {
      rethrowTrap(error);
      return tab.tell({ type: 'failed', ...failureOf(error) });
    }
    tab.tell({
      type: 'welcome',
      user: this.core.user(),
      device: this.core.device(),
      recoveryKey: this.core.unkeptRecoveryKey(),
      ...this.lists(),
      connectivity: this.core.connectivity() as Connectivity,
    });
    if (this.whyPlain)
      tab.tell({
        type: 'full',
        reason: `the store's files may still hold unencrypted data: ${this.whyPlain}`,
      });
    this.tellIfFull(tab);
  }

  private tellIfFull(tab: Guest): void {
    const { lackOfRoom } = this.driver.disk;
    if (lackOfRoom) tab.tell({ type: 'full', reason: waitsForRoom(lackOfRoom).message });
  }

  private addTab(id: string): Guest {
    const name = names.tab(this.start.device, id);
    const channel = id === this.start.tab ? undefined : new BroadcastChannel(name);
    const post = (message: ToTab) => {
      const { commits } = this.driver.disk.database;
      if (this.tabs.get(id) === tab)
        (channel ?? this.worker).postMessage({ ...message, host: this.term, commits });
    };
    const tab: Guest = {
      tell: this.behindDisk(post),
      views: new Map(),
      life: new AbortController(),
    };
    this.tabs.set(id, tab);
    const forget = () => {
      for (const view of tab.views.keys()) this.closeView(tab, view);
      this.tabs.delete(id);
      tab.life.abort();
      this.started.forgetTab(id);
      channel?.close();
    };
    // The lock comes free when the tab has gone. Its last messages may still be on their way.
    this.worker.onLockFree(name, () => {
      setTimeout(() => this.inbox.add({ tab: id, handle: forget }), LINGER_MS);
    });
    return tab;
  }

  /** Holds updates back until they are stored, if a call may have made them, and other messages behind them. */
  private behindDisk(post: Guest['tell']): Guest['tell'] {
    const inOrder = new InOrder();
    return (message) => {
      const shows = 'updates' in message && message.updates.length > 0;
      const stored =
        shows &&
        (this.worker.showsOnlyStored
          ? this.driver.durable()
          : this.started.unstored > 0 && this.driver.durableOrFull());
      inOrder.run(stored, () => post(message));
    };
  }

  private async answer(
    tab: Guest,
    call: ToHost & { type: 'call' },
    failed?: { error: unknown },
  ): Promise<void> {
    const { id, method, args, mayStart } = call;
    const calls = this.calls(this.started.once(call.tab, id, mayStart, ruleOf(method)), tab.life.signal);
    const reply = () => ({ type: 'reply', id, isListed: this.started.has(call.tab, id) }) as const;
    try {
      if (failed) throw failed.error;
      const result = await (calls[method] as (...args: unknown[]) => unknown)(...args);
      tab.tell({ ...reply(), result });
    } catch (error) {
      rethrowTrap(error);
      // A write that has failed ends this host. Only the next can tell whether the call took effect.
      await this.driver.disk.syncedOrFull();
      tab.tell({ ...reply(), failure: failureOf(error) });
    }
  }

  private receiveFromView(tab: Guest, message: FromView): void {
    if (message.type === 'open') {
      const board = this.openBoard(message.board);
      tab.views.set(message.view, board);
      board.addView(message, (reply) => tab.tell(reply));
    } else if (message.type === 'close') {
      this.closeView(tab, message.view);
    } else {
      tab.views.get(message.view)?.receive(message);
    }
  }

  private openBoard(name: BoardId): OpenBoard {
    const id = this.core.boardId(name);
    const board = this.boards.get(id) ?? new OpenBoard(this.driver, id);
    this.boards.set(id, board);
    this.closeIfUnused(board);
    return board;
  }

  /** The core has closed the board. Its views start again, and find it empty. */
  private dropBoard(id: BoardId): void {
    const board = this.boards.get(id);
    this.boards.delete(id);
    board?.views.clear();
    for (const tab of this.tabs.values()) {
      for (const [view, viewed] of tab.views) {
        if (viewed !== board) continue;
        tab.views.delete(view);
        tab.tell({ type: 'dropped', view });
        tab.tell({ type: 'reset', view });
      }
    }
  }

  private closeView(tab: Guest, view: string): void {
    const board = tab.views.get(view);
    tab.views.delete(view);
    board?.removeView(view);
    if (board) this.closeIfUnused(board);
  }

  private closeIfUnused(board: OpenBoard): void {
    clearTimeout(board.closing);
    board.closing = setTimeout(() => {
      if (board.hasLiveViews || this.boards.get(board.id) !== board) return;
      if (board.isBusy || board.hasBorrowers) return this.closeIfUnused(board);
      if (board.views.size === 0) this.boards.delete(board.id);
      board.close();
    }, LINGER_MS);
  }

  private endTurn(events: CoreEvent[]): void {
    for (const event of events) {
      if (event.type === 'failed') throw new TessellateError('store-failed', event.reason);
      if (event.type === 'connectivity') {
        this.tellAll({ type: 'connectivity', connectivity: this.core.connectivity() as Connectivity });
      } else if (event.type === 'listed') {
        this.spaces.handleChange(event.group);
      } else if (
        event.type === 'delayed' ||
        event.type === 'refreshed' ||
        event.type === 'changed' ||
        event.type === 'devices' ||
        event.type === 'token-wanted'
      ) {
        this.tellAll(event);
      } else if ('board' in event) {
        this.boards.get(event.board)?.handleEvent(event);
      }
    }
    const withRefusals = this.core.takeGroupsWithRefusals();
    for (const group of withRefusals) this.spaces.handleChange(group);
    if (this.core.haveGroupsChanged() || withRefusals.length > 0) this.tellLists();
    this.tellViews();
  }

  /** To look at every board takes long if hundreds are open. Only the active ones are then looked at in each turn. */
  private tellViews(): void {
    const beganMs = performance.now();
    for (const id of this.pause ? this.core.attended() : []) this.boards.get(id)?.noteActivity();
    for (const board of this.boards.values()) if (!this.pause || board.isActive) board.endTurn();
    if (this.pause) {
      this.pause.hasSkipped = true;
    } else if (this.boards.size > FEW_BOARDS) {
      this.pause = { hasSkipped: false };
      const resume = () => {
        if (this.pause?.hasSkipped) this.driver.requestTurn();
        this.pause = undefined;
      };
      setTimeout(resume, PAUSE_PER_WORK * (performance.now() - beganMs));
    }
  }

  private tellLists(): void {
    this.tellAll({ type: 'boards', ...this.lists() });
    const newest = this.newestChange();
    if (newest <= this.storedChange) return;
    void this.driver.disk.synced().then(() => {
      this.storedChange = Math.max(this.storedChange, newest);
      this.tellAll({ type: 'boards', ...this.lists() });
    });
  }

  private tellFirstBoards(): void {
    this.tellAll({ type: 'first-boards', list: this.driver.act((core) => core.groups() as BoardInfo[]) });
  }

  private newestChange(): number {
    return (this.core.changes() as ChangeInfo[]).at(-1)?.id ?? 0;
  }

  private lists() {
    const isKept = ({ id, state }: ChangeInfo) => id <= this.storedChange || state !== 'waiting';
    const changes = (this.core.changes() as ChangeInfo[]).filter(isKept);
    return { boards: this.core.groups() as BoardInfo[], changes };
  }

  private tellAll(news: News): void {
    for (const tab of this.tabs.values()) tab.tell(news);
  }
}

/** It writes nothing. An `open()` that is refused must not give the store its key, which may be another user's. */
function checkOpens({ options }: Start & { job: 'host' }, rows: Rows): void {
  const core = new Core(options, rows, false);
  try {
    checkSecret(core, secretOf(options));
  } finally {
    core.free();
  }
}

/** Throws unless a tab that opens with this secret may have the device. */
function checkSecret(core: Core, secret: Hello['secret']): void {
  if (secret && !(typeof secret === 'string' ? core.standsOn(secret) : core.isSignedIn(secret)))
    throw core.isVacant() ? new TessellateError('has-device', VACANT) : hasDevice();
}
