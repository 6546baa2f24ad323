// Lossless lines that carry little. Nothing is sent twice, no relay is left, and keystrokes go ahead of bulk.

import assert from 'node:assert/strict';
import { after, describe, test } from 'node:test';

import { buildHarness } from './support/harness.js';
import { type Transfer, measureTransfer } from './support/transfers.js';
import { World } from './support/world.js';

const world = await World.start();
const root = await buildHarness(world);
after(() => world.stop());

const CASES: [Transfer, bytes: number, kbitPerS: number][] = [
  ['board down', 300_000, 256],
  ['attachment down', 300_000, 256],
  ['attachment up', 500_000, 500],
  ['attachment up', 120_000, 64],
  ['large edit up', 120_000, 64],
  ['backlog up', 120_000, 64],
];

await describe('a narrow line', { concurrency: 2 }, () => {
  for (const [what, bytes, kbitPerS] of CASES) {
    test(`${what} at ${kbitPerS} kbit/s`, async () => {
      const figures = await measureTransfer(world, root, what, bytes, kbitPerS);
      const shown = JSON.stringify(figures);
      assert.ok(bytes < figures.bytes && figures.bytes < 1.3 * bytes, shown);
      assert.equal(figures.dials, 0, shown);
      // Behind the bulk, the first would have been saved only after it.
      assert.ok(figures.keystrokesMs.length > 3, shown);
    });
  }
});
