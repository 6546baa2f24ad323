// How shapes are kept in the document. The map `shapes` has each as it was made, and the array `changes` has
// `[id, properties]` for what has changed since. Of two changes to one property, the later in the array wins.

import * as Y from 'yjs';

import { copyOldText, readText, textOf, writeText } from './texts';

export type Properties = Record<string, unknown>;
type Change = [id: string, properties: Properties];

/** Properties that only make sense together, and so are always written together. */
const TOGETHER = [
  ['x', 'y', 'containerId'],
  [
    'width',
    'height',
    'points',
    'pressures',
    'fixedSegments',
    'startIsSpecial',
    'endIsSpecial',
    'scale',
    'crop',
  ],
];

export class ShapeStore {
  /** Tracks only this store's writes. */
  readonly history: Y.UndoManager;
  private readonly shapes: Y.Map<unknown>;
  private readonly changes: Y.Array<unknown>;
  private readonly texts = new Set<Y.Text>();
  private cache = new Map<string, { parts: unknown[]; shape: Properties }>();

  constructor(
    private readonly doc: Y.Doc,
    private readonly onChange: () => void = () => {},
  ) {
    this.shapes = doc.getMap('shapes');
    this.changes = doc.getArray('changes');
    this.history = new Y.UndoManager([this.shapes, this.changes], {
      trackedOrigins: new Set([this]),
      captureTimeout: Infinity,
      // Others may have typed in a text that this user made. Without words it does not show anyway.
      deleteFilter: ({ parent, content }) =>
        parent !== this.shapes || (content.getContent()[0] as Properties).originalText !== '',
    });
    for (const type of [this.shapes, this.changes]) type.observe(onChange);
  }

  /** Every shape, unchecked. One that has not changed since the last call is the same object. */
  read(): Map<string, Properties> {
    const changesOf = new Map<string, Properties[]>();
    for (const [id, properties] of this.changes.toArray().filter(isChange)) {
      if (!changesOf.get(id)?.push(properties)) changesOf.set(id, [properties]);
    }
    const before = this.cache;
    this.cache = new Map();
    for (const [id, made] of this.shapes) {
      if (!isObject(made)) continue;
      const changes = changesOf.get(id) ?? [];
      const words = made.type === 'text' ? readText(this.doc, this.watchText(id), this.oldText(id)) : null;
      const [parts, cached] = [[made, words, ...changes], before.get(id)];
      if (cached?.parts.length === parts.length && parts.every((part, at) => part === cached.parts[at])) {
        this.cache.set(id, cached);
      } else {
        const shape = changes.reduce((shape, change) => ({ ...shape, ...change }), made);
        this.cache.set(id, { parts, shape: words === null ? shape : { ...shape, originalText: words } });
      }
    }
    return new Map([...this.cache].map(([id, { shape }]) => [id, shape]));
  }

  /** Stores what differs between `before` and `after`. Without `after`, deletes the shape. */
  write(edits: { id: string; before?: Properties; after?: Properties }[]): void {
    const pushed: Change[] = [];
    const outdated = new Map<string, (properties: Properties) => boolean>();
    const isRetyped = ({ before, after }: (typeof edits)[0]) => before?.originalText !== after?.originalText;
    for (const { id } of edits.filter(isRetyped)) copyOldText(this.doc, id, this.oldText(id));

    this.doc.transact(() => {
      for (const edit of edits) {
        const { id, before, after } = edit;
        const { originalText: words, ...properties } = after ?? {};
        const changed = before && after ? differences(before, properties) : [];
        if (before && after && changed.length === 0 && !isRetyped(edit)) continue;
        const isWhole = !before || !after || !this.shapes.has(id);
        if ((after ?? before)?.type === 'text' && (isWhole || isRetyped(edit)))
          writeText(this.doc, this.watchText(id), typeof words === 'string' ? words : '');
        if (isWhole) {
          if (!after) this.shapes.delete(id);
          else this.shapes.set(id, words === undefined ? after : { ...after, originalText: '' });
          outdated.set(id, () => true);
        } else {
          pushed.push(...changed.map((properties): Change => [id, properties]));
          const written = new Set(changed.flatMap((properties) => Object.keys(properties)));
          outdated.set(id, (properties) => Object.keys(properties).every((name) => written.has(name)));
        }
      }
      this.deleteChanges(([id, properties]) => outdated.get(id)?.(properties) ?? false);
      if (pushed.length > 0) this.changes.push(pushed);
    }, this);
  }

  destroy(): void {
    for (const type of [this.shapes, this.changes, ...this.texts]) type.unobserve(this.onChange);
    this.history.destroy();
  }

  /** Yjs keeps a run of deleted entries as one number, so the array does not grow with use as a map does. */
  private deleteChanges(isOutdated: (change: Change) => boolean): void {
    const doomed = this.changes.toArray().map((change) => isChange(change) && isOutdated(change));
    for (let last = doomed.lastIndexOf(true); last >= 0;) {
      const first = doomed.lastIndexOf(false, last) + 1;
      this.changes.delete(first, last - first + 1);
      last = first > 0 ? doomed.lastIndexOf(true, first - 1) : -1;
    }
  }

  private watchText(id: string): string {
    const text = textOf(this.doc, id);
    if (!this.texts.has(text)) {
      this.texts.add(text);
      text.observe(this.onChange);
      this.history.addToScope(text);
    }
    return id;
  }

  private oldText(id: string): string {
    const words = (this.shapes.get(id) as Properties | null | undefined)?.originalText;
    return typeof words === 'string' ? words : '';
  }
}

/** The properties of `after` that differ, one object for each that can be written alone. */
function differences(before: Properties, after: Properties): Properties[] {
  const changed = Object.keys(after).filter((name) => !isSame(before[name], after[name]));
  const groups = new Set(changed.map((name) => TOGETHER.find((group) => group.includes(name)) ?? [name]));
  return [...groups].map((group) =>
    Object.fromEntries(group.filter((name) => name in after).map((name) => [name, after[name]])),
  );
}

export const isSame = (a: unknown, b: unknown): boolean =>
  a === b || (typeof a === 'object' && JSON.stringify(a) === JSON.stringify(b));

const isObject = (value: unknown): value is Properties => typeof value === 'object' && value !== null;

const isChange = (value: unknown): value is Change =>
  Array.isArray(value) && typeof value[0] === 'string' && isObject(value[1]);
