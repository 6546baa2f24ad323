// Starts five relays and serves the built app, until interrupted.

import { join } from 'node:path';

import { Cluster, WEB } from './cluster.js';
import { serveSite } from './site.js';

const cluster = await Cluster.start(join(WEB, '.cluster'));
const site = await serveSite(join(WEB, 'app'), cluster.federation, Number(process.env.PORT ?? 4800));
console.log(`\nOpen ${site.url}\n\nThe five relays keep their data in ${cluster.folder}. Ctrl-C stops them.`);
for (const signal of ['SIGINT', 'SIGTERM']) {
  process.once(signal, () => void cluster.stop().then(() => process.exit()));
}
