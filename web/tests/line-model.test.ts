// Three people change one line in the app's store, without a browser, and hear of each other at random.

import assert from 'node:assert/strict';
import { test } from 'node:test';

import * as prng from 'lib0/prng';
import * as Y from 'yjs';

import * as geometry from '../app/src/whiteboard/geometry.js';
import { type Properties, ShapeStore } from '../app/src/whiteboard/store.js';
import { pointsOf } from './support/handles.js';
import type { Point, Shape } from './support/person.js';

const SEEDS = Number(process.env.SEEDS ?? 500);

const middleOf: geometry.MiddleOf = (line) => {
  const points = geometry.pointsOf(line);
  const middle = (values: number[]) => (Math.min(...values) + Math.max(...values)) / 2;
  return [middle(points.map(([x]) => x)), middle(points.map(([, y]) => y))];
};

const isNear = (a: Point, b: Point) => Math.hypot(a[0] - b[0], a[1] - b[1]) < 0.1;

/** A line in Excalidraw's form that shows with these points. */
function lineThrough(points: Point[], angle: unknown): Properties {
  const [x, y] = points[0] as Point;
  const line = { type: 'line', x, y, angle: 0, points: points.map(([right, down]) => [right - x, down - y]) };
  return geometry.fromParts({ ...geometry.toParts(line, middleOf), angle }, middleOf);
}

class Member {
  readonly doc = new Y.Doc();
  readonly store = new ShapeStore(this.doc);
  /** The points that anyone has placed, as far as this member has heard. */
  readonly known = new Set<Point>();

  get points(): Point[] {
    return pointsOf(geometry.fromParts(this.store.read().get('line') ?? {}, middleOf) as unknown as Shape);
  }

  edit(change: (line: Properties) => Properties, isResize = false): void {
    const stored = this.store.read().get('line') ?? {};
    const line = geometry.fromParts(stored, middleOf);
    const before = geometry.toParts(line, middleOf, geometry.partsOf(stored, middleOf));
    const after = geometry.toParts(change(line), middleOf, before, isResize);
    const placed = geometry.placedIn(before, after, { isResize, isTowed: false });
    this.store.history.stopCapturing();
    this.store.write([{ id: 'line', before, after, placed, ranks: this.store.ranksOf('line') }]);
  }

  resize(factor: number): void {
    const points = this.points.map(([x, y]): Point => [x * factor, y * factor]);
    this.edit(({ angle }) => lineThrough(points, angle), true);
  }

  hear(other: Member): void {
    Y.applyUpdate(this.doc, Y.encodeStateAsUpdate(other.doc, Y.encodeStateVector(this.doc)));
    for (const point of other.known) this.known.add(point);
  }
}

test('a point stays where it was placed, unless someone who has seen it there moves, turns or resizes the line', () => {
  let checks = 0;
  for (let seed = 0; seed < SEEDS; seed++) {
    const random = prng.create(seed + 1);
    const anywhere = (): Point => [prng.real53(random) * 1000, prng.real53(random) * 1000];
    const members = [new Member(), new Member(), new Member()];
    const [placer, ...movers] = members as [Member, ...Member[]];
    for (const { doc } of members) doc.clientID = prng.uint32(random, 0, 2 ** 32 - 1);
    const made = lineThrough([anywhere(), anywhere(), anywhere()], seed % 3);
    // Every other line is stored as version 0.5 did it.
    placer.store.write([{ id: 'line', after: seed % 2 ? made : geometry.toParts(made, middleOf) }]);
    for (const mover of movers) mover.hear(placer);

    let placed: Point[] = [];
    for (let step = 0; step < 40; step++) {
      const action = prng.oneOf(random, [
        'place',
        'bend',
        'move',
        'turn',
        'resize',
        'undo',
        'undo',
        'redo',
        'hear',
        'hear',
      ]);
      const mover = prng.oneOf(random, movers);
      if (action === 'hear') {
        prng.oneOf(random, members).hear(prng.oneOf(random, members));
      } else if (action === 'undo' || action === 'redo') {
        if (action === 'undo') mover.store.history.undo();
        else mover.store.history.redo();
      } else if (action === 'move' || action === 'turn') {
        const [x, y] = anywhere();
        mover.edit((line) => ({ ...line, ...(action === 'move' ? { x, y } : { angle: x / 160 }) }));
        placed = placed.filter((point) => !mover.known.has(point));
      } else if (action === 'resize') {
        mover.resize(0.5 + prng.real53(random));
        placed = placed.filter((point) => !mover.known.has(point));
      } else {
        const [points, point] = [placer.points, anywhere()];
        const at = prng.int32(random, action === 'bend' ? 1 : 0, points.length - 1);
        const gone = points.splice(at, action === 'bend' ? 0 : 1, point);
        placer.edit(({ angle }) => lineThrough(points, angle));
        placer.known.add(point);
        placed = [...placed.filter((old) => !gone.some((point) => isNear(old, point))), point];
      }
    }
    for (const from of members) for (const to of members) to.hear(from);
    const { points } = placer;
    for (const mover of movers) assert.deepEqual(mover.points, points, `seed ${seed}`);
    const lost = placed.filter((wanted) => !points.some((point) => isNear(point, wanted)));
    assert.deepEqual(lost, [], `seed ${seed}`);
    checks += placed.length;
  }
  assert.ok(checks > SEEDS);
});

