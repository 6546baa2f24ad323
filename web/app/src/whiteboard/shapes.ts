// Keeps Excalidraw's scene equal to the picture that follows from the document.

import {
  CaptureUpdateAction,
  bumpVersion,
  isInvisiblySmallElement,
  mutateElement,
} from '@excalidraw/excalidraw';
import type { ExcalidrawElement, ExcalidrawTextElement } from '@excalidraw/excalidraw/element/types';
import type { AppState, ExcalidrawImperativeAPI } from '@excalidraw/excalidraw/types';
import type { TessellateProvider } from 'tessellate-sync';

import { DraggedCopies } from './copying';
import { isBlank, middleOf, toElements, toShape } from './elements';
import { fromParts, partsOf, placedIn, toParts } from './geometry';
import { isBeingStored } from './images';
import { type Placed, byDepth, finish, place } from './picture';
import { type Edit, type Properties, type Ranks, ShapeStore, isSame } from './store';
import { EDITOR, OpenText } from './typing';

/** While the pointer is down. A stroke is written whole each time, so a long one waits 1 ms for each point. */
const WRITE_EVERY_MS = 50;
/** A drag of more shapes than this is written once, when it ends. */
const MAX_LIVE_SHAPES = 20;
const FRAME = ['x', 'y', 'width', 'height', 'angle'] as const;

/** An element of the scene as it was when it was last written or drawn. */
interface Agreed {
  element: ExcalidrawElement;
  nonce: number;
  height: number;
  /** In the stored form. */
  shape: Properties;
  ranks: Ranks;
  /** What it was drawn from. Missing if it has been written since. */
  source?: Placed;
}

export class ShapeBinding {
  readonly store: ShapeStore;
  readonly copies: DraggedCopies;
  private readonly agreed = new Map<string, Agreed>();
  private stored = new Map<string, ExcalidrawElement>();
  private readonly unsubscribe: () => void;
  private writtenAt = 0;
  private writeTimer: number | undefined;
  private isDrawDue = false;
  /** Whether the user has dragged a corner or a side since the last write. */
  private isResize = false;
  /** Elements that were not drawn because the user had them in hand. */
  private skipped: string[] = [];
  private openText: OpenText | undefined;

  constructor(
    private readonly api: ExcalidrawImperativeAPI,
    private readonly provider: TessellateProvider,
    visit: string,
    /** Hears whether the scene has changes that the document lacks. */
    private readonly onUnwritten: (hasUnwritten: boolean) => void,
  ) {
    this.store = new ShapeStore(provider.doc, this.drawSoon, visit);
    this.copies = new DraggedCopies(api);
    this.unsubscribe = api.onChange(this.handleChange);
    document.fonts.addEventListener('loadingdone', this.measureAgain);
    this.draw();
  }

  destroy(): void {
    this.write();
    this.isDrawDue = false;
    this.unsubscribe();
    // Excalidraw throws if a text is still open when its scene ends.
    this.openText?.close();
    document.fonts.removeEventListener('loadingdone', this.measureAgain);
    this.copies.destroy();
    this.store.destroy();
  }

  write(): void {
    clearTimeout(this.writeTimer);
    if (this.copies.areUntraded) return;
    this.onUnwritten(false);
    this.followEditor();
    const { openText } = this;
    if (!openText) return this.writeShapes();
    this.provider.doc.transact(() => {
      openText.write();
      this.writeShapes();
    }, this.store);
  }

  private followEditor(): void {
    const editor = document.querySelector<HTMLTextAreaElement>(EDITOR);
    if (editor === this.openText?.editor) return;
    this.openText?.write();
    const text = this.api.getAppState().editingTextElement as ExcalidrawTextElement | null;
    this.openText = editor && text ? new OpenText(text.id, editor, this.store, this.drawSoon) : undefined;
    if (!this.openText) return;
    const box = this.scene().get(text?.containerId ?? '');
    const height = Number(this.agreed.get(box?.id ?? '')?.height);
    if (!box || !(box.height < height)) return;
    this.openText.keepNextHeight();
    mutateElement(box, { height });
  }

