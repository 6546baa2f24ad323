// The worker of the tab that holds the host's lock, in a browser.

import { failureOf } from '../errors.js';
import type { FromWorker, Start, ToHost } from '../protocol.js';
import { answerProbes } from '../pulse.js';
import { loadCore } from './core.js';
import { Superseded } from './disk.js';
import { Host, type Surroundings } from './host.js';
import { IndexedDb, heldLocks } from './indexed-db.js';
import { salvage } from './salvage.js';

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

onmessage = async ({ data: start }: MessageEvent<Start>) => {
  if (start.job !== 'host') {
    const [database] = await Promise.all([IndexedDb.read(start), loadCore()]);
    return postMessage({ type: 'ended', salvaged: await salvage(database) } satisfies FromWorker);
  }
  answerProbes(start.device);
  // If the database is taken away, the next worker finds out what has become of it.
  const claim = IndexedDb.claim(start, () => end());
  const [database] = await Promise.all([claim, loadCore()]);
  await Host.start(start, database, surroundings);
};
