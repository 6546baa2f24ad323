// One relay alone says that it holds more of a board, and is too slow to supply it.

import assert from 'node:assert/strict';
import { type ChildProcess, spawn } from 'node:child_process';
import { randomBytes } from 'node:crypto';
import { once } from 'node:events';
import { appendFileSync, readFileSync, rmSync, writeFileSync } from 'node:fs';
import { join } from 'node:path';
import { after, test } from 'node:test';

import { Cluster, tessellate } from '../scripts/cluster.js';
import { buildHarness, createBoard, invite, newUser, save } from './support/harness.js';
import { World, becomes, eventually, run } from './support/world.js';

const world = await World.startWith((folder) => Cluster.start(folder));
const root = await buildHarness(world);
const nodes = new Map<string, ChildProcess>();
after(async () => {
  await kill(...nodes.keys());
  await world.stop();
});

const fileOf = (relay: string, name: string) => join(world.cluster.folder, 'nodes', `${relay}-0`, name);

function start(...relays: string[]): void {
  for (const relay of relays) {
    const args = ['node', '--stop-with-parent', '--config', fileOf(relay, 'node.toml')];
    nodes.set(relay, spawn(tessellate(), args, { stdio: 'ignore' }));
  }
}

async function kill(...relays: string[]): Promise<void> {
  for (const relay of relays) {
    const node = nodes.get(relay);
    if (node?.kill('SIGKILL')) await once(node, 'exit');
    nodes.delete(relay);
  }
}

function awaitVote(relay: string): Promise<void> {
  const args = ['operator', 'status', '--config', fileOf(relay, 'node.toml'), '--json'];
  return eventually(async () => assert.match((await run(tessellate(), args)).stdout, /"can_vote": ?true/));
}

test('a synced provider tells of a claim, until it has what was claimed', async () => {
  const [loser, claimant, others] = ['washington', 'frankfurt', ['tokyo', 'sao-paulo', 'sydney']];
  await world.cluster.stop();
  start(loser, claimant, ...others);
  const [ada, bo] = await Promise.all([newUser(world, root), newUser(world, root)]);
  await createBoard(ada);
  await invite(ada, bo, 'viewer');
  const told = await bo.page.evaluateHandle(() => {
    const told: boolean[] = [];
    provider.on('claimed', (claimed) => told.push(claimed));
    return told;
  });
  bo.line.cut();

  await kill(...others);
  const edits = 40;
  const value = randomBytes(50_000).toString('base64');
  for (let key = 0; key < edits; key++) await save(ada.page, String(key), value);
  await ada.context.close();
  await kill(loser, claimant);
  rmSync(fileOf(loser, 'data'), { recursive: true });
  start(loser, ...others);
  await awaitVote(loser);
  const config = fileOf(claimant, 'node.toml');
  const usual = readFileSync(config, 'utf8');
  appendFileSync(config, '\n[limits]\nrepair_bytes_per_s = 1\n');
  start(claimant);
  await awaitVote(claimant);
  // At the claimant itself, Bo would simply read the edits.
  for (const [, port] of usual.matchAll(/"127\.0\.0\.1:(\d+)"/g)) bo.line.blocked.add(Number(port));
  bo.line.mend();
  await becomes(bo.page, () => [provider.synced, provider.claimed], [true, true]);
  assert.ok((await bo.page.evaluate(() => map.size)) < edits);

  await kill(claimant);
  writeFileSync(config, usual);
  start(claimant);
  await becomes(bo.page, () => [provider.claimed, map.size], [false, edits]);
  assert.deepEqual(await told.jsonValue(), [true, false]);
});
