// What one person has placed by hand stays there, whatever another moves or undoes meanwhile.

import assert from 'node:assert/strict';
import { after, beforeEach, test } from 'node:test';

import * as Y from 'yjs';

import { agree, apart, arrive, fill, newBoard, press, program, write } from './support/canvas.js';
import { BLANK, assertAt, handlesOf, move, pull } from './support/handles.js';
import type { Person, Point } from './support/person.js';
import { World } from './support/world.js';

const IN_BOX: Point = [450, 250];

const world = await World.start();
after(() => world.stop());
const [ada, bo] = [await arrive(world, 'Ada'), await arrive(world, 'Bo')];
const both = [ada, bo];
let link: string;
beforeEach(async () => void (link = await newBoard(ada, bo)));

async function draw(tool: string, from: Point, to: Point): Promise<void> {
  await ada.draw(tool, from, to);
  if (tool === 'rectangle') await fill(ada, '#a5d8ff');
  await ada.page.mouse.click(...BLANK);
  await agree(both);
}

async function undo(): Promise<void> {
  await agree(both);
  await press(ada, 'Control+z');
  await agree(both);
}

async function drawBoundArrow(): Promise<void> {
  await draw('rectangle', [400, 200], [500, 300]);
  await draw('arrow', [505, 250], [800, 250]);
}

test('a tip stays where one aimed it when the other undoes a move of the arrow’s box', async () => {
  await drawBoundArrow();
  await move(ada, IN_BOX, [450, 500]);
  await agree(both);
  await pull(bo, [800, 250], [800, 250], [850, 400]);
  await undo();
  const [start, tip] = await handlesOf(bo, 'arrow');
  assertAt(tip, [850, 400]);
  assertAt(start, [505, 250], 50);
});

for (const [mover, aimer] of [both, [bo, ada]] as [Person, Person][]) {
  const who = mover === ada ? 'its maker' : 'the other';
  test(`a tip that is aimed offline stands while ${who} moves the box`, async () => {
    await drawBoundArrow();
    await apart(both, async () => {
      await pull(aimer, [800, 250], [800, 250], [850, 400]);
      await move(mover, IN_BOX, [450, 500]);
    });
    const [start, tip] = await handlesOf(bo, 'arrow');
    assertAt(tip, [850, 400]);
    assertAt(start, [505, 500], 60);
  });

  test(`an end that is taken off a box offline stays off while ${who} moves the box`, async () => {
    await drawBoundArrow();
    await apart(both, async () => {
      await pull(aimer, [700, 250], [505, 250], [650, 600]);
      await move(mover, IN_BOX, [450, 500]);
    });
    assertAt((await handlesOf(bo, 'arrow'))[0], [650, 600]);
  });

  test(`a box that is resized offline while ${who} moves it has both the size and the move`, async () => {
    await draw('rectangle', [400, 200], [500, 300]);
    let resized: Point[] = [];
    await apart(both, async () => {
      await pull(aimer, IN_BOX, [394, 194], [344, 144]);
      resized = await handlesOf(aimer, 'rectangle');
      await move(mover, IN_BOX, [750, 500]);
    });
    assertAt(resized[0], [350, 150], 8);
    const moved = resized.map(([x, y]) => [x + 300, y + 250]);
    assert.deepEqual(await handlesOf(bo, 'rectangle'), moved);
    await press(mover, 'Control+z');
    await agree(both);
    assert.deepEqual(await handlesOf(bo, 'rectangle'), resized);
    await press(mover, 'Control+y');
    await agree(both);
    assert.deepEqual(await handlesOf(bo, 'rectangle'), moved);
  });
}

test('a box that one turns while the other resizes it has both the angle and the size', async () => {
  await draw('rectangle', [400, 200], [500, 300]);
  const { shapes } = await apart(both, async () => {
    await pull(ada, IN_BOX, [450, 178], [700, 250]);
    await pull(bo, IN_BOX, [506, 306], [606, 406]);
  });
  assertAt([shapes[0]?.width ?? 0, shapes[0]?.height ?? 0], [200, 200], 10);
  assert.ok(Math.abs((shapes[0]?.angle ?? 0) - Math.PI / 2) < 0.1, 'it has not turned');
});

