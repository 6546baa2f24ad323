// Two people change the canvas at once, on lines with delay.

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
  pasteNoise,
  press,
  program,
  wordsOn,
  write,
} from './support/canvas.js';
import type { Person, Point, Shape } from './support/person.js';
import { World, eventually } from './support/world.js';

const [BLUE, GREEN] = ['#a5d8ff', '#b2f2bb'];
const IN_BOX: Point = [475, 250];
const BLANK: Point = [900, 700];

const world = await World.start();
after(() => world.stop());
const [ada, bo] = [await arrive(world, 'Ada'), await arrive(world, 'Bo')];
const both = [ada, bo];
let link: string;
beforeEach(async () => void (link = await newBoard(ada, bo)));

const only = ({ shapes }: Board, type: string): Shape => {
  const found = shapes.filter((shape) => shape.type === type);
  assert.equal(found.length, 1, `one ${type}`);
  return found[0] as Shape;
};

async function drawBox(): Promise<Shape> {
  await ada.draw('rectangle', [400, 200], [550, 300]);
  await fill(ada, BLUE);
  await ada.page.mouse.click(...BLANK);
  return only(await agree(both), 'rectangle');
}

async function assertNear(person: Person, shape: Shape, [x, y]: Point): Promise<void> {
  const middle = await middleOf(person, shape);
  assert.ok(Math.hypot(middle[0] - x, middle[1] - y) < 1, `${shape.type} is at ${middle.join()}`);
}

test('a box that one labels and colours while the other moves it has all three, with the label inside', async () => {
  await drawBox();
  const board = await apart(both, async () => {
    await write(ada, IN_BOX, 'Label');
    await fill(ada, GREEN);
    await drag(bo, IN_BOX, [675, 450]);
  });
  const [box, label] = [only(board, 'rectangle'), only(board, 'text')];
  assert.deepEqual([box.backgroundColor, label.originalText], [GREEN, 'Label']);
  assert.deepEqual(box.boundElements, [{ id: label.id, type: 'text' }]);
  for (const shape of [box, label]) await assertNear(bo, shape, [675, 450]);
});

test('a box that one labels and moves while the other draws an arrow to it keeps both, and the arrow follows', async () => {
  const before = await drawBox();
  const board = await apart(both, async () => {
    await write(ada, IN_BOX, 'Label');
    await drag(ada, IN_BOX, [475, 450]);
    await bo.draw('arrow', [800, 250], [555, 250]);
  });
  const [box, label, arrow] = [only(board, 'rectangle'), only(board, 'text'), only(board, 'arrow')];
  assert.equal(box.y, before.y + 200);
  assert.deepEqual(box.boundElements?.map(({ id }) => id).sort(), [arrow.id, label.id].sort());
  assert.equal(Math.round(arrow.y + (arrow.points?.at(-1)?.[1] ?? 0)), box.y + box.height / 2);
});

test('two labels for one box both show, and so does the label of a box that was deleted meanwhile', async () => {
  await drawBox();
  const board = await apart(both, () => Promise.all([write(ada, IN_BOX, 'Ada'), write(bo, IN_BOX, 'Bo')]));
  assert.deepEqual(wordsOn(board).sort(), ['Ada', 'Bo']);
  assert.equal(board.shapes.filter(({ containerId }) => containerId).length, 1);

  await ada.draw('ellipse', [700, 400], [850, 500]);
  const later = await apart(both, async () => {
    await press(ada, 'Delete');
    await write(bo, [775, 450], 'Orphan');
  });
  assert.equal(later.shapes.find(({ originalText }) => originalText === 'Orphan')?.containerId, null);
});

test('two people type in one text, live and offline, and Undo takes back only one’s own words', async () => {
  const at: Point = [500, 400];
  await write(ada, at, 'middle');
  await agree(both);
  for (const person of both) await openText(person, [510, 400]);
  await press(ada, 'Control+Home');
  await Promise.all([
    ada.page.keyboard.type('Ada comes first ', { delay: 30 }),
    bo.page.keyboard.type(' Bo comes last', { delay: 30 }),
  ]);
  for (const person of both) await press(person, 'Escape');
  assert.deepEqual(wordsOn(await agree(both)), ['Ada comes first middle Bo comes last']);

  const board = await apart(both, () =>
    Promise.all([write(ada, [510, 400], ' one'), write(bo, [510, 400], ' two')]),
  );
  assert.match(wordsOn(board).join(), /^Ada comes first middle Bo comes last( one two| two one)$/);
  await press(ada, 'Control+z', 'Control+z', 'Control+z');
  assert.deepEqual(wordsOn(await agree(both)), [' Bo comes last two']);
});

test('Undo of a move or a deletion leaves someone else’s colour', async () => {
  const { x } = await drawBox();
  await drag(ada, IN_BOX, [675, 250]);
  await apart(both, async () => {
    await press(ada, 'Delete');
    await bo.page.mouse.click(675, 250);
    await fill(bo, GREEN);
  });
  await bo.seesShapes([]);
  for (let step = 0; step < 2; step++) await ada.click('Undo');
  const box = only(await agree(both), 'rectangle');
  assert.deepEqual([box.x, box.backgroundColor], [x, GREEN]);
  await ada.click('Redo');
  assert.equal(only(await agree(both), 'rectangle').x, x + 200);
});

test('an arrow that is started and escaped is gone for both', async () => {
  await ada.pickTool('arrow');
  await ada.page.mouse.click(400, 400);
  await ada.page.mouse.move(600, 450, { steps: 5 });
  await bo.seesShapes(['arrow']);
  await press(ada, 'Escape');
  assert.deepEqual((await agree(both)).shapes, []);
});

