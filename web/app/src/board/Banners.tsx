// Says why a board is not as usual, and offers what can be done about it.

import type { BoardInfo, Tessellate, TessellateProvider } from 'tessellate-sync';

import { useAction, useLive } from '../hooks';
import { Confirm, Problem } from '../parts';
import { isShutOut, useStanding } from '../Standing';
import { titleOf } from '../words';
import { downloadCopy } from './download';
import type { Freshness } from './Indicator';

const ENDINGS: Partial<Record<BoardInfo['access'], string>> = {
  removed: 'You are no longer a member of this board. This is your last copy of it.',
  deleted: 'This board was deleted. This is your last copy of it.',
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
  client: Tessellate;
  provider: TessellateProvider;
  info: BoardInfo;
  freshness: Freshness;
}

export function Banners({ client, provider, info, freshness }: Props) {
  const hasRefused = useLive(provider, 'save-state', () => provider.saveState === 'refused');
  const { run, error } = useAction();
  const isRevoked = isShutOut(useStanding(client));
  const ending = isRevoked
    ? 'This browser was revoked from another of your devices. This is its last copy of the board.'
    : ENDINGS[info.access];
  const gap =
    GAPS[freshness] ??
    (info.access === 'joining' && 'Another member has to come online to let this device in.');
  const clear = () => run(() => provider.board.clear().then(() => location.replace('#/')));
  return (
    <>
      <Problem>{error}</Problem>
      {(ending ?? hasRefused) && (
        <div className="banner wrap" role="alert">
          <span className="grow lead">
            {ending ?? 'You can now only view this board.'}
            {hasRefused && ' Some of your changes were not saved; the download has them.'}
          </span>
          <button onClick={() => run(() => downloadCopy(provider, titleOf(info)))}>Download my copy</button>
          {isRevoked && <a href="#/">Start again</a>}
          {!isRevoked && (info.access === 'removed' || info.access === 'deleted') && (
            <Confirm label="Clear from this device" question="Erase this copy?" onConfirm={clear} />
          )}
        </div>
      )}
      {gap && <div className="banner">{gap}</div>}
    </>
  );
}

/** Lies over a canvas that is blank only because nothing has arrived. */
export function Blank({ provider: { doc }, freshness }: Pick<Props, 'provider' | 'freshness'>) {
  const isEmpty = useLive(doc, 'afterTransaction', () => doc.store.clients.size === 0);
  return isEmpty && BLANKS[freshness] ? <p className="blank">{BLANKS[freshness]}</p> : null;
}
