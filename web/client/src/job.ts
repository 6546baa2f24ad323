import { errorOf } from './errors.js';
import type { DeviceWorker, Location, Platform } from './platform/index.js';
import type { FromWorker, Job } from './protocol.js';

type Ended = FromWorker & { type: 'ended' };

/** Runs a worker that does one thing to a store, and starts no device. */
export async function runJob(platform: Platform, job: Job, location: Location): Promise<Ended> {
  let worker: DeviceWorker | undefined;
  const ended = await new Promise<Ended>((resolve) => {
    worker = platform
      .newLauncher(location.urls)
      .start({ ...job, ...location, tab: '' }, (message) => message.type === 'ended' && resolve(message));
  });
  await worker?.stop();
  if (ended.failure) throw errorOf(ended.failure);
  return ended;
}
