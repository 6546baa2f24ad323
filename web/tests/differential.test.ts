// Plain Yjs, the package and the Rust SDK edit one board through real relays.
// HISTORIES=1000..2000 chooses the seeds, and AT_ONCE how many run side by side. Timing is real, so a seed
// repeats a history's steps but not every race.

import assert from 'node:assert/strict';
import { join } from 'node:path';
import { after, test } from 'node:test';

import { build } from 'vite';

import { WEB } from '../scripts/cluster.js';
import { Cast, History, SNAPSHOT_AFTER } from './differential/history.js';
import { Natives } from './differential/natives.js';
import { World } from './support/world.js';

const [first = 0, end = 0] = (process.env.HISTORIES ?? '0..16').split('..').map(Number);
const AT_ONCE = Number(process.env.AT_ONCE ?? 4);
/** A cast keeps every board that it has been in, so it is replaced after this many. */
const HISTORIES_FOR_A_CAST = 20;

const world = await World.start({
  snapshot_after_records: SNAPSHOT_AFTER,
  trim_grace_s: 0,
  keep_trimmed_s: 0,
});
const natives = new Natives(world.cluster.federationPath);
const site = join(world.folder, 'page');
await build({
  root: join(WEB, 'tests/differential/page'),
  logLevel: 'error',
  build: { outDir: join(site, 'dist') },
});
after(async () => {
  natives.stop();
  await world.stop();
});

async function checkHistories(check: (history: History) => Promise<void>): Promise<void> {
  const [seeds, failed] = [Array.from({ length: end - first }, (_, index) => first + index), [] as number[]];
  const work = async () => {
    while (seeds.length) {
      const cast = await Cast.gather(world, site, natives);
      for (
        let played = 0, seed;
        played < HISTORIES_FOR_A_CAST && (seed = seeds.shift()) !== undefined;
        played++
      ) {
        try {
          await check(new History(cast, seed));
        } catch (error) {
          console.error(`history ${seed}: ${String(error).slice(0, 3000)}`);
          failed.push(seed);
          break;
        }
      }
      await cast.leave();
    }
  };
  await Promise.all(Array.from({ length: AT_ONCE }, work));
  assert.deepEqual(failed, [], `${failed.length} of ${end - first} histories failed`);
}

test('every client and a newcomer hold what plain Yjs holds, value for value', () =>
  checkHistories((history) => history.checkEquality()));

test('whatever whenSaved() covered reaches a newcomer', () =>
  checkHistories((history) => history.checkSaved()));
