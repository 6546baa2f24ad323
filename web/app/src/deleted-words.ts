// Yjs does not record who deleted a letter. So each browser remembers its own deletions, and keeps those words away
// when someone else's Undo types them again. The same goes for the changes that its user has undone. Only the letters' numbers are stored.

import type { Tessellate, TessellateProvider } from 'tessellate-sync';
import * as Y from 'yjs';

import { afterOtherVisits, newVisit } from './board/visits';
import { type Run, runsIn } from './letter-runs';
import { type Deletions, dropSurplusWords, dropUndoneChanges, onCopies } from './restored';

const PREFIX = 'tessellate/deleted-words/';
/** An Undo that is made offline, and arrives later than this, brings the words back. */
const KEEP_MS = 90 * 24 * 3600 * 1000;

type Stored = Deletions & { at: number; undone?: Run[] };

interface Own {
  /** By Undo step, since a step is reported again as it grows. */
  steps: Map<object, Run[]>;
  clients: Set<number>;
  /** What the Undos that still stand took back, for each history. */
  takenBack: Map<object, Run[]>[];
}

const owns = new WeakMap<Y.Doc, Own>();

function ownIn(doc: Y.Doc): Own {
  const own = owns.get(doc) ?? { steps: new Map(), clients: new Set(), takenBack: [] };
  owns.set(doc, own);
  return own;
}

/** What a restore deletes, or its Undo or Redo, stands against nobody's Undo. */
export function noteDeletedWords(
  history: Y.UndoManager,
  takenBack: Map<object, Run[]>,
  restores: WeakMap<object, object>,
): void {
  ownIn(history.doc).takenBack.push(takenBack);
  const { steps, clients } = ownIn(history.doc);
  for (const event of ['stack-item-added', 'stack-item-updated'] as const) {
    history.on(event, ({ stackItem, changedParentTypes }) => {
      clients.add(history.doc.clientID);
      const hasWords = [...changedParentTypes.keys()].some((type) => type instanceof Y.Text);
      if (hasWords && !restores.has(stackItem)) steps.set(stackItem, runsIn(stackItem.deletions));
    });
  }
}

/** Those of this page's user. */
export function ownDeletions(doc: Y.Doc): Deletions {
  const { steps, clients } = ownIn(doc);
  return { clients: [...clients], runs: [...steps.values()].flat() };
}

export const ownUndone = (doc: Y.Doc): Run[] =>
  ownIn(doc).takenBack.flatMap((steps) => [...steps.values()].flat());

/** For a member who may write. Returns a way to stop. */
export function bindDeletedWords(client: Tessellate, provider: TessellateProvider): () => void {
  const { doc, board } = provider;
  const [visit, prefix] = [newVisit(client), `${PREFIX}${board.id}/`];
  const own = () => ownDeletions(doc);
  let earlier: Stored[] = [];
  let saved: Run[] = [];
  let undone: Run[] = [];
  let remembered = '';

  const drop = () => {
    dropSurplusWords(doc, [own(), ...earlier]);
    dropUndoneChanges(
      doc,
      earlier.flatMap(({ undone = [] }) => undone),
    );
  };
  // A deletion that is not saved may never happen, and must then take no words later. An Undo's client is stored at
  // once, or the next visit would take that Undo for someone else's.
  const remember = () => {
    if (provider.saveState === 'saved') saved = own().runs;
    undone = ownUndone(doc).filter((run) => provider.saveState === 'saved' || undone.includes(run));
    const deletions = { ...own(), runs: saved, undone };
    if (
      (saved.length + undone.length === 0 && !remembered) ||
      remembered === (remembered = JSON.stringify(deletions))
    )
      return;
    try {
      localStorage.setItem(prefix + visit, JSON.stringify({ ...deletions, at: Date.now() } satisfies Stored));
    } catch {
      // With storage full, only this page knows them.
      localStorage.removeItem(prefix + visit);
    }
  };
  const listVisits = () =>
    keptKeys().flatMap((key) => (key.startsWith(prefix) ? key.slice(prefix.length) : []));
  const stops = [
    onCopies(doc, drop),
    onCopies(doc, remember),
    afterOtherVisits(client, provider, visit, listVisits, (ended) => {
      earlier = ended.flatMap((visit) => read(prefix + visit) ?? []);
      drop();
    }),
    () => provider.off('save-state', remember),
  ];
  provider.on('save-state', remember);
  drop();
  return () => stops.forEach((stop) => stop());
}

/** Also removes those that have expired, on any board. */
function keptKeys(): string[] {
  const keys = Object.keys(localStorage).filter((key) => key.startsWith(PREFIX));
  for (const key of keys) if ((read(key)?.at ?? 0) < Date.now() - KEEP_MS) localStorage.removeItem(key);
  return keys.filter((key) => key in localStorage);
}

const read = (key: string) => JSON.parse(localStorage.getItem(key) ?? 'null') as Stored | null;
