// Starts a device whose store is large, in Chromium and in Node.js. `STORE_MB` and `BOARD_KB` set the sizes.

import assert from 'node:assert/strict';

import type { Page } from 'playwright-core';

import { type World, openTab } from '../tests/support/world.js';
import { growth, markMemory, timed } from './memory.js';
import { RUNS, report } from './report.js';

const BOARD_BYTES = Number(process.env.BOARD_KB ?? 3000) * 1000;
const BOARDS = Math.round((Number(process.env.STORE_MB ?? 3000) * 1e6) / BOARD_BYTES);

export async function measureStore(world: World, root: string): Promise<void> {
  for (const where of ['Node.js', 'Chromium']) {
    const visitor = await world.visitor(root, { isOnDisk: where === 'Chromium' });
    const newPage = () =>
      openTab(where === 'Chromium' ? visitor : { ...visitor, context: world.nodeProfile(root) });
    const name = where === 'Chromium' ? 'tessellate' : `${world.folder}/large`;
    let page = await newPage();
    const board = await page.evaluate(storeBoard, { name, bytes: BOARD_BYTES });
    await (where === 'Chromium'
      ? page.evaluate(copyInBrowser, { board, copies: otherIds(board) })
      : copyInNode(name, board));

    const [startsMs, opensMs, peaksMb] = [[], [], []] as [number[], number[], number[]];
    for (let run = 0; run < RUNS; run++) {
      await page.close();
      await world.closeProfiles();
      page = await newPage();
      await page.evaluate(() => lib.federation());
      const before = markMemory();
      const [startMs, openMs] = await page.evaluate(start, { name, board });
      startsMs.push(startMs);
      opensMs.push(openMs);
      peaksMb.push(growth(before));
    }
    console.log(`${where}, ${BOARDS} boards of ${BOARD_BYTES / 1000} KB`);
    report('  open()', startsMs);
    report('  then a board', opensMs);
    console.log(`  memory that both add at their peak: ${peaksMb.join(', ')} MB`);
    await timed('salvage', async () =>
      assert.equal(await page.evaluate(salvage, { name, bytes: BOARD_BYTES }), BOARDS),
    );
    await timed('shredding', () => shred(page, name));
    await timed('taking a key', () => page.evaluate(takeKey, name));
    await page.evaluate((name) => lib.Tessellate.erase({ name }), name);
    await page.close();
  }
}

async function storeBoard({ name, bytes }: { name: string; bytes: number }): Promise<string> {
  await lib.start({ name });
  lib.open(await client.createBoard());
  for (let made = 0; made < bytes; made += 10_000) {
    map.set(String(made), crypto.getRandomValues(new Uint8Array(10_000)));
    await provider.whenSaved();
  }
  await client.close();
  return provider.board.id;
}

/** The first eight bytes of each. They differ by multiples of the checksum's polynomial, so rows keep their checksums. */
function otherIds(board: string): bigint[] {
  let ids = [Buffer.from(board, 'hex').readBigUInt64LE()];
  for (let multiple = 0x1db710641n; ids.length < BOARDS; multiple *= 2n)
    ids = [...ids, ...ids.map((id) => id ^ multiple)];
  return ids.slice(1, BOARDS);
}

/** Copies a board's rows under other ids, since five relays would need five times the disk for real ones. */
async function copyInNode(name: string, board: string): Promise<void> {
  const { ClassicLevel } = await import('classic-level');
  const level = new ClassicLevel<Buffer, Buffer>(`${name}/store`, {
    keyEncoding: 'buffer',
    valueEncoding: 'buffer',
  });
  const ofBoards = await level.iterator({ gte: Buffer.from('\0X'), lt: Buffer.from('\0n') }).all();
  const rows = ofBoards.filter(
    ([key]) => key.toString('hex', 2, 34) === board && key[1] !== 'd'.charCodeAt(0),
  );
  for (const copy of otherIds(board)) {
    for (const [key] of rows) key.writeBigUInt64LE(copy, 2);
    await level.batch(rows.map(([key, value]) => ({ type: 'put', key, value })));
  }
  await level.compactRange(Buffer.of(0), Buffer.of(255));
  await level.close();
}

async function copyInBrowser({ board, copies }: { board: string; copies: bigint[] }): Promise<void> {
  const opening = indexedDB.open('tessellate');
  await new Promise((resolve) => (opening.onsuccess = resolve));
  const reading = opening.result.transaction('rows').objectStore('rows');
  const ofBoards = IDBKeyRange.bound(new TextEncoder().encode('X'), new TextEncoder().encode('n'));
  const [keys, values] = [reading.getAllKeys(ofBoards), reading.getAll(ofBoards)];
  await new Promise((resolve) => (values.onsuccess = resolve));
  const rows = keys.result
    .map((key, index) => [new DataView(key as ArrayBuffer), values.result[index] as unknown] as const)
    .filter(([key]) => key.byteLength > 32 && key.getUint32(1) === parseInt(board.slice(0, 8), 16))
    .filter(([key]) => key.getUint8(0) !== 'd'.charCodeAt(0));
  for (const copy of copies) {
    const writing = opening.result.transaction('rows', 'readwrite');
    for (const [key, value] of rows) {
      key.setBigUint64(1, copy, true);
      writing.objectStore('rows').put(value, key.buffer);
    }
    await new Promise((resolve, reject) => Object.assign(writing, { oncomplete: resolve, onabort: reject }));
  }
  opening.result.close();
}

async function start({ name, board }: { name: string; board: string }): Promise<[number, number]> {
  const began = performance.now();
  await lib.start({ name });
  const started = performance.now();
  lib.open(board);
  await new Promise((resolve) => provider.once('synced', resolve));
  const opened = performance.now();
  await client.close();
  return [started - began, opened - started];
}

async function salvage({ name, bytes }: { name: string; bytes: number }): Promise<number> {
  let [whole, after] = [0, ''];
  for (;;) {
    const part = await lib.Tessellate.salvage({ name, after, limit: Math.ceil(200e6 / bytes) });
    if (part.length === 0) return whole;
    whole += part.filter((board) => board.whole && board.update.length > bytes).length;
    after = part.at(-1)?.id ?? '';
  }
}

async function takeKey(name: string): Promise<void> {
  await lib.start({ name, storageKey: new Uint8Array(32) });
  await client.close();
}

function shred(page: Page, name: string): Promise<void> {
  return page.evaluate(async (name) => {
    await lib.start({ name });
    await client.confirmRecoveryKeyKept();
    await client.close();
  }, name);
}
