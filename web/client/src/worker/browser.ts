// A tab's worker in a browser. It loads at once, and is started when the tab gets the host's lock.

import { failureOf } from '../errors.js';
import { heldLocks } from '../indexed-db-schema.js';
import type { FromWorker, Start, ToHost, Urls, WorkerFiles } from '../protocol.js';
import { answerProbes } from '../pulse.js';
import { loadCore } from './core.js';
import { Superseded } from './disk.js';
import { Host, type Surroundings } from './host.js';
import { IndexedDb } from './indexed-db.js';
import { buffersOf, salvage } from './salvage.js';

let isEnding = false;

/** The tab replaces this worker, and the device resumes from its disk. */
function end(error?: unknown): void {
  if (isEnding) return;
  isEnding = true;
  const failure = error === undefined || error instanceof Superseded ? undefined : failureOf(error);
  if (failure) console.error('The Tessellate device stopped', error);
  postMessage({ type: 'ended', failure } satisfies FromWorker);
  close();
}

addEventListener('error', (event) => {
  event.preventDefault();
  end(event.error ?? event.message);
});
addEventListener('unhandledrejection', (event) => {
  event.preventDefault();
  end(event.reason);
});

const surroundings: Surroundings = {
  postMessage: (message) => postMessage(message),
  onMessage: (listener) => (onmessage = ({ data }: MessageEvent<ToHost>) => listener(data)),
  onLockFree: (name, listener) => void navigator.locks.request(name, listener),
  heldLocks,
  onOnline: (listener) => addEventListener('online', listener),
};

onmessage = async ({ data }: MessageEvent<WorkerFiles | Urls | 'is-whole'>) => {
  // A script that a bundler has split has fetched its other parts.
  if (data === 'is-whole') return postMessage(performance.getEntriesByType('resource').length === 0);
  const files = await ('script' in data ? load(data) : download(data));
  onmessage = ({ data }: MessageEvent<Start>) => run(data);
  postMessage({ type: 'loaded', files });
};

async function load(kept: WorkerFiles): Promise<WorkerFiles> {
  await loadCore({ module_or_path: new Response(kept.wasm) });
  return kept;
}

async function download(urls: Urls): Promise<WorkerFiles> {
  const script = fetch(urls.worker ?? location.href, { cache: 'force-cache' })
    .then((response) => response.blob())
    .catch(() => undefined);
  const response = await fetch(urls.wasm ?? new URL('../../wasm/core_bg.wasm', import.meta.url));
  if (!response.ok) throw new Error(`${response.url} could not be loaded; \`wasmUrl\` can say where it is`);
  const [wasm] = await Promise.all([response.clone().blob(), loadCore({ module_or_path: response })]);
  return { script: await script, wasm };
}

async function run(start: Start): Promise<void> {
  if (start.job === 'salvage') {
    const salvaged = await salvage(await IndexedDb.read(start), start.options);
    postMessage({ type: 'ended', salvaged } satisfies FromWorker, { transfer: buffersOf(salvaged) });
  }
  if (start.job !== 'host') return;
  answerProbes(start.device);
  // If the database is taken away, the next worker finds out what has become of it.
  await Host.start(start, await IndexedDb.claim(start, () => end()), surroundings);
}
