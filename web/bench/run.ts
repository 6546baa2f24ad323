// Measures the package in Chromium against five relays on loopback. Name sections to run only those.

import { availableParallelism, loadavg } from 'node:os';

import { buildHarness } from '../tests/support/harness.js';
import { World } from '../tests/support/world.js';
import { measureBoard, measureEdits } from './boards.js';
import { measureJoin } from './join.js';
import { measureLargeFile } from './large-file.js';
import { measureLongHistory } from './long-history.js';
import { measureMoving } from './moving.js';
import { measureProportion } from './proportion.js';
import { measureRival } from './rival.js';
import { measureRosters } from './rosters.js';
import { measureSize } from './size.js';
import { measureAttachments, measureSlowLinks } from './slow-links.js';
import { measureSpaces } from './spaces.js';
import { measureStore } from './store.js';
import { measureVersions } from './versions.js';

const SECTIONS = {
  size: measureSize,
  edit: measureEdits,
  board: measureBoard,
  join: measureJoin,
  moving: measureMoving,
  narrow: measureSlowLinks,
  attachments: measureAttachments,
  spaces: measureSpaces,
  history: measureLongHistory,
  store: measureStore,
  file: measureLargeFile,
  versions: measureVersions,
  rosters: measureRosters,
  rival: measureRival,
  proportion: measureProportion,
};

const chosen = process.argv.slice(2);
const world = await World.start();
try {
  const root = await buildHarness(world);
  console.log(`Chromium ${world.browser.version()}, ${availableParallelism()} cores, load ${loadavg()[0]}`);
  for (const [name, measure] of Object.entries(SECTIONS)) {
    if (chosen.length === 0 || chosen.includes(name)) await measure(world, root);
  }
} finally {
  await world.stop();
}