  private writeShapes(): void {
    const scene = this.scene();
    const changed = new Map(this.changedIn(scene).map((element) => [element.id, element]));
    const wasResizing = this.isResize;
    const { selectedElementIds } = this.api.getAppState();
    this.isResize = isResizing(this.api.getAppState());
    if (changed.size === 0) return;
    const towed = new Set<string>();
    for (const target of [...changed.values()]) {
      if (!target.boundElements?.length) continue;
      const before = fromParts(this.agreed.get(target.id)?.shape ?? {}, middleOf);
      const hasMoved = FRAME.some((name) => before[name] !== target[name]);
      // An arrow's binding says where on its target it ends, which a resize changes.
      for (const arrow of target.boundElements.map(({ id }) => scene.get(id))) {
        if (arrow?.type !== 'arrow' || !this.agreed.has(arrow.id)) continue;
        changed.set(arrow.id, arrow);
        if (hasMoved) towed.add(arrow.id);
      }
    }
    const isRestacked = this.isRestacked(scene);
    if (isRestacked) for (const [id, element] of scene) if (this.agreed.has(id)) changed.set(id, element);

    const [edits, deleted]: [Edit[], string[]] = [[], []];
    for (const [id, element] of changed) {
      const { shape: before, ranks = new Map() as Ranks } = this.agreed.get(id) ?? {};
      const isResize = wasResizing && (!towed.has(id) || id in selectedElementIds);
      const after = isGone(element)
        ? undefined
        : toParts(toShape(element, scene), middleOf, before, isResize);
      const placed = before && after && placedIn(before, after, { isResize, isTowed: towed.has(id) });
      if (after) this.agree(element, { shape: after, ranks });
      else this.agreed.delete(id);
      // Excalidraw renumbers equal indexes by itself. That is only an edit once the order depends on it.
      const index = isRestacked ? this.stored.get(id)?.index : element.index;
      if (!element.isDeleted)
        edits.push({ id, before: before && { ...before, index }, after, placed, ranks });
      else if (!isBlank(element)) deleted.push(id);
    }
    if (this.provider.writable) {
      this.store.write(edits);
      this.store.delete(deleted);
    }
    this.writtenAt = performance.now();
    this.drawSoon();
  }

  private readonly handleChange = () => {
    if (this.copies.areUntraded) return this.copies.trade();
    const state = this.api.getAppState();
    this.isResize ||= isResizing(state);
    if (this.skipped.some((id) => !isInHand(id, state))) this.drawSoon();
    const changed =
      state.cursorButton === 'down' && !state.editingTextElement ? this.changedIn(this.scene()) : [];
    if (changed.length === 0) return this.write();
    const points = changed.reduce(
      (sum, element) => sum + ('points' in element ? element.points.length : 0),
      0,
    );
    const waitMs = this.writtenAt + Math.max(WRITE_EVERY_MS, points) - performance.now();
    clearTimeout(this.writeTimer);
    if (changed.length > MAX_LIVE_SHAPES) this.onUnwritten(true);
    else this.writeTimer = window.setTimeout(() => this.write(), waitMs);
  };

  /** Before the user's next event, which must not act on a scene that is behind the document. */
  private readonly drawSoon = () => {
    this.isDrawDue = true;
    queueMicrotask(() => this.isDrawDue && this.draw());
  };

  private draw(): void {
    const { openText } = this;
    const isTyping = openText?.editor.isConnected;
    if (isTyping) openText.draw();
    this.isDrawDue = false;
    const shapes = this.store.read();
    this.stored = toElements(shapes);
    const [scene, state] = [this.scene(), this.api.getAppState()];
    // A restore has taken off what the user is still drawing, so that is written anew.
    const drawing = state.newElement ?? state.multiElement;
    const isLost = drawing && drawing.type !== 'image' && !shapes.has(drawing.id);
    if (
      isLost &&
      this.provider.writable &&
      !this.store.isDeleted(drawing.id) &&
      this.agreed.delete(drawing.id)
    )
      queueMicrotask(() => this.write());
    const unwritten = new Set(this.changedIn(scene).map(({ id }) => id));
    const drawn = new Map<string, Placed | undefined>();
    const labelled = isTyping && (scene.get(openText.id) as ExcalidrawTextElement | undefined)?.containerId;
    this.skipped = [];

    for (const source of place(this.stored, middleOf)) {
      const [{ id }] = source;
      const [shown, last] = [scene.get(id), this.agreed.get(id)?.source];
      if (unwritten.has(id) || (shown && last?.[0] === source[0] && isSame(last[1], source[1]))) continue;
      const isHeld = shown && isInHand(id, state);
      if (isHeld) this.skipped.push(id);
      // Excalidraw looks an open text up by its id. It places that text by itself, so it is drawn again once closed.
      if (isHeld && (id !== openText?.id || openText.isComposing)) continue;
      const next = finish(source);
      if (id === labelled && shown?.height !== next.height) openText?.keepNextHeight();
      if (!shown || !looksLike(shown, next)) scene.set(id, replace(shown, next));
      drawn.set(id, isHeld ? undefined : source);
    }
    for (const [id, element] of scene) {
      const isLeftOver = element.isDeleted || this.agreed.has(id);
      if (this.stored.has(id) || unwritten.has(id) || !isLeftOver) continue;
      if (isInHand(id, state)) this.skipped.push(id);
      else if (scene.delete(id)) this.agreed.delete(id);
    }

    for (const [id, source] of drawn) {
      const element = scene.get(id) as ExcalidrawElement;
      const shape = toParts(toShape(element, scene), middleOf, partsOf(shapes.get(id) ?? {}, middleOf));
      this.agree(element, { shape, ranks: this.store.ranksOf(id), source });
    }
    const elements = this.inStoredOrder(scene);
    if (!isSameList(elements, this.api.getSceneElementsIncludingDeleted()))
      this.api.updateScene({ elements, captureUpdate: CaptureUpdateAction.NEVER });
    // Excalidraw answers by renumbering, and by fitting a box to its open label. Only the second is an edit.
    for (const [id, { versionNonce, height }] of scene) {
      const agreed = this.agreed.get(id);
      if (agreed && !unwritten.has(id) && agreed.height === height) agreed.nonce = versionNonce;
    }
    // Nobody would see what the user went on to type.
    if (isTyping && this.agreed.has(openText.id) && !shapes.has(openText.id)) openText.close();
  }

