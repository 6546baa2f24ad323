// One afternoon on one board. Each test carries on from the one before.

import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import { after, test } from 'node:test';

import { buildHarness, newUser } from './support/harness.js';
import { Person } from './support/person.js';
import { World, eventually } from './support/world.js';

const TITLE = '<img src=x onerror=alert(1)>';
const MARKUP_NAME = '<b>Cy</b>';

const world = await World.start();
after(() => world.stop());

const ada = await Person.arrive(world, 'Ada');
await ada.createBoard(TITLE);
const bo = await Person.arrive(world, 'Bo', await ada.inviteLink('Can edit'));
let cy: Person;

test('two users draw and type, and see each other’s cursors', async () => {
  await Promise.all([
    ada.draw('rectangle', [350, 200], [450, 280]),
    bo.draw('ellipse', [550, 200], [650, 280]),
  ]);
  await ada.type('Ada was here. ');
  await bo.seesNotes('Ada was here. ');
  await bo.type('So was Bo.');
  for (const person of [ada, bo]) {
    await person.seesShapes(['ellipse', 'rectangle']);
    await person.seesNotes('Ada was here. So was Bo.');
    await person.sees('Saved');
  }
  await ada.page.locator('.caret', { hasText: 'Bo' }).waitFor();
  await eventually(async () => assert.deepEqual((await bo.scene()).cursors, ['Ada']));
});

test('an undo takes back one’s own shape and nobody else’s', async () => {
  await ada.draw('diamond', [350, 320], [450, 400]);
  await bo.seesShapes(['diamond', 'ellipse', 'rectangle']);
  await bo.draw('line', [550, 320], [650, 400]);
  await ada.seesShapes(['diamond', 'ellipse', 'line', 'rectangle']);
  for (const person of [ada, bo]) await person.click('Undo');
  for (const person of [ada, bo]) await person.seesShapes(['ellipse', 'rectangle']);
});

test('a third joins by link and sees everything, images included, with names and titles as text', async () => {
  await ada.pasteImage([800, 250], await ada.page.locator('.logo').screenshot(), 'image/png');
  await bo.seesShapes(['ellipse', 'image', 'rectangle']);
  cy = await Person.arrive(world, MARKUP_NAME, await ada.inviteLink('Can view'));
  await cy.seesShapes(['ellipse', 'image', 'rectangle']);
  await cy.seesNotes('Ada was here. So was Bo.');
  const images = async (person: Person) =>
    Object.values((await person.scene()).files).map(({ dataURL }) => dataURL);
  assert.equal((await images(ada)).length, 1);
  await eventually(async () => assert.deepEqual(await images(cy), await images(ada)));
  await cy.sees('View only');
  assert.equal(await cy.notes.getAttribute('contenteditable'), 'false');
  assert.ok(!cy.page.url().includes('join'));

  await cy.page.getByRole('link', { name: 'Your boards' }).click();
  await cy.sees(TITLE);
  await cy.page.goBack();
  await ada.click('Share');
  await ada.sees(MARKUP_NAME);
  await ada.page.getByLabel(`Role of ${MARKUP_NAME}`).selectOption({ label: 'Can edit' });
  await ada.click('Close');
  await cy.sees('Saved');
});

test('edits made offline survive a reload that is offline too, and arrive later', async () => {
  await bo.page.waitForFunction(() => navigator.serviceWorker.controller);
  bo.line.cut();
  await bo.sees('Offline');
  await bo.draw('diamond', [350, 450], [450, 520]);
  await bo.type(' Offline.');
  await bo.sees('On this device only');
  await bo.page.reload();
  await bo.seesShapes(['diamond', 'ellipse', 'image', 'rectangle']);
  await bo.seesNotes('Ada was here. So was Bo. Offline.');
  await bo.sees('On this device only');
  await ada.seesShapes(['ellipse', 'image', 'rectangle']);

  bo.line.mend();
  await bo.sees('Saved');
  await ada.seesShapes(['diamond', 'ellipse', 'image', 'rectangle']);
  await ada.seesNotes('Ada was here. So was Bo. Offline.');
});

