// The app names what exists nowhere else, before it erases that.

import assert from 'node:assert/strict';
import { after, test } from 'node:test';

import { arrive, button, confirm, goHome, newBrowser, row, signIn } from './support/screens.js';
import { World } from './support/world.js';

const world = await World.start();
after(() => world.stop());

test('a revoked browser names the board that it made offline, and asks twice before erasing it', async () => {
  const ada = await arrive(world, 'Ada');
  await ada.createBoard('Shared');
  await goHome(ada);
  await ada.click('Your devices');
  await ada.page.getByLabel('Name of this device').fill('Laptop');
  await ada.page.keyboard.press('Enter');
  await ada.click('Add a device');
  const { page: phone } = await newBrowser(world);
  await signIn(phone, 'Ada', await ada.page.getByLabel('Device code').inputValue());
  await phone.getByText('Shared').waitFor();
  await ada.click('Close');

  ada.line.cut();
  await ada.page.getByLabel('Title of a new board').fill('Offline');
  await ada.click('New board');
  await ada.type('only here');
  await ada.sees('On this device only');
  await goHome(ada);
  await button(phone, 'Your devices').click();
  await confirm(row(phone, 'Laptop'), 'Revoke');
  await row(phone, 'Laptop').waitFor({ state: 'detached' });
  ada.line.mend();

  await ada.sees('This browser was revoked');
  await ada.sees(/^Some of “Offline” is only in this browser\./);
  assert.match((await ada.page.locator('li', { hasText: 'Offline' }).textContent()) ?? '', /only here/);
  await confirm(ada.page, 'Start again');
  await confirm(ada.page, 'Start again anyway');
  await ada.page.getByLabel('Your name').waitFor();
});

test('clearing and signing out name the last copy of a deleted board', async () => {
  const ada = await arrive(world, 'Ada');
  await ada.createBoard('Gone');
  await ada.type('last words');
  await ada.sees('Saved');
  await ada.click('Share');
  await confirm(ada.page, 'Delete board');
  await ada.sees(/This board was deleted\./);
  await goHome(ada);
  await ada.click('Clear');
  await button(ada.page, 'Erase the only copy?').waitFor();
  await ada.click('Your devices');
  await ada.sees(/^Some of “Gone” is only in this browser\./);
});
