// No update of a document carries what is inside its subdocuments. Each needs a provider and a board of its own.

import * as Y from 'yjs';

import { chosenBoards, isAllSent, noteInserted, rememberChosenBoards } from './chosen-boards.js';
import { giveOwnClientId } from './client-ids.js';
import { TessellateError } from './errors.js';
import type { StrandedEdits } from './stranded-edits.js';
import type { BoardId } from './types.js';

/** By document, one for each of its providers. */
const providers = new WeakMap<Y.Doc, Set<Subdocuments>>();
/** By subdocument. It lets that one's provider tell those of the documents around it. */
const watchers = new WeakMap<Y.Doc, Set<Subdocuments>>();

function giveOwnClientIds({ added }: Record<'added', Set<Y.Doc>>): void {
  for (const subdoc of added) giveOwnClientId(subdoc);
}

/** By transaction. Yjs reports no subdocument that one both adds and deletes, even if another takes its guid. */
const shortLived = new WeakMap<Y.Transaction, Y.Doc[]>();

/** It must run before Yjs collects what was deleted. */
function noteShortLived(transaction: Y.Transaction): void {
  const { deleteSet, subdocsAdded, subdocsRemoved } = transaction;
  if (subdocsAdded.size === 0) return;
  const [guids, found] = [new Set([...subdocsAdded].map(({ guid }) => guid)), [] as Y.Doc[]];
  Y.iterateDeletedStructs(transaction, deleteSet, (struct) => {
    const doc = struct instanceof Y.Item && struct.content instanceof Y.ContentDoc && struct.content.doc;
    if (doc && guids.has(doc.guid) && !subdocsAdded.has(doc) && !subdocsRemoved.has(doc)) found.push(doc);
  });
  shortLived.set(transaction, found);
}

export function watchersOf(subdoc: Y.Doc): Subdocuments[] {
  return [...(watchers.get(subdoc) ?? [])];
}

/** Watches the subdocuments of a provider's document. */
export abstract class Subdocuments {
  /** Whether that includes those inside them. */
  protected readonly isDeep: boolean = false;
  /** Whether an outer provider has made this document's, and not the app. */
  readonly isDelegated: boolean = false;
  /** Those with edits that nothing saves. */
  protected readonly stranded = new Set<Y.Doc>();
  private readonly watched = new Set<Y.Doc>();

  constructor(
    protected readonly doc: Y.Doc,
    protected readonly onChange: () => void,
    private readonly onError: (error: Error) => void,
    private readonly kept: StrandedEdits,
  ) {}

  get haveStrandedEdits(): boolean {
    return this.stranded.size > 0;
  }

  start(): void {
    const { doc } = this;
    providers.set(doc, (providers.get(doc) ?? new Set()).add(this));
    for (const outer of watchers.get(doc) ?? []) if (outer.leavesTo(this)) outer.forget(doc);
    this.lookInside(doc);
  }

  /** The provider can save no more, so no other may count on it. */
  withdraw(): void {
    providers.get(this.doc)?.delete(this);
  }

  destroy(): void {
    this.stranded.clear();
    this.withdraw();
    this.doc.off('subdocs', this.handleSubdocs);
    this.watched.forEach(this.unwatch);
  }

  /** The subdocument is new here, or has been loaded or edited. */
  abstract notice(subdoc: Y.Doc, isEdited: boolean, isLoaded: boolean): void;

  /** It has gone, or has got a provider. */
  protected abstract forget(subdoc: Y.Doc): void;

  /** Whether content of that board may be saved again as a subdocument's. */
  protected abstract mayCopyFrom(board: BoardId): boolean;

  protected isLeftToAnother(subdoc: Y.Doc): boolean {
    return [...(providers.get(subdoc) ?? [])].some((provider) => this.leavesTo(provider));
  }

  /** Whether a subdocument with that provider needs nothing from this one. */
  protected abstract leavesTo(provider: Subdocuments): boolean;

