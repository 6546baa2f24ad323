// Excalidraw counts a line's points from its first one, so a change to that point changes all the others. Here each
// is a property of its own, in the board's coordinates, and means the same whatever becomes of the rest.
// Likewise a resize can displace any other shape's first corner. That goes into `shift`, apart from where it was moved to.
// What a resize does to a line's points goes into `shifts`, for the same reason.

import { uint32 } from 'lib0/random';

import { firstIndexes, indexBetween, isIndex } from './indexes';
import { BEND, type Properties, isPart, isSame } from './store';

export type Point = [x: number, y: number];
/** The point that a line in Excalidraw's form turns around, which depends on how it curves. */
export type MiddleOf = (line: Properties) => Point;

/** An elbow arrow's corners only make sense together. `fixed` has the segments that a user has dragged. */
interface Route {
  points: Point[];
  fixed: number[] | null;
  startIsSpecial: unknown;
  endIsSpecial: unknown;
}

/** A point gets a new mark unless it goes with the whole line. A shift counts only for the point that has its mark. */
type Marked = [x: number, y: number, ...mark: number[]];

const RELATIVE = 'x y width height points fixedSegments startIsSpecial endIsSpecial'.split(' ');
const SIZE = ['width', 'height'];
/** Less than this is rounding, and no edit. */
const NEAR = 0.05;

export const isLine = ({ type }: Properties): boolean => type === 'line' || type === 'arrow';

/** The shape as it is stored. Its bends keep the names that they have in `last`, its parts before the edit. */
export function toParts(
  shape: Properties,
  middleOf: MiddleOf,
  last: Properties = {},
  isResize = false,
): Properties {
  if (!isLine(shape)) return withShift(shape, last, isResize);
  const shown = withoutShifts(last);
  const parts = shownPartsOf(shape, middleOf, shown);
  return last.start ? withShifts(parts, shown, last, isResize) : parts;
}

function shownPartsOf(shape: Properties, middleOf: MiddleOf, last: Properties): Properties {
  const points = shownPointsOf(shape, middleOf);
  const parts = Object.fromEntries(Object.entries(shape).filter(([name]) => !RELATIVE.includes(name)));
  const keep = (name: string, point: Point | undefined) =>
    (parts[name] = isNear(last[name], point) ? last[name] : point);
  keep('start', points[0]);
  keep('end', points.at(-1));
  for (const name of bendsIn(last)) parts[name] = null;
  if (shape.elbowed) {
    const old = (last.route as Partial<Route> | null | undefined)?.points;
    const route: Route = {
      points: points.map((point, at) => (isNear(old?.[at], point) ? (old?.[at] as Point) : point)),
      fixed: fixedIn(shape) ?? null,
      startIsSpecial: shape.startIsSpecial ?? null,
      endIsSpecial: shape.endIsSpecial ?? null,
    };
    return { ...parts, route };
  }
  if (last.route) parts.route = null;
  const bends = points.slice(1, -1);
  for (const [at, name] of nameBends(bends, last).entries()) keep(name, bends[at]);
  return parts;
}

/** Up to version 0.5 a line was stored in Excalidraw's form. That gives the parts which nobody has written since. */
export function partsOf(stored: Properties, middleOf: MiddleOf): Properties {
  if (!isLine(stored) || !stored.points) return stored;
  // A written route means that the old points were an elbow arrow's corners, or have been replaced by some.
  const elbowed = stored.elbowed || 'route' in stored;
  return { ...toParts({ ...stored, elbowed }, middleOf), ...stored };
}

/** The shape in Excalidraw's form. Throws if a part is not what its name says. */
export function fromParts(stored: Properties, middleOf: MiddleOf): Properties {
  if (!isLine(stored)) return withoutShift(stored);
  if (!Object.keys(stored).some(isPart)) return stored;
  const parts = withoutShifts(partsOf(stored, middleOf));
  const shape = Object.fromEntries(Object.entries(parts).filter(([name]) => !isPart(name)));
  const [start, end, route] = [parts.start as Point, parts.end as Point, parts.route as Route | null];
  if (shape.elbowed && route) {
    const { points, fixed, startIsSpecial, endIsSpecial } = route;
    return { ...shape, startIsSpecial, endIsSpecial, ...through(withEnds(points, start, end, true), fixed) };
  }
  const points = [start, ...bendsIn(parts).map((name) => parts[name] as Point), end];
  const angle = Number(shape.angle ?? 0);
  if (!angle) return { ...shape, ...through(points) };
  const upright = through(turn(points, -angle, [0, 0]));
  const middle = middleOf({ ...shape, ...upright });
  const [[x, y]] = turn([middle], angle, [0, 0]) as [Point];
  return { ...shape, ...upright, x: upright.x + x - middle[0], y: upright.y + y - middle[1] };
}

