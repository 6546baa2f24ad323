// Refusals have codes, and a device says why it waits.

import assert from 'node:assert/strict';
import { after, afterEach, test } from 'node:test';

import type { Page } from 'playwright-core';
import type { TessellateError } from 'tessellate-sync';

import { buildHarness, createBoard, invite, newUser } from './support/harness.js';
import { World, becomes } from './support/world.js';

const world = await World.start();
const root = await buildHarness(world);
afterEach(() => world.closeProfiles());
after(() => world.stop());

function finds(page: Page, expected: string[]): Promise<void> {
  const findings = async () =>
    (await client.diagnose()).map(({ code, board }) => code + (board ? ` ${board}` : ''));
  return becomes(page, findings, expected);
}

test('refusals by the device and by the group have codes', async () => {
  const [ada, bo] = await Promise.all([newUser(world, root), newUser(world, root)]);
  await createBoard(ada);
  await invite(ada, bo, 'viewer');
  const codes = await ada.page.evaluate(async (user) => {
    const { board } = provider;
    const id = await board.addAttachment(new Uint8Array(1));
    await board.removeAttachment(id);
    const calls = [board.setRole(user, 'viewer'), board.attachment(id), client.join('nonsense')];
    const codes = await Promise.all(
      calls.map((call) => call.catch((error: unknown) => (error as TessellateError).code)),
    );
    return [...codes, ...client.changes.flatMap(({ code }) => code ?? [])];
  }, ada.id);
  assert.deepEqual(codes, ['last-admin', 'not-found', 'invalid', 'last-admin']);
  const viewers = await bo.page.evaluate((user) => {
    const calls = [provider.board.remove(user), provider.board.addAttachment(new Uint8Array(1))];
    return Promise.all(calls.map((call) => call.catch((error: unknown) => (error as TessellateError).code)));
  }, ada.id);
  assert.deepEqual(viewers, ['not-allowed', 'not-allowed']);
});

test('a device says that it is offline, and then that it was removed meanwhile', async () => {
  const [ada, bo] = await Promise.all([newUser(world, root), newUser(world, root)]);
  const board = await createBoard(ada);
  await invite(ada, bo, 'editor');
  await finds(bo.page, []);
  bo.line.cut();
  await finds(bo.page, ['offline']);
  await ada.page.evaluate((user) => provider.board.remove(user), bo.id);
  await bo.page.evaluate(() => map.set('late', 'edit'));
  bo.line.mend();
  await finds(bo.page, [`not-member ${board}`, `refused-work ${board}`]);
});
