// What people do on a board, beyond drawing and typing, and how to tell that they see the same.

import assert from 'node:assert/strict';

import { buildHarness, newUser } from './harness.js';
import { Person, type Point, type Shape } from './person.js';
import { type World, eventually } from './world.js';

/** Each way, on every person's line. */
const DELAY_MS = 25;
/** Each Excalidraw keeps these for itself. The order of the list says what `index` means. */
const PRIVATE = ['version', 'versionNonce', 'updated', 'index'];

export async function arrive(world: World, name: string, link?: string): Promise<Person> {
  const person = await Person.arrive(world, name, link);
  person.line.delayMs = DELAY_MS;
  return person;
}

/** Returns a link for more editors. */
export async function newBoard(admin: Person, ...editors: Person[]): Promise<string> {
  await go(admin, '#/');
  await admin.createBoard('Board');
  const link = await admin.inviteLink('Can edit');
  for (const editor of editors) {
    await go(editor, '#/');
    await editor.page.getByLabel('Title of a new board').waitFor();
    await go(editor, new URL(link).hash);
    await editor.sees('Saved');
  }
  return link;
}

const go = ({ page }: Person, hash: string) => page.evaluate((hash) => void (location.hash = hash), hash);

/** A member without the app, who has the whole board when this returns. */
export async function program(world: World, link: string, { keepsDeleted = false } = {}) {
  const { page, line } = await newUser(world, await buildHarness(world));
  await page.evaluate(
    async ({ invite, gc }) => {
      lib.open(await client.join(invite));
      provider.doc.gc = gc;
    },
    { invite: link.replace(/.*\//, ''), gc: !keepsDeleted },
  );
  await page.waitForFunction(() => provider.writable && provider.synced);
  const send = (update: Uint8Array) =>
    page.evaluate((bytes) => {
      lib.Y.applyUpdate(provider.doc, new Uint8Array(bytes));
      return provider.whenSaved();
    }, Array.from(update));
  return { page, line, send };
}

/** Runs the steps while none of these people hears of the others, and waits until they agree again. */
export async function apart(people: Person[], steps: () => Promise<unknown>): Promise<Board> {
  await agree(people);
  for (const { line } of people) line.cut();
  await steps();
  for (const { line } of people) line.mend();
  return agree(people);
}

export interface Board {
  shapes: Shape[];
  notes: string;
}

/** Waits until all is saved and everyone has the same shapes, in the same order, and the same notes. */
export async function agree(people: Person[]): Promise<Board> {
  let boards: Board[] = [];
  await eventually(async () => {
    for (const person of people) await person.sees(/^(Saved|View only)$/);
    boards = await Promise.all(people.map(boardOf));
    for (const board of boards.slice(1)) assert.deepEqual(board, boards[0]);
  });
  return boards[0] as Board;
}

export async function boardOf(person: Person): Promise<Board> {
  const { shapes } = await person.scene();
  const json = JSON.stringify(shapes, (name, value: unknown) => (PRIVATE.includes(name) ? undefined : value));
  const notes = await person.notes.evaluate((notes) => {
    const copy = notes.cloneNode(true) as Element;
    for (const extra of Array.from(copy.querySelectorAll('.caret, .cm-placeholder'))) extra.remove();
    return Array.from(copy.querySelectorAll('.cm-line'), (line) => line.textContent).join('\n');
  });
  return { shapes: JSON.parse(json) as Shape[], notes };
}

export const wordsOn = ({ shapes }: Board): string[] => shapes.flatMap((shape) => shape.originalText ?? []);

/** Where the middle of a shape is on this person's screen. */
export async function middleOf(person: Person, { x, y, width, height }: Shape): Promise<Point> {
  const { origin, zoom } = await person.scene();
  return [origin[0] + (x + width / 2) * zoom, origin[1] + (y + height / 2) * zoom];
}

export async function press({ page }: Person, ...keys: string[]): Promise<void> {
  for (const key of keys) await page.keyboard.press(key);
}

export async function drag({ page: { mouse } }: Person, from: Point, to: Point, steps = 4): Promise<void> {
  await mouse.move(...from);
  await mouse.down();
  await mouse.move(...to, { steps });
  await mouse.up();
}

export const fill = ({ page }: Person, colour: string) =>
  page.getByTestId(`color-top-pick-${colour}`).click();

/** Opens the text or the shape's label at this point, or a new text, with the caret at its end. */
export async function openText(person: Person, at: Point): Promise<void> {
  await person.page.mouse.dblclick(...at);
  await person.page.locator('textarea.excalidraw-wysiwyg:focus').waitFor();
  await press(person, 'Control+End');
}

export async function write(person: Person, at: Point, words: string): Promise<void> {
  await openText(person, at);
  await person.page.keyboard.type(words);
  await press(person, 'Escape');
}

export async function dropFile({ page }: Person, [clientX, clientY]: Point, name: string, content: string) {
  const dataTransfer = await page.evaluateHandle(
    ({ name, content }) => {
      const files = new DataTransfer();
      files.items.add(new File([content], name));
      return files;
    },
    { name, content },
  );
  await page.dispatchEvent('canvas.interactive', 'drop', { dataTransfer, clientX, clientY });
}

/** A file of filled boxes in rows of 75. */
export function drawingOf(count: number): string {
  const elements = Array.from({ length: count }, (_, at) => {
    const place = { x: (at % 75) * 8, y: Math.floor(at / 75) * 8, width: 6, height: 6 };
    return { id: `box${at}`, type: 'rectangle', ...place, backgroundColor: '#a5d8ff', roughness: 0 };
  });
  return JSON.stringify({ type: 'excalidraw', version: 2, elements });
}

/** Pastes a PNG of noise, which takes about 3.4 bytes a pixel. Returns its size. */
export async function pasteNoise({ page }: Person, at: Point, side: number): Promise<number> {
  await page.mouse.click(...at);
  return page.evaluate(async (side) => {
    const canvas = new OffscreenCanvas(side, side);
    const noise = new ImageData(side, side);
    noise.data.set(noise.data.map((_, at) => (at % 4 === 3 ? 255 : Math.random() * 256)));
    canvas.getContext('2d')?.putImageData(noise, 0, 0);
    const file = new File([await canvas.convertToBlob()], 'noise.png', { type: 'image/png' });
    const clipboardData = new DataTransfer();
    clipboardData.items.add(file);
    document.activeElement?.dispatchEvent(new ClipboardEvent('paste', { clipboardData, bubbles: true }));
    return file.size;
  }, side);
}
