// One person is in the middle of something on the canvas while the other acts.

import assert from 'node:assert/strict';
import { after, beforeEach, test } from 'node:test';

import {
  type Board,
  agree,
  apart,
  arrive,
  drag,
  drawingOf,
  dropFile,
  fill,
  middleOf,
  newBoard,
  openText,
  press,
  program,
  wordsOn,
  write,
} from './support/canvas.js';
import type { Person, Point, Shape } from './support/person.js';
import { World, eventually } from './support/world.js';

const [BLUE, GREEN] = ['#a5d8ff', '#b2f2bb'];
const IN_BOX: Point = [475, 250];
const TEXT: Point = [500, 400];
const IN_TEXT: Point = [510, 400];
const BLANK: Point = [900, 700];

const world = await World.start();
after(() => world.stop());
const [ada, bo] = [await arrive(world, 'Ada'), await arrive(world, 'Bo')];
const both = [ada, bo];
let link: string;
beforeEach(async () => {
  for (const { line } of both) line.mend();
  link = await newBoard(ada, bo);
});

const editorOf = ({ page }: Person) => page.locator('textarea.excalidraw-wysiwyg');
const type = ({ page }: Person, words: string) => page.keyboard.type(words);
const seesTyped = (person: Person, words: string) =>
  eventually(async () => assert.equal(await editorOf(person).inputValue(), words));
const boxOn = ({ shapes }: Pick<Board, 'shapes'>) => shapes.find(({ type }) => type === 'rectangle') as Shape;

async function bothOpen(words: string): Promise<void> {
  await write(ada, TEXT, words);
  await agree(both);
  for (const person of both) await openText(person, IN_TEXT);
}

async function bothClose(): Promise<string[]> {
  for (const person of both) await press(person, 'Escape');
  return wordsOn(await agree(both));
}

async function labelledBox(): Promise<Shape> {
  await ada.draw('rectangle', [400, 200], [550, 300]);
  await fill(ada, BLUE);
  await write(ada, IN_BOX, 'Label');
  await ada.page.mouse.click(...BLANK);
  return boxOn(await agree(both));
}

async function manyBoxes(): Promise<Point> {
  await dropFile(ada, [600, 400], 'many.excalidraw', drawingOf(30));
  await bo.seesShapes(Array<string>(30).fill('rectangle'));
  return middleOf(ada, (await agree(both)).shapes[15] as Shape);
}

test('words that arrive on both sides of a caret leave it a caret, and so does a paste over all', async () => {
  await bothOpen('one\ntwo\nthree');
  await press(ada, 'ArrowUp', 'End');
  ada.line.hang();
  await type(bo, ' 3');
  await press(bo, 'Control+Home', 'End');
  await type(bo, ' 1');
  await bo.sees('Saved');
  ada.line.mend();
  await seesTyped(ada, 'one 1\ntwo\nthree 3');
  await type(ada, ' 2');
  await seesTyped(bo, 'one 1\ntwo 2\nthree 3');

  await press(bo, 'Control+a');
  await bo.page.keyboard.insertText('Pasted');
  await seesTyped(ada, 'Pasted');
  await type(ada, '!');
  assert.match((await bothClose()).join(), /^(!Pasted|Pasted!)$/);
});

test('a space that is typed before someone else’s space stays with its word', async () => {
  await bothOpen('Start');
  await type(bo, ' Bo');
  await seesTyped(ada, 'Start Bo');
  await type(ada, ' ');
  await seesTyped(bo, 'Start  Bo');
  await type(ada, 'Ada');
  await seesTyped(bo, 'Start Ada Bo');
  // Each space belongs to whoever typed it.
  await press(bo, 'Escape', 'Control+z');
  await seesTyped(ada, 'Start Ada');
  assert.deepEqual(await bothClose(), ['Start Ada']);
});