test('a line goes with its group when one moves that and the other resizes it', async () => {
  await draw('rectangle', [400, 200], [500, 300]);
  await draw('line', [450, 350], [700, 400]);
  await press(ada, 'Control+a', 'Control+g');
  let [x, y] = [NaN, NaN];
  await apart(both, async () => {
    await pull(bo, IN_BOX, [706, 406], [856, 506]);
    [[x, y]] = (await handlesOf(bo, 'line')) as [Point];
    await move(ada, IN_BOX, [450, 450]);
  });
  assertAt((await handlesOf(bo, 'rectangle'))[0], [400, 400]);
  assertAt((await handlesOf(bo, 'line'))[0], [x, y + 200]);
});

test('a bent arrow that one resizes while the other moves it has both, and Undo takes back either', async () => {
  await draw('arrow', [400, 200], [700, 200]);
  await pull(ada, [450, 200], [550, 200], [550, 300]);
  await agree(both);
  const drawn = await handlesOf(bo, 'arrow');
  let resized: Point[] = [];
  const isAt = async (points: Point[], down: number) => {
    const handles = await handlesOf(bo, 'arrow');
    for (const [at, [x, y]] of points.entries()) assertAt(handles[at], [x, y + down]);
  };
  await apart(both, async () => {
    await move(ada, [400, 200], [400, 400]);
    await pull(bo, [400, 200], [714, 314], [814, 364]);
    resized = await handlesOf(bo, 'arrow');
  });
  assertAt(resized[2], [800, 200], 20);
  await isAt(resized, 200);
  await undo();
  await isAt(resized, 0);
  await press(ada, 'Control+y');
  await agree(both);
  await press(bo, 'Control+z');
  await agree(both);
  await isAt(drawn, 200);
});

test('of two resizes of a box at once, the later stands with all its corners', async () => {
  await draw('rectangle', [400, 200], [500, 300]);
  let later: Point[] = [];
  await apart(both, async () => {
    await pull(ada, IN_BOX, [394, 194], [344, 144]);
    await pull(bo, IN_BOX, [506, 306], [606, 406]);
    later = await handlesOf(bo, 'rectangle');
  });
  assert.deepEqual(await handlesOf(bo, 'rectangle'), later);
});

test('a line’s end and a new bend stay when the other undoes a move of the line', async () => {
  await draw('line', [400, 200], [800, 200]);
  await move(ada, [500, 200], [500, 400]);
  await agree(both);
  await pull(bo, [500, 400], [600, 400], [600, 550]);
  await pull(bo, [800, 400], [800, 400], [850, 450]);
  await undo();
  const [start, bend, end] = await handlesOf(bo, 'line');
  assertAt(start, [400, 200]);
  assertAt(bend, [600, 550]);
  assertAt(end, [850, 450]);
});

test('two people each move an end of a turned line at once', async () => {
  await draw('line', [400, 300], [600, 300]);
  await pull(ada, [450, 300], [500, 300], [500, 400]);
  await pull(ada, [400, 300], [500, 270], [800, 350]);
  const { shapes } = await agree(both);
  assert.ok(Math.abs((shapes[0]?.angle ?? 0) - Math.PI / 2) < 0.1, 'it has not turned');
  const [start, bend, end] = (await handlesOf(bo, 'line')) as [Point, Point, Point];
  await apart(both, async () => {
    await pull(ada, start, start, [700, 200]);
    await pull(bo, end, end, [700, 600]);
  });
  const handles = await handlesOf(bo, 'line');
  assertAt(handles[0], [700, 200], 6);
  assertAt(handles[1], bend, 6);
  assertAt(handles[2], [700, 600], 6);
});

test('a turned arrow’s tip goes with the box that one aims it at while the other moves that', async () => {
  await draw('rectangle', [750, 500], [850, 600]);
  await draw('arrow', [400, 300], [600, 300]);
  await pull(ada, [450, 300], [500, 300], [500, 400]);
  await pull(ada, [400, 300], [500, 270], [800, 350]);
  assert.ok((await agree(both)).shapes[1]?.angle, 'it has not turned');
  const [start, , end] = (await handlesOf(bo, 'arrow')) as [Point, Point, Point];
  await apart(both, async () => {
    await pull(bo, end, end, [745, 550]);
    await move(ada, [800, 550], [900, 700]);
  });
  const handles = await handlesOf(bo, 'arrow');
  assertAt(handles[0], start, 20);
  assertAt(handles[2], [845, 700], 20);
});

