// A member opens a board for the first time, with a copy of it that the app had kept.

import assert from 'node:assert/strict';
import { randomBytes } from 'node:crypto';
import { after, test } from 'node:test';

import * as Y from 'yjs';

import { buildHarness, createBoard, newUser, resume } from './support/harness.js';
import type { Line } from './support/line.js';
import { World, becomes } from './support/world.js';

const world = await World.start();
const root = await buildHarness(world);
after(() => world.stop());

const BYTES = 200_000;
const source = new Y.Doc();
const encoded = () => Buffer.from(Y.encodeStateAsUpdate(source)).toString('latin1');
source.getMap('board').set('large', randomBytes(BYTES / 2).toString('hex'));
const ada = await newUser(world, root);
const board = await createBoard(ada);
const link = await ada.page.evaluate(async (copy) => {
  lib.Y.applyUpdate(
    provider.doc,
    Uint8Array.from(copy, (letter) => letter.charCodeAt(0)),
  );
  await provider.whenSaved();
  return provider.board.createInvite('editor');
}, encoded());

/** Its copy has one more key than the board. */
async function arrive(key: string, hinder?: (line: Line) => void) {
  const member = await newUser(world, root);
  await member.page.evaluate((link) => client.join(link), link);
  source.getMap('board').set(key, true);
  hinder?.(member.line);
  member.line.bytes.sent = 0;
  await member.page.evaluate(
    ({ board, copy }) => {
      const doc = new lib.Y.Doc();
      lib.Y.applyUpdate(
        doc,
        Uint8Array.from(copy, (letter) => letter.charCodeAt(0)),
      );
      lib.open(board, doc);
    },
    { board, copy: encoded() },
  );
  return member;
}

test('only what the board lacks is sent', async () => {
  const { page, line } = await arrive('online');
  await page.evaluate(() => provider.whenSaved());
  assert.ok(line.bytes.sent < BYTES / 2, `${line.bytes.sent} bytes were sent`);
  await becomes(ada.page, () => map.has('online'), true);
});

test('the copy is stored if the board cannot be read', async () => {
  const { page, line } = await arrive('offline', (line) => line.cut());
  await becomes(page, () => provider.saveState, 'local');
  await page.reload();
  line.mend();
  await resume(page, board);
  await becomes(ada.page, () => map.has('offline'), true);
});

test('closing stores the copy, however long the board would take to read', async () => {
  const { page, line } = await arrive('slow', (line) => (line.kbitPerS = 32));
  await page.evaluate(() => client.close());
  line.cut();
  Object.assign(line, { kbitPerS: Infinity }).mend();
  await resume(page, board);
  await becomes(ada.page, () => map.has('slow'), true);
});
