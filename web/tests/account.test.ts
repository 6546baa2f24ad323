// A user's devices and name, as the app shows them. Each test carries on from the one before.

import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import { after, test } from 'node:test';

import type { Page } from 'playwright-core';

import {
  arrive,
  blockWrites,
  button,
  confirm,
  goHome,
  newBrowser,
  recordTexts,
  row,
  signIn,
  withThreeRelaysDown,
} from './support/screens.js';
import { World } from './support/world.js';

const world = await World.start();
after(() => world.stop());

const ada = await arrive(world, 'Ada');
const { page } = ada;
await ada.createBoard('Gone');
await ada.click('Share');
await confirm(page, 'Delete board');
await confirm(page, 'Clear from this device');
await ada.createBoard('Plan');
const phone = (await newBrowser(world)).page;
let code = '';

const sees = (page: Page, text: string | RegExp) => page.getByText(text).first().waitFor();

test('a viewer’s name shows though no editor was online with it', async () => {
  const link = await ada.inviteLink('Can view');
  await goHome(ada);
  ada.line.cut();
  const bo = await arrive(world, 'Bo', link);
  await bo.sees('View only');
  await goHome(bo);
  const cy = await arrive(world, 'Cy', link);
  await cy.click('Share');
  await row(cy.page, 'Bo').waitFor();
  await Promise.all([bo.page.close(), cy.page.close()]);
  ada.line.mend();
  await page.getByText('Plan').click();
  await ada.click('Share');
  await page.getByLabel('Role of Bo').waitFor();
  await ada.click('Close');
  await goHome(ada);
});

test('a new device lists no former board, and shows up with a name and a date', async () => {
  const listed = await recordTexts(phone, '.boards');
  await phone.reload();
  await ada.click('Your devices');
  await ada.click('Add a device');
  code = await page.getByLabel('Device code').inputValue();
  await row(page, 'Unused device code')
    .getByText(/Works until/)
    .waitFor();
  await signIn(phone, 'Ada', code);
  await sees(phone, 'Plan');
  await row(page, 'Chrome on Linux')
    .getByText(new RegExp(`Added .*${new Date().getFullYear()}`))
    .waitFor();
  await page.getByLabel('Device code').waitFor({ state: 'detached' });
  await button(phone, 'Your devices').click();
  await phone.getByLabel('Name of this device').fill('Phone');
  await phone.keyboard.press('Enter');
  await row(page, 'Phone').waitFor();
  await button(phone, 'Close').click();
  assert.equal(await phone.locator('.boards article').count(), 1);
  for (const text of await listed())
    assert.doesNotMatch(text, /Gone|Untitled.*Untitled|Untitled.*Plan|Plan.*Untitled/);
});

test('a code that was used says so, and the browser can start again', async () => {
  const other = (await newBrowser(world)).page;
  await signIn(other, 'Ada', code);
  await sees(other, 'That device code was used already');
  await button(other, 'Start again').click();
  await sees(other, 'Welcome to Tessellate');
  await other.close();
});

test('so does a board that was made offline with that code, which is not saved', async () => {
  const { page: other, line } = await newBrowser(world);
  await other.evaluate(() => navigator.serviceWorker.ready);
  await other.reload();
  line.cut();
  await signIn(other, 'Ada', code);
  await button(other, 'New board').click();
  await other.getByRole('textbox', { name: 'Notes' }).pressSequentially('Mine');
  await sees(other, 'On this device only');
  line.mend();
  await sees(other, /That device code was used already\. This is your last copy/);
  await sees(other, 'Not saved');
  const [download] = await Promise.all([
    other.waitForEvent('download'),
    button(other, 'Download my copy').click(),
  ]);
  assert.match(readFileSync(await download.path(), 'utf8'), /"notes": "Mine/);
  await other.close();
});

test('a revocation waits in plain sight, and the revoked browser is told and can start again', async () => {
  await phone.getByText('Plan').click();
  await phone.getByText('Saved', { exact: true }).waitFor();
  await withThreeRelaysDown(world, async () => {
    // A slow disk. What is shown as waiting must survive the reload all the same.
    await blockWrites(page, 2000);
    await confirm(row(page, 'Phone'), 'Revoke');
    await ada.sees('Not revoked yet');
    await page.reload();
    await ada.sees(/^Revoke device/);
    await ada.click('Your devices');
    await ada.sees('Not revoked yet');
  });
  await row(page, 'Phone').waitFor({ state: 'detached' });
  await sees(phone, /This browser was revoked\./);
  await phone.getByRole('link', { name: 'Start again' }).click();
  await confirm(phone, 'Start again');

  await ada.click('Add a device');
  await signIn(phone, 'Ada', await page.getByLabel('Device code').inputValue());
  await phone.getByText('Plan').click();
  await phone.getByText('Saved', { exact: true }).waitFor();
});

test('the recovery key can be replaced, and only the new one signs in again', async () => {
  const { page } = await newBrowser(world);
  await page.getByLabel('Your name').fill('Eve');
  await button(page, 'Start').click();
  const old = await page.getByLabel('Recovery key').inputValue();
  await button(page, 'Continue').click();
  await page.getByLabel('Title of a new board').fill('Diary');
  await button(page, 'New board').click();
  await page.getByText('Saved', { exact: true }).waitFor();
  await page.getByRole('link', { name: 'Your boards' }).click();
  await button(page, 'Your devices').click();
  await page.getByText('Recovery key', { exact: true }).click();
  await page.getByLabel('Your recovery key').fill(old);
  await button(page, 'Replace').click();
  const next = await page.getByLabel('New recovery key').inputValue();
  await button(page, 'Use the new key').click();
  await sees(page, 'This is your recovery key now.');
  await confirm(page, 'Sign out');

  await signIn(page, 'Eve', old);
  await sees(page, 'That recovery key was replaced');
  await button(page, 'Start again').click();
  await signIn(page, 'Eve', next);
  await sees(page, 'Diary');
});
