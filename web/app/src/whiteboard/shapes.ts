// Keeps Excalidraw's scene equal to the picture that follows from the document.

import { CaptureUpdateAction, bumpVersion, isInvisiblySmallElement } from '@excalidraw/excalidraw';
import type { ExcalidrawElement } from '@excalidraw/excalidraw/element/types';
import type { AppState, ExcalidrawImperativeAPI } from '@excalidraw/excalidraw/types';
import { simpleDiffString } from 'lib0/diff';
import type { TessellateProvider } from 'tessellate-sync';

import { toElements, toShape } from './elements';
import { hasFile } from './images';
import { type Placed, byDepth, finish, place } from './picture';
import { type Properties, ShapeStore, isSame } from './store';

/** While the pointer is down. A stroke is written whole each time, so a long one waits 1 ms for each point. */
const WRITE_EVERY_MS = 50;
/** A drag of more shapes than this is written once, when it ends. */
const MAX_LIVE_SHAPES = 20;

/** An element of the scene as it was when it was last written or drawn. */
interface Agreed {
  element: ExcalidrawElement;
  nonce: number;
  shape: Properties;
  /** What it was drawn from. Missing if it has been written since. */
  source?: Placed;
}

export class ShapeBinding {
  readonly store: ShapeStore;
  private readonly agreed = new Map<string, Agreed>();
  private stored = new Map<string, ExcalidrawElement>();
  private readonly unsubscribe: () => void;
  private writtenAt = 0;
  private writeTimer: number | undefined;
  private isDrawDue = false;
  /** Elements that were not drawn because the user had them in hand. */
  private skipped: string[] = [];

  constructor(
    private readonly api: ExcalidrawImperativeAPI,
    private readonly provider: TessellateProvider,
    /** Hears whether the scene has changes that the document lacks. */
    private readonly onUnwritten: (hasUnwritten: boolean) => void,
  ) {
    this.store = new ShapeStore(provider.doc, this.drawSoon);
    this.unsubscribe = api.onChange(this.handleChange);
    document.fonts.addEventListener('loadingdone', this.measureAgain);
    this.draw();
  }

  destroy(): void {
    this.write();
    this.isDrawDue = false;
    this.unsubscribe();
    document.fonts.removeEventListener('loadingdone', this.measureAgain);
    this.store.destroy();
  }

  write(): void {
    clearTimeout(this.writeTimer);
    this.onUnwritten(false);
    const scene = this.scene();
    const changed = new Map(this.changedIn(scene).map((element) => [element.id, element]));
    if (changed.size === 0) return;
    for (const { boundElements } of [...changed.values()]) {
      // An arrow's binding says where on its target it ends, which a resize changes.
      for (const arrow of (boundElements ?? []).map(({ id }) => scene.get(id)))
        if (arrow?.type === 'arrow' && this.agreed.has(arrow.id)) changed.set(arrow.id, arrow);
    }
    const isRestacked = this.isRestacked(scene);
    if (isRestacked) for (const [id, element] of scene) if (this.agreed.has(id)) changed.set(id, element);

    const edits = [...changed].map(([id, element]) => {
      const agreed = this.agreed.get(id)?.shape;
      const after = isGone(element) ? undefined : toShape(element, scene);
      if (after) this.agreed.set(id, { element, nonce: element.versionNonce, shape: after });
      else this.agreed.delete(id);
      // Excalidraw renumbers equal indexes by itself. That is only an edit once the order depends on it.
      const index = isRestacked ? this.stored.get(id)?.index : element.index;
      return { id, before: agreed && { ...agreed, index }, after };
    });
    if (this.provider.writable) this.store.write(edits);
    this.writtenAt = performance.now();
    this.drawSoon();
  }

  private readonly handleChange = () => {
    const state = this.api.getAppState();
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
    this.isDrawDue = false;
    this.stored = toElements(this.store.read());
    const [scene, state] = [this.scene(), this.api.getAppState()];
    const unwritten = new Set(this.changedIn(scene).map(({ id }) => id));
    const drawn = new Map<string, Placed>();
    this.skipped = [];

    for (const source of place(this.stored)) {
      const [{ id }] = source;
      const [shown, last] = [scene.get(id), this.agreed.get(id)?.source];
      if (unwritten.has(id) || (shown && last?.[0] === source[0] && isSame(last[1], source[1]))) continue;
      const next = finish(source);
      if (shown && isInHand(id, state) && !retype(shown, next)) {
        this.skipped.push(id);
        continue;
      }
      if (!shown || !looksLike(shown, next)) scene.set(id, bumpVersion(next, shown?.version));
      drawn.set(id, source);
    }
    for (const [id, element] of scene) {
      const isLeftOver = element.isDeleted || this.agreed.has(id);
      if (this.stored.has(id) || unwritten.has(id) || !isLeftOver) continue;
      if (isInHand(id, state)) this.skipped.push(id);
      else if (scene.delete(id)) this.agreed.delete(id);
    }

    const elements = this.inStoredOrder(scene);
    if (!isSameList(elements, this.api.getSceneElementsIncludingDeleted()))
      this.api.updateScene({ elements, captureUpdate: CaptureUpdateAction.NEVER });
    for (const [id, element] of scene) {
      const [source, agreed] = [drawn.get(id), this.agreed.get(id)];
      if (source)
        this.agreed.set(id, { element, nonce: element.versionNonce, shape: toShape(element, scene), source });
      else if (agreed && !unwritten.has(id)) agreed.nonce = element.versionNonce;
    }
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
    if (element.type === 'image' && !hasFile(this.provider.doc, element.fileId)) return false;
    return !isGone(element) && (element.type !== 'text' || element.originalText !== '');
  }

  private isRestacked(scene: Map<string, ExcalidrawElement>): boolean {
    return !isSameList(this.inStoredOrder(scene), [...scene.values()]);
  }

  private inStoredOrder(scene: Map<string, ExcalidrawElement>): ExcalidrawElement[] {
    const depthOf = (element: ExcalidrawElement) => this.stored.get(element.id) ?? element;
    return [...scene.values()].sort((a, b) => byDepth(depthOf(a), depthOf(b)));
  }
}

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

/** Brings someone else's words into the text that the user is typing in, if there are any. */
function retype(shown: ExcalidrawElement, next: ExcalidrawElement): boolean {
  const editor = document.querySelector<HTMLTextAreaElement>('textarea.excalidraw-wysiwyg');
  if (!editor || shown.type !== 'text' || next.type !== 'text' || shown.originalText === next.originalText)
    return false;
  const { index, remove, insert } = simpleDiffString(editor.value, next.originalText);
  editor.setRangeText(insert, index, index + remove, 'preserve');
  return true;
}