test('of any moves and resizes of a line at once, the last of each kind stand', (t) => {
  t.mock.timers.enable({ apis: ['Date'] });
  for (let seed = 0; seed < SEEDS; seed++) {
    const random = prng.create(seed + 1);
    const anywhere = (): Point => [prng.real53(random) * 1000, prng.real53(random) * 1000];
    const members = [new Member(), new Member(), new Member()];
    for (const { doc } of members) doc.clientID = prng.uint32(random, 0, 2 ** 32 - 1);
    const meet = () => members.forEach((from) => members.forEach((to) => to.hear(from)));
    let wanted = [anywhere(), anywhere(), anywhere()];
    const made = lineThrough(wanted, seed % 3);
    members[0]?.store.write([{ id: 'line', after: seed % 2 ? made : geometry.toParts(made, middleOf) }]);
    meet();
    for (let round = 0; round < 5; round++) {
      let [right, down] = [0, 0];
      for (const member of members) {
        t.mock.timers.tick(1000);
        if (prng.bool(random)) {
          member.resize(prng.oneOf(random, [0.5, 0.8, 1.5]));
          wanted = member.points;
        } else {
          [right, down] = anywhere();
          member.edit((line) => ({ ...line, x: Number(line.x) + right, y: Number(line.y) + down }));
        }
      }
      meet();
      wanted = wanted.map(([x, y]) => [x + right, y + down]);
      for (const { points } of members)
        assert.ok(
          wanted.every((point, at) => isNear(point, points[at] as Point)),
          `seed ${seed}`,
        );
    }
  }
});

test('a resized line stays when the other undoes an earlier move', () => {
  const [sizer, mover] = [new Member(), new Member()];
  sizer.store.write([
    {
      id: 'line',
      after: lineThrough(
        [
          [0, 0],
          [100, 50],
        ],
        0,
      ),
    },
  ]);
  mover.hear(sizer);
  for (const y of [50, 90]) mover.edit((line) => ({ ...line, y }));
  sizer.hear(mover);
  sizer.resize(2);
  mover.hear(sizer);
  mover.store.history.undo();
  assert.deepEqual(mover.points, sizer.points);
});

test('Redo brings back a point that was placed beside a move, whichever of the two comes later in the array', () => {
  for (const order of [0, 2]) {
    const [placer, mover] = [new Member(), new Member()];
    [placer.doc.clientID, mover.doc.clientID] = [1, order];
    const lineTo = (end: Point) => lineThrough([[0, 0], end], 0);
    placer.store.write([{ id: 'line', after: geometry.toParts(lineTo([100, 0]), middleOf) }]);
    mover.hear(placer);
    placer.edit(() => lineTo([300, 300]));
    mover.edit((line) => ({ ...line, y: 50 }));
    placer.hear(mover);
    placer.store.history.undo();
    assert.deepEqual(placer.points[1], [100, 50]);
    placer.store.history.redo();
    assert.deepEqual(placer.points[1], [300, 300]);
  }
});
