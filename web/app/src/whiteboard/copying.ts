// In an Alt-drag Excalidraw moves the original and leaves the copy behind. Other people's edits and Undo go by id,
// so the two trade ids before anything is written.

import { CaptureUpdateAction, bumpVersion } from '@excalidraw/excalidraw';
import type { ExcalidrawElement } from '@excalidraw/excalidraw/element/types';
import type { ExcalidrawImperativeAPI, PointerDownState } from '@excalidraw/excalidraw/types';

type Elements = readonly ExcalidrawElement[];
type Pair = [original: ExcalidrawElement, copy: ExcalidrawElement];

export class DraggedCopies {
  readonly destroy: () => void;
  private pairs: Pair[] = [];
  private drag: PointerDownState | undefined;

  constructor(private readonly api: ExcalidrawImperativeAPI) {
    this.destroy = api.onPointerDown((_, drag) => (this.drag = drag));
  }

  get areUntraded(): boolean {
    return this.pairs.length > 0;
  }

  /** Excalidraw has yet to bind the copies, so the trade waits for the scene's next change. */
  note(after: Elements, before: Elements): void {
    this.pairs = draggedCopies(this.api, after, before);
  }

  trade(): void {
    // The drag would stop, since the shape that it began on is no longer selected.
    if (this.drag) this.drag.hit.hasHitCommonBoundingBoxOfSelectedElements = true;
    tradeIds(this.api, this.pairs.splice(0));
  }
}

/** Empty for any other way to duplicate, none of which puts a copy in its original's place in the list. */
function draggedCopies(api: ExcalidrawImperativeAPI, after: Elements, before: Elements): Pair[] {
  const { cursorButton, selectedElementIds } = api.getAppState();
  const known = new Set(before.map(({ id }) => id));
  const pairs = before
    .map((original, at): Pair => [original, after[at] ?? original])
    .filter(([original, copy]) => original.id !== copy.id);
  const isDragged = cursorButton === 'down' && pairs.some(([{ id }]) => selectedElementIds[id]);
  return isDragged && pairs.every(([, { id }]) => !known.has(id)) ? pairs : [];
}

function tradeIds(api: ExcalidrawImperativeAPI, pairs: Pair[]): void {
  const others = new Map<string, string>();
  const seeds = new Map<string, number>();
  for (const [one, other] of pairs.flatMap((pair) => [pair, pair.toReversed() as Pair])) {
    others.set(one.id, other.id);
    one.groupIds.forEach((group, at) => others.set(group, other.groupIds[at] ?? group));
    seeds.set(one.id, other.seed);
  }
  const trade = (id: string) => others.get(id) ?? id;
  const tradeEnd = <T extends { elementId: string }>(end: T | null) =>
    end && { ...end, elementId: trade(end.elementId) };
  const tradeKeys = <T>(ids: Record<string, T>) =>
    Object.fromEntries(Object.entries(ids).map(([id, value]) => [trade(id), value]));

  const elements = api.getSceneElementsIncludingDeleted().map((element) => {
    const isPaired = others.has(element.id);
    const traded = {
      ...element,
      id: trade(element.id),
      seed: seeds.get(element.id) ?? element.seed,
      groupIds: isPaired ? element.groupIds.map(trade) : element.groupIds,
      frameId: element.frameId && trade(element.frameId),
      boundElements: element.boundElements?.map((bound) => ({ ...bound, id: trade(bound.id) })) ?? null,
      ...(element.type === 'text' && { containerId: element.containerId && trade(element.containerId) }),
      ...(element.type === 'arrow' && {
        startBinding: tradeEnd(element.startBinding),
        endBinding: tradeEnd(element.endBinding),
      }),
    } as ExcalidrawElement;
    return JSON.stringify(traded) === JSON.stringify(element) ? element : bumpVersion(traded);
  });
  const { selectedElementIds, selectedGroupIds } = api.getAppState();
  api.updateScene({
    elements,
    appState: {
      selectedElementIds: tradeKeys(selectedElementIds),
      selectedGroupIds: tradeKeys(selectedGroupIds),
    },
    captureUpdate: CaptureUpdateAction.NEVER,
  });
}
