// In Node.js the clients of one thread that open one folder are its tabs. The store's own lock keeps out all others.

import { mkdirSync, realpathSync } from 'node:fs';
import { constants } from 'node:os';
import { dirname, join } from 'node:path';
import { fileURLToPath, pathToFileURL } from 'node:url';
import threads from 'node:worker_threads';

import { failureOf } from '../errors.js';
import { runJob } from '../job.js';
import { type FromWorker, type Start, names } from '../protocol.js';
import type { DeviceWorker, Platform } from './index.js';

/** Broadcasts reach every thread, and every copy of this package, but these locks do not. */
const scope = crypto.randomUUID();
/** For each lock, its holder and then those who wait. */
const queues = new Map<string, Set<() => void>>();

/** The flag of `dlopen` that keeps a library loaded. Node.js has no name for it. */
const RTLD_NODELETE: Partial<Record<NodeJS.Platform, number>> = { linux: 0x1000, darwin: 0x80 };

export const platform: Platform = {
  broadcastsBlobs: false,

  locate(name) {
    mkdirSync(name, { recursive: true, mode: 0o700 });
    const store = realpathSync.native(name);
    return { store, device: `${scope}/${store}` };
  },

  resolve: (url) => (String(url).startsWith('file:') ? String(url) : pathToFileURL(String(url)).href),

  lock,

  lockAsHost: (device, tenure) => lock(names.host(device), tenure.signal),

  newLauncher: (urls) => ({
    prepare: () => Promise.resolve(),
    loadWorker: () => Promise.resolve(),
    start: (start, receive) => startWorker({ ...start, urls }, receive),
    close: () => undefined,
  }),

  async erase(location) {
    await runJob(platform, { job: 'erase' }, location);
  },

  persist: () => Promise.resolve(true),

  onLeaving: () => () => undefined,
};

function startWorker(start: Start, receive: (message: FromWorker) => void): DeviceWorker {
  // Spelled so that a bundler for servers does not take the worker and its native module for its own.
  const file = start.urls?.worker
    ? fileURLToPath(start.urls.worker)
    : join(dirname(fileURLToPath(import.meta.url)), '..', 'worker', 'node.js');
  const workerData: Start = { ...start, locks: [...queues.keys()] };
  const worker = Reflect.construct(threads.Worker, [file, { workerData, execArgv: [] }]);
  keepLevelDbLoaded(file);
  let listener: typeof receive | undefined = receive;
  worker.on('message', (message: FromWorker) => listener?.(message));
  worker.on('error', (error) => listener?.({ type: 'ended', failure: failureOf(error) }));
  const exited = new Promise<void>((resolve) => worker.once('exit', () => resolve()));
  return {
    postMessage: (message) => worker.postMessage(message),
    stop() {
      listener = undefined;
      worker.postMessage('stop');
      return exited;
    },
  };
}

/**
 * Node.js unloads a native module with the last thread that has loaded it. LevelDB's own thread for compactions never
 * ends, and would crash the process if it ran after that.
 */
function keepLevelDbLoaded(workerFile: string): void {
  try {
    // This too is spelled so that a bundler leaves it alone.
    const load = process.getBuiltinModule('node:module').createRequire(realpathSync(workerFile));
    load('classic-level');
    // This thread may be a worker too.
    const library = Object.keys(load.cache).find((path) => /classic-level.*\.node$/.test(path));
    const forGood = RTLD_NODELETE[process.platform];
    if (!threads.isMainThread && library && forGood)
      process.dlopen({ exports: {} }, library, constants.dlopen.RTLD_LAZY | forGood);
  } catch {
    // The worker says why it cannot start.
  }
}

function lock(name: string, signal: AbortSignal): Promise<() => void> {
  return new Promise((resolve, reject) => {
    signal.throwIfAborted();
    const queue = queues.get(name) ?? new Set();
    const giveUp = () => {
      queue.delete(grant);
      reject(signal.reason as Error);
    };
    const grant = () => {
      signal.removeEventListener('abort', giveUp);
      resolve(release);
    };
    const release = () => {
      queue.delete(grant);
      const [next] = queue;
      if (next) return next();
      queues.delete(name);
      const channel = new BroadcastChannel(names.freed(name));
      channel.postMessage(null);
      channel.close();
    };
    signal.addEventListener('abort', giveUp);
    queues.set(name, queue.add(grant));
    if (queue.size === 1) grant();
  });
}
