// A board that version 0.3 of the app made, and an edit that it made offline. See `fixtures/board-0.3/make.ts`.

import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import { after, test } from 'node:test';

import {
  type Board,
  agree,
  apart,
  arrive,
  boardOf,
  drag,
  middleOf,
  newBoard,
  openText,
  press,
  program,
  wordsOn,
  write,
} from './support/canvas.js';
import type { Person, Shape } from './support/person.js';
import { World, eventually } from './support/world.js';

const NOTES = `# Monday
Some **bold** and *slanted* words, and \`code\` too.
- Milk
- Eggs
  - Brown ones

1. First
2. Second

> A quote

See https://example.com/plan today
or later 😀
\`\`\`js
let a;
let b;
\`\`\`
Title to be
Last line.
`;
const withLateEdit = (notes: string) =>
  notes.replace('Title to be', '## Title to be').replace('Last line.', 'Last line. Written on a train.');

const fixture = (name: string) => readFileSync(new URL(`fixtures/board-0.3/${name}`, import.meta.url));

/** Every property is as the old app showed it, to within a pixel. */
function assertShownAs({ shapes }: Board, name: string): void {
  const old = JSON.parse(fixture(`${name}.shown`).toString()) as Record<string, unknown>[];
  assert.deepEqual(
    shapes.map(({ id }) => id),
    old.map(({ id }) => id),
  );
  shapes.forEach((shape, at) => {
    for (const [property, value] of Object.entries(shape) as [string, unknown][]) {
      const was = old[at]?.[property] ?? (property === 'boundElements' ? [] : null);
      if (typeof value === 'number') assert.ok(Math.abs(value - Number(was)) < 1, property);
      else if (property !== 'lastCommittedPoint') assert.deepEqual(value, was, property);
    }
  });
}

const shows = (person: Person, name: string, notes: string) =>
  eventually(async () => {
    const board = await boardOf(person);
    assertShownAs(board, name);
    assert.equal(board.notes, notes);
  });

const world = await World.start();
after(() => world.stop());
const [ada, bo] = [await arrive(world, 'Ada'), await arrive(world, 'Bo')];
const both = [ada, bo];

test('a viewer sees an old board whole, and its late edit, with no editor there and without writing', async () => {
  const { send } = await program(world, await newBoard(ada));
  const viewer = await arrive(world, 'Vi', await ada.inviteLink('Can view'));
  ada.line.cut();
  await send(fixture('board.yjs'));
  await shows(viewer, 'board', NOTES);
  await viewer.page.reload();
  await shows(viewer, 'board', NOTES);
  await send(fixture('late.yjs'));
  await shows(viewer, 'late', withLateEdit(NOTES));
  await viewer.sees('View only');

  ada.line.mend();
  await shows(ada, 'late', withLateEdit(NOTES));
  await ada.type('New.');
  assert.equal((await agree([ada, viewer])).notes, `${withLateEdit(NOTES)}New.`);
});

test('two editors open an old board at once and change it, and then an old edit arrives', async () => {
  const { send } = await program(world, await newBoard(ada, bo));
  for (const person of both) await person.click('Notes');
  await send(fixture('board.yjs'));
  for (const person of both) {
    await eventually(async () => assert.equal((await person.scene()).shapes.length, 6));
    person.line.cut();
    await person.click('Notes');
    await shows(person, 'board', NOTES);
  }
  const find = ({ shapes }: Board, type: string) => shapes.findLast((shape) => shape.type === type) as Shape;
  const board = await boardOf(ada);
  const text = await middleOf(ada, find(board, 'text'));
  await write(ada, text, ' Ada');
  await write(bo, text, ' Bo');
  await drag(bo, [725, 201], [725, 251]);
  await ada.type('');
  await press(ada, 'ArrowUp', 'ArrowUp', 'End', '?');
  await bo.type('');
  await press(bo, 'Control+Home', 'End', '!');
  for (const { line } of both) line.mend();
  const notes = NOTES.replace('Monday', 'Monday!');
  assert.equal((await agree(both)).notes, notes.replace('to be', 'to be?'));

  await send(fixture('late.yjs'));
  for (const person of both)
    await eventually(async () => assert.match((await boardOf(person)).notes, /train/));
  const merged = await agree(both);
  // The old app made the heading by replacing the line, so the new mark is left beside it.
  assert.equal(merged.notes.replace('?', ''), withLateEdit(notes));
  assert.match(merged.notes, /\?/);
  assert.match(wordsOn(merged).join(), /^Start here,Free text late( Ada Bo| Bo Ada)$/);
  const ellipse = find(merged, 'ellipse');
  assert.deepEqual([ellipse.y, ellipse.backgroundColor], [find(board, 'ellipse').y + 50, '#b2f2bb']);
  assert.ok(find(merged, 'line'));

  const after = await apart(both, () => write(ada, text, '.'));
  assert.deepEqual(wordsOn(after), ['Start here', `${wordsOn(merged)[1] ?? ''}.`]);
});

test('two editors who convert different states of the old notes end with one copy', async () => {
  const { send } = await program(world, await newBoard(ada, bo));
  for (const person of both) await person.click('Notes');
  for (const [person, name, count] of [
    [ada, 'board', 6],
    [bo, 'late', 7],
  ] as const) {
    await send(fixture(`${name}.yjs`));
    await eventually(async () => assert.equal((await person.scene()).shapes.length, count));
    person.line.cut();
    await person.click('Notes');
    await person.type('');
    await press(person, 'Control+Home', 'End', ...(person === ada ? [] : ['ArrowRight']), '!');
  }
  for (const { line } of both) line.mend();
  const notes = withLateEdit(NOTES).replace('Monday', 'Monday!').replace('Some', '!Some');
  assert.equal((await agree(both)).notes, notes);
});

test('words that a user has restored stay when an old text is opened, which changes the Yjs client', async () => {
  const { send, page } = await program(world, await newBoard(ada, bo));
  await send(fixture('board.yjs'));
  await shows(ada, 'board', NOTES);
  const { shapes } = await agree(both);
  await ada.type('');
  await press(ada, 'Control+a', 'Delete', 'Control+z');
  await openText(ada, await middleOf(ada, shapes.findLast(({ type }) => type === 'text') as Shape));
  await press(ada, 'Escape');
  await ada.type('');
  await press(ada, 'Control+Home', 'Delete', 'Control+z');
  assert.equal((await agree(both)).notes, NOTES);
  await page.close();
});

test('so do words that are restored offline under the new client, in a later visit', async () => {
  const { send, page } = await program(world, await newBoard(ada, bo));
  await send(fixture('board.yjs'));
  await shows(ada, 'board', NOTES);
  const { shapes } = await agree(both);
  await ada.type('');
  await press(ada, 'Control+a', 'Delete');
  assert.equal((await agree(both)).notes, '');
  ada.line.cut();
  await openText(ada, await middleOf(ada, shapes.findLast(({ type }) => type === 'text') as Shape));
  await press(ada, 'Escape');
  await ada.type('');
  await press(ada, 'Control+z');
  await ada.sees('On this device only');
  await ada.page.reload();
  await ada.sees('On this device only');
  ada.line.mend();
  await ada.sees('Saved');
  // Her next Undo is a moment at which surplus words are looked for.
  await ada.type('');
  await press(ada, 'Control+Home', 'Delete', 'Control+z');
  assert.equal((await agree(both)).notes, NOTES);
  await page.close();
});
