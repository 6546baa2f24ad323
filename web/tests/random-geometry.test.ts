// One person places tips, bends, ends and corners at random, while another moves the same shapes and undoes that.
// `SEEDS=20 FIRST_SEED=1000` runs more histories.

import assert from 'node:assert/strict';
import { after, test } from 'node:test';

import * as prng from 'lib0/prng';

import { agree, apart, arrive, fill, newBoard, press } from './support/canvas.js';
import { BLANK, assertAt, handlesOf, move, pull } from './support/handles.js';
import type { Person, Point } from './support/person.js';
import { World } from './support/world.js';

const FIRST_SEED = Number(process.env.FIRST_SEED ?? 0);
const SEEDS = Number(process.env.SEEDS ?? 2);
const ROUNDS = 8;

/** Each shape keeps to a part of the canvas, so that a drag hits the shape that it is meant for. */
const SHAPES = [
  { type: 'ellipse', from: [320, 180], to: [400, 260] },
  { type: 'arrow', from: [405, 220], to: [850, 220] },
  { type: 'line', from: [350, 400], to: [850, 400] },
  { type: 'rectangle', from: [500, 560], to: [650, 660] },
] satisfies { type: string; from: Point; to: Point }[];
const HANDLES = [
  { type: 'arrow', at: 1, home: [850, 220] },
  { type: 'line', at: 1, home: [600, 400] },
  { type: 'line', at: 2, home: [850, 400] },
  { type: 'rectangle', at: 1, home: [690, 690] },
] satisfies { type: string; at: number; home: Point }[];
type Handle = (typeof HANDLES)[number];

const world = await World.start();
after(() => world.stop());
const both = [await arrive(world, 'Ada'), await arrive(world, 'Bo')] as [Person, Person];

const between = (a: Point, b: Point): Point => [(a[0] + b[0]) / 2, (a[1] + b[1]) / 2];

class History {
  /** Where the placer left each handle, unless the mover has seen that and moved the shape since. */
  private readonly placed = new Map<Handle, Point>();
  /** Where the mover has put the box's first corner since the two last agreed. */
  private boxMoves: Point[] = [];
  checks = 0;

  constructor(
    private readonly mover: Person,
    private readonly placer: Person,
    private readonly random: prng.PRNG,
  ) {}

  async playRound(): Promise<void> {
    await this.moveAny(['ellipse', 'line', 'rectangle']);
    const handle = prng.oneOf(this.random, HANDLES);
    if (prng.bool(this.random)) {
      await apart(both, async () => {
        const point = await this.place(handle);
        this.boxMoves = [];
        await this.meddle(['ellipse', handle.type]);
        this.placed.set(handle, handle.type === 'rectangle' ? await this.withUnseenMove(point) : point);
      });
    } else {
      await agree(both);
      this.placed.set(handle, await this.place(handle));
      await agree(both);
      await this.meddle(['ellipse']);
      await agree(both);
    }
    for (const [{ type, at }, point] of this.placed) {
      assertAt((await handlesOf(this.mover, type))[at], point);
      this.checks++;
    }
  }

  /** A box keeps the placer's size, and goes with a move that the placer has not seen and the mover has not undone. */
  private async withUnseenMove([x, y]: Point): Promise<Point> {
    const [[from], [to]] = [
      await handlesOf(this.placer, 'rectangle'),
      await handlesOf(this.mover, 'rectangle'),
    ] as [[Point], [Point]];
    const stands = this.boxMoves.some((point) => Math.hypot(point[0] - to[0], point[1] - to[1]) < 0.1);
    return stands ? [x + to[0] - from[0], y + to[1] - from[1]] : [x, y];
  }

  private async meddle(movable: string[]): Promise<void> {
    for (let step = 0; step < 3; step++) {
      const key = prng.oneOf(this.random, ['z', 'z', 'y', '']);
      if (key) await press(this.mover, `Control+${key}`);
      else await this.moveAny(movable.filter((type) => type !== 'arrow'));
    }
  }

