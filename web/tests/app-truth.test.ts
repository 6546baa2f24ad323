// What the app's pages say of refused, unsent and unread work, and how it finds its device.

import assert from 'node:assert/strict';
import { after, afterEach, test } from 'node:test';

import { explain } from '../app/src/words.js';
import { arrive, confirm, goHome, newBrowser, signIn } from './support/screens.js';
import {
  card,
  design,
  downloadedNotes,
  hasUnread,
  invite,
  lists,
  open,
  openTrash,
  toList,
  trash,
} from './support/space-pages.js';
import { World, eventually } from './support/world.js';

const world = await World.start();
afterEach(() => world.closeProfiles());
after(() => world.stop());

test('a board that was made offline by an editor who has become a viewer stays listed, until it is discarded', async () => {
  const ada = await design(world);
  const bo = await invite(world, ada, 'Bo', 'Can edit');
  await ada.click('Share');
  await ada.page.getByLabel('Role of Bo').waitFor();
  bo.line.cut();
  await bo.page.getByLabel('Title of a new board').fill('Ideas');
  await bo.click('New board');
  await bo.type('Mine');
  await bo.sees('On this device only');
  await toList(bo);
  await ada.page.getByLabel('Role of Bo').selectOption({ label: 'Can view' });
  await eventually(async () => assert.equal(await ada.page.getByText(/^Not done yet|Waiting/).count(), 0));
  await ada.click('Close');
  await invite(world, ada, 'Cy', 'Can view');
  bo.line.mend();
  const warning = bo.page.getByText('Some of your changes in this space were not saved.');
  for (const reloads of [false, true]) {
    if (reloads) await bo.page.reload();
    await warning.waitFor();
    await card(bo, 'Ideas').getByText('only on this device').waitFor();
    await lists(bo, ['Design', 'First board', 'Ideas', 'Plan']);
  }
  await open(bo, 'Ideas');
  await bo.sees('Not saved');
  assert.equal(await downloadedNotes(bo), 'Mine');
  await toList(bo);
  await confirm(bo.page, 'Discard them all');
  await warning.waitFor({ state: 'detached' });
  await eventually(async () => assert.equal(await bo.page.getByText('only on this device').count(), 0));
});

test('a title that is not sent is only on this device', async () => {
  const ada = await design(world);
  for (const title of ['Plan', 'Design']) {
    await open(ada, title);
    await ada.sees('Saved');
    ada.line.cut();
    await ada.sees('May be out of date');
    await ada.page.getByLabel('Title', { exact: true }).fill(`${title} B`);
    await ada.page.keyboard.press('Enter');
    await ada.sees('On this device only');
    ada.line.mend();
    await ada.sees('Saved');
    await toList(ada);
  }
});

test('a space stays one when its last further board is purged, and long titles show whole', async () => {
  const ada = await design(world);
  const title = 'The plan for the next quarter, second draft';
  await ada.createBoard(title);
  await toList(ada);
  assert.ok(
    await card(ada, title)
      .locator('strong')
      .evaluate((it) => it.scrollWidth <= it.clientWidth),
  );
  for (const board of ['First board', 'Plan', title]) await trash(ada, board);
  await lists(ada, ['Design']);
  await openTrash(ada);
  await confirm(ada.page, 'Purge all');
  await ada.sees('The trash is empty.');
  await ada.click('Close');
  await goHome(ada);
  await ada.page.reload();
  await ada.sees('A space with 1 board');
});

test('a visit marks no board unread', async () => {
  const ada = await arrive(world, 'Ada');
  await ada.createBoard('Visited');
  const visited = await ada.inviteLink('Can edit');
  await goHome(ada);
  await ada.createBoard('Edited');
  const edited = await ada.inviteLink('Can edit');
  await goHome(ada);
  const bo = await arrive(world, 'Bo', visited);
  await bo.sees('Saved');
  await bo.page.evaluate((hash) => void (location.hash = hash), new URL(edited).hash);
  await bo.page.locator('input[value=Edited]').waitFor();
  await bo.sees('Saved');
  await bo.type('news');
  await hasUnread(ada, ['Edited']);
});

test('a new browser does not say that it has the only copy of a deleted board', async () => {
  const ada = await arrive(world, 'Ada');
  await ada.createBoard('Gone');
  await ada.type('words');
  await ada.sees('Saved');
  await goHome(ada);
  await ada.click('Your devices');
  await ada.click('Add a device');
  const { page } = await newBrowser(world);
  await signIn(page, 'Ada', await ada.page.getByLabel('Device code').inputValue());
  await page.getByText('Admin').waitFor();
  await ada.click('Close');
  await open(ada, 'Gone');
  await ada.click('Share');
  await confirm(ada.page, 'Delete board');
  await page.getByText('Deleted').waitFor();
  assert.equal(await page.getByText('only on this device').count(), 0);
  await goHome(ada);
  await ada.sees('Some of it is only on this device');
});

test('the app finds its device however the federation file is laid out, and keeps no other answer as that', async () => {
  const ada = await arrive(world, 'Ada');
  await ada.createBoard('Plan');
  await goHome(ada);
  await ada.page.waitForFunction(() => navigator.serviceWorker.controller);
  const file = await ada.page.evaluate(async () => (await fetch('/federation.toml')).text());
  for (const body of [
    file.replace('admission_key =', 'admission_key   ='),
    file.replaceAll('"', "'"),
    '<html>',
    undefined,
  ]) {
    await ada.page
      .context()
      .route('**/federation.toml', (route) => (body ? route.fulfill({ body }) : route.abort()));
    await ada.page.reload();
    await lists(ada, ['Plan']);
  }
});

test('once a newer page has opened the device, the app no longer starts from the older one', async () => {
  const ada = await arrive(world, 'Ada');
  await ada.page.waitForFunction(() => navigator.serviceWorker.controller);
  await ada.page.evaluate(async () => {
    const older = new Response('<h1>An older release</h1>', { headers: { 'content-type': 'text/html' } });
    await (await caches.open('tessellate-app')).put('/', older);
  });
  for (const isOffline of [false, true]) {
    if (isOffline) ada.line.cut();
    // A slow server would lose to the kept page.
    await eventually(async () => {
      await ada.page.reload();
      assert.equal(await ada.page.getByText('An older release').count(), 0);
    });
    await ada.sees('Your boards');
  }
});

test('expected refusals have plain words', () => {
  const refusals = {
    'needs-upgrade': 'the store has format 8, and this release reads format 7',
    'store-failed': 'the store failed: a row is damaged',
    superseded: 'a board was brought back from the trash before its purge could be made',
    'invite-used-up': 'the invite link has been used as often as it may',
  };
  for (const [code, message] of Object.entries(refusals))
    assert.doesNotMatch(explain(Object.assign(new Error(message), { code })), /went wrong|disk space/);
});
