// Two or three people use one board at random. `SEEDS=100 FIRST_SEED=1000` runs more histories.
// A seed fixes what each tries to do. What arrives in between is up to the network.

import assert from 'node:assert/strict';
import { after, test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';

import * as prng from 'lib0/prng';

import {
  type Board,
  agree,
  arrive,
  boardOf,
  drawingOf,
  dropFile,
  middleOf,
  newBoard,
  pasteNoise,
  press,
  program,
  wordsOn,
} from './support/canvas.js';
import type { Person, Point, Shape } from './support/person.js';
import { World, eventually } from './support/world.js';

const FIRST_SEED = Number(process.env.FIRST_SEED ?? 0);
const SEEDS = Number(process.env.SEEDS ?? 3);
const STEPS = 30;
/** Each is left unfinished for a while, during which the others act. */
const GESTURES = ['writeSlowly', 'writeSlowly', 'drag', 'drag', 'resize', 'useMenu', 'leave'] as const;
const COLOURS = ['#ffc9c9', '#b2f2bb', '#a5d8ff', '#ffec99'];
/** Each is typed once, so that it can be found again whatever is typed around it. */
const LETTERS = Array.from({ length: 300 }, (_, at) => String.fromCharCode(0x100 + at));

/** What must be on the board in the end. */
class Ledger {
  /** Who made each shape, by its id, and each letter. */
  readonly makers = new Map<string, Person>();
  /** Shapes and letters that someone deleted, or that their maker undid. */
  readonly excused = new Set<string>();
  /** The text on the canvas that each letter went into. */
  readonly homes = new Map<string, string>();
  /** A shape's place is set by one person and its colour by another, so each has one right value. */
  readonly values = { x: new Map<string, unknown>(), backgroundColor: new Map<string, unknown>() };
  private readonly steps: { who: number; action: string; shapes: Shape[]; selected: string[] }[] = [];
  private readonly letters = [...LETTERS];

  constructor(private readonly people: Person[]) {}

  /** Keeps what each person did and then saw, to explain a failure. */
  note(person: Person, action: string, { shapes, selected }: { shapes: Shape[]; selected: string[] }): void {
    this.steps.push({ who: this.people.indexOf(person), action, shapes, selected });
  }

  private storyOf(id: string, property: Property): string {
    const lines = this.steps.map(({ who, action, shapes, selected }) => {
      const value = JSON.stringify(shapes.find((shape) => shape.id === id)?.[property]);
      return `${who} ${action}${selected.includes(id) ? ' (selected)' : ''}: ${value}`;
    });
    return [`${property} of ${id}`, ...lines].join('\n');
  }

  newLetters(person: Person): string[] {
    const letters = this.letters.splice(0, 2);
    for (const letter of letters) this.makers.set(letter, person);
    return letters;
  }

  setterOf(id: string, property: Property): Person | undefined {
    const maker = this.people.indexOf(this.makers.get(id) as Person);
    return maker < 0 ? undefined : this.people[(maker + (property === 'x' ? 0 : 1)) % this.people.length];
  }

  check(board: Board): void {
    const present = new Set(thingsOn(board));
    const isExcused = (thing: string) =>
      this.excused.has(thing) || this.excused.has(this.homes.get(thing) ?? '');
    assert.deepEqual(
      [...this.makers.keys()].filter((thing) => !present.has(thing) && !isExcused(thing)),
      [],
      'missing',
    );
    const letters = thingsOn(board).filter((thing) => LETTERS.includes(thing) && !isExcused(thing));
    assert.equal(letters.length, new Set(letters).size, 'a letter is there twice');
    for (const shape of board.shapes) {
      for (const property of PROPERTIES) {
        const value = this.values[property].get(shape.id);
        if (value !== undefined) assert.equal(shape[property], value, this.storyOf(shape.id, property));
      }
    }
  }
}

const PROPERTIES = ['x', 'backgroundColor'] as const;
type Property = (typeof PROPERTIES)[number];

const thingsOn = (board: Board) => [
  ...board.shapes.map(({ id }) => id),
  ...Array.from(board.notes + wordsOn(board).join('')),
];

class User {
  constructor(
    private readonly person: Person,
    private readonly ledger: Ledger,
    private readonly random: prng.PRNG,
  ) {}

  async act(gestures: readonly (typeof GESTURES)[number][]): Promise<void> {
    const actions = [
      'draw',
      'draw',
      'draw',
      'move',
      'move',
      'colour',
      'colour',
      'restack',
      'erase',
      'write',
      'write',
      'write',
      'undo',
      'undo',
      'paste',
      'escape',
      'note',
      'note',
      'note',
      'reshapeNote',
      'undoNote',
      'switchLine',
      'switchLine',
    ] as const;
    for (let step = 0; step < STEPS; step++) {
      const action = prng.oneOf(this.random, [...actions, ...gestures, ...gestures]);
      await this[action]();
      this.ledger.note(this.person, action, await this.person.scene());
    }
    // A short arrow stays in hand, waiting for more points.
    await press(this.person, 'Escape');
  }

  private async draw(): Promise<void> {
    const tool = this.oneOf('rectangle', 'rectangle', 'ellipse', 'arrow', 'arrow', 'line', 'freedraw');
    const from = this.anywhere();
    await this.person.draw(
      tool,
      from,
      tool === 'arrow' ? await this.onShape() : [from[0] + 120, from[1] + 80],
    );
    await this.claimSelection();
    if (tool === 'freedraw') await this.person.pickTool('selection');
  }

  private async paste(): Promise<void> {
    const { person } = this;
    const [kind, at] = [this.oneOf('image', 'file', 'copy'), this.anywhere()];
    const original = await this.select();
    if (kind === 'copy' && (!original || original.type === 'text' || original.boundElements?.length)) return;
    const known = new Set((await person.scene()).shapes.map(({ id }) => id));
    if (kind === 'image') await pasteNoise(person, at, 40);
    else if (kind === 'file') await dropFile(person, at, 'two.excalidraw', drawingOf(2));
    else await press(person, 'Control+d');
    await eventually(async () =>
      assert.ok(
        (await person.scene()).selected.some((id) => !known.has(id)),
        `no ${kind} was pasted`,
      ),
    );
    await this.claimSelection();
  }

  private async escape(): Promise<void> {
    const [x, y] = this.anywhere();
    await this.person.pickTool('arrow');
    await this.person.page.mouse.click(x, y);
    await this.person.page.mouse.move(x + 80, y + 40, { steps: 3 });
    await press(this.person, 'Escape');
  }

  private async move(): Promise<void> {
    const key = this.oneOf('Shift+ArrowLeft', 'Shift+ArrowRight');
    const shape = await this.select('x');
    if (!shape) return;
    await press(this.person, key, key, key);
    await this.noteValues([shape.id]);
  }

  private async colour(): Promise<void> {
    const shape = await this.select('backgroundColor');
    if (shape?.type !== 'rectangle' && shape?.type !== 'ellipse') return;
    // Someone else may delete the shape, which takes the colours off the screen.
    await this.person.page.evaluate(
      (colour) => document.querySelector<HTMLElement>(`[data-testid="color-top-pick-${colour}"]`)?.click(),
      this.oneOf(...COLOURS),
    );
    await this.noteValues([shape.id]);
  }

  private async restack(): Promise<void> {
    if (await this.select())
      await press(this.person, this.oneOf('Control+[', 'Control+]', 'Control+Shift+[', 'Control+Shift+]'));
  }

  private async erase(): Promise<void> {
    if (await this.select()) await this.deleteSelection('key');
  }

  private async useMenu(): Promise<void> {
    const [at, isDeleting] = [await this.onShape(undefined, true), prng.bool(this.random)];
    await this.deselect();
    await this.person.page.mouse.click(...at, { button: 'right' });
    await this.linger();
    if (isDeleting) await this.deleteSelection('menu');
    else await this.pickInMenu('bringToFront');
    await this.deselect();
  }

  private async deleteSelection(by: 'key' | 'menu'): Promise<void> {
    const { shapes, selected } = await this.person.scene();
    await (by === 'key' ? press(this.person, 'Delete') : this.pickInMenu('deleteSelectedElements'));
    for (const { id, containerId } of shapes)
      if (selected.includes(id) || selected.includes(containerId ?? '')) this.ledger.excused.add(id);
  }

  /** The entry is missing if the menu is the empty canvas's, or someone else has deleted the shape. */
  private pickInMenu(entry: string): Promise<void> {
    return this.person.page.evaluate(
      (entry) => document.querySelector<HTMLElement>(`.context-menu [data-testid="${entry}"]`)?.click(),
      entry,
    );
  }

  private async drag(): Promise<void> {
    const at = await this.onShape('x', true);
    await this.deselect();
    await this.pull(at, [this.oneOf(-30, 30), 20]);
  }

  private async resize(): Promise<void> {
    const shape = await this.select('x');
    if (shape?.type !== 'rectangle' && shape?.type !== 'ellipse') return;
    const [x, y] = await middleOf(this.person, { ...shape, y: shape.y + shape.height, height: 0 });
    if (y < 700) await this.pull([x, y + 4], [0, 30]);
  }

  /** Lets go at once if the press has selected a shape that is another person's to move. */
  private async pull([x, y]: Point, [right, down]: Point): Promise<void> {
    const { mouse } = this.person.page;
    await mouse.move(x, y);
    await mouse.down();
    const { selected } = await this.person.scene();
    if (selected.length === 1 && this.ledger.setterOf(selected[0] ?? '', 'x') === this.person) {
      await mouse.move(x + right / 2, y + down / 2, { steps: 2 });
      await this.linger();
      await mouse.move(x + right, y + down, { steps: 2 });
      await mouse.up();
      await this.noteValues(selected, ['x']);
    } else {
      await mouse.up();
    }
  }

  /** In the middle of a text, without closing it. */
  private async leave(): Promise<void> {
    const { page } = this.person;
    const { hash } = new URL(page.url());
    await this.startWriting();
    await page.evaluate(() => void (location.hash = '#/'));
    await page.getByRole('heading', { name: 'Your boards' }).waitFor();
    await page.evaluate((hash) => void (location.hash = hash), hash);
    await page.getByTestId('toolbar-rectangle').waitFor({ state: 'attached' });
    await page.locator('.cm-content[contenteditable=true]').waitFor();
  }

  private linger(): Promise<void> {
    return sleep(prng.int32(this.random, 100, 600));
  }

  private async write(): Promise<void> {
    await this.startWriting();
    await press(this.person, 'Escape');
  }

  private async writeSlowly(): Promise<void> {
    await this.startWriting(() => this.linger());
    await press(this.person, 'Escape');
  }

  private async startWriting(afterLetter?: () => Promise<void>): Promise<void> {
    const { person, ledger } = this;
    const [at, key] = [await this.onShape(), this.oneOf('Control+Home', 'Control+End')];
    await this.deselect();
    await person.page.mouse.dblclick(...at);
    const { editing } = await person.scene();
    if (!editing) return;
    await press(person, key);
    for (const letter of ledger.newLetters(person)) {
      ledger.homes.set(letter, editing);
      await person.page.keyboard.type(letter);
      await afterLetter?.();
    }
  }

  private async undo(): Promise<void> {
    await this.deselect();
    await this.takeBack();
    await this.noteValues([...this.ledger.makers.keys()]);
  }

  private async note(): Promise<void> {
    await this.goToLine();
    await press(this.person, ...this.oneOf(['End'], ['End', 'Enter'], ['Home']));
    await this.person.page.keyboard.type(this.ledger.newLetters(this.person).join(''));
  }

  private async reshapeNote(): Promise<void> {
    await this.goToLine();
    const keys = this.oneOf(
      ['Home', '#', ' '],
      ['Home', '-', ' '],
      ['Shift+End', 'Control+b'],
      ['End', 'Delete'],
    );
    // A letter that arrives between the two keys is deleted in the line break's place.
    if (keys.includes('Delete')) await this.person.notes.evaluate(joinLines);
    else await press(this.person, ...keys);
  }

  private async undoNote(): Promise<void> {
    await this.person.notes.focus();
    await this.takeBack();
  }

  private switchLine(): void {
    const { line } = this.person;
    line.delayMs = this.oneOf(10, 25, 80);
    if (prng.bool(this.random)) line.cut();
    else line.mend();
  }

  /** Excuses only this person's own work. */
  private async takeBack(): Promise<void> {
    for (const key of this.oneOf(['z'], ['z', 'z'], ['z', 'z', 'Shift+z'])) {
      const before = thingsOn(await boardOf(this.person));
      await press(this.person, `Control+${key}`);
      const left = new Set(thingsOn(await boardOf(this.person)));
      for (const thing of before)
        if (!left.has(thing) && this.ledger.makers.get(thing) === this.person) this.ledger.excused.add(thing);
    }
  }

  private async noteValues(ids: string[], properties: readonly Property[] = PROPERTIES): Promise<void> {
    const { shapes } = await this.person.scene();
    for (const id of ids) {
      const shape = shapes.find((shape) => shape.id === id && !['arrow', 'text'].includes(shape.type));
      for (const property of properties) {
        if (this.ledger.setterOf(id, property) === this.person)
          this.ledger.values[property].set(id, shape?.[property]);
      }
    }
  }

  private async claimSelection(): Promise<void> {
    for (const id of (await this.person.scene()).selected) this.ledger.makers.set(id, this.person);
  }

  /** Clicks on a shape. Returns it, unless the property is another person's to set. */
  private async select(property?: Property): Promise<Shape | undefined> {
    const at = await this.onShape(property, true);
    await this.deselect();
    await this.person.page.mouse.click(...at);
    const { shapes, selected } = await this.person.scene();
    const shape = shapes.find(({ id }) => id === selected[0]);
    return shape && (!property || this.ledger.setterOf(shape.id, property) === this.person)
      ? shape
      : undefined;
  }

  private deselect(): Promise<void> {
    return this.person.page.mouse.click(990, 130);
  }

  private async onShape(property?: Property, isOnEdge = false): Promise<Point> {
    const [pick, elsewhere] = [prng.real53(this.random), this.anywhere()];
    const shapes = (await this.person.scene()).shapes.filter(
      ({ id }) => !property || this.ledger.setterOf(id, property) === this.person,
    );
    const shape = shapes[Math.floor(pick * shapes.length * 1.1)];
    if (!shape) return elsewhere;
    const isHollow = isOnEdge && ['rectangle', 'ellipse'].includes(shape.type);
    const [x, y] = await middleOf(this.person, isHollow ? { ...shape, height: 0 } : shape);
    return x > 270 && x < 980 && y > 160 && y < 720 ? [x, y] : elsewhere;
  }

  private async goToLine(): Promise<void> {
    await this.person.notes.focus();
    await press(
      this.person,
      'Control+Home',
      ...Array<string>(prng.int32(this.random, 0, 4)).fill('ArrowDown'),
    );
  }

  private anywhere(): Point {
    return [prng.int32(this.random, 320, 800), prng.int32(this.random, 180, 600)];
  }

  private oneOf<T>(...choices: T[]): T {
    return prng.oneOf(this.random, choices);
  }
}

/** Presses End and Delete in one go. */
function joinLines(notes: Element): void {
  for (const key of ['End', 'End', 'Delete'])
    notes.dispatchEvent(new KeyboardEvent('keydown', { key, bubbles: true }));
}

const world = await World.start();
after(() => world.stop());
const NAMES = ['Ada', 'Bo', 'Cy'];
const everyone = await Promise.all(NAMES.map((name) => arrive(world, name)));

const seeds = Array.from({ length: SEEDS }, (_, at) => FIRST_SEED + at);
const histories = [
  ...seeds.map((seed) => ({ seed, gestures: [], who: 'act at random' })),
  ...seeds
    .filter((seed) => seed % 2)
    .map((seed) => ({ seed, gestures: GESTURES, who: 'also pause in gestures' })),
];

for (const { seed, gestures, who } of histories) {
  test(`people who ${who} end with one board and lose no work, seed ${seed}`, async (t) => {
    const people = everyone.slice(0, 3 - (seed % 2)) as [Person, ...Person[]];
    const link = await newBoard(...people);
    const ledger = new Ledger(people);
    const users = people.map((person, at) => new User(person, ledger, prng.create(seed * 3 + at + 1)));
    // All finish before a failure is reported, so that none cuts a line during the next seed.
    const acts = users.map((user) => user.act(gestures));
    await Promise.allSettled(acts);
    for (const { line } of people) line.mend();
    await Promise.all(acts);
    const board = await agree(people);
    t.diagnostic(
      `${board.shapes.length} shapes; ${ledger.makers.size} things made, ${ledger.excused.size} deleted`,
    );
    ledger.check(board);

    // A guest gets nothing of a deleted shape.
    const guest = await program(world, link);
    await guest.page.waitForFunction(() => {
      const { doc } = provider;
      const changed = doc.getArray<[string]>('changes').map(([id]) => id);
      const deleted = doc.getArray<[string, string[]]>('deletions').map(([, ids]) => ids);
      return [...deleted.flat(), ...doc.getArray<string>('erased')].every(
        (id) =>
          ![...doc.getMap('shapes').keys()].some((key) => key.endsWith(id)) &&
          !changed.includes(id) &&
          !doc.getText(`text/${id}`).length,
      );
    });
    await guest.page.context().close();

    // What they see is what is stored.
    const [first] = people;
    await first.page.reload();
    await eventually(async () => assert.deepEqual(await boardOf(first), board));
    for (const person of people) {
      await eventually(async () => {
        const { shapes, files } = await person.scene();
        assert.ok(
          shapes.every(({ type, fileId = '' }) => type !== 'image' || fileId in files),
          'an image is missing',
        );
      });
    }
  });
}
