// Gives each loaded subdocument of a document a provider, on a board of the same group that its guid names.

import type * as Y from 'yjs';

import type { TessellateProvider } from './provider.js';
import { Subdocuments, hasProvider } from './subdocuments.js';
import type { BoardId, SaveState, SpaceId } from './types.js';

const WORST_FIRST: SaveState[] = ['refused', 'saving', 'local', 'saved'];

function worseOf(one: SaveState, other: SaveState): SaveState {
  return WORST_FIRST.indexOf(one) < WORST_FIRST.indexOf(other) ? one : other;
}

export class SyncedSubdocuments extends Subdocuments {
  readonly providers = new Map<Y.Doc, TessellateProvider>();
  /** The app may be about to give these providers of their own. */
  private readonly due = new Set<Y.Doc>();
  /** Destroyed providers whose edits are not saved. */
  private readonly leaving = new Set<TessellateProvider>();
  private worst: { provider: TessellateProvider; state: SaveState } | undefined;

  constructor(
    doc: Y.Doc,
    onChange: () => void,
    private readonly group: SpaceId,
    private readonly provide: (board: BoardId, subdoc: Y.Doc) => TessellateProvider,
  ) {
    super(doc, onChange);
  }

  get haveGivenUp(): boolean {
    return [...this.leaving].some((provider) => provider.hasGivenUp);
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
    for (const subdoc of this.due) {
      if (hasProvider(subdoc)) continue;
      // The new provider reports whatever the device holds of that board.
      for (const earlier of this.leaving) if (earlier.doc.guid === subdoc.guid) this.leaving.delete(earlier);
      this.providers.set(subdoc, this.provide(`${this.group}/${subdoc.guid}`, subdoc));
    }
    this.due.clear();
    this.onChange();
  }

  protected override notice(subdoc: Y.Doc, isEdited: boolean, isLoaded: boolean): void {
    if (hasProvider(subdoc) || !(isEdited || isLoaded)) return;
    this.due.add(subdoc);
    queueMicrotask(() => this.provideDue());
  }

  protected override forget(subdoc: Y.Doc): void {
    if (this.due.has(subdoc) && !hasProvider(subdoc)) this.provideDue();
    const provider = this.providers.get(subdoc);
    if (!provider) return;
    this.providers.delete(subdoc);
    this.leaving.add(provider);
    const saved = provider.whenSaved();
    provider.destroy();
    saved.then(
      () => this.leaving.delete(provider) && this.onChange(),
      () => this.onChange(),
    );
  }
}
