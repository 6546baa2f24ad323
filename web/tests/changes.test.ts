// Changes to members, links and titles, as the app shows them. Each test carries on from the one before.

import assert from 'node:assert/strict';
import { after, test } from 'node:test';

import { arrive, button, confirm, goHome, row, withThreeRelaysDown } from './support/screens.js';
import { World, eventually } from './support/world.js';

const world = await World.start();
after(() => world.stop());

const ada = await arrive(world, 'Ada');
const { page } = ada;
await page.context().grantPermissions(['clipboard-read', 'clipboard-write']);
await ada.createBoard('Plan');
const first = await ada.inviteLink('Can edit');
const [bo, cy] = await Promise.all([arrive(world, 'Bo', first), arrive(world, 'Cy', first)]);

const links = page.getByRole('list', { name: 'Links' }).getByRole('listitem');
const waiting = () =>
  page.getByRole('region', { name: 'Waiting changes' }).getByRole('listitem').allTextContents();
const waits = (lines: string[]) => eventually(async () => assert.deepEqual(await waiting(), lines));

async function copyLink(role: string): Promise<string> {
  await button(links.filter({ hasText: role }), 'Copy').click();
  await button(links.filter({ hasText: role }), 'Copied').waitFor();
  return page.evaluate(() => navigator.clipboard.readText());
}

test('a double click passes no confirmation and makes nothing twice', async () => {
  await button(page, 'Share').dblclick();
  await button(row(page, 'Bo'), 'Remove').dblclick();
  await button(page, 'Really remove?').waitFor();
  await button(page, 'Delete board').dblclick({ delay: 300 });
  await button(page, 'Delete for everyone?').waitFor();
  await page.getByLabel('Role for the link').selectOption({ label: 'Admin' });
  await button(page, 'Create link').dblclick();
  await page.getByLabel('Invite link').waitFor();
  await page.getByLabel('Role of Cy').selectOption({ label: 'Admin' });
  // This change follows any that the double clicks asked for.
  await cy.click('Share');
  await button(cy.page, 'Delete board').waitFor();
  await cy.click('Close');
  assert.equal(await links.filter({ hasText: 'Admin' }).count(), 1);
  await button(row(page, 'Bo'), 'Remove').waitFor();
  await ada.click('Close');

  await goHome(bo);
  await bo.page.getByLabel('Title of a new board').fill('Once');
  await button(bo.page, 'New board').dblclick();
  await bo.sees('Saved');
  await goHome(bo);
  assert.deepEqual(await bo.page.locator('.boards strong').allTextContents(), ['Once', 'Plan']);
  await bo.page.getByText('Plan').click();
});

test('with three relays down, changes show as waiting, also after a reload, and a link can be copied', async () => {
  let link = '';
  await withThreeRelaysDown(world, async () => {
    await ada.sees('Cut off: 2 of 5 relays');
    await page.getByLabel('Title').fill('Later');
    await page.keyboard.press('Enter');
    await ada.click('Share');
    await page.getByLabel('Role of Bo').selectOption({ label: 'Can view' });
    await button(links.filter({ hasText: 'Admin' }), 'Revoke').click();
    await page.getByLabel('Role for the link').selectOption({ label: 'Can view' });
    await ada.click('Create link');
    const lines = [
      'Rename the board to “Later”',
      'Change Bo to “Can view”',
      'Revoke a link',
      'Create a “Can view” link',
    ];
    await waits(lines);

    await page.reload();
    await waits(lines);
    await ada.click('Share');
    for (const text of ['Still “Can edit”', 'Not revoked yet', 'Does not work yet']) await ada.sees(text);
    link = await copyLink('Can view');
    assert.equal(await bo.page.getByLabel('Title').inputValue(), 'Plan');
  });
  await waits([]);
  await bo.sees('View only');
  await eventually(async () => assert.equal(await bo.page.getByLabel('Title').inputValue(), 'Later'));
  await eventually(async () => assert.equal(await links.count(), 2));
  assert.equal(await copyLink('Can view'), link);
  assert.equal(await copyLink('Can edit'), first);
  const di = await arrive(world, 'Di', link);
  await di.sees('View only');
  await di.page.close();
});

test('a removal waits in plain sight, and then both admins hear which links it ended', async () => {
  await cy.inviteLink('Can view');
  await eventually(async () => assert.equal(await links.count(), 3));
  await ada.sees('Made on another device');
  await ada.click('Create link');
  await page.getByLabel('Invite link').waitFor();
  await withThreeRelaysDown(world, async () => {
    await confirm(row(page, 'Bo'), 'Remove');
    await ada.sees('Not removed yet');
    await ada.click('Close');
    await waits(['Remove Bo']);
    await ada.click('Share');
  });
  await ada.sees('4 invite links stopped working.');
  assert.equal(await links.count(), 0);
  assert.equal(await page.getByLabel('Invite link').count(), 0);
  await ada.click('OK');
  await button(page, 'OK').waitFor({ state: 'detached' });
  await cy.click('Share');
  await cy.sees('1 invite link stopped working.');
});

test('a change that is refused after a reload is explained until it is dismissed', async () => {
  ada.line.cut();
  await page.getByLabel('Role of Cy').selectOption({ label: 'Can view' });
  await waits(['Change Cy to “Can view”']);
  await cy.page.getByLabel('Role of Ada').selectOption({ label: 'Can edit' });
  await cy.page.getByText(/^Still/).waitFor();
  await cy.page.getByText(/^Still/).waitFor({ state: 'detached' });
  await page.reload();
  ada.line.mend();
  const refusal = page.getByRole('alert').filter({ hasText: 'Not done: Change Cy to “Can view”.' });
  await refusal.waitFor();
  await page.reload();
  assert.match((await refusal.textContent()) ?? '', /would have undone that|Your role on this board/);
  await ada.click('Dismiss');
  await refusal.waitFor({ state: 'detached' });

  await confirm(cy.page, 'Leave');
  await cy.page.getByText(/A board needs an admin/).waitFor();
  await cy.click('Dismiss');
});

test('a deletion waits in plain sight, and former boards can be cleared for good', async () => {
  await withThreeRelaysDown(world, async () => {
    await confirm(cy.page, 'Delete board');
    await cy.click('Close');
    await goHome(cy);
    await cy.page.reload();
    await cy.sees('Not deleted yet');
    await cy.sees('Delete the board (Later)');
  });
  await cy.sees('Deleted');
  await confirm(cy.page, 'Clear');
  await ada.sees(/This board was deleted/);
  await confirm(page, 'Clear from this device');
  for (const person of [ada, cy]) {
    await person.sees(/No boards yet/);
    await person.page.reload();
    await person.sees('5 of 5 relays');
    await person.sees(/No boards yet/);
  }
});