test('a dropped file adds its shapes to the board, each time, and Undo takes them back', async () => {
  await drawBox();
  for (const count of [4, 7]) {
    await dropFile(ada, [700, 500], 'boxes.excalidraw', drawingOf(3));
    await bo.seesShapes(Array<string>(count).fill('rectangle'));
  }
  await agree(both);
  await ada.click('Undo');
  assert.equal((await agree(both)).shapes.length, 4);
});

test('boxes drawn at once stack alike for both, and one can go between them', async () => {
  const round = (left: number) =>
    Promise.all(both.map((person, at) => person.draw('rectangle', [left + at * 30, 200], [left + 90, 300])));
  await round(300);
  await apart(both, () => round(500));
  await round(700);
  await agree(both);
  await ada.draw('ellipse', [300, 400], [400, 500]);
  for (let depth = 5; depth >= 0; depth--) {
    await press(ada, 'Control+[');
    assert.equal((await agree(both)).shapes[depth]?.type, 'ellipse');
  }
});

test('a PNG of 5 MB goes in, is saving and warns on leaving until it is stored, and Undo takes it back', async () => {
  ada.line.delayMs = 250;
  const size = await pasteNoise(ada, IN_BOX, 1300);
  assert.ok(size > 5e6);
  const isWarned = () =>
    ada.page.evaluate(() => !dispatchEvent(new Event('beforeunload', { cancelable: true })));
  const sentBefore = ada.line.bytes.sent;
  await ada.sees('Saving…');
  await eventually(async () => assert.equal(await isWarned(), true));
  await eventually(async () => assert.equal(await isWarned(), false));
  assert.ok(ada.line.bytes.sent - sentBefore > size * 0.9, 'the warning lasts as long as the upload');
  await ada.sees('Saved');

  ada.line.cut();
  await bo.seesShapes(['image']);
  await eventually(async () => {
    const [file] = Object.values((await bo.scene()).files);
    assert.equal(Buffer.from(file?.dataURL.split(',')[1] ?? '', 'base64').length, size);
  });
  ada.line.delayMs = bo.line.delayMs;
  ada.line.mend();
  await agree(both);
  await press(ada, 'Control+z');
  assert.deepEqual((await agree(both)).shapes, []);
  await press(ada, 'Control+Shift+z');
  only(await agree(both), 'image');
});

test('Undo straight after a paste takes back the image and nothing before it', async () => {
  await drawBox();
  await pasteNoise(ada, [800, 500], 1000);
  await ada.seesShapes(['image', 'rectangle']);
  await press(ada, 'Control+z');
  const board = await agree(both);
  assert.deepEqual(
    board.shapes.map(({ backgroundColor }) => backgroundColor),
    [BLUE],
  );
});

test('a drag of 3,000 shapes sends their places once, and a newcomer downloads about the board’s size', async (t) => {
  const count = 3000;
  const sentBy = async (steps: () => Promise<void>) => {
    const before = ada.line.bytes.sent;
    await steps();
    await ada.sees('Saved');
    return ada.line.bytes.sent - before;
  };
  await dropFile(ada, [600, 400], 'many.excalidraw', drawingOf(count));
  await bo.seesShapes(Array<string>(count).fill('rectangle'));
  await ada.sees('Saved');
  // Before compression, since these shapes are all alike.
  const { page: reader } = await program(world, link);
  const size = await reader.evaluate(() => lib.Y.encodeStateAsUpdate(provider.doc).length);
  await reader.close();
  const { x } = (await agree(both)).shapes[0] as Shape;
  const sent = await sentBy(async () => {
    await drag(ada, [600, 400], [700, 450], 10);
    await eventually(async () => assert.equal((await bo.scene()).shapes[0]?.x, x + 100));
  });

  assert.ok(sent < size / 4, `${sent} bytes`);

  // A nudge sends each place once.
  const once = await sentBy(async () => {
    await press(ada, 'ArrowRight');
    await eventually(async () => assert.equal((await bo.scene()).shapes[0]?.x, x + 101));
  });
  assert.ok(sent < once * 2, `${sent} bytes, and ${once} for a nudge`);

  // Together these send more than twice the board's size.
  const nudges = 20;
  for (let nudge = 0; nudge < nudges; nudge++) await press(ada, 'ArrowRight');
  assert.equal((await agree(both)).shapes[0]?.x, x + 101 + nudges);
  // The snapshot that sheds them is made in the background.
  await eventually(async () => {
    const { page, line } = await program(world, link);
    assert.equal(await page.evaluate(() => provider.doc.getMap('shapes').size), count);
    await page.close();
    t.diagnostic(
      `the board took ${size} bytes, the drag ${sent}, a nudge ${once}, and a newcomer ${line.bytes.received}`,
    );
    assert.ok(line.bytes.received < size * 3, 'the download is too large');
  });
});

test('a board that lies outside the first view is brought into it', async () => {
  await ada.page.mouse.move(...BLANK);
  await ada.page.mouse.wheel(5000, 5000);
  await eventually(async () => assert.ok((await ada.scene()).origin[0] < -4000, 'the view has not moved'));
  const box = await drawBox();
  await bo.page.reload();
  await bo.seesShapes(['rectangle']);
  await eventually(async () => {
    const [x, y] = await middleOf(bo, box);
    assert.ok(x > 0 && x < 1000 && y > 0 && y < 800, 'it is out of view');
  });
});
