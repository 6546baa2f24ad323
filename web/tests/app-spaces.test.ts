// Spaces in the app: the list, one invitation, the trash and the owner.

import assert from 'node:assert/strict';
import { after, afterEach, test } from 'node:test';

import { arrive, button, confirm, goHome, newBrowser, row, signIn } from './support/screens.js';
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
  write,
} from './support/space-pages.js';
import { World, eventually } from './support/world.js';

const world = await World.start();
afterEach(() => world.closeProfiles());
after(() => world.stop());

test('one link opens every board, and the list marks what a colleague has written, also after a reload', async () => {
  const ada = await design(world);
  const bo = await invite(world, ada, 'Bo', 'Can edit');
  await lists(bo, ['Design', 'First board', 'Plan']);
  await hasUnread(bo, ['Plan']);
  await open(bo, 'Plan');
  await bo.seesNotes('Ship it');
  await bo.sees('Saved');
  await toList(bo);
  await hasUnread(bo, []);

  const markup = '<img src=x onerror=alert(1)>';
  await bo.createBoard(markup);
  await write(bo, 'Hello');
  // Bo's visit to “Plan” came first, and has left no mark.
  await hasUnread(ada, [markup]);
  await goHome(ada);
  await ada.page.reload();
  await card(ada, 'A space with 4 boards').getByText('1 unread').waitFor();
  await ada.createBoard('Alone');
  await goHome(ada);
  await card(ada, 'Design').getByRole('link').click();
  await open(ada, markup);
  await ada.page.reload();
  await ada.seesNotes('Hello');
  await ada.page.getByLabel('Title', { exact: true }).fill('Sketch');
  await ada.page.keyboard.press('Enter');
  await ada.click('Share');
  await row(ada.page, 'Bo').waitFor();
  await toList(bo);
  await lists(bo, ['Design', 'First board', 'Plan', 'Sketch']);
});

test('a viewer opens the boards and the trash, and is offered no change', async () => {
  const ada = await design(world);
  await trash(ada, 'First board');
  const vi = await invite(world, ada, 'Vi', 'Can view');
  await vi.sees('View only');
  await lists(vi, ['Design', 'Plan']);
  assert.equal(await vi.page.locator('main button, main input').count(), 0);
  await openTrash(vi);
  await row(vi.page, 'First board').waitFor();
  assert.deepEqual(await vi.page.locator('dialog button').allTextContents(), ['✕']);
  await vi.click('Close');
  await open(vi, 'Plan');
  await vi.seesNotes('Ship it');
  await vi.sees('View only');
  assert.equal(await vi.page.getByLabel('Title', { exact: true }).isEditable(), false);
});

test('by keyboard a board goes to the trash and comes back whole, and only a confirmed purge ends it', async () => {
  const ada = await design(world);
  const bo = await invite(world, ada, 'Bo', 'Can edit');
  const { keyboard } = bo.page;
  await card(bo, 'Plan').getByRole('link').focus();
  await keyboard.press('Tab');
  await keyboard.press('Enter');
  await lists(ada, ['Design', 'First board']);
  await bo.page.reload();
  await button(bo.page, 'Trash (1)').press('Enter');
  await row(bo.page, 'Plan').waitFor();
  assert.equal(await button(bo.page, 'Purge').count(), 0);
  for (const key of ['Tab', 'Tab', 'Enter']) await keyboard.press(key);
  await bo.sees('The trash is empty.');
  await keyboard.press('Escape');
  await open(bo, 'Plan');
  await bo.seesNotes('Ship it');

  await trash(ada, 'Plan');
  await trash(ada, 'First board');
  await bo.sees('This board is in the trash.');
  await openTrash(ada);
  await button(row(ada.page, 'Plan'), 'Purge').click();
  await ada.page.keyboard.press('Escape');
  await write(bo, ' soon');
  await openTrash(ada);
  await confirm(row(ada.page, 'Plan'), 'Purge');
  await lists(ada, ['First board'], 'dialog li a');
  await bo.sees(/^This board was purged\./);
  assert.equal(await downloadedNotes(bo), 'Ship it soon');
  await bo.page.reload();
  await bo.sees('This board is not in the space');
});

