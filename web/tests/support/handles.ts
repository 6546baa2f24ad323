// Where the points that a person can drag are on the screen, and how to drag them.

import assert from 'node:assert/strict';

import { drag } from './canvas.js';
import type { Person, Point, Shape } from './person.js';
import { eventually } from './world.js';

export const BLANK: Point = [980, 130];

/** Selects the shape at `on`, and then drags. */
export async function pull(person: Person, on: Point, from: Point, to: Point): Promise<void> {
  await person.page.mouse.click(...BLANK);
  await person.page.mouse.click(...on);
  const { shapes, selected } = await person.scene();
  const line = shapes.find(({ id, points }) => points && id === selected[0]);
  const points = line ? await handlesOf(person, line.id) : [];
  if (points.some(([x, y]) => Math.hypot(x - from[0], y - from[1]) < 2)) {
    // Until Excalidraw has drawn the hover, a press takes the side of the line's frame and resizes it.
    await person.page.mouse.move(...from);
    await eventually(async () => assert.ok((await person.scene()).isOverPoint, 'the pointer is on no point'));
  }
  await drag(person, from, to);
  await person.page.mouse.click(...BLANK);
}

export const move = (person: Person, from: Point, to: Point) => pull(person, BLANK, from, to);

/** A line's points, or a box's first and last corner, on the board. A turned curve's are only near. */
export function pointsOf({ x, y, width, height, angle, points }: Shape): Point[] {
  const own = points ?? [0, 1].map((far): Point => [far * width, far * height]);
  const [middleX, middleY] = ([0, 1] as const).map((axis) => {
    const values = own.map((point) => point[axis]);
    return (Math.min(...values) + Math.max(...values)) / 2;
  }) as Point;
  const [cos, sin] = [Math.cos(angle), Math.sin(angle)];
  return own.map(([right, down]) => [
    x + middleX + (right - middleX) * cos - (down - middleY) * sin,
    y + middleY + (right - middleX) * sin + (down - middleY) * cos,
  ]);
}

/** Of the first shape with this type or id. */
export async function handlesOf(person: Person, which: string): Promise<Point[]> {
  const { shapes, origin, zoom } = await person.scene();
  const shape = shapes.find(({ id, type }) => id === which || type === which);
  assert.ok(shape, `there is no ${which}`);
  return pointsOf(shape).map(([x, y]) => [origin[0] + x * zoom, origin[1] + y * zoom]);
}

export function assertAt(point: Point | undefined, [x, y]: Point, within = 1): void {
  const isNear = point && Math.hypot(point[0] - x, point[1] - y) <= within;
  assert.ok(isNear, `it is at ${point?.join() ?? 'no place'}, and should be at ${x},${y}`);
}