test('words that arrive during Japanese input leave no half-made letters', async () => {
  await bothOpen('Word');
  const input = await ada.page.context().newCDPSession(ada.page);
  const compose = (text: string) =>
    input.send('Input.imeSetComposition', { text, selectionStart: text.length, selectionEnd: text.length });
  await compose('にh');
  await seesTyped(bo, 'Wordにh');
  await press(bo, 'Control+Home');
  await type(bo, 'A ');
  // The notes arrive after the words, and show that those have.
  await press(bo, 'Escape');
  await bo.type('Sent');
  await ada.seesNotes('Sent');
  await compose('にほん');
  await input.send('Input.insertText', { text: '日本' });
  await seesTyped(ada, 'A Word日本');
  assert.deepEqual(await bothClose(), ['A Word日本']);
});

test('words that one empties stay away, and the other’s new ones stay', async () => {
  await bothOpen('Old');
  await press(ada, 'Control+a', 'Delete', 'Escape');
  await seesTyped(bo, '');
  await type(bo, 'New');
  assert.deepEqual(await bothClose(), ['New']);
});

test('Undo and Redo in a text that both type in take back one’s own words, and nothing older', async () => {
  await bothOpen('Old');
  await type(ada, ' Ada');
  await seesTyped(bo, 'Old Ada');
  await press(bo, 'Control+Home');
  await type(bo, 'Bo ');
  await seesTyped(ada, 'Bo Old Ada');
  await press(ada, 'Control+z', 'Control+z');
  await seesTyped(bo, 'Bo Old');
  await press(ada, 'Control+Shift+z');
  assert.deepEqual(await bothClose(), ['Bo Old Ada']);
});

test('a box keeps the height that one gives it while the other has its label open, or opens it later', async () => {
  const { height } = await labelledBox();
  const grow = async (by: number) => {
    const box = boxOn(await bo.scene());
    const [x, y] = await middleOf(bo, box);
    await bo.page.mouse.click(x, y);
    const bottom = y + box.height / 2 + 4;
    await drag(bo, [x, bottom], [x, bottom + by]);
    return boxOn(await bo.scene()).height;
  };
  await openText(ada, IN_BOX);
  const taller = await grow(200);
  assert.ok(taller > height + 150);
  await bo.sees('Saved');
  await eventually(async () => assert.notEqual(boxOn(await ada.scene()).height, height));
  await press(ada, 'Escape');
  assert.equal(boxOn(await agree(both)).height, taller);

  const tallest = await grow(100);
  await write(ada, await middleOf(ada, boxOn(await agree(both))), '!');
  const board = await agree(both);
  assert.deepEqual([boxOn(board).height, wordsOn(board)], [tallest, ['Label!']]);
});

test('deleting everything and undoing that leaves the other’s changes and deletions', async () => {
  await write(ada, TEXT, 'Budget 100');
  await ada.draw('ellipse', [700, 200], [800, 300]);
  const board = await apart(both, async () => {
    await press(ada, 'Control+a', 'Delete', 'Control+z');
    await openText(bo, IN_TEXT);
    await press(bo, 'Backspace', 'Backspace', 'Backspace', '2', '5', '0', 'Escape');
    await bo.page.mouse.click(750, 200);
    await press(bo, 'Delete');
  });
  assert.deepEqual([wordsOn(board), board.shapes.length], [['Budget 250'], 1]);
});

test('what both delete and both bring back is there once', async () => {
  await write(ada, TEXT, 'Canvas');
  await ada.type('One two three');
  await agree(both);
  // Typing that follows at once would be part of the same step.
  await ada.page.reload();
  const board = await apart(both, async () => {
    for (const person of both) {
      await person.page.mouse.click(...BLANK);
      await press(person, 'Control+a', 'Delete', 'Control+z');
      await person.type('');
    }
    await press(ada, 'Control+a', 'Delete', 'Control+z');
    await press(bo, 'Control+ArrowLeft', 'Control+Shift+ArrowLeft', 'Delete', 'Control+z');
  });
  assert.deepEqual([wordsOn(board), board.notes], [['Canvas'], 'One two three']);
});

