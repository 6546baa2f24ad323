// What a tab needs from its surroundings.

import type { FromWorker, Start, ToHost, Urls } from '../protocol.js';

// `package.json` picks the file, so that a bundle for browsers never sees Node's modules.
export { platform } from '#platform';

/** Where a device is stored, what its channels and locks are called, and where its worker's files are. */
export interface Location {
  store: string;
  device: string;
  urls: Urls;
}

export interface Platform {
  /** Whether a `BroadcastChannel` takes a `Blob`. */
  broadcastsBlobs: boolean;
  locate(name: string): Omit<Location, 'urls'>;
  /** Makes an absolute URL. */
  resolve(url: string | URL): string;
  /** Waits for the lock, and returns the call that releases it. */
  lock(name: string, signal: AbortSignal): Promise<() => void>;
  /** The same for the right to run the device. If that is taken away, `tenure` is aborted. */
  lockAsHost(device: string, tenure: AbortController, launcher?: Launcher): Promise<() => void>;
  newLauncher(urls: Urls): Launcher;
  /** The caller holds the host's lock. */
  erase(location: Location): Promise<void>;
  /** Keeps the number of the store's commits outside it, so that the next start notices if the last are lost. */
  noteCommits?(store: string, commits: number): void;
  /** Asks that the store never be cleared to make room, and returns the answer. */
  persist(): Promise<boolean>;
  /** Calls `listener` when the page is about to go. Returns the call that stops that. */
  onLeaving(listener: () => void): () => void;
}

/** Starts one worker after another. */
export interface Launcher {
  /** Resolves once the next worker needs nothing more from the network. */
  prepare(): Promise<void>;
  /** The part of that which the next start needs. */
  loadWorker(): Promise<void>;
  /** The next worker would have to come from the app's server. */
  readonly needsServer?: boolean;
  start(start: Start, receive: (message: FromWorker) => void): DeviceWorker;
  /** Ends a worker that was prepared and never started. */
  close(): void;
}

export interface DeviceWorker {
  postMessage(message: ToHost): void;
  stop(): Promise<void>;
}

export function whenAborted(signal: AbortSignal): Promise<void> {
  return new Promise((resolve) => {
    if (signal.aborted) resolve();
    else signal.addEventListener('abort', () => resolve());
  });
}
