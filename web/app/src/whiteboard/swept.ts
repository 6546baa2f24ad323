// A restore sweeps off the shapes that its version lacks, and lists them in the array `swept`. It takes all their changes
// that are in "Before restoring", so one that is left, or comes later, is in no version. Its shape then comes back whole.

import type { VersionId } from 'tessellate-sync';
import * as Y from 'yjs';

import { type Run, deleteItems, itemsIn, runsIn, shownIn } from '../letter-runs';
import { noteUndone } from '../restored';
import { RESTORING } from '../undo-history';
import { runsOf } from './deletions';
import { type Part, putBack } from './kept';
import { isPlace, keyForCopy, parseKey, shownShapes } from './made-shapes';
import { copiedTextsIn, newCopyingClient } from './texts';

/** `[version]`, followed by the ids of the shapes that it has kept. */
const entriesIn = (doc: Y.Doc) => doc.getArray<unknown>('swept');

export function noteSwept(doc: Y.Doc, shapes: string[], keptAs: VersionId | undefined): void {
  if (shapes.length > 0) entriesIn(doc).push([[keptAs ?? null], ...shapes]);
}

export class Swept {
  /** What this page has of each shape, and whether its own restore swept that. */
  private readonly kept = new Map<string, { parts: Part[]; isOwn: boolean }>();
  private listed: Map<string, unknown> | undefined;
  private readonly client = newCopyingClient();

  constructor(
    private readonly doc: Y.Doc,
    /** Tells which shapes are deleted now. */
    private readonly testDeleted: () => (id: string) => boolean,
  ) {}

  has(shape: string): boolean {
    return this.list().has(shape);
  }

  /** Comes before Yjs forgets what the transaction has deleted. */
  readonly heed = (transaction: Y.Transaction): void => {
    const types: Map<unknown, unknown> = transaction.changed;
    if (!types.has(entriesIn(this.doc))) return;
    this.listed = undefined;
    for (const shape of this.kept.keys()) if (!this.has(shape)) this.kept.delete(shape);
    this.keep(transaction, runsIn(transaction.deleteSet), transaction.origin === RESTORING);
  };

  /** Takes from a version those of its shapes that this page did not see go. */
  learn(id: VersionId, version: Y.Doc): void {
    const isMeant = (shape: string) => this.list().get(shape) === id && !this.kept.has(shape);
    const runs = runsOf(version, isMeant)
      .map(([, run]) => run)
      .filter(([client, clock, length]) => clock + length <= Y.getState(this.doc.store, client));
    version.transact((transaction) => this.keep(transaction, runs, false));
  }

  /**
   * For a writer. So that not every page makes copies, it acts only on its own changes and restores, unless
   * `isForAll`. Returns the versions that it has to learn first.
   */
  rescue(isForAll = false): Set<VersionId> {
    const lacking = new Set<VersionId>();
    if (this.list().size === 0) return lacking;
    const [shown, isDeleted, due] = [shownShapes(this.doc), this.testDeleted(), new Set<string>()];
    const isAway = (shape: string) => this.has(shape) && !shown.has(shape) && !isDeleted(shape);
    for (const { id, content } of shownIn(this.doc.getArray('changes'))) {
      for (const shape of content.getContent().map(shapeOfChange)) {
        if (shape === undefined || !isAway(shape)) continue;
        const [kept, version] = [this.kept.get(shape), this.list().get(shape)];
        if (!isForAll && !kept?.isOwn && id.client !== this.doc.clientID) continue;
        if (kept) due.add(shape);
        else if (typeof version === 'string') lacking.add(version);
      }
    }
    const back = this.withLabels(due).filter(isAway);
    const ended = new Set([...back, ...[...this.list().keys()].filter((shape) => shown.has(shape))]);
    if (ended.size > 0) this.doc.transact((transaction) => this.bringBack(transaction, back, ended), this);
    return lacking;
  }

