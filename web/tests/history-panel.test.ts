// The app's version history.

import assert from 'node:assert/strict';
import { after, test } from 'node:test';

import { agree, arrive, fill, newBoard, pasteNoise, press, wordsOn, write } from './support/canvas.js';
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
