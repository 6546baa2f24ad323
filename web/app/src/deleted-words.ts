// Yjs does not record who deleted a letter. So each browser remembers its own deletions, and keeps those words away
// when someone else's Undo types them again. Only the letters' numbers are stored.

import type { Tessellate, TessellateProvider } from 'tessellate-sync';
import * as Y from 'yjs';

import { afterOtherVisits, newVisit } from './board/visits';
import { type Run, runsIn } from './letter-runs';
import { type Deletions, dropSurplusWords, onRestoredWords } from './restored-words';

const PREFIX = 'tessellate/deleted-words/';
/** An Undo that is made offline, and arrives later than this, brings the words back. */
const KEEP_MS = 90 * 24 * 3600 * 1000;

type Stored = Deletions & { at: number };

/** By Undo step, since a step is reported again as it grows. */
const steps = new WeakMap<Y.Doc, Map<object, Run[]>>();

export function noteDeletedWords(history: Y.UndoManager): void {
  const own = steps.get(history.doc) ?? new Map<object, Run[]>();
  steps.set(history.doc, own);
  for (const event of ['stack-item-added', 'stack-item-updated'] as const) {
    history.on(event, ({ stackItem, changedParentTypes }) => {
      const hasWords = [...changedParentTypes.keys()].some((type) => type instanceof Y.Text);
      if (hasWords) own.set(stackItem, runsIn(stackItem.deletions));
    });
  }
}

/** For a member who may write. Returns a way to stop. */
export function bindDeletedWords(client: Tessellate, provider: TessellateProvider): () => void {
  const { doc, board } = provider;
  const [visit, prefix] = [newVisit(client), `${PREFIX}${board.id}/`];
  const own = (): Deletions => ({ client: doc.clientID, runs: [...(steps.get(doc)?.values() ?? [])].flat() });
  let earlier: Deletions[] = [];
  let remembered = '[]';

  const drop = () => dropSurplusWords(doc, [own(), ...earlier]);
  // A deletion that is not saved may never happen, and must then take no words later.
  const remember = () => {
    if (provider.saveState !== 'saved') return;
    const deletions = own();
    if (remembered === (remembered = JSON.stringify(deletions.runs))) return;
    try {
      localStorage.setItem(prefix + visit, JSON.stringify({ ...deletions, at: Date.now() } satisfies Stored));
    } catch {
      // With storage full, this page still knows them.
    }
  };
  const listVisits = () =>
    keptKeys().flatMap((key) => (key.startsWith(prefix) ? key.slice(prefix.length) : []));
  const stops = [
    onRestoredWords(doc, drop),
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
