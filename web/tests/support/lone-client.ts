import { mkdtempSync, rmSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { join } from 'node:path';

import { Tessellate } from 'tessellate-sync';

import { Cluster } from '../../scripts/cluster.js';

/** Five relays, and one device in this process. */
export async function startLoneClient(): Promise<{ client: Tessellate; stop: () => Promise<void> }> {
  const folder = mkdtempSync(join(tmpdir(), 'tessellate-lone-'));
  const cluster = await Cluster.start(join(folder, 'relays'), '--temporary');
  const client = await Tessellate.open({ federation: cluster.federation, name: join(folder, 'device') });
  const stop = async () => {
    await client.close();
    await cluster.stop();
    rmSync(folder, { recursive: true });
  };
  return { client, stop };
}
