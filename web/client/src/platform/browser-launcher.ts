// Starts a page's workers. The app's server may be out of reach by the time that one is needed, or have other files.
//
// So the first is loaded before the client opens, and hands its files to the page, from which later ones are made.
// They come from the server only if that fails, as under a content security policy or with a script in several files.
// The page then keeps one loaded in reserve.

import { failureOf } from '../errors.js';
import type { FromWorker, Start, Urls, WorkerFiles } from '../protocol.js';
import type { DeviceWorker, Launcher } from './index.js';

type Said = FromWorker | { type: 'loaded'; files: WorkerFiles };

const MODULE: WorkerOptions = { type: 'module' };
const NOT_LOADED = 'the worker could not be loaded; `workerUrl` can say where it is';

export class BrowserLauncher implements Launcher {
  private files: WorkerFiles | undefined;
  private copyRuns: boolean | undefined;
  private isClosed = false;
  private trial: Promise<boolean> | undefined;
  private next: { loaded: Promise<Worker>; life: AbortController; isLoaded?: boolean } | undefined;

  constructor(
    private readonly urls: Urls,
    private readonly knownCommits: (store: string) => number,
  ) {}

  get needsServer(): boolean {
    return !this.copyRuns && !this.next?.isLoaded;
  }

  async prepare(): Promise<void> {
    await this.loadWorker();
    await this.trial;
  }

  async loadWorker(): Promise<void> {
    const { loaded, life } = this.loadNext();
    await loaded;
    // The device starts meanwhile.
    this.trial ??= this.tryCopy(life.signal).then((runs) => (this.copyRuns = runs));
  }

  start(start: Start, receive: (message: FromWorker) => void): DeviceWorker {
    const { loaded, life } = this.loadNext();
    this.next = undefined;
    void this.trial?.then((runs) => runs || this.isClosed || this.loadNext());
    let running: Worker | undefined;
    const tell = (message: FromWorker) => life.signal.aborted || receive(message);
    loaded
      .then((worker) => {
        listen(worker, (message) => message.type === 'loaded' || tell(message));
        worker.postMessage({ ...start, knownCommits: this.knownCommits(start.store) } satisfies Start);
        running = worker;
      })
      .catch((error: unknown) => tell({ type: 'ended', failure: failureOf(error) }));
    return {
      postMessage: (message) => running?.postMessage(message),
      stop: () => Promise.resolve(life.abort()),
    };
  }

  close(): void {
    this.isClosed = true;
    this.next?.life.abort();
    this.next = this.files = undefined;
  }

  private loadNext() {
    if (this.next) return this.next;
    const life = new AbortController();
    const loaded = this.fromMemory(life.signal).catch(() => this.fromServer(life.signal));
    const next = (this.next = { loaded, life, isLoaded: false as boolean });
    loaded.then(
      () => (next.isLoaded = true),
      () => this.next === next && (this.next = undefined),
    );
    return next;
  }

  /** Whether a worker can be made of the copy alone. */
  private async tryCopy(until: AbortSignal): Promise<boolean> {
    if (!this.files?.script) return false;
    const url = URL.createObjectURL(this.files.script);
    let worker: Worker | undefined;
    const runs = await new Promise<boolean>((resolve) => {
      until.addEventListener('abort', () => resolve(false));
      worker = new Worker(url, MODULE);
      worker.onmessage = ({ data }) => resolve(data === true);
      worker.onerror = () => resolve(false);
      worker.addEventListener('error', keepFromPage);
      worker.postMessage('is-whole');
    }).catch(() => false);
    worker?.terminate();
    URL.revokeObjectURL(url);
    return runs;
  }

  private async fromMemory(until: AbortSignal): Promise<Worker> {
    if (!this.files?.script) throw new Error('the page has no copy of the worker');
    return this.fromBlob(this.files.script, MODULE, until);
  }

  private async fromServer(until: AbortSignal): Promise<Worker> {
    until.throwIfAborted();
    const [url, options] = this.urls.worker ? [this.urls.worker, MODULE] : bundledWorker();
    const urls = { ...this.urls, worker: url };
    if (new URL(url).origin === location.origin) return this.load(new Worker(url, options), until, urls);
    // A worker must come from the page's origin, but may import from another.
    const stub =
      options.type === 'module' ? `import ${JSON.stringify(url)}` : `importScripts(${JSON.stringify(url)})`;
    return this.fromBlob(new Blob([stub], { type: 'text/javascript' }), options, until, urls);
  }

  private async fromBlob(
    script: Blob,
    options: WorkerOptions,
    until: AbortSignal,
    urls?: Urls,
  ): Promise<Worker> {
    const url = URL.createObjectURL(script);
    try {
      return await this.load(new Worker(url, options), until, urls);
    } finally {
      URL.revokeObjectURL(url);
    }
  }

  private load(worker: Worker, until: AbortSignal, urls?: Urls): Promise<Worker> {
    return new Promise((resolve, reject) => {
      const end = (reason?: string) => {
        worker.terminate();
        reject(new Error(reason));
      };
      until.addEventListener('abort', () => end('the worker was stopped'));
      worker.addEventListener('error', keepFromPage);
      listen(worker, (message) => {
        if (message.type === 'ended') return end(message.failure?.reason);
        worker.removeEventListener('error', keepFromPage);
        if (message.type === 'loaded' && !until.aborted) this.files = message.files;
        resolve(worker);
      });
      worker.postMessage(this.files ?? urls);
    });
  }
}

/**
 * Where the app's bundler has put the worker. Bundlers follow only this very expression, and a browser refuses it for
 * another origin. So it is run with a stand-in for `Worker`, which only returns its arguments.
 */
function bundledWorker(): [string, WorkerOptions] {
  const real = globalThis.Worker;
  Reflect.set(globalThis, 'Worker', function (url: URL, options: WorkerOptions = {}) {
    return [new URL(url, location.href).href, options];
  });
  try {
    return new Worker(new URL('../worker/browser.js', import.meta.url), { type: 'module' }) as never;
  } finally {
    globalThis.Worker = real;
  }
}

/** A copy of a script that the bundler has split is expected not to load, which is no error of the page. */
function keepFromPage(event: Event): void {
  event.preventDefault();
}

function listen(worker: Worker, receive: (message: Said) => void): void {
  worker.onmessage = ({ data }: MessageEvent<Said>) => receive(data);
  worker.onerror = ({ message }) => receive({ type: 'ended', failure: { reason: message || NOT_LOADED } });
}
