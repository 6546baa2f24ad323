// What every member works out alike from the stored shapes, and so nobody has to write or can disagree on:
// their order, what is bound to each, where labels sit and where bound arrows end.

import { restoreElements } from '@excalidraw/excalidraw';
import type {
  BoundElement,
  ExcalidrawArrowElement,
  ExcalidrawElement,
  ExcalidrawTextElement,
} from '@excalidraw/excalidraw/element/types';

import { type MiddleOf, type Point, moveEnds, shownPointsOf } from './geometry';
import type { Properties } from './store';

type Elements = Map<string, ExcalidrawElement>;

/** An element as it is stored, and what its neighbours change about it. */
export type Placed = [element: ExcalidrawElement, patch: Properties];

const ENDS = [
  ['startBinding', 0],
  ['endBinding', -1],
] as const;
const LABEL_PADDING = 5;
/** The share of a container's width and height that its label may use. */
const LABEL_ROOM: Partial<Record<string, number>> = { rectangle: 1, ellipse: Math.SQRT1_2, diamond: 0.5 };
const ALIGNMENTS: Partial<Record<string, number>> = { left: 0, top: 0, right: 1, bottom: 1 };

/** Two people who draw at once choose the same index. */
export function byDepth(a: { id: string; index: unknown }, b: { id: string; index: unknown }): number {
  const [left, right] = a.index === b.index ? [a.id, b.id] : [String(a.index), String(b.index)];
  return left < right ? -1 : 1;
}

export function place(elements: Elements, middleOf: MiddleOf): Placed[] {
  const bound = new Map<string, BoundElement[]>();
  const bind = (target: string, element: BoundElement) => {
    const others = bound.get(target) ?? [];
    if (others.at(-1)?.id !== element.id) bound.set(target, [...others, element]);
  };
  const placed = [...elements.values()].sort(byDepth).map((element): Placed => {
    const { id, frameId } = element;
    const patch: Properties = frameId && !elements.has(frameId) ? { frameId: null } : {};
    if (element.type === 'text' && element.containerId) {
      const container = elements.get(element.containerId);
      if (!container || !(LABEL_ROOM[container.type] ?? container.type === 'arrow')) {
        patch.containerId = null;
      } else if (bound.get(container.id)?.some(({ type }) => type === 'text')) {
        // Excalidraw shows one label. If two people made one at once, the other goes under the shape.
        Object.assign(patch, { containerId: null, x: container.x, y: container.y + container.height + 10 });
      } else {
        bind(container.id, { id, type: 'text' });
        const { type, x, y, width, height } = container;
        patch.container = { type, x, y, width, height, angle: container.angle as number };
      }
    } else if (element.type === 'arrow') {
      Object.assign(patch, followTargets(element as ExcalidrawArrowElement, elements, middleOf));
      for (const [end] of ENDS) {
        const target = element[end]?.elementId ?? '';
        if (elements.has(target)) bind(target, { id, type: 'arrow' });
        else patch[end] = null;
      }
    }
    return [element, patch];
  });
  for (const [{ id }, patch] of placed) patch.boundElements = bound.get(id) ?? [];
  return placed;
}

/** Measures text, so it is the slow step. */
export function finish([stored, { container, ...patch }]: Placed): ExcalidrawElement {
  const element = { ...stored, ...patch };
  return element.type === 'text' ? layOut(element, container as ExcalidrawElement | undefined) : element;
}

function layOut(text: ExcalidrawTextElement, container: ExcalidrawElement | undefined): ExcalidrawElement {
  const around = container
    ? [
        {
          ...container,
          id: text.containerId,
          points: [
            [0, 0],
            [1, 1],
          ],
        },
      ]
    : [];
  const options = { repairBindings: true, refreshDimensions: true };
  const [measured] = restoreElements([{ ...text }, ...(around as ExcalidrawElement[])], null, options);
  const { text: wrapped, width, height } = measured as ExcalidrawTextElement;
  const laidOut = { ...text, text: wrapped, width, height };
  const room = container && LABEL_ROOM[container.type];
  if (!room) return laidOut;
  const offset = (outer: number, inner: number, alignment: string) =>
    (outer - inner) / 2 + (outer * room - 2 * LABEL_PADDING - inner) * ((ALIGNMENTS[alignment] ?? 0.5) - 0.5);
  const x = container.x + offset(container.width, width, text.textAlign);
  const y = container.y + offset(container.height, height, text.verticalAlign);
  return { ...laidOut, x, y, angle: container.angle };
}

/** Up to version 0.5 a turned arrow's `at` said where it would end if it were upright, so it has another name. */
const nameOfShares = ({ angle }: ExcalidrawElement) => (angle ? 'turnedAt' : 'at');

/** Adds to each binding where the arrow ends, in shares of the target's size. */
export function noteArrowEnds(arrow: ExcalidrawElement, scene: Elements, middleOf: MiddleOf): Properties {
  const noted: Properties = {};
  if (arrow.type !== 'arrow') return noted;
  for (const [end, at] of ENDS) {
    const target = scene.get(arrow[end]?.elementId ?? '');
    const point = target && shownPointsOf(arrow, middleOf).at(at);
    if (!target || !point) continue;
    const share = (distance: number, size: number) => Math.round((distance / size) * 1e4) / 1e4;
    const shares = [share(point[0] - target.x, target.width), share(point[1] - target.y, target.height)];
    const binding = Object.entries(arrow[end] ?? {}).filter(([name]) => !['at', 'turnedAt'].includes(name));
    noted[end] = { ...Object.fromEntries(binding), [nameOfShares(arrow)]: shares };
  }
  return noted;
}

/** Moves an end whose target someone else has moved meanwhile. */
function followTargets(arrow: ExcalidrawArrowElement, elements: Elements, middleOf: MiddleOf): Properties {
  if (!(arrow.startBinding ?? arrow.endBinding) || arrow.points.length < 2) return {};
  const points = shownPointsOf(arrow, middleOf);
  const [start, end] = ENDS.map(([end, at]) => {
    const binding = (arrow[end] ?? {}) as { elementId?: string; at?: Point; turnedAt?: Point };
    const shares = binding[nameOfShares(arrow)] ?? binding.turnedAt;
    const [target, point] = [elements.get(binding.elementId ?? ''), points.at(at) as Point];
    if (!target || !Array.isArray(shares)) return point;
    const wanted: Point = [target.x + shares[0] * target.width, target.y + shares[1] * target.height];
    const isAway = Math.hypot(wanted[0] - point[0], wanted[1] - point[1]) >= 1;
    return isAway && wanted.every(Number.isFinite) ? wanted : point;
  }) as [Point, Point];
  return start === points[0] && end === points.at(-1) ? {} : moveEnds(arrow, start, end, middleOf);
}
