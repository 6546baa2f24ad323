import assert from 'node:assert/strict';
import { after, afterEach, test } from 'node:test';

import { buildHarness, createBoard, newUser, save, shows } from './support/harness.js';
import { World, becomes, openTab } from './support/world.js';

const world = await World.start();
const root = await buildHarness(world);
afterEach(() => Promise.all(world.browser.contexts().map((context) => context.close())));
after(() => world.stop());

test('a device whose code was used opens with that code, and its edits are refused', async () => {
  const ada = await newUser(world, root);
  const board = await createBoard(ada);
  const linkCode = await ada.page.evaluate(() => client.linkDevice());
  const first = await newUser(world, root, { linkCode });
  await first.page.evaluate(() => client.published());
  const late = await world.visitor(root);
  const page = await openTab(late);
  late.line.cut();
  await page.evaluate((linkCode) => lib.start({ linkCode }), linkCode);
  await page.evaluate((board) => (lib.open(board), void map.set('key', 'mine')), board);
  await becomes(page, () => provider.saveState, 'local');
  late.line.mend();
  await becomes(page, async () => [await client.standing(), provider.saveState], ['code-used', 'refused']);
  await page.reload();
  await page.evaluate((linkCode) => lib.start({ linkCode }), linkCode);
  await becomes(page, () => client.standing(), 'code-used');
});

test('a code works once, devices have names, and a revocation takes along what the device linked', async () => {
  const ada = await newUser(world, root);
  const linkCode = await ada.page.evaluate(() => client.linkDevice());
  await becomes(ada.page, async () => (await client.devices()).map(({ state }) => state).sort(), [
    'active',
    'unused',
  ]);
  const phone = await newUser(world, root, { linkCode });
  await phone.page.evaluate(() => client.renameDevice('Phone').then(() => client.published()));
  const second = await newUser(world, root, { linkCode });
  await assert.rejects(
    second.page.evaluate(() => client.published()),
    /used by another device/,
  );
  await becomes(
    ada.page,
    async () =>
      (await client.devices()).filter(({ current, addedAt }) => !current && addedAt).map(({ name }) => name),
    ['Phone'],
  );

  const planted = await newUser(world, root, {
    linkCode: await phone.page.evaluate(() => client.linkDevice()),
  });
  await planted.page.evaluate(() => client.published());
  await becomes(
    ada.page,
    async () => (await client.devices()).filter(({ state }) => state === 'active').length,
    3,
  );
  const ids = await Promise.all([phone, planted].map(({ page }) => page.evaluate(() => client.device)));
  const told = planted.page.evaluate(
    () =>
      new Promise((resolve) =>
        client.on('devices', () => void client.standing().then((now) => now === 'revoked' && resolve(now))),
      ),
  );
  const revoked = await ada.page.evaluate(([lost]) => client.revokeDevice(lost ?? ''), ids);
  assert.deepEqual(revoked, ids.sort());
  assert.equal(await told, 'revoked');
});

test('a recovery key can be replaced', async () => {
  const ada = await newUser(world, root);
  const board = await createBoard(ada);
  await save(ada.page, 'mine', 'yes');
  const { old, next } = await ada.page.evaluate(async () => {
    const old = client.recoveryKey ?? '';
    const next = await client.nextRecoveryKey(old);
    await client.replaceRecoveryKey(old, next);
    return { old, next };
  });
  await ada.page.close();
  const thief = await newUser(world, root, { recoveryKey: old });
  await becomes(thief.page, () => client.standing(), 'key-replaced');
  const found = await newUser(world, root, { recoveryKey: next });
  await becomes(found.page, () => client.boards.map(({ role }) => role), ['admin']);
  await found.page.evaluate((board) => lib.open(board), board);
  await shows(found.page, { mine: 'yes' });
});