test('a deleted shape is erased once its deleter can no longer undo that', async () => {
  await labelledBox();
  await press(ada, 'Control+a', 'Delete');
  await agree(both);
  const tab = await ada.page.context().newPage();
  await tab.goto(ada.page.url());
  await tab.getByText('Saved', { exact: true }).waitFor();
  await tab.close();
  await press(ada, 'Control+z');
  const [, label] = (await agree(both)).shapes;
  assert.equal(label?.originalText, 'Label');

  await press(ada, 'Control+a', 'Delete');
  await agree(both);
  await ada.page.reload();
  const { page } = await program(world, link);
  await page.waitForFunction((id) => {
    const { doc } = provider;
    const lists = [doc.getArray('changes'), doc.getArray('deletions'), doc.getText(`text/${id}`)];
    return doc.getMap('shapes').size === 0 && lists.every(({ length }) => length === 0);
  }, label.id);
  await page.close();
});

test('what the context menu does to many shapes is saved at once, and can be undone', async () => {
  const at = await manyBoxes();
  await ada.page.mouse.click(...at, { button: 'right' });
  await ada.page.getByTestId('duplicateSelection').click();
  assert.equal((await agree(both)).shapes.length, 60);
  await ada.click('Undo');
  assert.equal((await agree(both)).shapes.length, 30);
});

test('a shape that is deleted while the other drags it with many more stays deleted', async () => {
  const at = await manyBoxes();
  const { x } = (await bo.scene()).shapes[1] as Shape;
  await ada.page.mouse.move(...at);
  await ada.page.mouse.down();
  await ada.page.mouse.move(at[0] + 50, at[1] + 50, { steps: 3 });
  const [left, top] = await middleOf(bo, (await bo.scene()).shapes[0] as Shape);
  await drag(bo, [left - 40, top - 40], [left + 4, top + 40]);
  await press(bo, 'Delete');
  await bo.type('Sent');
  await ada.seesNotes('Sent');
  await ada.page.mouse.up();
  const { shapes } = await agree(both);
  assert.deepEqual([shapes.length, shapes[0]?.x], [29, x + 50]);
});

test('a text that is deleted while the other types in it stays deleted, until Undo brings back all its words', async () => {
  await write(ada, TEXT, 'Text');
  await agree(both);
  await openText(bo, IN_TEXT);
  bo.line.hang();
  await press(ada, 'Delete');
  await type(bo, ' Bo');
  bo.line.mend();
  await editorOf(bo).waitFor({ state: 'detached' });
  assert.deepEqual((await agree(both)).shapes, []);
  await press(ada, 'Control+z');
  assert.deepEqual(wordsOn(await agree(both)), ['Text Bo']);
});

test('Undo of an Alt-drag takes back only the copy', async () => {
  const { id, x } = await labelledBox();
  await bo.page.mouse.click(...IN_BOX);
  await bo.page.keyboard.down('Alt');
  await drag(bo, IN_BOX, [775, 450], 8);
  await bo.page.keyboard.up('Alt');
  const { shapes } = await agree(both);
  const boxes = shapes.filter(({ type }) => type === 'rectangle');
  assert.deepEqual(
    boxes.map((box) => [box.id === id, box.x, box.boundElements?.length]),
    [
      [true, x, 1],
      [false, x + 300, 1],
    ],
  );
  await write(ada, IN_BOX, ' Ada');
  await fill(ada, GREEN);
  await agree(both);
  await press(bo, 'Control+z');
  const board = await agree(both);
  assert.deepEqual(
    [board.shapes.length, boxOn(board).backgroundColor, wordsOn(board)],
    [2, GREEN, ['Label Ada']],
  );
});

test('a title that is being typed outlasts someone else’s', async () => {
  const title = ({ page }: Person) => page.getByLabel('Title', { exact: true });
  await title(ada).fill('Ada’s');
  await title(bo).fill('Bo’s');
  await press(bo, 'Enter');
  await ada.page.waitForFunction(() => document.title.startsWith('Bo’s'));
  await type(ada, ' plan');
  assert.equal(await title(ada).inputValue(), 'Ada’s plan');
  await press(ada, 'Enter');
  await eventually(async () => assert.equal(await title(bo).inputValue(), 'Ada’s plan'));
});
