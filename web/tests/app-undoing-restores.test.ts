// Undo and Redo of a restore in the app, and what others are told of a restore.

import assert from 'node:assert/strict';
import { after, test } from 'node:test';

import { agree, drag, fill, press } from './support/canvas.js';
import type { Person } from './support/person.js';
import { hasRestored, restore, withVersionOf } from './support/restoring.js';
import { World, eventually } from './support/world.js';

const world = await World.start();
after(() => world.stop());

const withDraft = () => withVersionOf(world, (ada) => ada.type('draft'));

async function restoreWholly(person: Person): Promise<void> {
  await restore(person);
  await hasRestored(person);
}

/** The changes to a shape that is off the board have gone into a version. */
async function haveMoved(people: [Person, Person]): Promise<void> {
  await people[0].click('History');
  await people[0].sees('Changed during a restore');
  await people[0].click('Close');
  // They are taken out once that version is saved, and this edit follows.
  for (const person of people) await person.type('.');
  await agree(people);
}

test('what a colleague did to a shape outlasts Redo and Undo of the restore that takes it off', async () => {
  const { ada, bo } = await withDraft();
  await bo.draw('ellipse', [400, 200], [550, 300]);
  await agree([ada, bo]);
  await restoreWholly(ada);
  await bo.seesShapes([]);
  await ada.click('Undo');
  await bo.seesShapes(['ellipse']);
  await drag(bo, [475, 200], [575, 260]);
  await fill(bo, '#ffc9c9');
  const { shapes } = await agree([ada, bo]);
  assert.equal(shapes[0]?.backgroundColor, '#ffc9c9');
  await ada.click('Redo');
  await bo.seesShapes([]);
  await haveMoved([ada, bo]);
  await ada.click('Undo');
  assert.deepEqual((await agree([ada, bo])).shapes, shapes);

  await bo.click('Undo');
  assert.equal((await agree([ada, bo])).shapes[0]?.backgroundColor, 'transparent');
});

for (const hearsOfIt of ['afterwards', 'while drawing'])
  test(`Undo of a restore leaves the whole stroke of a colleague who hears of it ${hearsOfIt}`, async () => {
    const { ada, bo } = await withDraft();
    const { mouse } = bo.page;
    await bo.pickTool('freedraw');
    await mouse.move(400, 200);
    await mouse.down();
    await mouse.move(450, 250, { steps: 15 });
    await eventually(async () => assert.equal((await ada.scene()).shapes[0]?.width, 50));
    bo.line.cut();
    await restoreWholly(ada);
    await ada.seesShapes([]);
    await mouse.move(700, 300, { steps: 35 });
    if (hearsOfIt === 'afterwards') await mouse.up();
    bo.line.mend();
    if (hearsOfIt === 'afterwards') await haveMoved([ada, bo]);
    else await ada.seesShapes(['freedraw']);
    await ada.click('Undo');
    await eventually(async () => assert.equal((await ada.scene()).shapes[0]?.width, 300));
    await mouse.up();
    assert.deepEqual(
      (await agree([ada, bo])).shapes.map(({ width }) => width),
      [300],
    );
  });

test('Ctrl+Z after a restore takes that back, and no word, wherever the focus is', async () => {
  const { ada, bo } = await withDraft();
  await ada.type(' and more');
  await bo.seesNotes('draft and more');
  await restoreWholly(ada);
  await bo.seesNotes('draft');
  await press(ada, 'Control+z', 'Control+z', 'Control+z');
  assert.equal((await agree([ada, bo])).notes, 'draft and more');
  await press(ada, 'Control+Shift+z');
  await bo.seesNotes('draft');

  await ada.click('History');
  await ada.page.getByLabel('Name of a new version').focus();
  await press(ada, 'Control+z', 'Control+z');
  assert.equal((await agree([ada, bo])).notes, 'draft');
  await ada.page.getByRole('button', { name: 'Close' }).focus();
  await press(ada, 'Control+z', 'Control+z');
  assert.equal((await agree([ada, bo])).notes, 'draft and more');
});

test('a restore is one step for the shapes and the notes, also if those were never open', async () => {
  const { ada, bo } = await withDraft();
  await bo.draw('ellipse', [400, 200], [550, 300]);
  await bo.type(' and more');
  const before = await agree([ada, bo]);
  await ada.page.setViewportSize({ width: 990, height: 800 });
  await ada.page.reload();
  await ada.sees('Saved');
  await restoreWholly(ada);
  await bo.seesNotes('draft');
  await ada.click('Undo');
  await ada.click('Notes');
  assert.deepEqual(await agree([ada, bo]), before);

  await ada.notes.focus();
  await press(ada, 'Control+y');
  assert.deepEqual(await agree([ada, bo]), { shapes: [], notes: 'draft' });
});

test('a user is told where its work is after a restore by someone else, which ends the word of its own', async () => {
  const { ada, bo } = await withDraft();
  await bo.type(' and more');
  await agree([ada, bo]);
  await restoreWholly(ada);
  const told = /^Someone else has restored a version\. What was there before is in History/;
  await bo.sees(told);
  await restoreWholly(bo);
  await ada.sees(told);
  assert.equal(await ada.page.getByText('has been restored').count(), 0);
  assert.equal(await bo.page.getByText(told).count(), 0);
});

/** Ada's restore has brought back a rectangle and left the notes alone, and Bo has changed that since. */
async function withChangedRestoredShape() {
  const { ada, bo } = await withVersionOf(world, (ada) => ada.draw('rectangle', [400, 200], [550, 300]));
  await ada.page.mouse.click(800, 600);
  await press(ada, 'Control+a', 'Delete');
  await ada.seesShapes([]);
  await agree([ada, bo]);
  await restoreWholly(ada);
  await bo.seesShapes(['rectangle']);
  await drag(bo, [475, 200], [575, 260]);
  await fill(bo, '#ffc9c9');
  return { ada, bo };
}

test('Ctrl+Z in the notes leaves a restore of only shapes that the user has drawn after', async () => {
  const { ada, bo } = await withChangedRestoredShape();
  await ada.draw('diamond', [400, 450], [500, 550]);
  const { shapes } = await agree([ada, bo]);
  await ada.notes.focus();
  await press(ada, 'Control+z');
  await ada.type('word');
  assert.deepEqual(await agree([ada, bo]), { shapes, notes: 'word' });
});

test('typing in the notes leaves the Redo of a restore’s shapes, with a colleague’s changes', async () => {
  const { ada, bo } = await withChangedRestoredShape();
  const { shapes } = await agree([ada, bo]);
  await ada.notes.focus();
  await press(ada, 'Control+z');
  await bo.seesShapes([]);
  await ada.type('word');
  await ada.click('Redo');
  assert.deepEqual(await agree([ada, bo]), { shapes, notes: 'word' });
});

const todo = 'a known issue';
test('Undo of a restore leaves out a change that its author has undone meanwhile', { todo }, async () => {
  const { ada, bo } = await withDraft();
  await bo.draw('ellipse', [400, 200], [550, 300]);
  await agree([ada, bo]);
  bo.line.cut();
  await restoreWholly(ada);
  await drag(bo, [475, 200], [575, 260]);
  await fill(bo, '#ffc9c9');
  bo.line.mend();
  await haveMoved([ada, bo]);
  await bo.click('Undo');
  await ada.click('Undo');
  assert.equal((await agree([ada, bo])).shapes[0]?.backgroundColor, 'transparent');
});