/** What changes in a line, in Excalidraw's form, when its ends go to these places. */
export function moveEnds(line: Properties, start: Point, end: Point, middleOf: MiddleOf): Properties {
  if (!line.angle) return through(withEnds(pointsOf(line), start, end, !!line.elbowed), fixedIn(line));
  const { x, y, width, height, points } = fromParts({ ...toParts(line, middleOf), start, end }, middleOf);
  return { x, y, width, height, points };
}

/** Where the points of a line in Excalidraw's form show on the board. */
export function shownPointsOf(line: Properties, middleOf: MiddleOf): Point[] {
  return line.angle ? turn(pointsOf(line), Number(line.angle), middleOf(line)) : pointsOf(line);
}

export function pointsOf({ x, y, points }: Properties): Point[] {
  return (points as Point[]).map(([right, down]) => [Number(x) + right, Number(y) + down]);
}

export interface Gesture {
  isResize: boolean;
  /** A shape that the line is bound to has moved too. */
  isTowed: boolean;
}

/** The properties that the user has put in place by hand, as against carrying them along with a whole shape. */
export function placedIn(before: Properties, after: Properties, { isResize, isTowed }: Gesture): string[] {
  const hasChanged = (name: string) => !isSame(before[name], after[name]);
  if (!isLine(after)) {
    const isSized = SIZE.some(hasChanged);
    // A label goes with its container, and a text's corner with its words.
    const moves = isSized || after.containerId ? [] : ['x', 'y', 'angle'];
    return [...(isSized && isResize ? ['width'] : []), ...['containerId', ...moves].filter(hasChanged)];
  }
  if (hasChanged('shifts')) return ['shifts'];
  const moved = Object.keys(after).filter((name) => isPart(name) && hasChanged(name));
  const points = moved.filter((name) => name !== 'route');
  if (isTowed || hasChanged('angle') || isMove(before, after)) return [];
  // Excalidraw works a route out anew when an end moves.
  return points.length > 0 ? points : moved;
}

function isMove(before: Properties, after: Properties): boolean {
  const wayOf = (name: string) => before[name] && minus(after[name] as Point, before[name] as Point);
  return (
    !isSame(before.start, after.start) && pointsIn(after).every((name) => isNear(wayOf(name), wayOf('start')))
  );
}

/** `parts` has a line's points as they show now, `shown` as they showed, and `last` as they were stored. */
function withShifts(parts: Properties, shown: Properties, last: Properties, isResize: boolean): Properties {
  const names = pointsIn(parts).filter((name) => last[name]);
  const changed = names.filter((name) => parts[name] !== shown[name]);
  const stored: Properties = { ...parts, ...(!!last.shifts && { shifts: last.shifts }) };
  for (const name of names) stored[name] = last[name];
  const less = (name: string, part: unknown): Marked => [
    ...minus(parts[name] as Point, part as Point),
    ...(last[name] as Marked).slice(2),
  ];
  if (isResize && changed.length > 0)
    return { ...stored, shifts: Object.fromEntries(names.map((name) => [name, less(name, last[name])])) };
  const isWhole = isMove(shown, parts);
  for (const name of changed)
    stored[name] = isWhole ? less(name, shiftOf(last, name)) : [...(parts[name] as Point), uint32()];
  return stored;
}

function withoutShifts(parts: Properties): Properties {
  if (!parts.start) return parts;
  const shown = pointsIn(parts).map((name): [string, Point] => {
    const [[x, y], [right, down]] = [parts[name] as Marked, shiftOf(parts, name)];
    return [name, [x + right, y + down]];
  });
  return { ...parts, ...Object.fromEntries(shown) };
}

function shiftOf(parts: Properties, name: string): Marked {
  const shift = (parts.shifts as Partial<Record<string, Marked>> | null | undefined)?.[name];
  return shift && shift[2] === (parts[name] as Marked)[2] ? shift : [0, 0];
}

const minus = (a: Point, b: Point): Point => [a[0] - b[0], a[1] - b[1]];

