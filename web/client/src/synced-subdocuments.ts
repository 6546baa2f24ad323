// Gives each loaded subdocument of a document, at any depth, a provider, on a board of the same group that its guid names.

import type * as Y from 'yjs';

import { chosenBoards } from './chosen-boards.js';
import { groupOf } from './group.js';
import type { TessellateProvider } from './provider.js';
import type { StrandedEdits } from './stranded-edits.js';
import { Subdocuments } from './subdocuments.js';
import type { BoardId, SaveState } from './types.js';

const WORST_FIRST: SaveState[] = ['refused', 'saving', 'local', 'saved'];

function worseOf(one: SaveState, other: SaveState): SaveState {
  return WORST_FIRST.indexOf(one) < WORST_FIRST.indexOf(other) ? one : other;
}

const syncedBy = new WeakMap<Y.Doc, Set<TessellateProvider>>();

/** A subdocument is synced while any of the providers that were made for it is. */
export function noteSynced(subdoc: Y.Doc, provider: TessellateProvider, isSynced: boolean): void {
  const providers = syncedBy.get(subdoc) ?? new Set();
  syncedBy.set(subdoc, providers);
  providers[isSynced ? 'add' : 'delete'](provider);
  if (providers.size === Number(isSynced)) subdoc.emit('sync', [isSynced, subdoc]);
}

export class SyncedSubdocuments extends Subdocuments {
  protected override readonly isDeep = true;
  readonly providers = new Map<Y.Doc, TessellateProvider>();
  /** The app may be about to give these providers of their own, or the subdocuments around them, which each maps to. */
  private readonly due = new Map<Y.Doc, Y.Doc[]>();
  /** Unloaded with edits that wait for `connect()`. */
  private readonly unsent = new Set<Y.Doc>();
  /** Destroyed providers whose edits are not saved. */
  private readonly leaving = new Set<TessellateProvider>();
  /** Those that were destroyed with the outer provider. */
  private last: TessellateProvider[] = [];
  private worst: { provider: TessellateProvider; state: SaveState } | undefined;

  constructor(
    doc: Y.Doc,
    onChange: () => void,
    onError: (error: Error) => void,
    kept: StrandedEdits,
    readonly board: BoardId,
    private readonly provide: (board: BoardId, subdoc: Y.Doc) => TessellateProvider,
  ) {
    super(doc, onChange, onError, kept);
  }

  get haveGivenUp(): boolean {
    return [...this.leaving].some((provider) => provider.hasGivenUp);
  }

  get haveMissedEdits(): boolean {
    return this.last.some((provider) => provider.hasMissedEdits);
  }

  get borrow(): boolean {
    return [...this.leaving, ...this.providers.values()].some((provider) => provider.borrows);
  }

  /** The worst of this state and those of the subdocuments. */
  saveStateWith(own: SaveState): SaveState {
    this.worst = undefined;
    for (const provider of [...this.leaving, ...this.providers.values()]) {
      const state = provider.saveState;
      if (worseOf(state, this.worst?.state ?? state) === state) this.worst = { provider, state };
    }
    return worseOf(own, worseOf(this.worst?.state ?? own, this.due.size > 0 ? 'saving' : own));
  }

  /** Returns a test of whether the disk has their edits so far. */
  markStored(): () => boolean {
    let tests: (() => boolean)[] | undefined;
    return () => {
      if (this.due.size === 0)
        tests ??= [...this.leaving, ...this.providers.values()].map((one) => one.markStored());
      tests = tests?.filter((isStored) => !isStored());
      return tests?.length === 0;
    };
  }

  /** It changes nothing while another is still as far from saved, which spares a look at them all. */
  handleSaveState(changed: TessellateProvider): void {
    const { provider, state } = this.worst ?? {};
    if (
      provider === changed ||
      !state ||
      provider?.saveState !== state ||
      worseOf(state, changed.saveState) !== state
    )
      this.onChange();
  }

  provideDue(): void {
    if (this.due.size === 0) return;
    for (const [subdoc, around] of this.due) {
      if (this.providers.has(subdoc) || [subdoc, ...around].some(this.isKeptOut)) continue;
      // The new provider reports whatever the device holds of that board.
      for (const earlier of this.leaving)
        if (earlier.doc.guid === subdoc.guid && !earlier.hasGivenUp) this.leaving.delete(earlier);
      this.providers.set(subdoc, this.provide(this.boardOf(subdoc), subdoc));
    }
    this.due.clear();
    this.onChange();
  }

  connect(): void {
    this.providers.forEach((provider) => provider.connect());
    this.unsent.forEach(this.retire);
  }

  override destroy(): void {
    this.last = [...this.providers.values()];
    super.destroy();
    this.unsent.forEach(this.retire);
  }

  override notice(subdoc: Y.Doc, isEdited: boolean, isLoaded: boolean): void {
    if (this.providers.has(subdoc) || this.isLeftToAnother(subdoc) || !(isEdited || isLoaded)) return;
    const around = this.subdocumentsAround(subdoc);
    if ([subdoc, ...around].some(this.isKeptOut)) {
      if (isEdited && !around.some((doc) => this.isLeftToAnother(doc))) this.strand(subdoc);
      return;
    }
    // One that lies inside itself would load without end.
    if (!isEdited && subdoc.autoLoad && around.some(({ guid }) => guid === subdoc.guid)) return;
    this.due.set(subdoc, around);
    queueMicrotask(() => this.provideDue());
  }

  /** One that another outer provider has made may be disconnected, or save to another group. */
  protected override leavesTo(provider: Subdocuments): boolean {
    return !provider.isDelegated;
  }

  protected override forget(subdoc: Y.Doc): void {
    for (const one of this.stranded)
      if ([one, ...this.subdocumentsAround(one)].includes(subdoc)) this.unstrand(one);
    if (this.due.has(subdoc) && !this.isLeftToAnother(subdoc)) this.provideDue();
    if (this.providers.get(subdoc)?.awaitsConnect) this.unsent.add(subdoc);
    else this.retire(subdoc);
  }

  protected override mayCopyFrom(board: BoardId): boolean {
    return groupOf(board) === groupOf(this.board);
  }

  private readonly isKeptOut = (subdoc: Y.Doc) => this.isLeftToAnother(subdoc) || this.isPrivate(subdoc);

  /** What the app has put on another board may not be for this group's members, and belongs there in any case. */
  private isPrivate(subdoc: Y.Doc): boolean {
    return chosenBoards(this.doc, subdoc).some((board) => board !== this.boardOf(subdoc));
  }

  private boardOf({ guid }: Y.Doc): BoardId {
    return `${groupOf(this.board)}/${guid}`;
  }

  private readonly retire = (subdoc: Y.Doc) => {
    const provider = this.providers.get(subdoc);
    if (!provider) return;
    this.providers.delete(subdoc);
    this.unsent.delete(subdoc);
    this.leaving.add(provider);
    void provider.retire().then(() => this.leaving.delete(provider) && this.onChange());
  };
}

/** Those inside a synced subdocument are left to the outermost provider. */
export class DelegatedSubdocuments extends Subdocuments {
  override readonly isDelegated = true;

  notice(): void {}

  protected leavesTo(): boolean {
    return true;
  }

  protected forget(): void {}

  protected mayCopyFrom(): boolean {
    return false;
  }
}
