import { erase } from '../indexed-db-schema.js';
import { takeLock } from '../locks.js';
import { names } from '../protocol.js';
import { answerProbes, watchHost } from '../pulse.js';
import { BrowserLauncher } from './browser-launcher.js';
import type { Platform } from './index.js';

export const platform: Platform = {
  broadcastsBlobs: true,

  locate(name) {
    if (!isSecureContext) throw new Error('the page must be served over HTTPS or from localhost');
    return { store: name, device: name };
  },

  resolve: (url) => new URL(url, typeof document === 'undefined' ? location.href : document.baseURI).href,

  lock: (name, signal) => takeLock(name, { signal }),

  async lockAsHost(device, tenure, launcher) {
    const [waiting, lose] = [new AbortController(), () => tenure.abort()];
    const signal = AbortSignal.any([tenure.signal, waiting.signal]);
    watchHost(device, signal, () => waiting.abort());
    const release = await takeLock(names.host(device), { signal }, lose).catch((error: unknown) => {
      if (!waiting.signal.aborted) throw error;
      return takeLock(names.host(device), { steal: true }, lose);
    });
    waiting.abort();
    // A worker can be frozen in the middle of a transaction, which would keep the next host out of the store.
    answerProbes(device, tenure.signal, lose);
    // One that may be the tab's last is ended only if another tab needs the store.
    const onFreeze = () => launcher?.needsServer || lose();
    if (typeof document !== 'undefined')
      document.addEventListener('freeze', onFreeze, { signal: tenure.signal });
    return release;
  },

  newLauncher: (urls) => new BrowserLauncher(urls, knownCommits),

  // Not in a worker, whose script may have left the server since this page was loaded.
  erase,

  noteCommits(store, commits) {
    try {
      if (commits > knownCommits(store)) localStorage.setItem(names.commits(store), String(commits));
    } catch {
      // An older number only notices less.
    }
  },

  async persist() {
    try {
      return await navigator.storage.persist();
    } catch {
      return false;
    }
  },

  onLeaving(listener) {
    addEventListener('pagehide', listener);
    return () => removeEventListener('pagehide', listener);
  },
};

function knownCommits(store: string): number {
  try {
    return Number(localStorage.getItem(names.commits(store))) || 0;
  } catch {
    // A worker has no such storage, and a page may be denied it.
    return 0;
  }
}
