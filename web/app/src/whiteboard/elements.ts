// Turns stored shapes into Excalidraw's elements, and back.

import { getCommonBounds, restoreElements } from '@excalidraw/excalidraw';
import type { ExcalidrawElement } from '@excalidraw/excalidraw/element/types';

import { type MiddleOf, fromParts } from './geometry';
import { isIndex } from './indexes';
import { withoutPage } from './outside';
import { noteArrowEnds } from './picture';
import type { Properties } from './store';

/** Excalidraw's bookkeeping, and what follows from other properties or other shapes. */
const NOT_STORED = 'version versionNonce updated isDeleted lastCommittedPoint boundElements text'.split(' ');

type Check = (value: unknown) => boolean;
const isText: Check = (value) => typeof value === 'string';
const isNumber: Check = Number.isFinite;
const listOf =
  (check: Check): Check =>
  (value) =>
    Array.isArray(value) && value.every(check);
const all = (fields: string, check: Check) =>
  Object.fromEntries(fields.split(' ').map((field) => [field, check]));

const FIELDS: Record<string, Check> = {
  ...all('index strokeColor backgroundColor originalText name link fileId frameId containerId', isText),
  ...all('angle opacity strokeWidth roughness seed fontSize lineHeight', isNumber),
  ...all('pressures scale', listOf(isNumber)),
  groupIds: listOf(isText),
  points: listOf(listOf(isNumber)),
};

const checked = new WeakMap<Properties, ExcalidrawElement | undefined>();

/** Skips whatever is not a usable element, since any editor can put anything in the document. */
export function toElements(shapes: Map<string, Properties>): Map<string, ExcalidrawElement> {
  const elements = new Map<string, ExcalidrawElement>();
  for (const [id, shape] of shapes) {
    if (!checked.has(shape)) checked.set(shape, tryElement(id, shape));
    const element = checked.get(shape);
    if (element) elements.set(id, element);
  }
  return elements;
}

function tryElement(id: string, stored: Properties): ExcalidrawElement | undefined {
  try {
    return toElement(id, fromParts(stored, middleOf));
  } catch {
    return;
  }
}

function toElement(id: string, shape: Properties): ExcalidrawElement | undefined {
  // Excalidraw fills in fields that are missing, but trusts the types of those that are there.
  const fits = ([field, check]: [string, Check]) => shape[field] == null || check(shape[field]);
  const isPlaced = [shape.x, shape.y, shape.width, shape.height].every(isNumber);
  if (shape.id !== id || shape.isDeleted || !isPlaced || !Object.entries(FIELDS).every(fits)) return;
  if (isBlank(shape)) return;
  const text = shape.type === 'text' && { text: shape.originalText };
  const index = isIndex(shape.index) ? shape.index : null;
  const copy = { ...structuredClone(omit(withoutPage(shape), NOT_STORED)), ...text, index };
  return restoreElements([copy as ExcalidrawElement], null).find(({ isDeleted }) => !isDeleted);
}

export const middleOf: MiddleOf = (line) => {
  // A stored shape may lack what Excalidraw needs to work out a curve.
  const [left, top, right, bottom] = getCommonBounds(
    restoreElements([{ ...line, angle: 0, index: null } as unknown as ExcalidrawElement], null),
  );
  return [(left + right) / 2, (top + bottom) / 2];
};

/** A text without words does not show. It is not deleted, since someone else may be typing in it. */
export const isBlank = ({ type, originalText }: Properties): boolean =>
  type === 'text' && typeof originalText === 'string' && originalText.trim() === '';

export function toShape(element: ExcalidrawElement, scene: Map<string, ExcalidrawElement>): Properties {
  // Excalidraw changes elements in place.
  return structuredClone({ ...omit(element, NOT_STORED), ...noteArrowEnds(element, scene, middleOf) });
}

function omit(properties: Properties, names: string[]): Properties {
  return Object.fromEntries(
    Object.entries(properties).filter(([name, value]) => value !== undefined && !names.includes(name)),
  );
}
