// What the app says while it starts, loads and saves. Each test carries on from the one before.

import assert from 'node:assert/strict';
import { after, test } from 'node:test';

import type { Locator } from 'playwright-core';

import {
  arrive,
  button,
  goHome,
  newBrowser,
  recordTexts,
  row,
  signIn,
  withThreeRelaysDown,
} from './support/screens.js';
import { World, eventually } from './support/world.js';

const world = await World.start();
after(() => world.stop());

const ada = await arrive(world, 'Ada');
await ada.createBoard('Plan');
await ada.draw('rectangle', [350, 200], [450, 280]);
const bo = await arrive(world, 'Bo', await ada.inviteLink('Can edit'));
await bo.seesShapes(['rectangle']);
const indicated = await recordTexts(bo.page, '.pill');

test('a board says that it is loading until it is up to date', async () => {
  await goHome(bo);
  await bo.page.reload();
  await bo.sees('5 of 5 relays');
  // A device may read a closed board, as to confirm a snapshot, so the line hangs before the edit is made.
  bo.line.hang();
  await ada.draw('ellipse', [550, 200], [650, 280]);
  await ada.sees('Saved');
  await bo.page.getByText('Plan').click();
  await bo.seesShapes(['rectangle']);
  assert.ok(!(await indicated()).includes('Saved'));
  assert.equal((await indicated())[0], 'Loading…');
  bo.line.mend();
  await bo.sees('Saved');
  await bo.seesShapes(['ellipse', 'rectangle']);
});

test('the indicator does not flicker while someone types', async () => {
  await bo.page.reload();
  await bo.sees('Saved');
  await bo.notes.focus();
  await bo.page.keyboard.type('One key at a time.', { delay: 200 });
  await ada.seesNotes('One key at a time.');
  await bo.sees('Saved');
  assert.deepEqual(await indicated(), ['Loading…', 'Saved', 'Saving…', 'Saved']);
});

test('a board that is opened while cut off shows what the relays in reach hold, and says so', async () => {
  await goHome(bo);
  await bo.page.reload();
  await withThreeRelaysDown(world, async () => {
    await ada.sees('Cut off: 2 of 5 relays');
    await ada.draw('diamond', [350, 320], [450, 400]);
    await ada.sees('May be out of date');
    await bo.page.reload();
    await bo.page.getByText('Plan').click();
    await bo.seesShapes(['diamond', 'ellipse', 'rectangle']);
    await bo.sees(/Most relays are out of reach/);
    await bo.sees('May be out of date');
    assert.ok(!(await indicated()).includes('Saved'));
  });
  await bo.sees('Saved');
});

test('the app opens from its cache when the network hangs', async () => {
  await bo.page.waitForFunction(() => navigator.serviceWorker.controller);
  bo.line.hang();
  await bo.page.reload();
  await bo.seesShapes(['diamond', 'ellipse', 'rectangle']);
  await bo.sees(/No relay is in reach. You see this device’s copy/);
  assert.deepEqual(await indicated(), ['Loading…', 'May be out of date']);
  bo.line.mend();
  await bo.sees('Saved');
});

test('a reload on the recovery-key screen keeps the key, which works', async () => {
  const { page } = await newBrowser(world);
  await page.getByLabel('Your name').fill('Eve');
  await button(page, 'Start').dblclick();
  const key = await page.getByLabel('Recovery key').inputValue();
  await page.reload();
  assert.equal(await page.getByLabel('Recovery key').inputValue(), key);
  await button(page, 'Continue').click();
  await page.getByLabel('Title of a new board').fill('Diary');
  await button(page, 'New board').click();
  await page.getByText('Saved', { exact: true }).waitFor();
  await page.reload();
  await page.getByText('Saved', { exact: true }).waitFor();
  await page.close();

  const other = (await newBrowser(world)).page;
  await signIn(other, 'Eve', key.slice(0, -3));
  await other.getByText('It is incomplete or mistyped. Copy all of it again.').waitFor();
  await other.getByLabel('Device code or recovery key').fill(key);
  await button(other, 'Start').click();
  await other.getByText('Diary').waitFor();
  await other.close();
});

test('a link that is cut short or was revoked is explained in a user’s words', async () => {
  const link = await ada.inviteLink('Can view');
  await ada.click('Share');
  await button(row(ada.page, 'Can view until'), 'Revoke').click();
  await row(ada.page, 'Can view until').waitFor({ state: 'detached' });
  await ada.click('Close');
  const eve = await arrive(world, 'Eve');
  const open = (hash: string) => eve.page.evaluate((hash) => (location.hash = hash), hash);
  await open(new URL(link).hash.slice(0, -9));
  await eve.sees('It is incomplete or mistyped. Copy all of it again.');
  await open(new URL(link).hash);
  await eve.sees(/^The relays do not know this link\..* it has expired or was ended\.$/);
  await goHome(eve);
  await eve.sees(/No boards yet/);
  await eventually(async () => assert.equal(await eve.page.getByRole('alert').count(), 0));
  await eve.page.close();
});

test('the notes and the share dialog fit a phone', async () => {
  const [width, height] = [360, 640];
  await ada.page.setViewportSize({ width, height });
  await ada.page.reload();
  const assertInside = async (parts: Locator) => {
    for (const part of await parts.all()) {
      const box = await part.boundingBox();
      assert.ok(box && box.x >= 0 && box.x + box.width <= width, `${await part.textContent()} sticks out`);
      assert.ok(
        await part.evaluate((part) => part.matches('input') || part.scrollWidth <= part.clientWidth + 1),
      );
    }
  };
  await ada.click('Notes');
  await ada.seesNotes('One key at a time.');
  const notes = await ada.page.locator('.notes').boundingBox();
  assert.ok(notes && notes.width === width && notes.height > 0.8 * height);
  await assertInside(ada.page.locator('.bar > button, .pill'));

  await ada.click('Share');
  await ada.click('Create link');
  await ada.page.getByLabel('Invite link').waitFor();
  await button(row(ada.page, 'Bo'), 'Remove').click();
  await assertInside(ada.page.locator('dialog, dialog :is(button, select, input, .grow)'));
});
