// Sharing one board of a space in the app: who stays out of it, and what the screens say.

import assert from 'node:assert/strict';
import { after, afterEach, test } from 'node:test';

import type { Person } from './support/person.js';
import { arrive, confirm, row, withThreeRelaysDown } from './support/screens.js';
import { World, eventually } from './support/world.js';

const world = await World.start();
afterEach(() => world.closeProfiles());
after(() => world.stop());

/** Ada is on the board “Plan” of her space, whose address is the second. */
async function onPlan(): Promise<[Person, string]> {
  const ada = await arrive(world, 'Ada');
  await ada.page.getByLabel('Title of a new board').fill('Design');
  await ada.click('New space');
  await ada.sees('First board');
  const space = ada.page.url();
  await ada.createBoard('Plan');
  await ada.type('Ship it');
  await ada.sees('Saved');
  return [ada, space];
}

const sharing = ({ page }: Person) => page.getByRole('dialog', { name: 'Share this board' });

/** It leaves the new board's dialog open. */
async function shareOnly(ada: Person): Promise<void> {
  await ada.click('Share');
  await confirm(ada.page, 'Share only this board');
  await sharing(ada).waitFor();
}

test('someone who was removed from a shared board stays out of it, whatever role the space gives them', async () => {
  const [ada, space] = await onPlan();
  const bo = await arrive(world, 'Bo', await ada.inviteLink('Can edit'));
  await bo.sees('First board');
  await shareOnly(ada);
  await row(ada.page, 'Bo').waitFor();
  const board = ada.page.url().replace(/\/share$/, '');
  await bo.page.evaluate((hash) => (location.hash = hash), new URL(board).hash);
  await bo.seesNotes('Ship it');
  await confirm(row(ada.page, 'Bo'), 'Remove');
  await bo.sees(/^You are no longer a member of this board\./);
  await ada.click('Close');
  await ada.type(' without Bo');
  await ada.sees('Saved');

  await ada.page.goto(space);
  await ada.click('Share');
  for (const role of ['viewer', 'admin']) {
    await ada.page.getByLabel('Role of Bo').selectOption(role);
    await eventually(async () => assert.equal(await ada.page.getByLabel('Role of Bo').inputValue(), role));
    // The change is waiting until the board has followed it.
    await ada.page.locator('.waiting, [aria-label="Waiting changes"]').first().waitFor({ state: 'hidden' });
  }
  await ada.page.goto(`${board}/share`);
  await row(ada.page, 'Ada').waitFor();
  await ada.page.waitForTimeout(8000);
  assert.equal(await row(ada.page, 'Bo').count(), 0);
  await bo.seesNotes('Ship it');
});

test('the dialog says that the space’s later members get a shared board, before the move and after it', async () => {
  const [ada] = await onPlan();
  await ada.click('Share');
  await ada.sees(/whoever joins the space later gets it too/);
  await ada.click('Close');
  await shareOnly(ada);
  await ada.sees(/Whoever joins the space gets it too/);
  await ada.page.reload();
  await ada.click('Share');
  await ada.sees(/Whoever joins the space gets it too/);
});

test('a move that waits for a majority is listed, also after a reload', async () => {
  const [ada] = await onPlan();
  await withThreeRelaysDown(world, async () => {
    await ada.click('Share');
    await confirm(ada.page, 'Share only this board');
    await ada.sees('Move a board out of the space');
    await ada.page.reload();
    await ada.sees('Move a board out of the space');
    await ada.click('Share');
    await ada.sees('Not moved yet');
    await ada.click('Close');
  });
  await ada.page.getByRole('link', { name: 'Go to the board' }).waitFor({ timeout: 90_000 });
  await ada.page.getByLabel('Waiting changes').waitFor({ state: 'hidden' });
});
