import { useState } from 'react';
import type { Member, TessellateProvider } from 'tessellate-sync';

import { Confirm } from '../parts';
import { recordNames } from './people';

/** At the end of a board's address, it opens the share dialog once. */
export const SHARING = '/share';

interface Props {
  provider: TessellateProvider;
  members: Member[];
  ask: (change: Promise<unknown>) => void;
}

export function Detach({ provider, members, ask }: Props) {
  // Only its last step is among the space's changes.
  const [isMoving, setMoving] = useState(false);
  const detach = async () => {
    setMoving(true);
    // The new group's list of members begins without names.
    recordNames(provider.doc, members);
    const { id } = await provider.board.detach({ inherit: 'editor' }).finally(() => setMoving(false));
    if (location.hash === `#/board/${provider.board.id}`) location.replace(`#/board/${id}${SHARING}`);
  };
  return (
    <div className="row wrap">
      <small className="grow lead">
        For a guest, this board can leave the space and get links of its own. Members keep it among their
        boards.
      </small>
      {isMoving ? (
        <small className="waiting">Not moved yet</small>
      ) : (
        <Confirm
          label="Share only this board"
          question="Move it out for good?"
          onConfirm={() => ask(detach())}
        />
      )}
    </div>
  );
}
