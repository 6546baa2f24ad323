// Says why a board is not as usual, and offers what can be done about it.

import { useState } from 'react';
import type { BoardInfo, TessellateProvider } from 'tessellate-sync';
import * as Y from 'yjs';

import { clearBoard } from '../clearing';
import { useAction, useLive } from '../hooks';
import { Confirm, Problem } from '../parts';
import { FinishRecovery } from '../RecoveryKey';
import type { Session } from '../session';
import { reasonOf, useStanding } from '../Standing';
import { storeOldImagesAgain } from '../whiteboard/old-images';
import { count, titleOf } from '../words';
import { downloadCopy } from './download';
import type { Freshness } from './Indicator';

const ENDINGS: Partial<Record<BoardInfo['access'], string>> = {
  removed: 'You are no longer a member of this board.',
  deleted: 'This board was deleted.',
  forked: 'The relays gave two different histories of this board, so this device has stopped using it.',
};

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
  return access in ENDINGS;
}

interface Props {
  session: Session;
  provider: TessellateProvider;
  info: BoardInfo;
  freshness: Freshness;
}

export function Banners({ session, provider, info, freshness }: Props) {
  const { board, doc } = provider;
  const hasRefused = useLive(provider, 'save-state', () => provider.saveState === 'refused');
  const isSaving = useLive(provider, 'save-state', () => provider.saveState === 'saving');
  const writable = useLive(provider, 'writable', () => provider.writable);
  const hasCopy = !useIsEmpty(doc) || hasRefused;
  const mayBeSaved = info.access === 'removed' && provider.mayBeSaved;
  const { run, error } = useAction();
  const [lacking, setLacking] = useState(0);
  const shutOut = reasonOf(useStanding(session.client));
  const ending = shutOut ? `${shutOut}.` : ENDINGS[info.access];
  const isJoining = info.access === 'joining' && !shutOut;
  const gap =
    GAPS[freshness] ??
    (isJoining && 'This device has yet to be let in. Any other member who is online can do that.');
  const clear = () => run(() => clearBoard(session.client, board.id).then(() => location.replace('#/')));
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
          {!shutOut && (info.access === 'removed' || info.access === 'deleted') && (
            <Confirm label="Clear from this device" question="Erase this copy?" onConfirm={clear} />
          )}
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