test('a removed user gets nothing more, adds nothing, and can download what was refused', async () => {
  cy.line.cut();
  await cy.draw('arrow', [550, 450], [650, 520]);
  await cy.type(' Refused.');
  await cy.sees('On this device only');
  await ada.click('Share');
  const row = ada.page.getByRole('listitem').filter({ hasText: MARKUP_NAME });
  await row.getByRole('button', { name: 'Remove' }).click();
  await ada.click('Really remove?');
  await row.waitFor({ state: 'detached' });
  await ada.click('Close');
  await ada.type(' Secret.');
  await ada.sees('Saved');

  cy.line.mend();
  await cy.sees(/no longer a member/);
  await cy.sees('Not saved');
  await cy.page.reload();
  await cy.sees('Not saved');
  await cy.sees(/Members may have some of them/);
  const [download] = await Promise.all([cy.page.waitForEvent('download'), cy.click('Download my copy')]);
  const copy = JSON.parse(readFileSync(await download.path(), 'utf8')) as {
    elements: { type: string }[];
    notes: string;
  };
  assert.deepEqual(copy.elements.map(({ type }) => type).sort(), [
    'arrow',
    'diamond',
    'ellipse',
    'image',
    'rectangle',
  ]);
  assert.equal(copy.notes, 'Ada was here. So was Bo. Offline. Refused.');
  await bo.seesNotes('Ada was here. So was Bo. Offline. Secret.');
  await bo.seesShapes(['diamond', 'ellipse', 'image', 'rectangle']);
});

test('nonsense from another member’s program does not stop the app', async () => {
  const invite = (await ada.inviteLink('Can edit')).replace(/.*\//, '');
  const { page } = await newUser(world, await buildHarness(world));
  await page.evaluate(async (invite) => {
    lib.open(await client.join(invite));
    await new Promise((resolve) => provider.once('synced', resolve));
    const place = { x: 0, y: 0, width: 9, height: 9 };
    const nonsense = [
      null,
      7,
      'text',
      {},
      { type: 'nothing' },
      { type: 'line', points: 3 },
      { type: 'text', text: {} },
      { type: 'rectangle', groupIds: 5, boundElements: 5, strokeColor: {} },
    ];
    nonsense.forEach((value, index) => {
      const id = String(index);
      provider.doc
        .getMap('shapes')
        .set(id, value && typeof value === 'object' ? { id, ...place, ...value } : value);
      for (const name of ['images', 'people']) provider.doc.getMap(name).set(id, value);
    });
    provider.awareness.setLocalState({
      user: { name: 'Noise', color: 7 },
      pointer: 5,
      cursor: { anchor: 1 },
    });
    await provider.whenSaved();
  }, invite);
  await bo.page.getByTitle('Noise').waitFor();
  await bo.page.reload();
  await bo.page.getByTitle('Noise').waitFor();
  await ada.draw('line', [750, 450], [850, 520]);
  await ada.type(' Still here.');
  await bo.seesShapes(['diamond', 'ellipse', 'image', 'line', 'rectangle']);
  await bo.seesNotes('Ada was here. So was Bo. Offline. Secret. Still here.');
  await page.close();
});

test('a stroke arrives whole when its author’s relay is killed in the middle of it', async () => {
  const strokeOf = async (person: Person) =>
    (await person.scene()).shapes.find(({ type }) => type === 'freedraw');
  const relay = await ada.page.locator('#relays [data-current=true] span').textContent();
  const { mouse } = ada.page;
  await ada.pickTool('freedraw');
  await mouse.move(350, 600);
  await mouse.down();
  await mouse.move(600, 680, { steps: 20 });
  await eventually(async () => assert.ok(await strokeOf(bo), 'no stroke'));
  world.signalRelay(relay ?? '', 'SIGKILL');
  await mouse.move(900, 600, { steps: 20 });
  await mouse.up();

  await ada.sees('4 of 5 relays');
  await ada.sees('Saved');
  const points = (await strokeOf(ada))?.points;
  assert.deepEqual(points?.at(-1), [550, 0]);
  await ada.page.close();
  await eventually(async () => assert.deepEqual((await strokeOf(bo))?.points, points));
});
