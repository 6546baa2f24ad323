// A tab's line to the host.

import { check } from './arguments.js';
import { ruleOf } from './call-rules.js';
import { Candidate } from './candidate.js';
import { type Failure, TessellateError, errorOf, failureOf, storageCleared } from './errors.js';
import { type Location, platform, whenAborted } from './platform/index.js';
import { PROTOCOL_VERSION, digestOf, names, secretOf } from './protocol.js';
import type { FromHost, News, Request, Term, ToEveryone, ToHost, ToView } from './protocol.js';
import { Storing } from './storing.js';
import type { BoardId, DeviceId, Options, StoreOptions } from './types.js';
import type { Calls } from './worker/calls.js';
import { Turns } from './worker/turns.js';

const DEFAULT_NAME = 'tessellate';

/** A name that is passed in the place of the options must not stand for the default device, which could be erased. */
export function locate(options: StoreOptions): Location {
  check.options({ options });
  check.text({}, { name: options.name });
  check.url({}, { workerUrl: options.workerUrl, wasmUrl: options.wasmUrl });
  const [worker, wasm] = [options.workerUrl, options.wasmUrl].map((url) =>
    url ? platform.resolve(url) : undefined,
  );
  return { ...platform.locate(options.name ?? DEFAULT_NAME), urls: { worker, wasm } };
}

/** Titles are no board's work, and are counted under this name. */
const LISTS = 'lists';

export interface View {
  board: BoardId;
  /** Called once there is a host, and again whenever it changes. */
  open(): void;
  receive(message: ToView): void;
  /** The client is about to close. */
  leave(): void;
  /** What {@link Tab.isStoring} says has changed, or the client has ended. */
  refresh(): void;
  isStored(): boolean;
  /** Resolves once all that the document holds now is on disk, and rejects if that cannot be. */
  store(): Promise<void>;
}

interface Call {
  request: Request & { type: 'call' };
  resolve: (result: never) => void;
  reject: (error: Error) => void;
  endStoring: (() => void) | undefined;
}

export class Tab {
  /** Called when the tab closes. Node.js would warn of this many listeners on a signal. */
  readonly onClose = new Set<() => void>();
  /** How often a host has taken over from one that had not failed. */
  takeovers = 0;
  /** As it was at the start, since a relative name would follow the working directory. */
  readonly location: Location;
  private readonly id = crypto.randomUUID();
  private readonly candidate: Candidate;
  private readonly toHost: BroadcastChannel;
  private readonly inbox: BroadcastChannel;
  private readonly everyone: BroadcastChannel;
  private readonly views = new Map<string, View>();
  private readonly viewsByBoard = new Map<BoardId, Set<View>>();
  private readonly storing = new Storing((board) =>
    this.viewsByBoard.get(board)?.forEach((view) => view.refresh()),
  );
  private readonly calls = new Map<number, Call>();
  /** Attachments that the tab is reading. */
  private readonly reading = new Map<Promise<unknown>, { board: BoardId; mayStall: boolean }>();
  /** For the changes of the user's own membership, some of which wait for a {@link flush}. */
  readonly ownChanges = new Turns();
  private readonly closed = new AbortController();
  private device: DeviceId | undefined;
  private host: Term = 0;
  /** The tab's own worker is reached directly, which costs less than a broadcast. */
  private line: { postMessage(message: ToHost): void } | undefined;
  private nextCall = 0;
  private failedHost: Term = 0;
  /** It closed while it was storing something. */
  private hasLostWork = false;

  /** `onStop` is called if the device is gone for good. The tab has closed by then. */
  constructor(
    readonly options: Options,
    private readonly onNews: (news: News) => void,
    private readonly onStop: (error: TessellateError) => void,
  ) {
    const { store, device, urls } = (this.location = locate(options));
    this.toHost = new BroadcastChannel(names.host(device));
    this.inbox = new BroadcastChannel(names.tab(device, this.id));
    this.everyone = new BroadcastChannel(names.everyone(device));
    this.inbox.onmessage = ({ data }: MessageEvent<FromHost>) => this.receive(data, this.toHost);
    // A function cannot be posted, and nor can a URL. The client calls the function.
    const token = typeof options.token === 'function' ? undefined : options.token;
    const posted = { ...options, token, workerUrl: undefined, wasmUrl: undefined };
    this.candidate = new Candidate(device, platform.newLauncher(urls), {
      start: () => ({ job: 'host', store, device, tab: this.id, options: posted, expected: this.device }),
      receive: (message) => this.receive(message, this.candidate.worker),
      handleEnd: (failure) => failure && this.handleWorkerFailure(failure),
    });
    this.candidate.prepared
      .then(() => this.attend(device))
      .catch((error: unknown) => this.closedBy ?? this.handleWorkerFailure(failureOf(error)));
  }