test('an edit that crosses a purge can be downloaded, also after a reload', async () => {
  const ada = await design(world);
  const bo = await invite(world, ada, 'Bo', 'Can edit');
  await open(bo, 'Plan');
  await bo.seesNotes('Ship it');
  await bo.sees('Saved');
  bo.line.cut();
  await bo.type(' late');
  await bo.sees('On this device only');
  await trash(ada, 'Plan');
  await trash(ada, 'First board');
  await openTrash(ada);
  await confirm(ada.page, 'Purge all');
  await ada.sees('The trash is empty.');
  bo.line.mend();
  await bo.sees('Not saved');
  await goHome(bo);
  await bo.page.reload();
  await card(bo, 'Some of it is only on this device').getByRole('link').click();
  await card(bo, 'A purged board').waitFor();
  await open(bo, 'A purged board');
  assert.equal(await downloadedNotes(bo), 'Ship it late');
  await confirm(bo.page, 'Clear from this device');
  await lists(bo, ['Design']);
});

test('the purge of an admin who was demoted meanwhile is refused, says so, and leaves the board', async () => {
  const ada = await design(world);
  const bo = await invite(world, ada, 'Bo', 'Admin');
  await trash(ada, 'Plan');
  await openTrash(bo);
  await row(bo.page, 'Plan').waitFor();
  await ada.click('Share');
  await row(ada.page, 'Bo').waitFor();
  bo.line.cut();
  await confirm(bo.page, 'Purge');
  await bo.sees('Not done until three relays are in reach');
  assert.ok(await button(bo.page, 'Bring back').isDisabled());
  await ada.page.getByLabel('Role of Bo').selectOption('editor');
  await eventually(async () => assert.equal(await ada.page.getByLabel('Role of Bo').inputValue(), 'editor'));
  await row(ada.page, 'Still').waitFor({ state: 'hidden' });
  bo.line.mend();
  await bo.sees('Not done: Purge 1 board.');
  await bo.page.reload();
  await bo.sees('Not done: Purge 1 board.');
  await bo.click('Dismiss');
  await openTrash(bo);
  await bo.click('Bring back');
  await bo.click('Close');
  await open(bo, 'Plan');
  await bo.seesNotes('Ship it');
});

test('members see the owner, whom no admin can remove, and who brings a deleted space back', async () => {
  const ada = await design(world);
  const company = await invite(world, ada, 'Company', 'Can view');
  await trash(ada, 'First board');
  await ada.click('Share');
  await ada.page.getByText('Choose an owner').click();
  const option = ada.page.getByRole('option', { name: /^Company/ });
  await ada.page.getByLabel('New owner').selectOption(await option.getAttribute('value'));
  await confirm(ada.page, 'Make owner');
  await row(ada.page, 'Company').getByText('Owner').waitFor();
  assert.equal(await row(ada.page, 'Company').locator('button, select').count(), 0);
  assert.equal(await ada.page.getByText('Choose an owner').count(), 0);
  await ada.click('Close');
  await ada.sees('Owned by Company');
  await company.sees('Owned by you');
  await openTrash(ada);
  await row(ada.page, 'First board').waitFor();
  assert.equal(await button(ada.page, 'Purge').count(), 0);
  await ada.click('Close');

  await ada.click('Share');
  await confirm(ada.page, 'Delete space');
  await ada.sees(/^This space was deleted\./);
  await ada.page.reload();
  await open(ada, 'Plan');
  await ada.seesNotes('Ship it');
  await goHome(company);
  await company.click('Bring back');
  await ada.sees('Saved');
  await write(ada, ' again');
  await card(company, 'Design').getByRole('link').click();
  await openTrash(company);
  await confirm(company.page, 'Purge');
  await company.sees('The trash is empty.');
  await company.click('Close');
  await open(company, 'Plan');
  await company.seesNotes('Ship it again');
});

test('a space says why its last admin cannot go, that its owner leaves none, and that a browser was revoked', async () => {
  const ada = await design(world);
  const company = await invite(world, ada, 'Company', 'Can view');
  await ada.click('Share');
  await ada.page.getByText('Choose an owner').click();
  const option = ada.page.getByRole('option', { name: /^Company/ });
  await ada.page.getByLabel('New owner').selectOption(await option.getAttribute('value'));
  await confirm(ada.page, 'Make owner');
  await company.sees('Owned by you');
  await confirm(ada.page, 'Leave');
  await ada.sees(/A space needs an admin who is not its owner/);
  await company.click('Share');
  await company.click('Leave');
  await company.sees('Leave the space with no owner?');

  await ada.click('Close');
  await goHome(ada);
  await ada.click('Your devices');
  await ada.click('Add a device');
  const { page: phone } = await newBrowser(world);
  await signIn(phone, 'Ada', await ada.page.getByLabel('Device code').inputValue());
  // Until its list has loaded, a space's card leads to its first board.
  await phone.locator('article.space', { hasText: 'Design' }).getByRole('link').click();
  await phone.getByRole('heading', { name: 'Boards', exact: true }).waitFor();
  await row(ada.page, 'Unused device code').waitFor({ state: 'detached' });
  await confirm(ada.page, 'Revoke');
  await phone.getByText(/^This browser was revoked\./).waitFor();
});

