// Two people change the notes at once, on lines with delay.

import assert from 'node:assert/strict';
import { after, beforeEach, test } from 'node:test';

import { agree, apart, arrive, newBoard, press } from './support/canvas.js';
import { World, eventually } from './support/world.js';

const world = await World.start();
after(() => world.stop());
const [ada, bo] = [await arrive(world, 'Ada'), await arrive(world, 'Bo')];
const both = [ada, bo];
beforeEach(() => newBoard(ada, bo));

const CHANGES = [
  { name: 'made a heading', keys: ['#', ' '], notes: '# One. More.\nTwo.' },
  { name: 'made a list', keys: ['-', ' '], notes: '- One. More.\nTwo.' },
  { name: 'joined to the next', keys: ['End', 'Delete'], notes: 'One. More.Two.' },
];
for (const { name, keys, notes } of CHANGES) {
  test(`a sentence added offline stands when its line is ${name}`, async () => {
    await ada.type('One.\nTwo.');
    const board = await apart(both, async () => {
      for (const person of both) await person.notes.focus();
      await press(bo, 'Control+Home', 'End');
      await bo.page.keyboard.type(' More.');
      await press(ada, 'Control+Home', ...keys);
    });
    assert.equal(board.notes, notes);
  });
}

test('Undo of a list leaves the items that someone else added, and Redo brings it back', async () => {
  await ada.type('- Milk');
  await agree(both);
  await bo.type('\nEggs\nTea');
  assert.equal((await agree(both)).notes, '- Milk\n- Eggs\n- Tea');
  const [undos, redos] = ['Control+z', 'Control+y'].map((key) => Array<string>(8).fill(key));
  await press(ada, ...(undos ?? []));
  assert.equal((await agree(both)).notes, '\n- Eggs\n- Tea');
  await press(ada, ...(redos ?? []));
  assert.equal((await agree(both)).notes, '- Milk\n- Eggs\n- Tea');
});

test('bold made and unmade by key, and pasted Windows lines, are the same for both', async () => {
  await ada.type('Word');
  await press(ada, 'Shift+Home', 'Control+b', 'Control+i', 'Control+i');
  await agree(both);
  await bo.type(' ');
  await bo.notes.evaluate((notes) => {
    const clipboardData = new DataTransfer();
    clipboardData.setData('text/plain', 'a\r\n<b>b</b>');
    notes.dispatchEvent(new ClipboardEvent('paste', { clipboardData, bubbles: true }));
  });
  await bo.type('!');
  assert.equal((await agree(both)).notes, '**Word** a\n<b>b</b>!');
});

const hasNotes = (notes: string) => eventually(async () => assert.equal((await agree(both)).notes, notes));

async function deleteAllAndUndo(): Promise<void> {
  await ada.notes.focus();
  await press(ada, 'Control+a', 'Delete', 'Control+z');
}

test('words that the other deleted stay away when a deletion of the notes is undone, until both undo', async () => {
  await bo.type('Budget 100');
  await agree(both);
  // Typing that follows at once would be part of the same step.
  await bo.page.reload();
  await apart(both, async () => {
    await deleteAllAndUndo();
    await deleteAllAndUndo();
    await bo.type('');
    await press(bo, 'Control+Shift+ArrowLeft', '2');
  });
  await hasNotes('Budget 2');
  await press(bo, 'Control+z');
  await hasNotes('Budget 100');
});

test('Undo of one’s own typing leaves the other’s words, after both were deleted and restored', async () => {
  await bo.type('Budget');
  await agree(both);
  await ada.notes.focus();
  await press(ada, 'Control+Home');
  await ada.page.keyboard.type('Our ');
  // Typing that follows at once would be part of the same step.
  await ada.page.waitForTimeout(600);
  await press(ada, 'Shift+End', 'Delete', 'Control+z');
  await deleteAllAndUndo();
  await hasNotes('Our Budget');
  await press(ada, 'Control+z');
  await hasNotes('Budget');
});

test('words that both delete and undo twice are there once', async () => {
  await bo.type('Budget 100');
  await agree(both);
  await bo.page.reload();
  await apart(both, async () => {
    for (const person of both) {
      await person.type('');
      await press(person, 'Control+a', 'Delete', 'Control+z', 'Control+y', 'Control+z');
    }
  });
  await hasNotes('Budget 100');
});

test('deleted words stay away if their deleter has closed the board before the Undo arrives', async () => {
  await bo.type('Budget 100');
  await agree(both);
  ada.line.cut();
  await deleteAllAndUndo();
  await press(bo, 'Backspace', 'Backspace', 'Backspace', '2', '5', '0');
  await bo.sees('Saved');
  const board = bo.page.url();
  await bo.page.goto('about:blank');
  ada.line.mend();
  await ada.sees('Saved');
  await bo.page.goto(board);
  await hasNotes('Budget 250');
});
