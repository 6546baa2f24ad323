import type { Asked, Member, TessellateProvider } from 'tessellate-sync';

import { ofType } from '../Changes';
import { Confirm } from '../parts';
import { recordNames } from './people';

/** At the end of a board's address, it opens the share dialog once. */
export const SHARING = '/share';

interface Props {
  provider: TessellateProvider;
  members: Member[];
  /** The space's. */
  waiting: Asked[];
  ask: (change: Promise<unknown>) => void;
}

export function Detach({ provider, members, waiting, ask }: Props) {
  const isMoving = ofType(waiting, 'detachBoard').some(({ board }) => board === provider.board.id);
  const detach = async () => {
    // The new group's list of members begins without names.
    recordNames(provider.doc, members);
    const { id } = await provider.board.detach({ inherit: 'editor' });
    if (location.hash === `#/board/${provider.board.id}`) location.replace(`#/board/${id}${SHARING}`);
  };
  return (
    <div className="row wrap">
      <small className="grow lead">
        For a guest, this board can leave the space and get links of its own. Members keep it among their
        boards, and whoever joins the space later gets it too.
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
