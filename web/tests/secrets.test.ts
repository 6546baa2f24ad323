// The app says what is so about recovery keys, device codes and invite links.

import assert from 'node:assert/strict';
import { after, test } from 'node:test';

import type { Page } from 'playwright-core';

import { arrive, button, confirm, newBrowser, row, signIn, withThreeRelaysDown } from './support/screens.js';
import { World } from './support/world.js';

const world = await World.start();
after(() => world.stop());

const sees = (page: Page, text: string | RegExp) => page.getByText(text).first().waitFor();
const isSaved = (page: Page) => page.getByText('Saved', { exact: true }).waitFor();

/** A new user with a board that has an invite link, at the list of boards. */
async function newOwner(name: string) {
  const { page, line } = await newBrowser(world);
  await page.getByLabel('Your name').fill(name);
  await button(page, 'Start').click();
  const key = await page.getByLabel('Recovery key').inputValue();
  await button(page, 'Continue').click();
  await page.getByLabel('Title of a new board').fill(`Board of ${name}`);
  await button(page, 'New board').click();
  await isSaved(page);
  await button(page, 'Share').click();
  await button(page, 'Create link').click();
  const link = await page.getByLabel('Invite link').inputValue();
  await button(page, 'Close').click();
  await page.getByRole('link', { name: 'Your boards' }).click();
  await page.waitForFunction(() => navigator.serviceWorker.controller);
  return { page, line, key, link };
}

async function askForNextKey(page: Page, key: string): Promise<void> {
  await button(page, 'Your devices').click();
  await page.getByText('Recovery key', { exact: true }).click();
  await page.getByLabel('Your recovery key').fill(key);
  await button(page, 'Replace').click();
}

async function showNextKey(page: Page, key: string): Promise<string> {
  await askForNextKey(page, key);
  return page.getByLabel('New recovery key').inputValue();
}

test('a new recovery key that has not taken effect is not called replaced', async () => {
  const { page, key } = await newOwner('Ada');
  const next = await showNextKey(page, key);
  const other = (await newBrowser(world)).page;
  await signIn(other, 'Ada', next);
  await sees(other, 'That recovery key has not taken effect');
  await button(other, 'Start again').click();
  await signIn(other, 'Ada', key);
  await sees(other, 'Board of Ada');

  await askForNextKey(other, next);
  await sees(other, 'That recovery key has not taken effect. Use the one that you had before it.');
  assert.equal(await other.getByLabel('New recovery key').count(), 0);
  for (const one of [page, other]) await one.close();
});

test('a replacement warns of the links that it ends, and is confirmed after a reload', async () => {
  const { page, line, key } = await newOwner('Bo');
  await showNextKey(page, key);
  await sees(page, 'Replacing the key ends 1 invite link to “Board of Bo”.');
  line.cut();
  await button(page, 'Use the new key').click();
  await sees(page, /^Replace your recovery key$/);
  await page.reload();
  line.mend();
  const notice = page.getByRole('alert').filter({ hasText: 'Your recovery key has been replaced.' });
  await notice.getByText('1 invite link stopped working.').waitFor();
  await page.reload();
  await button(notice, 'OK').click();
  await notice.waitFor({ state: 'detached' });
  await page.close();
});

test('a replacement that a reload undid says that the old key still works', async () => {
  const { page, line, key } = await newOwner('Cy');
  await showNextKey(page, key);
  line.cut();
  await button(page, 'Use the new key').click();
  await sees(page, /^Replace your recovery key$/);
  // The replacement would shut this one out, and cannot be made anew without the keys.
  const other = (await newBrowser(world)).page;
  await signIn(other, 'Cy', key);
  await sees(other, 'Board of Cy');
  await page.reload();
  line.mend();
  const refusal = page.getByRole('alert').filter({ hasText: 'Not done: Replace your recovery key.' });
  assert.match(await refusal.innerText(), /Your old key still works, and the new one does not\./);
  for (const one of [page, other]) await one.close();
});

test('a device code that was cancelled is not called used', async () => {
  const { page } = await newOwner('Di');
  await button(page, 'Your devices').click();
  await button(page, 'Add a device').click();
  const code = await page.getByLabel('Device code').inputValue();
  await sees(page, 'Works until');
  await confirm(row(page, 'Unused device code'), 'Revoke');
  await page.getByText('Not revoked yet').waitFor();
  await page.getByText('Not revoked yet').waitFor({ state: 'detached' });
  const other = (await newBrowser(world)).page;
  await signIn(other, 'Di', code);
  await sees(other, 'That device code was cancelled');
  for (const one of [page, other]) await one.close();
});

