// Starting a device from a vault. These run in Chromium, and through `signing-in-node.test.ts` in Node.js.

import assert from 'node:assert/strict';
import { randomBytes } from 'node:crypto';
import { after, afterEach, test } from 'node:test';

import type { Page } from 'playwright-core';
import type { TessellateError } from 'tessellate-sync';

import { buildHarness, createBoard, newUser, pair, save, shows } from './support/harness.js';
import { World, becomes, openTab } from './support/world.js';

const world = await World.start();
const root = await buildHarness(world);
afterEach(() => world.closeProfiles());
after(() => world.stop());

const secret = [...randomBytes(32)];

/** Gives the vault, or the error's code. */
function wrap(page: Page, secret: number[], key?: string): Promise<string> {
  return page.evaluate(
    ({ secret, key }) =>
      client
        .wrapRecoveryKey(Uint8Array.from(secret), key)
        .catch((error: unknown) => (error as TessellateError).code),
    { secret, key },
  );
}

/** Gives the user, or the error's code. */
function signIn(page: Page, vault: string, secret: number[]): Promise<string> {
  return page.evaluate(
    ({ vault, secret }) =>
      lib
        .start({ signIn: { vault, secret: Uint8Array.from(secret) }, create: false })
        .catch((error: unknown) => (error as TessellateError).code),
    { vault, secret },
  );
}

test('a viewer signs in with nobody else online, and again on the same device', async (context) => {
  const [ada, bo, board] = await pair(world, root, 'viewer');
  await save(ada.page, 'key', 'value');
  const [vault, others] = [await wrap(bo.page, secret), await wrap(ada.page, secret)];
  for (const { line } of [ada, bo]) line.cut();

  const visitor = await world.visitor(root);
  const [page, began] = [await openTab(visitor), Date.now()];
  assert.equal(await signIn(page, vault, secret), bo.id);
  await page.evaluate((board) => lib.open(board), board);
  await shows(page, { key: 'value' });
  context.diagnostic(`the board was open after ${Date.now() - began} ms`);
  await becomes(page, () => provider.board.groupInfo?.role, 'viewer');

  await page.evaluate(() => client.close());
  const again = await openTab(visitor);
  assert.equal(await signIn(again, others, secret), 'has-device');
  assert.equal(await signIn(again, vault, secret), bo.id);
  await becomes(again, async () => (await client.devices()).length, 2);
});

test('a weak or wrong secret and a missing device are errors that leave nothing behind', async () => {
  const [ada, bo] = await Promise.all([newUser(world, root), newUser(world, root)]);
  const password = [...Buffer.from('correct horse battery staple 123')];
  for (const weak of [secret.slice(1), password, secret.map(() => 0)])
    assert.equal(await wrap(ada.page, weak), 'invalid');
  const [key, others] = await Promise.all(
    [ada, bo].map(({ page }) => page.evaluate(() => client.recoveryKey)),
  );
  assert.equal(await wrap(ada.page, secret, others), 'invalid');
  await ada.page.evaluate(() => client.published().then(() => client.confirmRecoveryKeyKept()));
  await becomes(ada.page, () => client.recoveryKey, undefined);
  assert.equal(await wrap(ada.page, secret), 'invalid');
  const vault = await wrap(ada.page, secret, key);

  const page = await openTab(await world.visitor(root));
  assert.equal(await signIn(page, vault, secret.toReversed()), 'wrong-key');
  assert.equal(await signIn(page, vault.slice(0, -2), secret), 'invalid');
  assert.equal(
    await page.evaluate(() =>
      lib.start({ create: false }).catch((error: unknown) => (error as TessellateError).code),
    ),
    'no-device',
  );
  assert.equal(await signIn(page, vault, secret), ada.id);
});

/** Gives the new key. */
function replaceKey(page: Page, key: string): Promise<string> {
  return page.evaluate(async (key) => {
    const next = await client.nextRecoveryKey(key);
    return client.replaceRecoveryKey(key, next).then(() => next);
  }, key);
}

test('a device that an outdated vault has started gives way to the current vault', async () => {
  const ada = await newUser(world, root);
  const [outdated, key] = [await wrap(ada.page, secret), await ada.page.evaluate(() => client.recoveryKey)];
  const current = await wrap(ada.page, secret, await replaceKey(ada.page, key ?? ''));

  const page = await openTab(await world.visitor(root));
  await signIn(page, outdated, secret);
  await becomes(page, () => client.standing(), 'key-replaced');
  await page.evaluate(() => client.close());
  assert.equal(await signIn(page, current, secret), ada.id);
  await page.evaluate(() => client.published());
});

test('a device that was closed while its key was replaced makes no vault of that', async () => {
  const ada = await newUser(world, root);
  const [vault, key] = [await wrap(ada.page, secret), await ada.page.evaluate(() => client.recoveryKey)];
  const phone = await openTab(await world.visitor(root));
  await signIn(phone, vault, secret);
  await phone.evaluate(() => client.published());
  await ada.page.evaluate(() => client.close());
  await replaceKey(phone, key ?? '');

  ada.line.cut();
  await ada.page.evaluate(() => lib.start());
  const wrapped = wrap(ada.page, secret, key);
  await ada.page.evaluate(() => client.standing());
  ada.line.mend();
  assert.equal(await wrapped, 'invalid');
});

test('a signed-in device opens a board that its user has joined since, with nobody else online', async () => {
  const [ada, bo] = await Promise.all([newUser(world, root), newUser(world, root)]);
  const [board, vault] = [await createBoard(ada), await wrap(bo.page, secret)];
  await save(ada.page, 'key', 'value');
  const link = await ada.page.evaluate((board) => client.board(board).createInvite('editor'), board);
  ada.line.cut();
  const phone = await openTab(await world.visitor(root));
  await signIn(phone, vault, secret);
  await phone.evaluate(() => client.published());
  await becomes(phone, () => client.recovery(), undefined);
  await phone.evaluate(() => client.close());
  await bo.page.evaluate((link) => client.join(link).then(() => client.close()), link);

  await signIn(phone, vault, secret);
  await phone.evaluate((board) => lib.open(board), board);
  await shows(phone, { key: 'value' });
});

test('an account is not deleted while a disconnected provider holds edits', async () => {
  const [ada, bo] = await pair(world, root);
  await becomes(bo.page, () => provider.synced, true);
  const refusal = await bo.page.evaluate(() => {
    provider.disconnect();
    map.set('handover', 'notes');
    return client
      .deleteAccount(client.recoveryKey ?? '')
      .catch((error: unknown) => (error as TessellateError).code);
  });
  assert.equal(refusal, 'unsaved');
  await bo.page.evaluate(() => {
    provider.connect();
    return client.deleteAccount(client.recoveryKey ?? '');
  });
  await shows(ada.page, { handover: 'notes' });
});
