// A device code and a link that were made eight days ago. Devices go by the relays' date, so the relays' was set back.

import { after, test } from 'node:test';

import { Tessellate } from 'tessellate-sync';

import { Cluster } from '../scripts/cluster.js';
import { startLongAgo } from './support/long-ago.js';
import { arrive, newBrowser, signIn } from './support/screens.js';
import { World } from './support/world.js';

let [code, invite] = ['', ''];
const world = await World.startWith(async (relays) => {
  const earlier = await startLongAgo(relays, 8 * 24 * 3600);
  const client = await Tessellate.open({ federation: earlier.federation, name: `${relays}-device` });
  invite = await client.board(await client.createBoard()).createInvite('editor');
  code = await client.linkDevice();
  await client.published();
  await client.close();
  await earlier.stop();
  return Cluster.start(relays);
});
after(() => world.stop());

test('a link that has expired says so', async () => {
  const bo = await arrive(world, 'Bo');
  await bo.page.evaluate((hash) => void (location.hash = hash), `#/join/${invite}`);
  await bo.sees(/has expired/);
});

test('so does a device code', async () => {
  const { page } = await newBrowser(world);
  await signIn(page, 'Ada', code);
  await page.getByText('That device code has expired').waitFor();
});
