// A company that owns its groups, in the package and in the app.

import assert from 'node:assert/strict';
import { after, test } from 'node:test';

import { buildHarness } from './support/harness.js';
import { Person } from './support/person.js';
import { scriptsIn } from './support/scripts.js';
import { World } from './support/world.js';

const world = await World.start();
const { output } = scriptsIn(await buildHarness(world), world.cluster.federation);
after(() => world.stop());

test('an owner offboards the admin who has deleted a space, and brings the space back', async () => {
  const script = `
    const all = await Promise.all(['ada', 'bo', 'company'].map((name) => open(name)));
    const [ada, bo, company] = all;
    await Promise.all(all.map((client) => client.published()));
    const becomes = async (client, access) => {
      while (client.boards.find((info) => info.id === id)?.access !== access) await event(client, 'boards');
    };
    const ending = (call) => call.then(() => 'done', (error) => error.code);
    console.log(await ending(ada.createSpace('Typo', { owner: 'ab'.repeat(32) })), ada.boards.length);
    const id = await ada.createSpace('Design', { owner: company.user });
    await ada.space(id).add([bo.user], 'editor');
    await becomes(bo, 'member');
    const board = await bo.space(id).createBoard('Plan');
    const doc = new Y.Doc();
    const provider = new TessellateProvider(bo, board, doc);
    while (!provider.synced) await event(provider, 'synced');
    doc.getText().insert(0, 'before');
    await provider.whenSaved();
    console.log((await bo.space(id).members()).find(({ role }) => role === 'owner').user === company.user);
    console.log(await ending(ada.space(id).remove(company.user)), await ending(ada.offboard(bo.user)));

    await ada.space(id).delete();
    await Promise.all([becomes(bo, 'deleted'), becomes(company, 'deleted')]);
    console.log(Math.round((bo.boards[0].keptUntil - Date.now()) / 864e5), await ending(bo.space(id).undelete()));
    console.log((await company.offboard(ada.user, { successor: bo.user })).length);
    console.log((await company.groupsAwaiting(company.changes.at(-1).id)).length);
    console.log(await ending(company.groupsAwaiting(9999)));
    await company.space(id).undelete();
    await Promise.all([becomes(bo, 'member'), becomes(ada, 'removed')]);
    while (provider.access !== 'member') await event(provider, 'access');
    doc.getText().insert(6, ' and after');
    await provider.whenSaved();

    const copy = new Y.Doc();
    const reader = new TessellateProvider(company, board, copy);
    while (!reader.synced) await event(reader, 'synced');
    console.log(bo.boards[0].role, copy.getText().toString());
    await Promise.all(all.map((client) => client.close()));`;
  assert.deepEqual(await output(script), [
    'not-found 0',
    'true',
    'not-allowed not-allowed',
    '30 not-allowed',
    '0',
    '0',
    'not-found',
    'admin before and after',
  ]);
});

test('calls that name a purged or unknown board, or no role, fail in plain words', async () => {
  const script = `
    const ada = await open('lone');
    const ending = (call) => call.then(() => 'done', (error) => error.code);
    const [id, other] = [await ada.createSpace('Design'), await ada.createSpace('Sales')];
    const [board, elsewhere] = [await ada.space(id).createBoard('Plan'), await ada.space(other).createBoard('Leads')];
    await ada.board(board).purge();
    console.log(await ending(ada.board(board).keepCurrent()));
    console.log(await ending(ada.board(elsewhere.replace(other, id)).rename('Ghost')));
    console.log(await ada.space(id).add([ada.user], 'boss').catch((error) => error.message.includes('Error')));
    await ada.close();`;
  assert.deepEqual(await output(script), ['purged', 'not-found', 'false']);
});

test('the app shows the owner among the members, and lets it bring a deleted board back', async () => {
  const admin = await world.nativeUser('admin');
  const group = await admin.command('group', 'create', '--title', 'Design');
  const link = await admin.command('invite', 'create', group);
  const company = await Person.arrive(world, 'Company', `http://app/#/join/${link}`);
  await company.sees('Saved');
  const { members } = JSON.parse(await admin.command('group', 'status', group, '--json')) as {
    members: string[];
  };
  await admin.command('group', 'owner', group, members.find((user) => user !== admin.user) ?? '');
  await company.click('Share');
  await company.page.locator('li', { hasText: '(you)' }).getByText('Owner').waitFor();

  await admin.command('group', 'delete', group);
  await company.page.evaluate(() => (location.hash = ''));
  await company.click('Bring back');
  await company.page.locator('article', { hasText: 'Design' }).getByText('Owner', { exact: true }).waitFor();
  await admin.command('board', 'set', group, 'key', 'value');
});
