// The versions that a board gets by itself in the app, over hours and days of the relays' date.

import assert from 'node:assert/strict';
import { after, test } from 'node:test';

import { startLongAgo } from './support/long-ago.js';
import { arrive } from './support/screens.js';
import { World, eventually } from './support/world.js';

const [HOUR_S, DAY_S] = [3600, 24 * 3600];
/** To the start of the day three days ago. */
const agoS = 3 * DAY_S + (Math.floor(Date.now() / 1000) % DAY_S);

const world = await World.startWith((relays) => startLongAgo(relays, agoS - HOUR_S));
let { cluster } = world;
after(async () => {
  await cluster.stop();
  await world.stop();
});

test('a board gets a version before the first edit of an hour, and only the first of an old day stays', async () => {
  const ada = await arrive(world, 'Ada');
  const returnAt = async (agoS: number) => {
    await cluster.stop();
    cluster = await startLongAgo(cluster.folder, agoS);
    await ada.page.reload();
    await ada.sees('Saved');
  };
  const hasVersions = async (count: number, newest: string) => {
    await ada.click('History');
    const versions = ada.page.locator('.versions button', { hasText: 'Automatic' });
    await eventually(async () => assert.equal(await versions.count(), count));
    await versions.first().click();
    await ada.page.locator('.preview').getByText(newest, { exact: true }).waitFor();
    await ada.click('Close');
  };
  await ada.createBoard('Plan');
  await ada.type('1');
  await ada.sees('Saved');
  for (const [count, before] of [
    [1, '1'],
    [2, '12'],
  ] as const) {
    await returnAt(agoS - (1 + 2 * count) * HOUR_S);
    await ada.type(String(count + 1));
    await hasVersions(count, before);
    await ada.sees('Saved');
  }
  await returnAt(0);
  await hasVersions(1, '1');
});
