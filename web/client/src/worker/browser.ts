// The worker of the tab that holds the host's lock, in a browser.

import { failureOf } from '../errors.js';
import type { FromWorker, Start, ToHost } from '../protocol.js';
import { answerProbes } from '../pulse.js';
import { type Core, loadCore } from './core.js';
import { Superseded } from './disk.js';
import { Host, type Surroundings } from './host.js';
import { IndexedDb, heldLocks, isFull } from './indexed-db.js';
import { salvage } from './salvage.js';

let makeRoom: (() => Promise<void>) | undefined;
let isEnding = false;

/** The tab replaces this worker, and the device resumes from its disk. */
function end(error?: unknown): void {
  if (isEnding) return;
  isEnding = true;
  if (!isFull(error) || !makeRoom) return report(error);
  // Otherwise a download that does not fit would leave no room for edits, or even for the next start.
  void makeRoom()
    .catch(() => undefined)
    .then(() => report(error));
}

function report(error: unknown): void {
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
  if (start.job === 'salvage') {
    const [database] = await Promise.all([IndexedDb.read(start), loadCore()]);
    return postMessage({ type: 'ended', salvaged: await salvage(database) } satisfies FromWorker);
  }
  answerProbes(start.device);
  // If the database is taken away, the next worker finds out what has become of it.
  const claim = IndexedDb.claim(start, () => end());
  let core: Core | undefined;
  const loaded = start.job === 'host' ? loadCore() : undefined;
  if (loaded) makeRoom = () => loaded.then(() => IndexedDb.makeRoom(start, core?.cachedAttachments() ?? []));
  const [database] = await Promise.all([claim, loaded]);
  if (start.job === 'host') {
    core = await Host.start(start, database, surroundings);
  } else {
    await database.erase();
    end();
  }
};