  get closedBy(): TessellateError | undefined {
    return this.closed.signal.reason as TessellateError | undefined;
  }

  call<M extends keyof Calls>(method: M, ...args: Parameters<Calls[M]>) {
    return new Promise<Awaited<ReturnType<Calls[M]>>>((resolve, reject) => {
      this.closed.signal.throwIfAborted();
      // A later host must get the same arguments, whatever the app has done to them by then.
      const request = {
        type: 'call',
        id: this.nextCall++,
        method,
        args: structuredClone(args),
        mayStart: true,
      } as const;
      this.send(request);
      const rule = ruleOf(method);
      const endStoring = rule.stores && this.storing.begin(rule.lists ? LISTS : (args[0] as BoardId));
      this.calls.set(request.id, { request, resolve, reject, endStoring });
    });
  }

  /** Counts the work as unstored until it ends. If the app's stream may stall it, only its group's {@link flush} waits. */
  whileReading<T>(board: BoardId, work: Promise<T>, mayStall = false): Promise<T> {
    this.reading.set(work, { board, mayStall });
    const endStoring = this.storing.begin(board);
    return work.finally(() => {
      this.reading.delete(work);
      endStoring();
    });
  }

  /** Whether this tab has handed over work, for this board or any, that is not known to be on disk. */
  isStoring(board?: BoardId): boolean {
    return this.hasLostWork || this.storing.has(board);
  }

  /** Returns a test of whether the work that has been handed over for the board so far is on disk. */
  markStored(board: BoardId): () => boolean {
    const hasEnded = this.storing.mark(board);
    return () => !this.hasLostWork && hasEnded();
  }

  get isReadingStream(): boolean {
    return [...this.reading.values()].some(({ mayStall }) => mayStall);
  }

  get isStored(): boolean {
    return !this.isStoring() && [...this.views.values()].every((view) => view.isStored());
  }

  attach(id: string, view: View): void {
    if (!this.closedBy) {
      this.views.set(id, view);
      this.viewsByBoard.set(view.board, (this.viewsByBoard.get(view.board) ?? new Set<View>()).add(view));
    }
    view.open();
  }

  detach(id: string): void {
    const view = this.views.get(id);
    if (view && this.viewsByBoard.get(view.board)?.delete(view) && !this.viewsByBoard.get(view.board)?.size)
      this.viewsByBoard.delete(view.board);
    this.views.delete(id);
    this.send({ type: 'close', view: id });
  }

  leave(): void {
    for (const view of this.views.values()) view.leave();
  }

  /**
   * Resolves once all that the views have, of one group or any, is on disk. It rejects if that cannot be.
   * Unless it `needsRoom`, work that relays have saved will do while the disk is full.
   */
  async flush(group = '', { needsRoom = true } = {}): Promise<void> {
    const reads = [...this.reading].flatMap(([read, { board, mayStall }]) =>
      (group ? board.startsWith(group) : !mayStall) ? [read] : [],
    );
    if (reads.length > 0) await Promise.allSettled(reads);
    // A view that has only just been attached sends its edits when the host answers, which is before this reply.
    await this.call('flush', needsRoom);
    const awaitsList = await this.call('flush', needsRoom);
    const stored = [...this.views.values()]
      .filter(({ board }) => board.startsWith(group))
      .map((view) => view.store());
    // Nothing is cut short because something else has failed. The last call covers views that have gone meanwhile.
    await Promise.allSettled(stored);
    if (this.isStoring()) await this.call('flush', needsRoom);
    await Promise.all(stored);
    // A group's own flush goes on waiting for that.
    if (awaitsList && !group)
      throw new TessellateError('unsaved', "a call waits for a space's list, which cannot be synced now");
  }

