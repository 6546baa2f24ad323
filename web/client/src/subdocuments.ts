// No update of a document carries what is inside its subdocuments. Each needs a provider and a board of its own.

import { uint32 } from 'lib0/random';
import type * as Y from 'yjs';

const providers = new WeakMap<Y.Doc, number>();
/** By subdocument. It lets that one's provider tell those of the documents around it. */
const watchers = new WeakMap<Y.Doc, Set<Subdocuments>>();

const ownIds = new WeakMap<Y.Doc, number>();

/**
 * Yjs gives a subdocument its parent's `clientID`, also each time that it is unloaded. Its next edits would then
 * repeat the ids of its earlier ones.
 */
export function giveOwnClientId(doc: Y.Doc): void {
  if (doc._item) ownIds.set(doc, (doc.clientID = ownIds.get(doc) ?? uint32()));
}

/** Notices edits in a provider's subdocuments, at any depth, that nothing syncs. */
export class Subdocuments {
  private readonly watched = new Set<Y.Doc>();
  private readonly stranded = new Set<Y.Doc>();

  constructor(
    private readonly doc: Y.Doc,
    private readonly onChange: () => void,
    private readonly onError: (error: Error) => void,
  ) {
    providers.set(doc, (providers.get(doc) ?? 0) + 1);
    for (const outer of watchers.get(doc) ?? []) outer.forget(doc);
    doc.on('subdocs', this.handleSubdocs);
    doc.subdocs.forEach(this.watch);
  }

  get haveStrandedEdits(): boolean {
    return this.stranded.size > 0;
  }

  destroy(): void {
    providers.set(this.doc, (providers.get(this.doc) ?? 1) - 1);
    this.doc.off('subdocs', this.handleSubdocs);
    this.stranded.clear();
    this.watched.forEach(this.unwatch);
  }

  private readonly handleSubdocs = ({ added, removed }: Record<'added' | 'removed', Set<Y.Doc>>) => {
    removed.forEach(this.unwatch);
    added.forEach(this.watch);
  };

  private readonly watch = (subdoc: Y.Doc) => {
    if (this.watched.has(subdoc)) return;
    this.watched.add(subdoc);
    watchers.set(subdoc, (watchers.get(subdoc) ?? new Set()).add(this));
    giveOwnClientId(subdoc);
    subdoc.on('subdocs', this.handleSubdocs);
    subdoc.on('afterTransaction', this.handleTransaction);
    subdoc.subdocs.forEach(this.watch);
    if (subdoc.store.clients.size > 0) this.strand(subdoc);
  };

  private readonly unwatch = (subdoc: Y.Doc) => {
    this.watched.delete(subdoc);
    watchers.get(subdoc)?.delete(this);
    subdoc.off('subdocs', this.handleSubdocs);
    subdoc.off('afterTransaction', this.handleTransaction);
    subdoc.subdocs.forEach(this.unwatch);
    this.forget(subdoc);
  };

  private readonly handleTransaction = ({ doc, changed }: Y.Transaction) => {
    if (changed.size > 0) this.strand(doc);
  };

  private strand(subdoc: Y.Doc): void {
    if (providers.get(subdoc) || this.stranded.has(subdoc)) return;
    this.stranded.add(subdoc);
    // The app may be about to give it a provider, or to listen to a new one.
    queueMicrotask(() => {
      if (!this.stranded.has(subdoc)) return;
      this.onError(new Error(`subdocument ${subdoc.guid} has edits and no provider, so they are not saved`));
      this.onChange();
    });
  }

  private forget(subdoc: Y.Doc): void {
    if (this.stranded.delete(subdoc)) this.onChange();
  }
}
