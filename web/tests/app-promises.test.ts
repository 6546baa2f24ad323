// The app does what its pages say, and says what it does not do.

import assert from 'node:assert/strict';
import { after, afterEach, test } from 'node:test';

import { dropFile, newBoard, pasteNoise, press } from './support/canvas.js';
import { arrive, button, confirm, goHome, newBrowser, signIn } from './support/screens.js';
import { World } from './support/world.js';

const world = await World.start();
after(() => world.stop());
afterEach(() => world.closeProfiles());

async function start(name: string, hash = '') {
  const { page, line } = await newBrowser(world, hash);
  await page.getByLabel('Your name').fill(name);
  await button(page, 'Start').click();
  const key = await page.getByLabel('Recovery key').inputValue();
  await button(page, 'Continue').click();
  return { page, line, key };
}

test('a guest who leaves the page of a link that was made in an outage joins, under its name', async () => {
  const [ada, bo] = await Promise.all([arrive(world, 'Ada'), arrive(world, 'Bo')]);
  await ada.createBoard('Plan');
  for (const { line } of [ada, bo]) line.cut();
  await ada.click('Share');
  await ada.click('Create link');
  await ada.page.context().grantPermissions(['clipboard-read', 'clipboard-write']);
  await ada.page.getByRole('list', { name: 'Links' }).getByRole('button', { name: /Copy/ }).click();
  const link = await ada.page.evaluate(() => navigator.clipboard.readText());
  await bo.page.evaluate((hash) => void (location.hash = hash), new URL(link).hash);
  await bo.sees(/even if you leave this page/);
  await goHome(bo);
  bo.line.mend();
  await bo.sees(/Not done: Join/);
  ada.line.mend();
  await bo.sees('Plan');
  await ada.page.getByLabel('Role of Bo').waitFor();
});

test('a viewer who opens an editor’s link is told why it still cannot edit', async () => {
  const ada = await arrive(world, 'Ada');
  await ada.createBoard('Plan');
  const bo = await arrive(world, 'Bo', await ada.inviteLink('Can view'));
  await bo.page.evaluate(
    (hash) => void (location.hash = hash),
    new URL(await ada.inviteLink('Can edit')).hash,
  );
  await bo.sees(/a link cannot raise your role/);
});

test('another’s recovery key is refused at once, and a browser that has signed out is listed so', async () => {
  const [ada, bo, phone] = await Promise.all([start('Ada'), start('Bo'), newBrowser(world)]);
  await button(ada.page, 'Your devices').click();
  await ada.page.getByText('Recovery key', { exact: true }).click();
  await ada.page.getByLabel('Your recovery key').fill(bo.key);
  await button(ada.page, 'Replace').click();
  await ada.page.getByText('That recovery key is someone else’s.').waitFor();

  await button(ada.page, 'Add a device').click();
  await signIn(phone.page, 'Ada', await ada.page.getByLabel('Device code').inputValue());
  await ada.page.getByText('Chrome on').waitFor();
  await button(phone.page, 'Your devices').click();
  await confirm(phone.page, 'Sign out');
  await button(phone.page, 'Start').waitFor();
  await ada.page.getByText('(signed out)').waitFor();
});

test('a dropped copy brings its notes, once', async () => {
  const ada = await arrive(world, 'Ada');
  await ada.createBoard('Plan');
  const elements = [{ id: 'box', type: 'rectangle', x: 0, y: 0, width: 9, height: 9 }];
  const copy = JSON.stringify({ type: 'excalidraw', version: 2, elements, notes: 'Ship' });
  for (const shapes of [['rectangle'], ['rectangle', 'rectangle']]) {
    await dropFile(ada, [500, 400], 'Plan.excalidraw', copy);
    await ada.seesShapes(shapes);
    await ada.seesNotes('Ship');
  }
});

test('an image that has not loaded is not cut, and a version that has not says why', async () => {
  const [ada, bo] = await Promise.all([arrive(world, 'Ada'), arrive(world, 'Bo')]);
  await newBoard(ada, bo);
  await goHome(bo);
  await pasteNoise(ada, [750, 400], 400);
  await ada.seesShapes(['image']);
  await ada.sees('Saved');
  await ada.click('History');
  for (const name of ['One', 'Two']) {
    await ada.page.getByLabel('Name of a new version').fill(name);
    await ada.click('Save');
    await ada.sees(name);
  }
  bo.line.kbitPerS = 60;
  await bo.page.getByText('Board', { exact: true }).click();
  await bo.seesShapes(['image']);
  await bo.sees('Loading images…');
  bo.line.cut();
  await bo.page.mouse.click(300, 700);
  await press(bo, 'Control+a', 'Control+x');
  await bo.sees('An image has yet to load, so nothing was cut.');
  await bo.seesShapes(['image']);
  await bo.click('History');
  await bo.sees(/^This version will show once there is a connection/);
});

test(
  'an editor whom the command line has added has its name at once',
  { todo: 'a known issue' },
  async () => {
    const [ada, bo, admin] = await Promise.all([
      arrive(world, 'Ada'),
      arrive(world, 'Bo'),
      world.nativeUser('admin'),
    ]);
    const users: string[] = [];
    for (const person of [ada, bo]) {
      await person.createBoard('Own');
      await person.click('Share');
      users.push((await person.page.locator('li code[title]').first().getAttribute('title')) ?? '');
      await person.click('Close');
      await goHome(person);
    }
    const group = await admin.command('group', 'create', '--title', 'Plan');
    await admin.command('group', 'add', group, ...users);
    await bo.sees('Plan');
    await ada.page.getByText('Plan', { exact: true }).click();
    await ada.sees('Saved');
    await ada.click('Share');
    const row = ada.page.locator('li', { has: ada.page.getByTitle(users[1] ?? '') });
    assert.equal(await row.locator('bdi').textContent(), 'Bo');
  },
);
