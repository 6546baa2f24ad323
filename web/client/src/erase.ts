import { type Location, platform } from './platform/index.js';
import { type ToEveryone, names } from './protocol.js';

/** Queues for the host's lock like any tab, has the others make way, and empties the store. */
export async function erase(location: Location): Promise<void> {
  const [everyone, tenure] = [new BroadcastChannel(names.everyone(location.device)), new AbortController()];
  const announce = () => everyone.postMessage({ type: 'erasing' } satisfies ToEveryone);
  // A tab that was still opening may get ahead in the queue.
  everyone.onmessage = ({ data }: MessageEvent<ToEveryone>) => data.type === 'host-started' && announce();
  let release: (() => void) | undefined;
  try {
    const locking = platform.lockAsHost(location.device, tenure);
    announce();
    release = await locking;
    await platform.erase(location);
  } finally {
    everyone.close();
    tenure.abort();
    release?.();
  }
}