test('a link that waits for its commit is not called dead, and lets its holder in once it commits', async () => {
  const ed = await arrive(world, 'Ed');
  await ed.createBoard('Plan');
  await ed.page.context().grantPermissions(['clipboard-read', 'clipboard-write']);
  await ed.click('Share');
  ed.line.cut();
  await ed.click('Create link');
  await button(row(ed.page, 'Does not work yet'), 'Copy').click();
  const link = await ed.page.evaluate(() => navigator.clipboard.readText());
  const { page } = await arrive(world, 'Flo');
  await page.evaluate((hash) => (location.hash = hash), new URL(link).hash);
  assert.match(await page.getByRole('alert').innerText(), /may not have reached them yet/);
  ed.line.mend();
  await isSaved(page);
  await page.getByRole('link', { name: 'Your boards' }).click();
  await sees(page, 'Can edit');
  assert.equal(await page.getByRole('alert').count(), 0);
  for (const one of [page, ed.page]) await one.close();
});

test('a recovery that has yet to hear from the relays does not say that there are no boards', async () => {
  const lost = await newOwner('Ivy');
  await lost.page.close();
  const { page, line } = await newBrowser(world);
  await page.waitForFunction(() => navigator.serviceWorker.controller);
  line.cut();
  await signIn(page, 'Ivy', lost.key);
  await sees(page, 'Your recovery key is opening your boards');
  assert.equal(await page.getByText('No boards yet').count(), 0);
  line.mend();
  await sees(page, 'Board of Ivy');
  await page.close();
});

test('a recovery key that has opened all it can is not asked for again', async () => {
  const [admin, lost] = [await newOwner('Gus'), await newOwner('Hal')];
  await lost.page.evaluate((hash) => (location.hash = hash), new URL(admin.link).hash);
  await isSaved(lost.page);
  for (const { line } of [admin, lost]) line.cut();

  const { page } = await newBrowser(world);
  await signIn(page, 'Hal', lost.key);
  await sees(page, 'Board of Hal');
  await sees(page, 'Board of Gus');
  await page.getByText('Your recovery key is opening your boards').waitFor({ state: 'detached' });
  await page.reload();
  await sees(page, 'Board of Gus');
  // The device answers in order, so it has said by now whether it needs the key.
  await button(page, 'Your devices').click();
  await page.getByLabel('Name of this device').waitFor();
  assert.equal(await page.getByLabel('Recovery key again').count(), 0);
});

test('a passkey and its link sign a user in once the browser’s data is gone, also at a second try', async () => {
  const { page } = await newBrowser(world);
  const site = page.url().replace('127.0.0.1', 'localhost');
  const session = await page.context().newCDPSession(page);
  await session.send('WebAuthn.enable');
  await session.send('WebAuthn.addVirtualAuthenticator', {
    options: {
      protocol: 'ctap2',
      transport: 'internal',
      hasResidentKey: true,
      hasUserVerification: true,
      isUserVerified: true,
      hasPrf: true,
    },
  });
  await page.goto(site);
  await page.getByLabel('Your name').fill('Jo');
  await button(page, 'Start').click();
  await page.getByText('Passkey', { exact: true }).click();
  await button(page, 'Add a passkey').click();
  const link = await page.getByLabel('Sign-in link').inputValue();
  await button(page, 'Continue').click();
  await page.getByLabel('Title of a new board').fill('Board of Jo');
  await button(page, 'New board').click();
  await isSaved(page);

  const signInAgain = async () => {
    await page.goto('about:blank');
    await page.goto(link);
    await page.getByLabel('Your name').fill('Jo');
    await button(page, 'Sign in with your passkey').click();
    await page.getByRole('heading', { name: 'Your boards' }).waitFor();
  };
  const clear = async () => {
    await page.goto('about:blank');
    await session.send('Storage.clearDataForOrigin', { origin: new URL(site).origin, storageTypes: 'all' });
  };
  await clear();
  await signInAgain();
  await sees(page, 'Board of Jo');

  await clear();
  await withThreeRelaysDown(world, async () => {
    await signInAgain();
    await page.goto('about:blank');
  });
  await signInAgain();
  await sees(page, 'Board of Jo');
});
