// A tab's line to the host. Every tab starts a worker, and whichever holds the lock is the host.

import { PROTOCOL_VERSION, names } from './protocol.js';
import type { News, Request, ToHost, ToTab, ToView } from './protocol.js';
import type { Options } from './types.js';
import type { Calls } from './worker/calls.js';
import type { Start } from './worker/host.js';

const RESTART_AFTER_MS = 1000;

/** These can be asked again of a new host. Anything else might then happen twice. */
const QUESTIONS = new Set<keyof Calls>([
  'members',
  'invites',
  'devices',
  'published',
  'attachment',
  'exportBoard',
]);

export interface View {
  /** Called once there is a host, and again whenever it changes. */
  open(): void;
  receive(message: ToView): void;
}

interface Call {
  request: Request & { type: 'call' };
  resolve: (result: never) => void;
  reject: (error: Error) => void;
}

export class Tab {
  private readonly id = crypto.randomUUID();
  private readonly start: Start;
  private readonly toHost: BroadcastChannel;
  private readonly inbox: BroadcastChannel;
  private readonly everyone: BroadcastChannel;
  private readonly views = new Map<string, View>();
  private readonly calls = new Map<number, Call>();
  private readonly closed = new AbortController();
  private worker: Worker | undefined;
  private host: string | undefined;
  /** The tab's own worker is reached directly, which costs less than a broadcast. */
  private isHostOwn = false;
  private nextCall = 0;

  constructor(
    options: Options,
    private readonly onNews: (news: News) => void,
  ) {
    const name = options.name ?? 'tessellate';
    this.start = { options, name, tab: this.id };
    this.toHost = new BroadcastChannel(names.host(name));
    this.inbox = new BroadcastChannel(names.tab(name, this.id));
    this.everyone = new BroadcastChannel(names.everyone(name));
    this.inbox.onmessage = ({ data }: MessageEvent<ToTab>) => this.receive(data, false);
    void navigator.locks.request(names.tab(name, this.id), async () => {
      if (this.closed.signal.aborted) return;
      this.everyone.onmessage = () => this.greet();
      this.greet();
      await new Promise((release) => (this.closed.signal.onabort = release));
    });
    this.startWorker();
  }

  call<M extends keyof Calls>(method: M, ...args: Parameters<Calls[M]>) {
    return new Promise<Awaited<ReturnType<Calls[M]>>>((resolve, reject) => {
      this.closed.signal.throwIfAborted();
      const request = { type: 'call', id: this.nextCall++, method, args } as const;
      this.calls.set(request.id, { request, resolve, reject });
      this.send(request);
    });
  }

  attach(id: string, view: View): void {
    this.views.set(id, view);
    view.open();
  }

  detach(id: string): void {
    this.views.delete(id);
    this.send({ type: 'close', view: id });
  }

  send(request: Request): void {
    if (!this.host) return;
    const message: ToHost = { ...request, tab: this.id, host: this.host };
    (this.isHostOwn ? this.worker : this.toHost)?.postMessage(message);
  }

  close(): void {
    const error = new Error('the client is closed');
    this.closed.abort(error);
    this.host = undefined;
    this.worker?.terminate();
    for (const channel of [this.toHost, this.inbox, this.everyone]) channel.close();
    for (const call of this.calls.values()) call.reject(error);
    this.calls.clear();
  }

  private startWorker(): void {
    if (this.closed.signal.aborted) return;
    const worker = new Worker(new URL('./worker/main.js', import.meta.url), { type: 'module' });
    const restart = (reason: string) => {
      worker.onerror = worker.onmessage = null;
      worker.terminate();
      if (this.isHostOwn) this.host = undefined;
      this.onNews({ type: 'failed', reason });
      setTimeout(() => this.startWorker(), RESTART_AFTER_MS);
    };
    worker.onerror = (event) => restart(event.message || 'the worker could not be loaded');
    worker.onmessage = ({ data }: MessageEvent<ToTab | string>) =>
      typeof data === 'string' ? restart(data) : this.receive(data, true);
    worker.postMessage(this.start);
    this.worker = worker;
  }

  private greet(): void {
    this.toHost.postMessage({ type: 'hello', tab: this.id, version: PROTOCOL_VERSION } satisfies ToHost);
  }

  private receive(message: ToTab, isFromOwnWorker: boolean): void {
    if ('view' in message) {
      this.views.get(message.view)?.receive(message);
    } else if (message.type === 'reply') {
      const call = this.calls.get(message.id);
      this.calls.delete(message.id);
      if (message.error === undefined) call?.resolve(message.result as never);
      else call?.reject(new Error(message.error));
    } else {
      if (message.type === 'welcome' && message.host !== this.host)
        this.changeHost(message.host, isFromOwnWorker);
      this.onNews(message);
    }
  }

  private changeHost(host: string, isOwn: boolean): void {
    this.host = host;
    this.isHostOwn = isOwn;
    for (const view of this.views.values()) view.open();
    for (const [id, { request, reject }] of this.calls) {
      if (QUESTIONS.has(request.method)) {
        this.send(request);
      } else {
        this.calls.delete(id);
        reject(new Error('the device restarted; the request may still take effect'));
      }
    }
  }
}
