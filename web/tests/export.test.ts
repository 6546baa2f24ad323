// `export()` beside relays that are full, and with what an earlier release has left.

import assert from 'node:assert/strict';
import { appendFileSync, readFileSync, readdirSync, writeFileSync } from 'node:fs';
import { join } from 'node:path';
import { after, afterEach, test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';

import { Cluster } from '../scripts/cluster.js';
import { buildHarness, createBoard, newUser, pair, resume, save } from './support/harness.js';
import { World, becomes, eventually } from './support/world.js';

const nodesOf = (folder: string) =>
  readdirSync(join(folder, 'nodes')).map((node) => join(folder, 'nodes', node));

const world = await World.startWith(async (folder) => {
  await (await Cluster.start(folder)).stop();
  for (const node of nodesOf(folder))
    appendFileSync(join(node, 'node.toml'), '\n[disk]\nfaults_file = "faults.toml"\n');
  return Cluster.start(folder);
});
const root = await buildHarness(world);
afterEach(() => world.closeProfiles());
after(() => world.stop());

async function exported(board: string): Promise<unknown> {
  const copy = new lib.Y.Doc();
  lib.Y.applyUpdate(copy, await client.board(board).export());
  return copy.getMap('board').toJSON();
}

test('a board is recovered, and keeps its edits and its provider if no snapshot was wrong', async () => {
  const ada = await newUser(world, root);
  const board = await createBoard(ada);
  await save(ada.page, 'goal', 'May');
  await ada.page.evaluate((board) => client.board(board).recover(), board);
  await save(ada.page, 'owner', 'Ada');
  assert.deepEqual(await ada.page.evaluate(exported, board), { goal: 'May', owner: 'Ada' });
});

test('an edit that release 0.4.0 refused is exported and reported until it is discarded', async () => {
  const ada = await newUser(world, root);
  const board = await createBoard(ada);
  await save(ada.page, 'goal', 'May');
  await ada.page.evaluate(async (board) => {
    await client.close();
    const update = await new Promise((resolve) => {
      provider.doc.once('update', resolve);
      map.set('goal', 'June');
    });
    const request = indexedDB.open('tessellate');
    await new Promise((resolve) => (request.onsuccess = resolve));
    const transaction = request.result.transaction('late', 'readwrite');
    transaction.objectStore('late').add({ board, update });
    await new Promise((resolve) => (transaction.oncomplete = resolve));
  }, board);
  // The first start moves it into the device's own rows.
  for (let start = 0; start < 2; start++) {
    await ada.page.reload();
    await becomes(await resume(ada.page, board), () => provider.saveState, 'refused');
    assert.deepEqual(await ada.page.evaluate(exported, board), { goal: 'June' });
  }
  await ada.page.evaluate(() => provider.board.discardRefused());
  await ada.page.reload();
  await becomes(await resume(ada.page, board), () => provider.saveState, 'saved');
  assert.deepEqual(await ada.page.evaluate(exported, board), { goal: 'May' });
});

test('a restore beside two relays reads them first', async () => {
  const [ada, bo, board] = await pair(world, root);
  await save(ada.page, 'goal', 'May');
  const version = await ada.page.evaluate(async () => {
    const id = await provider.board.saveVersion('Good');
    await provider.board.version(id);
    provider.destroy();
    return id;
  });
  await save(bo.page, 'goal', 'spoilt');
  const relays = await ada.page.evaluate(() => client.connectivity.relays);
  const paused = relays.filter(({ current }) => !current).slice(1);
  try {
    for (const { name } of paused) world.signalRelay(name, 'SIGSTOP');
    await becomes(ada.page, () => client.connectivity.state, 'cut-off');
    // By then no call waits for a majority.
    await sleep(5500);
    ada.line.delayMs = 100;
    await ada.page.evaluate(({ board, version }) => client.board(board).restoreVersion(version), {
      board,
      version,
    });
  } finally {
    for (const { name } of paused) world.signalRelay(name, 'SIGCONT');
  }
  await becomes(bo.page, () => map.get('goal'), 'May');
});

test('a version that the device has is restored offline, and goes out later', async () => {
  const [ada, bo] = await pair(world, root);
  await save(ada.page, 'goal', 'May');
  const version = await ada.page.evaluate(async () => {
    const id = await provider.board.saveVersion('Good');
    await provider.board.version(id);
    return id;
  });
  await save(ada.page, 'goal', 'spoilt');
  await becomes(bo.page, () => map.get('goal'), 'spoilt');
  ada.line.cut();
  await becomes(ada.page, () => client.connectivity.state, 'offline');
  await ada.page.evaluate((version) => provider.board.restoreVersion(version), version);
  await becomes(ada.page, () => map.get('goal'), 'May');
  ada.line.mend();
  await becomes(bo.page, () => map.get('goal'), 'May');
});

test('an export ends although the board cannot be synced, since three relays are full', async () => {
  const ada = await newUser(world, root);
  const board = await createBoard(ada);
  for (const node of nodesOf(world.cluster.folder).slice(2)) {
    writeFileSync(join(node, 'faults.toml'), 'full = true');
    const isFull = () => assert.match(readFileSync(join(node, 'log'), 'utf8'), /is_nearly_full=true/);
    await eventually(() => Promise.resolve(isFull()));
  }
  await save(ada.page, 'saved', 'twice');
  await ada.page.reload();
  await resume(ada.page, board);
  await assert.rejects(ada.page.evaluate(exported, board), /have not confirmed/);
  const ownCopy = await ada.page.evaluate(async () => {
    const copy = new lib.Y.Doc();
    lib.Y.applyUpdate(copy, await provider.board.export({ ownCopy: true }));
    return copy.getMap('board').toJSON();
  });
  assert.deepEqual(ownCopy, { saved: 'twice' });
});