test('a board that is shared alone lets in a guest and no further, and a colleague’s offline edit follows it', async () => {
  const ada = await design(world);
  const bo = await invite(world, ada, 'Bo', 'Can edit');
  await open(bo, 'Plan');
  await bo.seesNotes('Ship it');
  await bo.sees('Saved');
  await open(ada, 'Plan');
  await ada.click('Share');
  await row(ada.page, 'Bo').waitFor();
  bo.line.cut();
  await bo.type(' offline');
  await bo.sees('On this device only');
  ada.line.cut();
  await confirm(ada.page, 'Share only this board');
  await ada.sees('Not moved yet');
  ada.line.mend();
  await ada.page.getByRole('dialog', { name: 'Share this board' }).getByText('Bo', { exact: true }).waitFor();
  await ada.click('Close');
  const guest = await arrive(world, 'Guest', await ada.inviteLink('Can view'));
  await guest.seesNotes('Ship it');
  bo.line.mend();
  await guest.seesNotes('Ship it offline');
  await goHome(guest);
  await lists(guest, ['Plan']);

  await bo.page.getByRole('link', { name: 'Go to the board' }).click();
  await bo.page.getByTitle('All the boards of this space').waitFor({ state: 'hidden' });
  await bo.seesNotes('Ship it offline');
  await bo.sees('Saved');
  await write(bo, ' and on');
  await ada.seesNotes('Ship it offline and on');
  await goHome(bo);
  await lists(bo, ['Design', 'Plan']);
  await card(bo, 'Design').getByRole('link').click();
  await openTrash(bo);
  await row(bo.page, 'It has left the space').waitFor();
  assert.equal(await button(bo.page, 'Bring back').count(), 0);
});

test('a space that is made offline goes out later, and a mistyped address makes no board', async () => {
  const ada = await arrive(world, 'Ada');
  await ada.createBoard('Alone');
  await goHome(ada);
  ada.line.cut();
  await ada.page.getByLabel('Title of a new board').fill('Design');
  await ada.click('New space');
  await lists(ada, ['Design', 'First board']);
  await open(ada, 'First board');
  await ada.type('On a train');
  await ada.sees('On this device only');
  ada.line.mend();
  await ada.sees('Saved');
  const address = ada.page.url();
  await ada.page.goto(address.slice(0, -1) + (address.endsWith('0') ? '1' : '0'));
  await ada.sees('This board is not in the space');
  await ada.page.getByRole('link', { name: 'The space’s boards' }).click();
  const bo = await arrive(world, 'Bo', await ada.inviteLink('Can view'));
  await lists(bo, ['Design', 'First board']);
  await open(bo, 'First board');
  await bo.seesNotes('On a train');
});

test('a single board becomes a space, and its earlier link still leads to it', async () => {
  const ada = await arrive(world, 'Ada');
  await ada.createBoard('Alone');
  await write(ada, 'Old');
  const link = await ada.inviteLink('Can edit');
  await ada.click('Share');
  await ada.page.getByRole('link', { name: 'More boards for these members' }).click();
  await ada.createBoard('Plan');
  const bo = await arrive(world, 'Bo', link);
  await bo.seesNotes('Old');
  await toList(bo);
  await lists(bo, ['Alone', 'Plan']);
});

test('a removed member keeps its copies of the boards until it clears the space', async () => {
  const ada = await design(world);
  const bo = await invite(world, ada, 'Bo', 'Can edit');
  await open(bo, 'Plan');
  await bo.seesNotes('Ship it');
  await ada.click('Share');
  await confirm(row(ada.page, 'Bo'), 'Remove');
  await bo.sees(/^You are no longer a member of this space\./);
  await goHome(bo);
  await bo.page.reload();
  await card(bo, 'A space with').getByRole('link').click();
  await open(bo, 'Plan');
  await bo.seesNotes('Ship it');
  await goHome(bo);
  await confirm(bo.page, 'Clear');
  await lists(bo, []);
});
