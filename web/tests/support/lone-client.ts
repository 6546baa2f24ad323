import { mkdtempSync, rmSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { join } from 'node:path';

import { Tessellate } from 'tessellate-sync';

import { Cluster } from '../../scripts/cluster.js';

interface LoneClient {
  client: Tessellate;
  /** Another user's device, which the caller closes. */
  openAnother: () => Promise<Tessellate>;
  stop: () => Promise<void>;
}

/** Five relays, and one device in this process. */
export async function startLoneClient(): Promise<LoneClient> {
  const folder = mkdtempSync(join(tmpdir(), 'tessellate-lone-'));
  const cluster = await Cluster.start(join(folder, 'relays'), '--temporary');
  const open = () =>
    Tessellate.open({ federation: cluster.federation, name: join(folder, crypto.randomUUID()) });
  const client = await open();
  const stop = async () => {
    await client.close();
    await cluster.stop();
    rmSync(folder, { recursive: true });
  };
  return { client, openAnother: open, stop };
}
