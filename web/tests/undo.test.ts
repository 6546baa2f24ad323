// Undo takes back one step of the user's own, whatever the other has done to it since.

import assert from 'node:assert/strict';
import { after, beforeEach, test } from 'node:test';

import { agree, arrive, drag, fill, newBoard, openText, press, wordsOn, write } from './support/canvas.js';
import type { Person } from './support/person.js';
import { World, eventually } from './support/world.js';

const world = await World.start();
after(() => world.stop());
const [ada, bo] = [await arrive(world, 'Ada'), await arrive(world, 'Bo')];
const both = [ada, bo];
beforeEach(() => newBoard(ada, bo));

const boxAt = async () => (await agree(both)).shapes.find(({ type }) => type === 'rectangle')?.x;
const hasNotes = (notes: string) => eventually(async () => assert.equal((await agree(both)).notes, notes));

/** Ada writes a text and moves Bo's box, which Bo then moves on. Returns where the box began. */
async function overrideMove(): Promise<number> {
  await bo.draw('rectangle', [400, 200], [500, 300]);
  await fill(bo, '#a5d8ff');
  const x = (await boxAt()) ?? NaN;
  await write(ada, [500, 600], 'Keep me');
  await drag(ada, [450, 250], [650, 250]);
  assert.equal(await boxAt(), x + 200);
  await drag(bo, [650, 250], [850, 250]);
  assert.equal(await boxAt(), x + 400);
  return x;
}

test('Undo of a move that the other has overridden says so, and takes back nothing older', async () => {
  const x = await overrideMove();
  await press(ada, 'Control+z');
  assert.deepEqual([wordsOn(await agree(both)), await boxAt()], [['Keep me'], x + 400]);
  await ada.sees('That step has been overridden, so there was nothing to undo.');
  await press(ada, 'Control+z');
  assert.deepEqual(wordsOn(await agree(both)), []);
});

test('a move can be undone after the other has overridden it and undone that', async () => {
  const x = await overrideMove();
  await press(bo, 'Control+z', 'Control+y', 'Control+z');
  assert.equal(await boxAt(), x + 200);
  await press(ada, 'Control+z');
  assert.deepEqual([wordsOn(await agree(both)), await boxAt()], [['Keep me'], x]);
});

test('Undo passes over an arrow that was started and escaped', async () => {
  await ada.draw('rectangle', [400, 200], [500, 300]);
  await ada.pickTool('arrow');
  await ada.page.mouse.click(400, 400);
  await ada.page.mouse.move(600, 450, { steps: 5 });
  await bo.seesShapes(['arrow', 'rectangle']);
  await press(ada, 'Escape', 'Control+z');
  assert.deepEqual((await agree(both)).shapes, []);
});

async function typeStep(person: Person, words: string): Promise<void> {
  await person.type(words);
  await agree(both);
  // Typing that follows at once would be part of the same step.
  await person.page.waitForTimeout(600);
}

test('typing in the notes can be undone and redone after the other deletes all and undoes that', async () => {
  await typeStep(bo, 'Plan:');
  await typeStep(ada, ' one');
  await typeStep(ada, ' two');
  await press(bo, 'Control+a', 'Delete', 'Control+z');
  await hasNotes('Plan: one two');
  for (const [key, notes] of [
    ['z', 'Plan: one'],
    ['z', 'Plan:'],
    ['y', 'Plan: one'],
  ] as const) {
    await press(ada, `Control+${key}`);
    assert.equal((await agree(both)).notes, notes);
  }
});

test('so can typing in a text on the canvas', async () => {
  await write(bo, [500, 400], 'Plan:');
  await agree(both);
  await write(ada, [510, 400], ' one');
  await agree(both);
  await openText(bo, [510, 400]);
  await press(bo, 'Control+a', 'Delete', 'Control+z', 'Escape');
  assert.deepEqual(wordsOn(await agree(both)), ['Plan: one']);
  await press(ada, 'Control+z');
  assert.deepEqual(wordsOn(await agree(both)), ['Plan:']);
});

test('Undo of words that the other has deleted from the notes takes back no older words', async () => {
  await typeStep(ada, 'Keep');
  await typeStep(ada, '!');
  await bo.type('');
  await press(bo, 'Backspace');
  await hasNotes('Keep');
  await press(ada, 'Control+z');
  assert.equal((await agree(both)).notes, 'Keep');
});

test('an image that is pasted or dropped into the notes leaves them as they were, and says so', async () => {
  await ada.type('Keep me');
  await press(ada, 'Control+a');
  for (const way of ['paste', 'drop']) {
    await ada.notes.evaluate((notes, way) => {
      const data = new DataTransfer();
      data.items.add(
        new File(['<svg xmlns="http://www.w3.org/2000/svg"/>'], 'a.svg', { type: 'image/svg+xml' }),
      );
      const [{ x, y }, common] = [notes.getBoundingClientRect(), { bubbles: true, cancelable: true }];
      notes.dispatchEvent(
        way === 'paste'
          ? new ClipboardEvent(way, { ...common, clipboardData: data })
          : new DragEvent(way, { ...common, dataTransfer: data, clientX: x + 20, clientY: y + 20 }),
      );
    }, way);
    assert.equal((await agree(both)).notes, 'Keep me');
    await ada.sees('The notes hold only text. Put images on the whiteboard.');
  }
  assert.deepEqual((await agree(both)).shapes, []);
});
