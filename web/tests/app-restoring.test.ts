// What a restore in the app does to the work of others.

import assert from 'node:assert/strict';
import { after, test } from 'node:test';

import {
  agree,
  arrive,
  drag,
  middleOf,
  openText,
  pasteNoise,
  press,
  program,
  wordsOn,
  write,
} from './support/canvas.js';
import type { Person } from './support/person.js';
import { hasRestored, restore, withVersionOf } from './support/restoring.js';
import { goHome } from './support/screens.js';
import { World, becomes, eventually } from './support/world.js';

const world = await World.start();
after(() => world.stop());

/** On a slow line. The first thing that a restore saves is its bid for a turn, and the second is the version. */
async function isKeepingBoard(person: Person): Promise<void> {
  const saving = /^(Saving…|On this device only)$/;
  for (const state of [saving, 'Saved', saving]) await person.sees(state);
}

const loadsImage = (person: Person) =>
  eventually(async () => assert.equal(Object.keys((await person.scene()).files).length, 1));

test('a restore keeps what others write while the board is being kept as a version', async () => {
  const { ada, bo } = await withVersionOf(world, (ada) => ada.type('1'));
  await ada.type('2');
  await bo.seesNotes('12');
  bo.line.hang();
  await bo.draw('ellipse', [400, 200], [550, 300]);
  await bo.type('3');
  ada.line.delayMs = 700;
  await restore(ada);
  await isKeepingBoard(ada);
  bo.line.mend();
  await ada.seesNotes('123');
  await hasRestored(ada);
  ada.line.delayMs = 0;
  const { notes, shapes } = await agree([ada, bo]);
  assert.deepEqual([notes, shapes.map(({ type }) => type)], ['13', ['ellipse']]);
});

test('a guest reads no words that were deleted, whatever was done to their text offline during a restore', async () => {
  for (const offline of ['deletion', 'move']) {
    const { ada, bo, link } = await withVersionOf(world, (ada) => ada.type('1'));
    const cy = await arrive(world, 'Cy', link);
    await write(ada, [500, 300], 'Pay SECRET');
    const [text] = (await agree([ada, bo, cy])).shapes;
    assert.ok(text, 'there is no text');
    const absent = offline === 'deletion' ? bo : cy;
    absent.line.cut();
    await openText(bo, await middleOf(bo, text));
    await press(bo, ...Array<string>(7).fill('Backspace'), 'Escape');
    if (offline === 'move') {
      assert.deepEqual(wordsOn(await agree([ada, bo])), ['Pay']);
      const [x, y] = await middleOf(cy, text);
      await drag(cy, [x, y], [x - 100, y]);
    }
    await absent.type('2');
    await absent.sees('On this device only');
    await goHome(bo);
    await restore(ada);
    await hasRestored(ada);
    await ada.sees('Saved');
    absent.line.mend();
    await ada.seesNotes('12');
    await ada.type('3');
    await cy.seesNotes('123');
    await cy.type('4');
    const guest = await arrive(world, 'Guest', await ada.inviteLink('Can view'));
    await guest.seesNotes('1234');
    assert.doesNotMatch(wordsOn(await agree([ada, guest])).join(), /SECRET/, `after an offline ${offline}`);
  }
});

test('a stroke that is being drawn during a restore stays whole, and is one step of Undo', async () => {
  const { ada, bo } = await withVersionOf(world, (ada) => ada.type('1'));
  const { mouse } = bo.page;
  await bo.pickTool('freedraw');
  await mouse.move(400, 200);
  await mouse.down();
  await mouse.move(450, 250, { steps: 10 });
  await ada.seesShapes(['freedraw']);
  await ada.type('2');
  await bo.seesNotes('12');
  await restore(ada);
  await bo.seesNotes('1');
  await mouse.move(700, 300, { steps: 20 });
  await mouse.up();
  const { shapes } = await agree([ada, bo]);
  assert.deepEqual(
    shapes.map(({ type, width, height }) => [type, width, height]),
    [['freedraw', 300, 100]],
  );
  await bo.click('Undo');
  await ada.seesShapes([]);
});

test('an image that is moved offline during a restore is whole in a version, which no later guest sees', async () => {
  for (const closes of [false, true]) {
    const { ada, bo, link } = await withVersionOf(world, (ada) => ada.type('1'));
    await pasteNoise(ada, [750, 400], 100);
    await loadsImage(bo);
    const [image] = (await agree([ada, bo])).shapes;
    assert.ok(image, 'there is no image');
    bo.line.cut();
    const [x, y] = await middleOf(bo, image);
    await drag(bo, [x, y], [x - 100, y]);
    await bo.sees('On this device only');
    if (closes) await goHome(bo);
    await restore(ada);
    await ada.seesShapes([]);
    await ada.sees('Saved');
    const { page: guest } = await program(world, link);
    await becomes(guest, () => provider.doc.getMap('images').size, 0);
    if (closes) await goHome(ada);
    bo.line.mend();
    if (closes) {
      await guest.waitForFunction(() => provider.doc.getArray('changes').length > 0);
      await ada.page.getByText('Board', { exact: true }).click();
    }
    await ada.click('History');
    await ada.page.getByText('Changed during a restore').click();
    await becomes(guest, () => provider.doc.getArray('changes').length, 0);
    assert.deepEqual(await guest.evaluate(() => provider.board.versions()), []);
    await ada.click('Restore');
    await hasRestored(ada);
    assert.equal((await ada.scene()).shapes[0]?.x, image.x - 100);
    await loadsImage(await arrive(world, 'Cy', link));
  }
});