test('an elbow arrow stays square when one aims its tip and the other moves its box', async (t) => {
  await draw('rectangle', [400, 200], [500, 300]);
  const pickKind = async (kind: string) => {
    await ada.pickTool('arrow');
    await ada.page.locator('label', { has: ada.page.getByTestId(`${kind}-arrow`) }).click();
  };
  await pickKind('elbow');
  t.after(() => pickKind('round'));
  await draw('arrow', [505, 250], [800, 350]);
  await apart(both, async () => {
    await pull(bo, [800, 350], [800, 350], [850, 180]);
    await move(ada, IN_BOX, [450, 500]);
  });
  const points = await handlesOf(bo, 'arrow');
  assertAt(points[0], [505, 500], 10);
  assertAt(points.at(-1), [850, 180]);
  for (const [at, [x, y]] of points.slice(1).entries()) {
    const [lastX, lastY] = points[at] as Point;
    assert.ok(Math.min(Math.abs(x - lastX), Math.abs(y - lastY)) < 1, `segment ${at} is slanted`);
  }
});

test('a resized corner stays when the other undoes a move of the box', async () => {
  await draw('rectangle', [400, 200], [500, 300]);
  await move(ada, IN_BOX, [650, 450]);
  await agree(both);
  await pull(bo, [650, 450], [706, 506], [806, 606]);
  const placed = await handlesOf(bo, 'rectangle');
  assertAt(placed[1], [800, 600], 8);
  await undo();
  assert.deepEqual(await handlesOf(bo, 'rectangle'), placed);
});

test('Redo of a resize leaves the box where the other has moved it since', async () => {
  await draw('rectangle', [400, 200], [500, 300]);
  await pull(ada, IN_BOX, [506, 306], [606, 406]);
  await undo();
  await move(bo, IN_BOX, [650, 450]);
  await agree(both);
  await press(ada, 'Control+y');
  await agree(both);
  const [corner, opposite] = await handlesOf(bo, 'rectangle');
  assertAt(corner, [600, 400]);
  assertAt(opposite, [800, 600], 8);
});

test('a box that grows with its label still goes where the other moves it', async () => {
  await draw('rectangle', [400, 200], [500, 300]);
  await apart(both, async () => {
    await move(bo, IN_BOX, [650, 450]);
    await write(ada, IN_BOX, 'a\nb\nc\nd\ne\nf');
  });
  const [corner, opposite] = await handlesOf(bo, 'rectangle');
  assertAt(corner, [600, 400]);
  assertAt(opposite, [700, 560]);
});

test('a line that version 0.5 moved and bent opens as it was, and its points can be placed', async () => {
  const { origin } = await ada.scene();
  const [x, y] = [400 - origin[0], 300 - origin[1]];
  const points = [0, 100, 200, 300].map((right, at) => [right, (at % 2) * 100]);
  const old = new Y.Doc();
  const made = { id: 'old', type: 'line', x: 0, y: 0, width: 100, height: 100, points: points.slice(0, 2) };
  old.getMap('shapes').set('old', made);
  old.getArray('changes').push([
    ['old', { x, y }],
    ['old', { width: 300, height: 100, points }],
  ]);
  const { page, send } = await program(world, link);
  await send(Y.encodeStateAsUpdate(old));
  await page.close();
  await bo.seesShapes(['line']);
  const [line] = (await agree(both)).shapes;
  assert.deepEqual([line?.x, line?.y, line?.points], [x, y, points]);

  const [start, first, second, end] = (await handlesOf(bo, 'line')) as [Point, Point, Point, Point];
  const [adas] = (await handlesOf(ada, 'line')).slice(1) as [Point];
  await apart(both, async () => {
    await pull(ada, adas, adas, [adas[0], adas[1] + 80]);
    await pull(bo, second, second, [second[0], second[1] - 80]);
  });
  const wanted: Point[] = [start, [first[0], first[1] + 80], [second[0], second[1] - 80], end];
  for (const [at, handle] of (await handlesOf(bo, 'line')).entries()) assertAt(handle, wanted[at] as Point);
});
