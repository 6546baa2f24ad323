import { Candidate } from './candidate.js';
import { type Failure, errorOf } from './errors.js';
import type { Location } from './platform/index.js';
import { type ToEveryone, names } from './protocol.js';

/** Queues for the host's lock like any tab, has the others make way, and empties the store. */
export async function erase({ store, device }: Location): Promise<void> {
  const everyone = new BroadcastChannel(names.everyone(device));
  const announce = () => everyone.postMessage({ type: 'erasing' } satisfies ToEveryone);
  // A tab that was still opening may get ahead in the queue.
  everyone.onmessage = ({ data }: MessageEvent<ToEveryone>) => data.type === 'host-started' && announce();
  const failure = await new Promise<Failure | undefined>((resolve) => {
    const candidate: Candidate = new Candidate(device, {
      start: () => ({ job: 'erase', store, device, tab: '' }),
      receive: () => undefined,
      handleEnd: (failure) => {
        everyone.close();
        void candidate.withdraw().then(() => resolve(failure));
      },
    });
    announce();
  });
  if (failure) throw errorOf(failure);
}