  private agree(element: ExcalidrawElement, rest: Pick<Agreed, 'shape' | 'ranks' | 'source'>): void {
    this.agreed.set(element.id, { element, nonce: element.versionNonce, height: element.height, ...rest });
  }

  private readonly measureAgain = () => {
    for (const agreed of this.agreed.values()) if (agreed.element.type === 'text') agreed.source = undefined;
    this.drawSoon();
  };

  private scene(): Map<string, ExcalidrawElement> {
    return new Map(this.api.getSceneElementsIncludingDeleted().map((element) => [element.id, element]));
  }

  private changedIn(scene: Map<string, ExcalidrawElement>): ExcalidrawElement[] {
    const changed = [...scene.values()].filter((element) => {
      const agreed = this.agreed.get(element.id);
      return agreed ? agreed.nonce !== element.versionNonce : this.isReady(element);
    });
    // Excalidraw drops an element that has shrunk to nothing. Any other that it drops was not deleted by the user.
    for (const [id, { element }] of this.agreed) if (!scene.has(id) && isGone(element)) changed.push(element);
    return changed;
  }

  /** Whether a new element has anything to show to others. */
  private isReady(element: ExcalidrawElement): boolean {
    if (element.type === 'image' && isBeingStored(this.api, this.provider.doc, this.store.name, element))
      return false;
    return !isGone(element) && !isBlank(element);
  }

  private isRestacked(scene: Map<string, ExcalidrawElement>): boolean {
    return !isSameList(this.inStoredOrder(scene), [...scene.values()]);
  }

  private inStoredOrder(scene: Map<string, ExcalidrawElement>): ExcalidrawElement[] {
    const depthOf = (element: ExcalidrawElement) => this.stored.get(element.id) ?? element;
    return [...scene.values()].sort((a, b) => byDepth(depthOf(a), depthOf(b)));
  }
}

const isResizing = (state: AppState) => state.isResizing || state.isCropping;

const isGone = (element: ExcalidrawElement) => element.isDeleted || isInvisiblySmallElement(element);

const isSameList = (a: readonly unknown[], b: readonly unknown[]) =>
  a.length === b.length && a.every((item, at) => item === b[at]);

/** Excalidraw holds on to these objects until the user is done with them. */
export function inHand({
  newElement,
  multiElement,
  resizingElement,
  editingTextElement,
}: AppState): string[] {
  return [newElement, multiElement, resizingElement, editingTextElement].flatMap(
    (element) => element?.id ?? [],
  );
}

const isInHand = (id: string, state: AppState) => inHand(state).includes(id);

function looksLike(shown: Properties, next: Properties): boolean {
  const isBookkeeping = (name: string) => ['version', 'versionNonce', 'updated', 'index'].includes(name);
  return Object.keys(next).every((name) => isBookkeeping(name) || isSame(shown[name], next[name]));
}

/** Excalidraw holds on to a new image until it has decoded it, and gives it its size then. */
function replace(shown: ExcalidrawElement | undefined, next: ExcalidrawElement): ExcalidrawElement {
  if (shown?.type !== 'image' || next.type !== 'image') return bumpVersion(next, shown?.version);
  return mutateElement(shown, { ...next, version: shown.version } as Partial<typeof next>);
}