  send(request: Request): void {
    this.line?.postMessage({ ...request, tab: this.id, host: this.host });
  }

  /** Resolves once the tab's worker has let go of the store. */
  close(error = new TessellateError('closed', 'the client is closed')): Promise<void> {
    this.closed.abort(error);
    this.line = undefined;
    for (const channel of [this.toHost, this.inbox, this.everyone]) channel.close();
    for (const call of this.calls.values()) call.reject(error);
    this.hasLostWork ||= this.isStoring();
    this.calls.clear();
    for (const listener of this.onClose) listener();
    this.onClose.clear();
    queueMicrotask(() => {
      for (const view of this.views.values()) view.refresh();
      this.views.clear();
      this.viewsByBoard.clear();
    });
    return this.candidate.withdraw();
  }

  /** The host learns that a tab has gone when its lock comes free, so the lock comes first. */
  private async attend(device: string): Promise<void> {
    const { signal } = this.closed;
    const release = await platform.lock(names.tab(device, this.id), signal);
    if (!signal.aborted) {
      this.everyone.onmessage = ({ data }: MessageEvent<ToEveryone>) => this.receiveBroadcast(data);
      this.greet();
    }
    await whenAborted(signal);
    release();
  }

  private greet(): void {
    const secret = this.device ? undefined : secretOf(this.options);
    const keyDigest = digestOf(this.options.storageKey);
    const hello: ToHost = { type: 'hello', tab: this.id, version: PROTOCOL_VERSION, secret, keyDigest };
    this.toHost.postMessage(hello);
  }

  private stop(error: TessellateError): void {
    void this.close(error);
    this.onStop(error);
  }

  private handleWorkerFailure(failure: Failure): void {
    if (failure.code === 'storage-cleared') return this.stop(storageCleared());
    const news = { type: 'failed', host: this.host, ...failure } as const;
    if (this.line && this.line !== this.toHost) {
      this.line = undefined;
      this.everyone.postMessage(news satisfies ToEveryone);
    }
    this.handleHostFailure(news);
  }

  /** A call may be what filled the disk, so the next host starts none of these afresh, and no download. */
  private handleHostFailure(news: News & { type: 'failed' }): void {
    this.failedHost = this.host;
    for (const [id, { request, reject }] of this.calls) {
      request.mayStart = false;
      if (ruleOf(request.method).downloads && this.calls.delete(id)) reject(errorOf(news));
    }
    this.onNews(news);
  }

  private receiveBroadcast(message: ToEveryone): void {
    if (message.type === 'erasing') {
      if (this.device) this.stop(new TessellateError('signed-out', 'this device has been signed out'));
      else this.candidate.stepBack();
    } else if (message.type === 'failed') {
      if (message.host === this.host) this.handleHostFailure(message);
    } else {
      this.greet();
    }
  }

  private receive(message: FromHost, line: Tab['line']): void {
    if (message.host < this.host || this.closed.signal.aborted) return;
    if (message.commits) platform.noteCommits?.(this.location.store, message.commits);
    if ('view' in message) {
      this.views.get(message.view)?.receive(message);
    } else if (message.type === 'reply') {
      const call = this.calls.get(message.id);
      this.calls.delete(message.id);
      if (message.isListed) this.send({ type: 'answered', id: message.id });
      if (message.failure) call?.reject(errorOf(message.failure));
      else call?.resolve(message.result as never);
      call?.endStoring?.();
    } else {
      if (message.type === 'welcome') {
        if ((this.device ??= message.device) !== message.device) return this.stop(storageCleared());
        if (message.host !== this.host) this.changeHost(message.host, line);
      }
      this.onNews(message);
    }
  }

  private changeHost(host: Term, line: Tab['line']): void {
    if (this.host !== this.failedHost) this.takeovers++;
    this.host = host;
    this.line = line;
    for (const view of this.views.values()) view.open();
    this.send({ type: 'reported' });
    for (const { request } of this.calls.values()) this.send(request);
  }
}