  /** The changes to swept shapes among these runs. */
  changesIn(transaction: Y.Transaction, runs: Run[]): Run[] {
    const items = this.list().size > 0 ? runs.flatMap((run) => itemsIn(transaction, run)) : [];
    return items
      .filter(({ parent }) => parent === this.doc.getArray('changes'))
      .flatMap(partsOfChanges)
      .filter(({ shape }) => this.has(shape))
      .map(({ id }) => [id.client, id.clock, 1]);
  }

  private bringBack(transaction: Y.Transaction, shapes: string[], ended: Set<unknown>): void {
    // The place of a text has stayed, and would outrank a copy under any other key.
    const keyFor = (key: string, original: Y.Item) =>
      this.doc.getMap('shapes').has(key) ? key : keyForCopy(key, original);
    const parts = shapes.flatMap((shape) => this.kept.get(shape)?.parts ?? []);
    noteUndone(
      this.doc,
      parts.map((part) => putBack(transaction, this.client, part, keyFor)),
    );
    const entries = [...shownIn(entriesIn(this.doc))].flatMap(({ id, content }) =>
      content
        .getContent()
        .flatMap((entry, at): Run[] => (ended.has(entry) ? [[id.client, id.clock + at, 1]] : [])),
    );
    for (const run of entries) deleteItems(transaction, itemsIn(transaction, run));
  }

  /** A shape and its label come back together. */
  private withLabels(shapes: Set<string>): string[] {
    const all = new Set(shapes);
    for (const [label, { parts }] of shapes.size > 0 ? this.kept : []) {
      for (const value of parts.flatMap(({ content }) => content.getContent() as unknown[])) {
        const properties = (Array.isArray(value) ? value[1] : value) as { containerId?: unknown } | null;
        const box = properties?.containerId;
        if (typeof box === 'string' && (shapes.has(box) || shapes.has(label))) all.add(box).add(label);
      }
    }
    return [...all].filter((shape) => this.kept.has(shape));
  }

  private keep(transaction: Y.Transaction, runs: Run[], isOwn: boolean): void {
    const { doc } = transaction;
    const names = new Map<unknown, string>([...doc.share].map(([name, type]) => [type, name]));
    const [found, showing] = [new Map<string, Part[]>(), new Set<string>()];
    const add = (part: Part) => found.get(part.shape)?.push(part) ?? found.set(part.shape, [part]);
    for (const item of runs.flatMap((run) => itemsIn(transaction, run))) {
      const { id, parent, parentSub: key, content } = item;
      if (content instanceof Y.ContentDeleted) continue;
      const text = /^text\/(.*)$/s.exec(names.get(parent) ?? '')?.[1];
      const isMade = parent === doc.getMap('shapes');
      const shape = key !== null && (isMade || parent === copiedTextsIn(doc)) ? parseKey(key).id : text;
      if (parent === doc.getArray('changes')) partsOfChanges(item).forEach(add);
      if (shape === undefined) continue;
      add({ shape, id, content: content.copy() });
      if (text !== undefined || (isMade && !isPlace(content.getContent()[0]))) showing.add(shape);
    }
    for (const [shape, parts] of found)
      if (showing.has(shape) && this.has(shape)) this.kept.set(shape, { parts, isOwn });
  }

  /** Each shape's version. */
  private list(): Map<string, unknown> {
    if (this.listed) return this.listed;
    this.listed = new Map();
    let version: unknown;
    for (const entry of entriesIn(this.doc)) {
      if (Array.isArray(entry)) version = entry[0];
      else if (typeof entry === 'string') this.listed.set(entry, version);
    }
    return this.listed;
  }
}

const shapeOfChange = (change: unknown): string | undefined =>
  Array.isArray(change) && typeof change[0] === 'string' ? change[0] : undefined;

const partsOfChanges = ({ id, content }: Y.Item): Part[] =>
  content.getContent().flatMap((change: unknown, at) => {
    const shape = shapeOfChange(change);
    const place = Y.createID(id.client, id.clock + at);
    return shape === undefined ? [] : { shape, id: place, content: new Y.ContentAny([change]) };
  });