  private async moveAny(types: string[]): Promise<void> {
    const type = prng.oneOf(this.random, types);
    const [first, second] = (await handlesOf(this.mover, type)) as [Point, Point];
    const to = this.near(SHAPES.find((shape) => shape.type === type)?.from as Point, first);
    const hold = type === 'line' ? first : between(first, second);
    await move(this.mover, hold, [hold[0] + to[0] - first[0], hold[1] + to[1] - first[1]]);
    if (type === 'rectangle') this.boxMoves.push((await handlesOf(this.mover, type))[0] as Point);
    for (const handle of HANDLES) if (handle.type === type) this.placed.delete(handle);
  }

  private async place({ type, at, home }: Handle): Promise<Point> {
    const points = await handlesOf(this.placer, type);
    const [x, y] = points[at] as Point;
    const isBox = type === 'rectangle';
    const to = this.near(home, [x, y]);
    await pull(this.placer, isBox ? [x - 20, y - 20] : [x, y], isBox ? [x + 6, y + 6] : [x, y], to);
    const placed = (await handlesOf(this.placer, type))[at] as Point;
    assertAt(placed, to, 10);
    return placed;
  }

  /** Far enough from `other` to count as a drag. */
  private near([x, y]: Point, other: Point): Point {
    const point: Point = [x + prng.int32(this.random, -30, 30), y + prng.int32(this.random, -20, 20)];
    return Math.hypot(point[0] - other[0], point[1] - other[1]) > 25 ? point : this.near([x, y], other);
  }
}

for (let seed = FIRST_SEED; seed < FIRST_SEED + SEEDS; seed++) {
  test(`a group with a line and an arrow has both one’s resizes and the other’s moves, seed ${seed}`, async () => {
    const random = prng.create(seed + 1);
    const way = (): Point =>
      [0, 1].map(() => prng.oneOf(random, [-1, 1]) * prng.int32(random, 20, 30)) as Point;
    const plus = (a: Point, b: Point): Point => [a[0] + b[0], a[1] + b[1]];
    const handles = async (person: Person) =>
      (await Promise.all(['rectangle', 'line', 'arrow'].map((type) => handlesOf(person, type)))).flat();
    const [ada] = both;
    for (const { line } of both) line.mend();
    await newBoard(...both);
    await ada.draw('line', [420, 260], [560, 300]);
    await ada.draw('arrow', [420, 400], [520, 340]);
    await ada.draw('rectangle', [600, 380], [720, 480]);
    await fill(ada, '#a5d8ff');
    await press(ada, 'Control+a', 'Control+g');
    for (let round = 0; round < 3; round++) {
      const [mover, sizer] = prng.bool(random) ? both : [both[1], both[0]];
      let wanted: Point[] = [];
      await apart(both, async () => {
        const [first, corner] = (await handles(sizer)) as [Point, Point];
        const [inBox, grip, moved] = [between(first, corner), plus(corner, [6, 6]), way()];
        const steps = [
          () => pull(sizer, inBox, grip, plus(grip, way())),
          () => move(mover, inBox, plus(inBox, moved)),
        ];
        for (const step of prng.bool(random) ? steps : steps.reverse()) await step();
        const resized = await handles(sizer);
        assert.notDeepEqual(resized[1], corner);
        wanted = resized.map((point) => plus(point, moved));
      });
      for (const [at, point] of (await handles(mover)).entries()) assertAt(point, wanted[at] as Point);
    }
  });

  test(`what one person placed last stays there while the other moves and undoes, seed ${seed}`, async () => {
    const [mover, placer] = seed % 2 ? both : [both[1], both[0]];
    // A failure in the last history may have left a line cut.
    for (const { line } of both) line.mend();
    await newBoard(...both);
    for (const { type, from, to } of SHAPES) {
      await placer.draw(type, from, to);
      if (type === 'ellipse' || type === 'rectangle') await fill(placer, '#a5d8ff');
      await placer.page.mouse.click(...BLANK);
    }
    await pull(placer, [400, 400], [600, 400], [600, 430]);
    await agree(both);
    const history = new History(mover, placer, prng.create(seed + 1));
    for (let round = 0; round < ROUNDS; round++) await history.playRound();
    assert.ok(history.checks >= ROUNDS);
  });
}
