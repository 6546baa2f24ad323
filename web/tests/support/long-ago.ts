import { join } from 'node:path';

import { Cluster, WEB, tessellate } from '../../scripts/cluster.js';
import { run } from './world.js';

/** Starts the relays in that folder with their date set back. Devices go by the relays' date. */
export async function startLongAgo(relays: string, agoS: number): Promise<Cluster> {
  const library = `${relays}-long-ago.so`;
  await run('cc', ['-shared', '-fPIC', '-o', library, join(WEB, 'tests/support/long-ago.c')]);
  // Any build must have the true date.
  tessellate();
  Object.assign(process.env, { LD_PRELOAD: library, LONG_AGO_S: String(agoS) });
  return Cluster.start(relays).finally(() => delete process.env.LD_PRELOAD);
}