/** A resize changes only the shift, and anything else only the position. */
function withShift(shape: Properties, last: Properties, isResize: boolean): Properties {
  const [x, y] = [Number(shape.x), Number(shape.y)];
  const shown = withoutShift(last);
  const isStill = isNear([shown.x, shown.y], [x, y]);
  // A first resize writes a shift even if that is none, or another's would show with its size.
  const isFirst = !last.shift && SIZE.some((name) => shape[name] !== last[name]);
  if (isResize && 'x' in last && (isFirst || !isStill))
    return { ...shape, x: last.x, y: last.y, shift: [x - Number(last.x), y - Number(last.y)] };
  if (!Array.isArray(last.shift)) return shape;
  const shift = last.shift as Point;
  return { ...shape, ...(isStill ? { x: last.x, y: last.y } : { x: x - shift[0], y: y - shift[1] }), shift };
}

function withoutShift({ shift, ...shape }: Properties): Properties {
  if (!Array.isArray(shift)) return shape;
  return { ...shape, x: Number(shape.x) + Number(shift[0]), y: Number(shape.y) + Number(shift[1]) };
}

const pointsIn = (parts: Properties) => ['start', ...bendsIn(parts), 'end'];

const bendsIn = (parts: Properties) =>
  Object.keys(parts)
    .filter((name) => name.startsWith(BEND) && isIndex(name.slice(BEND.length)) && parts[name])
    .sort();

/** When bends come or go, those that stay are known by their places. */
function nameBends(bends: Point[], last: Properties): string[] {
  if (!last.start) return firstIndexes(bends.length).map((key) => BEND + key);
  let old = bendsIn(last);
  const names: string[] = [];
  if (old.length === bends.length) return old;
  const findOld = (bend: Point) => old.findIndex((name) => isNear(last[name], bend));
  for (const [at, bend] of bends.entries()) {
    const found = findOld(bend);
    if (found >= 0) [names[at], old] = [old[found] as string, old.slice(found + 1)];
    else names[at] = BEND + indexBetween(names.at(-1)?.slice(BEND.length), old[0]?.slice(BEND.length));
  }
  return names;
}

/** An elbow arrow's first and last segment keep their direction. */
function withEnds(old: Point[], start: Point, end: Point, isElbowed: boolean): Point[] {
  const points = old.map(([x, y]): Point => [x, y]);
  const isSlanted = Math.min(Math.abs(end[0] - start[0]), Math.abs(end[1] - start[1])) >= 1;
  if (isElbowed && points.length === 2 && isSlanted) {
    const [[left, top], [right, bottom]] = points as [Point, Point];
    const isLevel = Math.abs(bottom - top) < Math.abs(right - left);
    const middle = (): Point => (isLevel ? [(start[0] + end[0]) / 2, top] : [left, (start[1] + end[1]) / 2]);
    points.splice(1, 0, middle(), middle());
  }
  for (const [at, beside, wanted] of [
    [0, 1, start],
    [-1, -2, end],
  ] as const) {
    const [point, next] = [points.at(at), points.at(beside)] as [Point, Point];
    const across = Math.abs(next[0] - point[0]) < Math.abs(next[1] - point[1]) ? 0 : 1;
    if (isElbowed && points.length > 2 && wanted[across] !== point[across]) next[across] = wanted[across];
    [point[0], point[1]] = wanted;
  }
  return points;
}

function through(onBoard: Point[], fixed?: number[] | null) {
  const [x, y] = onBoard[0] as Point;
  const points = onBoard.map((point): Point => [point[0] - x, point[1] - y]);
  const span = (values: number[]) => Math.max(...values) - Math.min(...values);
  const [width, height] = [span(points.map(([x]) => x)), span(points.map(([, y]) => y))];
  const segments = fixed?.map((index) => ({ index, start: points[index - 1], end: points[index] }));
  const fixedSegments = segments?.filter(({ start, end }) => start && end) ?? null;
  return { x, y, width, height, points, ...(fixed !== undefined && { fixedSegments }) };
}

function fixedIn({ elbowed, fixedSegments }: Properties): number[] | null | undefined {
  if (!elbowed) return;
  return Array.isArray(fixedSegments)
    ? fixedSegments.map((segment: { index: number } | null) => segment?.index ?? 0)
    : null;
}

function turn(points: Point[], angle: number, [aroundX, aroundY]: Point): Point[] {
  const [cos, sin] = [Math.cos(angle), Math.sin(angle)];
  return points.map(([x, y]) => [
    aroundX + (x - aroundX) * cos - (y - aroundY) * sin,
    aroundY + (x - aroundX) * sin + (y - aroundY) * cos,
  ]);
}

function isNear(a: unknown, b: unknown): boolean {
  return Array.isArray(a) && Array.isArray(b) && Math.hypot(a[0] - b[0], a[1] - b[1]) < NEAR;
}
