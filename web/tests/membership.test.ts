// What the package says about membership is so.

import assert from 'node:assert/strict';
import { after, test } from 'node:test';

import { buildHarness } from './support/harness.js';
import { scriptsIn } from './support/scripts.js';
import { World } from './support/world.js';

const world = await World.start();
const { output } = scriptsIn(await buildHarness(world), world.cluster.federation);
after(() => world.stop());

test('a provider says that the user has no access to a board, and joins once it is added', async () => {
  const script = `
    const [ada, bo] = await Promise.all([open('ada'), open('bo')]);
    await Promise.all([ada.published(), bo.published()]);
    const board = await ada.createBoard('Private');
    const provider = new TessellateProvider(bo, board, new Y.Doc());
    await event(provider, 'access');
    console.log(provider.access);
    await ada.board(board).add([bo.user], 'viewer');
    while (provider.access !== 'member') await event(provider, 'access');
    await Promise.all([ada.close(), bo.close()]);`;
  assert.deepEqual(await output(script), ['none']);
});

test('a device does not sign out before its link code has its seats', async () => {
  const script = `
    const old = await open('old');
    await old.board(await old.createBoard('Plan')).rename('Plans');
    await old.published();
    const [, refusal] = await Promise.all([old.linkDevice(), old.signOut().catch((error) => error.code)]);
    await old.published();
    await old.signOut();
    console.log(refusal);`;
  assert.deepEqual(await output(script), ['unsaved']);
});

test('senseless arguments are rejected, and start no change', async () => {
  const script = `
    const client = await open('senseless');
    const board = client.board(await client.createBoard());
    const calls = [
      ...[0, -1, 0.5, NaN, Infinity, 1e18, null, 'soon'].map((seconds) => board.createInvite('editor', seconds)),
      ...[[], [client.user], ['nobody'], client.user].map((users) => board.add(users, 'editor')),
      ...[0, -1, 1.5, 'two'].map((maxUses) => board.createInvite('editor', 60, { maxUses })),
      board.createInvite('owner'),
      board.setRole(client.user, 'owner'),
      board.rename(undefined),
      board.setName(7),
      client.revokeDevice(client.device),
    ];
    const ends = await Promise.allSettled(calls);
    console.log(ends.filter(({ status }) => status !== 'rejected').length, client.changes.length);
    await client.close();`;
  assert.deepEqual(await output(script), ['0 1']);
});

test('a link admits as many users as its maker has said', async () => {
  const script = `
    const [host, first, second] = await Promise.all(['host', 'first', 'second'].map((name) => open(name)));
    const board = host.board(await host.createBoard());
    const link = await board.createInvite('viewer', 60, { maxUses: 1, outlastsLeavers: true });
    const [{ usesLeft, outlastsLeavers }] = await board.invites();
    await first.join(link);
    console.log(usesLeft, outlastsLeavers, await second.join(link).catch((error) => /invite link/.test(error.message)));
    await Promise.all([host, first, second].map((client) => client.close()));`;
  assert.deepEqual(await output(script), ['1 true true']);
});
