// Says why a board is not as usual, and offers what can be done about it.

import { useState } from 'react';
import type { BoardInfo, TessellateProvider } from 'tessellate-sync';
import * as Y from 'yjs';

import { clearBoard } from '../clearing';
import { useAction, useBoards, useLive } from '../hooks';
import { Confirm, Problem } from '../parts';
import { FinishRecovery } from '../RecoveryKey';
import type { Session } from '../session';
import { reasonOf, useStanding } from '../Standing';
import { storeOldImagesAgain } from '../whiteboard/old-images';
import { count, endingOf, titleOf } from '../words';
import { downloadCopy } from './download';
import type { Freshness } from './Indicator';
import type { Place } from './place';

const GAPS: Partial<Record<Freshness, string>> = {
  offline: 'No relay is in reach. You see this device’s copy, and newer changes may be missing.',
  'cut-off': 'Most relays are out of reach. You see what the others hold, and newer changes may be missing.',
};

const BLANKS: Partial<Record<Freshness, string>> = {
  loading: 'Loading the board…',
  offline: 'This board has not reached this device yet.',
  'cut-off': 'The relays in reach hold nothing of this board.',
};

export function hasEnded({ access }: BoardInfo): boolean {
  return endingOf(access, 'board') !== undefined;
}

interface Props {
  session: Session;
  provider: TessellateProvider;
  info: BoardInfo;
  place: Place;
  freshness: Freshness;
}

export function Banners({ session, provider, info, place, freshness }: Props) {
  const { board, doc } = provider;
  const hasRefused = useLive(provider, 'save-state', () => provider.saveState === 'refused');
  const isSaving = useLive(provider, 'save-state', () => provider.saveState === 'saving');
  const writable = useLive(provider, 'writable', () => provider.writable);
  const hasCopy = !useIsEmpty(doc) || hasRefused;
  const mayBeSaved = info.access === 'removed' && provider.mayBeSaved;
  const { run, error } = useAction();
  const [lacking, setLacking] = useState(0);
  const shutOut = reasonOf(useStanding(session.client));
  const isPurged = info.access === 'deleted' && place.group.access !== 'deleted';
  const ended = isPurged
    ? 'This board was purged.'
    : endingOf(info.access, place.isSpace ? 'space' : 'board');
  const ending = shutOut ? `${shutOut}.` : ended;
  const isJoining = info.access === 'joining' && !shutOut;
  const gap =
    GAPS[freshness] ??
    (isJoining && 'This device has yet to be let in. Any other member who is online can do that.');
  const clear = () => run(() => clearBoard(session.client, board.id).then(() => location.replace('#/')));
  const movedTo = useLive(provider, 'moved', () => provider.movedTo);
  const isMemberThere = useBoards(session.client).some(({ id, role }) => id === movedTo && role);
  const discard = () =>
    run(() => board.discardRefused().then(() => location.replace(`#/space/${board.spaceId}`)));
  const restore = async () => {
    const copy = await storeOldImagesAgain(board, doc, await board.export({ ownCopy: true }));
    // On connecting, the device looks whether the board now has all that was refused.
    provider.disconnect();
    try {
      Y.applyUpdate(doc, copy);
    } finally {
      provider.connect();
    }
  };
  return (
    <>
      <Problem>{error}</Problem>
      {lacking > 0 && (
        <Problem>{`The download lacks ${count(lacking, 'image')}, which did not load.`}</Problem>
      )}
      {(ending ?? hasRefused) && (
        <div className="banner wrap" role="alert">
          <span className="grow lead">
            {ending ?? (!writable && 'You can now only view this board.')}
            {ending && hasCopy && ' This is your last copy of the board.'}
            {isPurged && hasCopy && !hasRefused && ' It goes when you close it.'}
            {/* Until the device has answered, the document is empty and `saving`. */}
            {ending && !hasCopy && !isSaving && ' This device has no copy of the board.'}
            {hasRefused && ' Some of your changes were not saved; the download has them.'}
            {hasRefused && mayBeSaved && ' Members may have some of them all the same.'}
          </span>
          {hasCopy && (
            <button onClick={() => run(async () => setLacking(await downloadCopy(provider, titleOf(info))))}>
              Download my copy
            </button>
          )}
          {!ending && writable && <button onClick={() => run(restore)}>Save them now</button>}
          {!ending && (
            <Confirm
              label="Discard them"
              question="Erase those changes?"
              onConfirm={() => run(() => board.discardRefused())}
            />
          )}
          {shutOut && <a href="#/">Start again</a>}
          {!shutOut && isPurged && hasRefused && (
            <Confirm label="Clear from this device" question="Erase this copy?" onConfirm={discard} />
          )}
          {/* Clearing a space takes all its boards, so only its card offers that. */}
          {!shutOut && !place.isSpace && (info.access === 'removed' || info.access === 'deleted') && (
            <Confirm label="Clear from this device" question="Erase this copy?" onConfirm={clear} />
          )}
        </div>
      )}
      {movedTo && (
        <div className="banner wrap" role="alert">
          <span className="grow lead">
            This board has left the space. This copy no longer gets its changes.
          </span>
          {isMemberThere && <a href={`#/board/${movedTo}`}>Go to the board</a>}
        </div>
      )}
      {place.entry?.trashedAt !== undefined && !ending && !movedTo && (
        <div className="banner">
          <span className="grow">This board is in the trash.</span>
          {writable && <button onClick={() => run(() => board.untrash())}>Bring back</button>}
        </div>
      )}
      {gap && <div className="banner">{gap}</div>}
      {isJoining && <FinishRecovery client={session.client} />}
    </>
  );
}

const useIsEmpty = (doc: Y.Doc) => useLive(doc, 'afterTransaction', () => doc.store.clients.size === 0);

/** Lies over a canvas that is blank only because nothing has arrived. */
export function Blank({ provider: { doc }, freshness }: Pick<Props, 'provider' | 'freshness'>) {
  const isEmpty = useIsEmpty(doc);
  return isEmpty && BLANKS[freshness] ? <p className="blank">{BLANKS[freshness]}</p> : null;
}
