// The thread that runs the device in Node.js.

import { lookup as lookUp } from 'node:dns/promises';
import { readFile } from 'node:fs/promises';
import { type MessagePort, parentPort, workerData } from 'node:worker_threads';

import { WebSocket } from 'ws';

import { failureOf } from '../errors.js';
import { type FromWorker, type Start, type ToHost, names } from '../protocol.js';
import { loadCore } from './core.js';
import { Host, type Surroundings } from './host.js';
import { LevelDb } from './level-db.js';
import { sharedLookup } from './names.js';
import { buffersOf, salvage } from './salvage.js';

const lookup = sharedLookup(lookUp);
/** Anyone on the path can forge a 503. */
const LONGEST_RETRY_S = 30;

/** Node.js 20 has no WebSocket of its own. Later releases use this too, so that there is one kind to test. */
class Socket extends WebSocket {
  retryAfter?: number;

  constructor(url: string) {
    super(url, { perMessageDeflate: false, lookup });
    // `close` follows, as in a browser. Without a listener the error would be thrown.
    this.on('error', () => undefined);
    this.on('unexpected-response', (_, { statusCode, headers }) => {
      const seconds = Number(headers['retry-after']);
      if (statusCode === 503 && seconds >= 0) this.retryAfter = Math.min(seconds, LONGEST_RETRY_S);
      this.terminate();
    });
  }
}
Object.assign(globalThis, { WebSocket: Socket });

const [port, start] = [parentPort as MessagePort, workerData as Start];
const claim =
  start.job === 'erase'
    ? LevelDb.erase(start.store).then(() => undefined)
    : LevelDb.claim(start.store, start.job === 'salvage');

const surroundings: Surroundings = {
  postMessage: (message) => port.postMessage(message),
  onMessage: (listener) =>
    port.on('message', (message: ToHost | 'stop') => message === 'stop' || listener(message)),
  showsOnlyStored: true,
  tabsShareThread: true,
  heldLocks: () => Promise.resolve(start.locks ?? []),
  onLockFree(name, listener) {
    const channel = new BroadcastChannel(names.freed(name));
    channel.onmessage = () => {
      channel.close();
      listener();
    };
  },
};

let isStopping = false;

/** Ends the thread, once no write is under way and the folder is free. */
async function stop(): Promise<void> {
  if (isStopping) return;
  isStopping = true;
  await claim.then((database) => database?.close()).catch(() => undefined);
  process.exit();
}

/** The tab replaces this worker, and the device resumes from its disk. */
function end(error?: unknown): void {
  const failure = error === undefined ? undefined : failureOf(error);
  if (!isStopping) port.postMessage({ type: 'ended', failure } satisfies FromWorker);
  // After a failure the core's memory cannot be trusted, so nothing more may be written.
  void stop();
}

async function load(): Promise<void> {
  const url = start.urls?.wasm
    ? new URL(start.urls.wasm)
    : new URL('../../wasm/core_bg.wasm', import.meta.url);
  await loadCore({ module_or_path: await readFile(url) });
}

async function run(): Promise<void> {
  const [database] = await Promise.all([claim, start.job !== 'erase' && load()]);
  if (!database || start.job === 'erase') return end();
  if (start.job === 'host') return Host.start(start, database, surroundings);
  const salvaged = await salvage(database, start.options);
  port.postMessage({ type: 'ended', salvaged } satisfies FromWorker, buffersOf(salvaged));
}

process.on('uncaughtException', end).on('unhandledRejection', end);
// A failed write is awaited again while the thread stops, which Node.js would warn of.
process.on('rejectionHandled', () => undefined);
port.on('message', (message) => message === 'stop' && void stop());
run().catch(end);
