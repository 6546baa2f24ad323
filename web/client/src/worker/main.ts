// Every tab starts this worker. One at a time gets the lock and runs the device; the rest wait their turn.

import { messageOf, names } from '../protocol.js';
import { loadCore } from './core.js';
import { Host, type Start } from './host.js';

let host: Host | undefined;

/** The tab replaces this worker, and the device resumes from its disk. */
function fail(error: unknown): void {
  console.error('The Tessellate device stopped', error);
  host?.stop(messageOf(error));
  postMessage(messageOf(error));
  close();
}

addEventListener('error', (event) => {
  event.preventDefault();
  fail(event.error);
});
addEventListener('unhandledrejection', (event) => {
  event.preventDefault();
  fail(event.reason);
});

onmessage = ({ data: start }: MessageEvent<Start>) => {
  const loading = loadCore();
  void navigator.locks.request(names.host(start.name), async () => {
    try {
      await loading;
      host = await Host.start(start);
    } catch (error) {
      fail(error);
    }
    // The lock ends with the worker.
    await new Promise(() => undefined);
  });
};
