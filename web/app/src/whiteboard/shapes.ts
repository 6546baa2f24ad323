// Keeps Excalidraw's scene equal to the map `shapes`. Each entry is a whole element, and the last write wins.

import {
  CaptureUpdateAction,
  getCommonBounds,
  getVisibleSceneBounds,
  restoreElements,
} from '@excalidraw/excalidraw';
import type { ExcalidrawElement } from '@excalidraw/excalidraw/element/types';
import type { ExcalidrawImperativeAPI } from '@excalidraw/excalidraw/types';
import type { TessellateProvider } from 'tessellate-sync';
import type * as Y from 'yjs';

/** A drag changes its element every frame, and a stroke is written whole each time. */
const WRITE_EVERY_MS = 50;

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
  ...all('index strokeColor backgroundColor text originalText name link fileId frameId containerId', isText),
  ...all('angle opacity strokeWidth roughness seed version versionNonce fontSize lineHeight', isNumber),
  ...all('pressures scale', listOf(isNumber)),
  groupIds: listOf(isText),
  points: listOf(listOf(isNumber)),
  boundElements: listOf((bound) => isText((bound as { id?: unknown } | null)?.id)),
};

export function bindShapes(api: ExcalidrawImperativeAPI, provider: TessellateProvider): () => void {
  const shapes = provider.doc.getMap('shapes');
  /** The revision of each element that the scene and the map last agreed on. */
  const agreed = new Map<string, number>();
  const undrawn = new Set(shapes.keys());
  let writtenAt = 0;
  let writeTimer: number | undefined;
  let drawTimer: number | undefined;

  const write = () => {
    clearTimeout(writeTimer);
    const changed = api
      .getSceneElementsIncludingDeleted()
      .filter((shape) => agreed.get(shape.id) !== shape.versionNonce);
    if (changed.length === 0 || !provider.writable) return;
    writtenAt = performance.now();
    provider.doc.transact(() => {
      for (const shape of changed) {
        agreed.set(shape.id, shape.versionNonce);
        // Excalidraw changes elements in place.
        shapes.set(shape.id, structuredClone(shape));
      }
    }, api);
  };

  const writeSoon = () => {
    clearTimeout(writeTimer);
    const waitMs = writtenAt + WRITE_EVERY_MS - performance.now();
    if (waitMs > 0 && api.getAppState().cursorButton === 'down')
      writeTimer = window.setTimeout(write, waitMs);
    else write();
  };

  const draw = () => {
    drawTimer = undefined;
    write();
    const scene = new Map<string, ExcalidrawElement>(
      api.getSceneElementsIncludingDeleted().map((shape) => [shape.id, shape]),
    );
    const isFirst = scene.size === 0;
    for (const id of undrawn) {
      // An element that the map has from this scene may be in the user's hand, and must stay the same object.
      if (scene.has(id) && (shapes.get(id) as ExcalidrawElement | null)?.versionNonce === agreed.get(id))
        undrawn.delete(id);
      else scene.delete(id);
    }
    for (const shape of readShapes(shapes, undrawn)) scene.set(shape.id, shape);
    undrawn.clear();
    const elements = [...scene.values()].sort(byDepth);
    api.updateScene({ elements, captureUpdate: CaptureUpdateAction.NEVER });
    // Excalidraw may have mended the order. Every member does that alike, so it is not an edit.
    for (const shape of api.getSceneElementsIncludingDeleted()) agreed.set(shape.id, shape.versionNonce);
    if (isFirst) bringIntoView(api);
  };

  const handleChange = (event: Y.YMapEvent<unknown>) => {
    if (event.transaction.origin === api) return;
    for (const id of event.keysChanged as Set<string>) undrawn.add(id);
    drawTimer ??= window.setTimeout(draw);
  };

  shapes.observe(handleChange);
  const unsubscribe = api.onChange(writeSoon);
  draw();
  return () => {
    write();
    unsubscribe();
    shapes.unobserve(handleChange);
    clearTimeout(drawTimer);
  };
}

/** Skips whatever is not a usable element, since any editor can put anything in the map. */
export function readShapes(shapes: Y.Map<unknown>, ids: Iterable<string>): ExcalidrawElement[] {
  const read = (id: string) => {
    try {
      const stored = structuredClone(shapes.get(id)) as ExcalidrawElement;
      return stored.id === id && isWellFormed(stored) ? restoreElements([stored], null) : [];
    } catch {
      return [];
    }
  };
  return [...ids].flatMap(read).sort(byDepth);
}

/** Excalidraw fills in fields that are missing, but trusts the types of those that are there. */
function isWellFormed(shape: Record<string, unknown>): boolean {
  const fits = ([field, check]: [string, Check]) => shape[field] == null || check(shape[field]);
  return [shape.x, shape.y, shape.width, shape.height].every(isNumber) && Object.entries(FIELDS).every(fits);
}

function bringIntoView(api: ExcalidrawImperativeAPI): void {
  const [left, top, right, bottom] = getCommonBounds(api.getSceneElements());
  const view = getVisibleSceneBounds(api.getAppState());
  if (left < view[0] || top < view[1] || right > view[2] || bottom > view[3]) {
    api.scrollToContent(undefined, { fitToContent: true });
  }
}

function byDepth(a: ExcalidrawElement, b: ExcalidrawElement): number {
  const [left, right] = a.index === b.index ? [a.id, b.id] : [a.index ?? '', b.index ?? ''];
  return left < right ? -1 : 1;
}
