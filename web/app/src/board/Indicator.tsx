// Whether the board on the screen is up to date, and whether the user's changes to it are safe.

import { useEffect, useState } from 'react';
import type { BoardInfo, Tessellate, TessellateProvider } from 'tessellate-sync';
import type { Doc, Transaction } from 'yjs';

import { ofType, useWaiting } from '../Changes';
import { BLIP_MS, useConnection, useLasting, useLingering, useLive } from '../hooks';
import { isShutOut, useStanding } from '../Standing';

/** Longer than the pause between two keys or strokes, so that steady work is one "Saving…". */
const SAVING_LINGERS_MS = 1000;

const STATES = {
  loading: ['Loading…', 'The latest changes are on their way from the relays.'],
  images: ['Loading images…', 'Your own changes are saved. An image has yet to arrive.'],
  saving: ['Saving…', 'Your last change is on its way to the relays.'],
  local: [
    'On this device only',
    'Your changes survive a reload, and are sent as soon as two relays can take them.',
  ],
  stale: ['May be out of date', 'Your own changes are saved. Newer ones by others may be missing.'],
  saved: ['Saved', 'At least two relays have signed for every change of yours.'],
  refused: ['Not saved', 'You lost the right to edit before some of your changes were saved.'],
  viewing: ['View only', 'You cannot change this board.'],
} as const;

/** `cut-off`: the screen has what the relays in reach hold. `offline`: it has the device's own copy. */
export type Freshness = 'current' | 'loading' | 'cut-off' | 'offline';

export function useFreshness(
  client: Tessellate,
  provider: TessellateProvider,
  { access }: BoardInfo,
): Freshness {
  const connection = useConnection(client);
  const isSynced = useLive(provider, 'synced', () => provider.synced);
  const isCaughtUp = useLive(provider, 'caught-up', () => provider.caughtUp);
  // A board that was made here has nothing to load.
  const isWhole = isSynced || access === 'creating';
  const [wasWhole, setWasWhole] = useState(false);
  if (isWhole && !wasWhole) setWasWhole(true);
  const isBehind = useLasting(!isWhole, BLIP_MS) || !wasWhole;
  if (access !== 'member' && access !== 'joining') return 'current';
  if (connection === 'offline') return 'offline';
  if (connection === 'cut-off' && (isCaughtUp || access === 'joining')) return 'cut-off';
  return isBehind || connection === 'cut-off' ? 'loading' : 'current';
}

/** A provider is `saving` until the device has compared its document, which may come after the sync. That is no edit. */
function useIsOpening(doc: Doc, isOver: boolean): boolean {
  const [isOpening, setOpening] = useState(true);
  if (isOpening && isOver) setOpening(false);
  useEffect(() => {
    if (!isOpening) return;
    const note = ({ local, changed }: Transaction) => local && changed.size > 0 && setOpening(false);
    doc.on('afterTransaction', note);
    return () => doc.off('afterTransaction', note);
  }, [doc, isOpening]);
  return isOpening;
}

/** While relays are out of reach. A title is no part of the document, and a further board's is known only as work of its space. */
function useHasUnsentTitle(client: Tessellate, { id, title }: BoardInfo, isOutOfReach: boolean): boolean {
  const { spaceId } = client.board(id);
  const isAsked = ofType(useWaiting(client, id), 'rename').length > 0;
  const [flushed, setFlushed] = useState<string>();
  const isInDoubt = isOutOfReach && id !== spaceId && flushed !== title;
  useEffect(() => {
    const end = () => setFlushed(title);
    if (isInDoubt) client.space(spaceId).flush().then(end, end);
  }, [client, spaceId, title, isInDoubt]);
  return useLasting(isInDoubt, BLIP_MS) || (isOutOfReach && isAsked);
}

interface Props {
  client: Tessellate;
  provider: TessellateProvider;
  info: BoardInfo;
  freshness: Freshness;
  /** The canvas holds work that the provider has not been given yet. */
  isStoring: boolean;
  lacksImages: boolean;
}

export function Indicator({ client, provider, info, freshness, isStoring, lacksImages }: Props) {
  const saveState = useLive(provider, 'save-state', () => (isStoring ? 'saving' : provider.saveState));
  const connection = useConnection(client);
  const isStranded = isShutOut(useStanding(client)) && saveState !== 'saved';
  const mayEdit = info.role === 'editor' || info.role === 'admin';
  useEffect(() => {
    const warn = (event: Event) => saveState === 'saving' && event.preventDefault();
    addEventListener('beforeunload', warn);
    return () => removeEventListener('beforeunload', warn);
  }, [saveState]);

  const isLoading =
    useIsOpening(provider.doc, isStoring || saveState !== 'saving') || freshness === 'loading';
  const isOutOfReach = connection === 'offline' || connection === 'cut-off';
  const hasUnsentTitle = useHasUnsentTitle(client, info, isOutOfReach);
  const isOnItsWay = saveState === 'saving' || (saveState === 'local' && !isOutOfReach);
  const isSaving = useLingering(isOnItsWay && mayEdit && !isLoading, SAVING_LINGERS_MS);
  const state = (): keyof typeof STATES => {
    if (saveState === 'refused' || isStranded) return 'refused';
    if (isLoading) return 'loading';
    if (!mayEdit) return 'viewing';
    if (isSaving) return 'saving';
    if (saveState === 'local' || hasUnsentTitle) return 'local';
    if (freshness !== 'current') return 'stale';
    return lacksImages ? 'images' : 'saved';
  };
  const [label, meaning] = STATES[state()];
  return (
    <span className={`pill ${state()}`} role="status" title={meaning}>
      {label}
    </span>
  );
}