  protected strand(subdoc: Y.Doc): void {
    this.kept.keepSoon(subdoc);
    if (this.stranded.has(subdoc)) return;
    this.stranded.add(subdoc);
    const reference = subdoc._item;
    // The app may be about to give it a provider, or to listen to a new one.
    queueMicrotask(() => {
      const isUnloaded = subdoc.isDestroyed && reference?.deleted === false;
      if (!this.stranded.has(subdoc) && !(isUnloaded && !isAllSent(subdoc))) return;
      this.onError(
        new TessellateError(
          'unsaved',
          `subdocument ${subdoc.guid} has edits and no provider, so they are not saved`,
        ),
      );
      this.onChange();
    });
  }

  protected unstrand(subdoc: Y.Doc): void {
    if (!this.stranded.delete(subdoc)) return;
    // What is kept of an unloaded one is all that is left of its edits.
    if (!subdoc.isDestroyed) this.kept.forget(subdoc);
    this.onChange();
  }

  protected subdocumentsAround(subdoc: Y.Doc): Y.Doc[] {
    const parent = (subdoc._item?.parent as Y.AbstractType<unknown> | undefined)?.doc;
    return parent && parent !== this.doc ? [parent, ...this.subdocumentsAround(parent)] : [];
  }

  /** Whether all its content went to a board that the app chose for it, or for one around it. */
  private isSavedElsewhere(subdoc: Y.Doc): boolean {
    const docs = [subdoc, ...this.subdocumentsAround(subdoc)];
    return isAllSent(subdoc) && docs.some((doc) => chosenBoards(this.doc, doc).length > 0);
  }

  private lookInside(doc: Y.Doc): void {
    // It goes ahead of the app's listeners, which may edit a subdocument.
    doc._observers.set(
      'subdocs',
      new Set([giveOwnClientIds, ...((doc._observers.get('subdocs') ?? []) as Iterable<unknown>)]),
    );
    doc.on('afterTransaction', noteShortLived);
    doc.on('subdocs', this.handleSubdocs);
    doc.subdocs.forEach(this.watch);
  }

  private readonly handleSubdocs = (
    change: Record<'added' | 'removed' | 'loaded', Set<Y.Doc>>,
    _: Y.Doc,
    transaction: Y.Transaction,
  ) => {
    const moved = shortLived.get(transaction) ?? [];
    moved.forEach(this.watch);
    [...moved, ...change.removed].forEach(this.unwatch);
    for (const subdoc of change.added)
      if (!providers.get(subdoc)?.size) noteInserted(subdoc, (board) => this.mayCopyFrom(board));
    change.added.forEach(this.watch);
    for (const subdoc of change.loaded) if (this.watched.has(subdoc)) this.notice(subdoc, false, true);
  };

  private readonly watch = (subdoc: Y.Doc) => {
    if (this.watched.has(subdoc)) return;
    this.watched.add(subdoc);
    watchers.set(subdoc, (watchers.get(subdoc) ?? new Set()).add(this));
    giveOwnClientId(subdoc);
    subdoc.on('afterTransaction', this.handleTransaction);
    if (this.isDeep) this.lookInside(subdoc);
    this.notice(subdoc, subdoc.store.clients.size > 0 && !this.isSavedElsewhere(subdoc), subdoc.shouldLoad);
  };

  private readonly unwatch = (subdoc: Y.Doc) => {
    this.watched.delete(subdoc);
    rememberChosenBoards(this.doc, subdoc);
    watchers.get(subdoc)?.delete(this);
    subdoc.off('subdocs', this.handleSubdocs);
    subdoc.off('afterTransaction', this.handleTransaction);
    if (this.isDeep) subdoc.subdocs.forEach(this.unwatch);
    this.forget(subdoc);
  };

  private readonly handleTransaction = ({ doc, changed }: Y.Transaction) => {
    if (changed.size > 0) this.notice(doc, true, doc.shouldLoad);
  };
}

/** Notices edits in subdocuments, at any depth, that nothing syncs. */
export class StrandedSubdocuments extends Subdocuments {
  protected override readonly isDeep = true;

  notice(subdoc: Y.Doc, isEdited: boolean): void {
    if (isEdited && !this.isLeftToAnother(subdoc)) this.strand(subdoc);
  }

  protected mayCopyFrom(): boolean {
    return false;
  }

  protected leavesTo(): boolean {
    return true;
  }

  protected forget(subdoc: Y.Doc): void {
    this.unstrand(subdoc);
  }
}
