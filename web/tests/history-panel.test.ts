// The app's version history.

import assert from 'node:assert/strict';
import { after, test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';

import { agree, arrive, fill, newBoard, pasteNoise, press, wordsOn, write } from './support/canvas.js';
import type { Person } from './support/person.js';
import { goHome } from './support/screens.js';
import { World, eventually } from './support/world.js';

const world = await World.start();
after(() => world.stop());

test('a board that one erases is previewed and restored by another, with its words once and its image', async () => {
  const [ada, bo] = [await arrive(world, 'Ada'), await arrive(world, 'Bo')];
  const link = await newBoard(ada, bo);
  await ada.draw('rectangle', [400, 200], [550, 300]);
  await fill(ada, '#a5d8ff');
  await write(ada, [475, 250], 'Launch');
  await pasteNoise(ada, [750, 400], 100);
  await ada.type('Ship in May');
  await bo.seesShapes(['image', 'rectangle', 'text']);
  await ada.click('History');
  await ada.sees('There are no versions since you joined.');
  await ada.page.getByLabel('Name of a new version').fill('First draft');
  await ada.click('Save');
  await ada.sees('First draft');
  await ada.click('Close');

  await bo.page.mouse.click(900, 700);
  await press(bo, 'Control+a', 'Delete');
  await bo.type(', or never');
  await ada.seesShapes([]);
  await ada.seesNotes('Ship in May, or never');
  await bo.sees('Saved');
  await ada.click('History');
  await ada.page.getByAltText('The whiteboard in this version').waitFor();
  assert.equal(await ada.page.getByLabel('The notes in this version').textContent(), 'Ship in May');
  await ada.click('Restore');
  await bo.seesShapes(['image', 'rectangle', 'text']);
  await bo.seesNotes('Ship in May');
  assert.deepEqual(wordsOn(await agree([ada, bo])), ['Launch']);

  const cy = await arrive(world, 'Cy', link);
  await eventually(async () => assert.equal(Object.keys((await cy.scene()).files).length, 1));
  await ada.click('History');
  await ada.sees('The whiteboard was empty.');
  await ada.page.setViewportSize({ width: 390, height: 760 });
  await ada.click('Close');
});

/** The notes are "1" in version One, "12" in Two, and "123" now. Both have the panel open, and Ada is the admin. */
async function withTwoVersions(): Promise<[Person, Person]> {
  await world.closeProfiles();
  const [ada, bo] = [await arrive(world, 'Ada'), await arrive(world, 'Bo')];
  await newBoard(ada, bo);
  for (const [index, name] of ['One', 'Two'].entries()) {
    await ada.type(String(index + 1));
    await ada.click('History');
    await save(ada, name);
    await ada.click('Close');
  }
  await ada.type('3');
  await agree([ada, bo]);
  for (const person of [ada, bo]) {
    await person.click('History');
    await previews(person, '12');
  }
  return [ada, bo];
}

async function save(person: Person, name: string): Promise<void> {
  await person.page.getByLabel('Name of a new version').fill(name);
  await person.click('Save');
  await person.sees(name);
}

const previews = ({ page }: Person, notes: string) =>
  eventually(async () =>
    assert.equal(await page.getByLabel('The notes in this version').textContent(), notes),
  );

const lists = ({ page }: Person, names: string[]) =>
  eventually(async () =>
    assert.deepEqual(await page.locator('.versions button > bdi').allTextContents(), names),
  );

async function deleteShown(admin: Person): Promise<void> {
  await admin.click('Delete version');
  await admin.click('Delete for everyone?');
}

/** Any change of the board's title or members has an open panel read its list again. */
async function rename(person: Person): Promise<void> {
  await person.click('Close');
  await person.page.getByLabel('Title', { exact: true }).fill('Renamed');
  await press(person, 'Enter');
}

test('no other version takes the place of a chosen one that is deleted', async () => {
  const [ada, bo] = await withTwoVersions();
  await deleteShown(ada);
  await previews(ada, '1');
  await rename(ada);
  await lists(bo, ['One']);
  assert.equal(await bo.page.getByRole('button', { name: 'Restore' }).count(), 0);
  await bo.sees('This version has been deleted.');
});

test('nor does a newer one take the place of the version that is shown', async () => {
  const [ada, bo] = await withTwoVersions();
  await save(ada, 'Three');
  await lists(bo, ['Three', 'Two', 'One']);
  assert.equal(await bo.page.locator('.versions [aria-pressed=true] > bdi').textContent(), 'Two');
  await bo.click('Restore');
  await ada.seesNotes('12');
});

test('a restore of a deleted version says so, and saves none', async () => {
  const [ada, bo] = await withTwoVersions();
  // The button goes when the panel next reads its list, so its handler stands for a click just before that.
  const click = await bo.page.getByRole('button', { name: 'Restore' }).evaluateHandle((button) => {
    const props = Object.entries(button).find(([key]) => key.startsWith('__reactProps'));
    return (props?.[1] as { onClick: () => void }).onClick;
  });
  await deleteShown(ada);
  await lists(bo, ['One']);
  await click.evaluate((click) => click());
  const problem = await bo.page.getByRole('alert').textContent();
  await bo.page.getByText('Two', { exact: true }).waitFor({ state: 'detached' });
  assert.equal(await bo.page.getByText('Before restoring').count(), 0);
  assert.equal(problem, 'That version has been deleted.');
});

for (const closes of [true, false]) {
  test(`a restore that an outage holds up erases no later work, with the panel ${closes ? 'closed' : 'open'}`, async () => {
    const [ada, bo] = await withTwoVersions();
    await ada.click('Close');
    // The line goes once Ada can see what Bo has kept, and before he hears that it is saved.
    bo.line.delayMs = 700;
    await bo.click('Restore');
    await eventually(async () => {
      await ada.click('History');
      await ada.sees('Two');
      const kept = await ada.page.getByText('Before restoring').count();
      if (kept) bo.line.cut();
      await ada.click('Close');
      assert.ok(kept, 'nothing is kept yet');
    });
    await bo.sees('Saving and restoring versions need a connection.');
    await bo.sees('Restoring…');
    if (closes) {
      await bo.click('Close');
      await bo.sees('Restoring a version…');
    }
    await ada.type('4');
    await ada.sees('Saved');
    bo.line.delayMs = 0;
    bo.line.mend();
    await sleep(5000);
    assert.match((await agree([ada, bo])).notes, /^1234/);
    await bo.sees('The connection was lost, so nothing was restored.');
    if (!closes) return;
    await goHome(bo);
    await bo.sees('The version of “Board” was not restored.');
    await bo.click('Dismiss');
    assert.equal(await bo.page.getByRole('alert').count(), 0);
  });
}

for (const waits of [true, false]) {
  test(`a user who leaves the board during a restore hears that it was ${waits ? 'done' : 'given up'}`, async () => {
    const [ada, bo] = await withTwoVersions();
    bo.line.delayMs = 700;
    await bo.click('Restore');
    await bo.click('Close');
    await bo.page.getByLabel('Your boards').click();
    if (!waits) await bo.click('Leave anyway');
    await bo.sees(`The version of “Board” ${waits ? 'has been' : 'was not'} restored.`);
    if (!waits) await bo.sees('The board was closed before that was done.');
    await ada.seesNotes(waits ? '12' : '123');
  });
}

test('the panel closes for good when its user becomes a viewer', async () => {
  const [ada, bo] = await withTwoVersions();
  await ada.click('Close');
  await ada.click('Share');
  await ada.page.getByLabel('Role of Bo').selectOption({ label: 'Can view' });
  await bo.sees('View only');
  await ada.page.getByLabel('Role of Bo').selectOption({ label: 'Can edit' });
  await bo.sees('History');
  assert.equal(await bo.page.locator('dialog').count(), 0);
});
