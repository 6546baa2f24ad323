// The app says what is so when tabs close, devices come and go, and boards end. Each test carries on from the one before.

import assert from 'node:assert/strict';
import { after, test } from 'node:test';

import type { Page } from 'playwright-core';

import { arrive, button, confirm, goHome, newBrowser, recordTexts, row, signIn } from './support/screens.js';
import { World, eventually } from './support/world.js';

const world = await World.start();
after(() => world.stop());

const sees = (page: Page, text: string | RegExp) => page.getByText(text).first().waitFor();
const isSaved = (page: Page) => page.getByText('Saved', { exact: true }).waitFor();

const ada = await arrive(world, 'Ada');
const { page } = ada;
await ada.createBoard('Plan');
await ada.type('Secret plan');
const link = await ada.inviteLink('Can edit');
const bo = await arrive(world, 'Bo');
const phone = (await newBrowser(world)).page;
let boTab: Page;

test('a join goes on waiting when the tab that runs the device closes', async () => {
  boTab = await bo.page.context().newPage();
  const headings = await recordTexts(boTab, 'h1');
  await boTab.goto(bo.page.url());
  await sees(boTab, 'No boards yet');
  await boTab.waitForFunction(() => navigator.serviceWorker.controller);
  bo.line.cut();
  await boTab.evaluate((hash) => (location.hash = hash), new URL(link).hash);
  await bo.sees(/^Join a board by its link/);
  const findHost = async () =>
    (await boTab.evaluate(() => navigator.locks.query())).held?.find(({ name }) => name?.includes('host'))
      ?.clientId;
  const first = await findHost();
  await bo.page.close();
  await eventually(async () => assert.notEqual((await findHost()) ?? first, first));
  bo.line.mend();
  await isSaved(boTab);
  assert.deepEqual(await headings(), ['Your boards', 'Joining the board…']);
  assert.equal(await boTab.getByRole('alert').count(), 0);
});

test('a device code of spaces makes no new user', async () => {
  await signIn(phone, 'Ada', '   ');
  assert.equal(await phone.locator('input:invalid').count(), 1);
  await button(phone, 'I am new here').click();
});

test('revoking a device says which links it ends, and the device says that it has no copy', async () => {
  await goHome(ada);
  await ada.click('Your devices');
  await ada.click('Add a device');
  await signIn(phone, 'Ada', await page.getByLabel('Device code').inputValue());
  await sees(phone, 'Admin');
  const revocable = row(page, 'Revoking it ends 1 invite link to “Plan”.');
  await revocable.waitFor();

  // With no relay in reach, signing out would drop the revocation.
  ada.line.cut();
  await confirm(revocable, 'Revoke');
  await ada.sees('Not revoked yet');
  await confirm(page, 'Sign out');
  await sees(page, 'Signing out would drop it.');
  await button(page, 'Sign out anyway').waitFor();
  ada.line.mend();

  await sees(phone, 'This browser was revoked');
  await phone.getByRole('link', { name: 'Plan' }).click();
  await sees(phone, 'This device has no copy of the board.');
  assert.equal(await button(phone, 'Download my copy').count(), 0);
  await ada.click('Close');
});

test('a refusal goes once the user has left after all', async () => {
  await page.getByText('Plan').click();
  await ada.click('Share');
  await confirm(page, 'Leave');
  await ada.sees(/A board needs an admin/);
  await page.getByLabel('Role of Bo').selectOption({ label: 'Admin' });
  await boTab.getByRole('button', { name: 'Share' }).click();
  await button(boTab, 'Delete board').waitFor();
  await confirm(page, 'Leave');
  await sees(page, 'You are no longer a member of this board. This is your last copy');
  await page.getByText(/A board needs an admin/).waitFor({ state: 'detached' });
});

test('a recovery that a reload cut short asks for the key again', async () => {
  const lost = (await newBrowser(world)).page;
  await lost.getByLabel('Your name').fill('Eve');
  await button(lost, 'Start').click();
  const key = await lost.getByLabel('Recovery key').inputValue();
  await button(lost, 'Continue').click();
  await lost.getByLabel('Title of a new board').fill('Diary');
  await button(lost, 'New board').click();
  await isSaved(lost);
  await lost.close();

  const { page, line } = await newBrowser(world);
  await page.waitForFunction(() => navigator.serviceWorker.controller);
  line.cut();
  await signIn(page, 'Eve', key);
  await page.getByRole('heading', { name: 'Your boards' }).waitFor();
  await page.reload();
  line.mend();
  await sees(page, 'Waiting to be let in');
  await page.getByLabel('Recovery key again').fill(key);
  await button(page, 'Open my boards').click();
  await page.getByText('Diary').click();
  await isSaved(page);
});