test('a restore brings back a shape whose deleter reopens the board meanwhile', async () => {
  const { ada, bo } = await withVersionOf(world, (ada) => ada.draw('ellipse', [400, 200], [550, 300]));
  await bo.seesShapes(['ellipse']);
  await bo.page.mouse.click(900, 700);
  await press(bo, 'Control+a', 'Delete');
  await ada.seesShapes([]);
  await bo.sees('Saved');
  await goHome(bo);
  ada.line.delayMs = 700;
  await restore(ada);
  await isKeepingBoard(ada);
  await bo.page.getByText('Board', { exact: true }).click();
  await hasRestored(ada);
  ada.line.delayMs = 0;
  assert.equal((await agree([ada, bo])).shapes.length, 1);
});

test('a restored image outlasts the late clean-up of its deleter', async () => {
  const { ada, bo, link } = await withVersionOf(world, async (ada) => {
    await pasteNoise(ada, [750, 400], 100);
    await ada.seesShapes(['image']);
    await loadsImage(ada);
  });
  await loadsImage(bo);
  // He hears that his deletion is saved, and what he sends next stays on the line.
  bo.line.delayMs = 700;
  await bo.page.mouse.click(900, 700);
  await press(bo, 'Control+a', 'Delete');
  await ada.seesShapes([]);
  bo.line.hang('sent');
  await restore(ada);
  await hasRestored(ada);
  await ada.sees('Saved');
  await bo.seesShapes(['image']);
  bo.line.delayMs = 0;
  bo.line.mend();
  await bo.type('back');
  await ada.seesNotes('back');
  await loadsImage(await arrive(world, 'Cy', link));
});

test('a restore keeps the name of a member who joined later', async () => {
  const { ada, link } = await withVersionOf(world, (ada) => ada.type('1'));
  const cy = await arrive(world, 'Cy', link);
  await cy.seesNotes('1');
  await cy.type('2');
  await ada.seesNotes('12');
  await cy.page.close({ runBeforeUnload: true });
  await eventually(async () => assert.ok(!(await ada.scene()).cursors.includes('Cy'), 'Cy is still there'));
  await restore(ada);
  await hasRestored(ada);
  await ada.sees('Saved');
  await ada.page.reload();
  await ada.click('Share');
  await ada.page.getByLabel('Role of Bo').waitFor();
  assert.equal(await ada.page.getByLabel('Role of Cy').count(), 1);
});

test('a preview gets an image that comes late', async () => {
  const { ada, bo } = await withVersionOf(world, async (ada, bo) => {
    await goHome(bo);
    await pasteNoise(ada, [750, 400], 400);
    await ada.seesShapes(['image']);
    await loadsImage(ada);
  });
  await ada.page.close();
  bo.line.kbitPerS = 100;
  await bo.page.getByText('Board', { exact: true }).click();
  await bo.seesShapes(['image']);
  await bo.click('History');
  const picture = bo.page.getByAltText('The whiteboard in this version');
  const grey = await picture.getAttribute('src');
  bo.line.kbitPerS = Infinity;
  await eventually(async () => assert.notEqual(await picture.getAttribute('src'), grey));
});

test('Undo takes back one’s own restore, with an image that no guest could read meanwhile', async () => {
  const { ada, bo, link } = await withVersionOf(world, (ada) => ada.draw('ellipse', [400, 200], [550, 300]));
  await pasteNoise(ada, [750, 400], 100);
  await loadsImage(bo);
  const witness = await program(world, link);
  const attachments = () => [...provider.doc.getMap('images').keys()];
  const [attachment = ''] = await witness.page.evaluate(attachments);
  await restore(ada);
  await hasRestored(ada);
  await bo.seesShapes(['ellipse']);
  await becomes(witness.page, attachments, []);
  await ada.sees('Saved');
  const { page: guest } = await program(world, link);
  await assert.rejects(
    guest.evaluate((id) => provider.board.attachment(id), attachment),
    /has been removed/,
  );
  await ada.click('Undo');
  await bo.seesShapes(['ellipse', 'image']);
  await loadsImage(await arrive(world, 'Cy', link));
});
