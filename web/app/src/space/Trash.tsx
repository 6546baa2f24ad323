import type { BoardId, BoardInfo, ListedBoard, Tessellate, UserId } from 'tessellate-sync';

import { Changes, ofType, useAsking, useWaiting } from '../Changes';
import { Confirm, Dialog, Problem } from '../parts';
import { ONLY_HERE, count, dateOf, titleOf } from '../words';
import { speaksForOwner } from './Owner';

interface Props {
  client: Tessellate;
  info: BoardInfo;
  boards: ListedBoard[];
  mayEdit: boolean;
  refused: BoardId[];
  nameOf: (user: UserId) => string;
  onClose: () => void;
}

export function Trash({ client, info, boards, mayEdit, refused, nameOf, onClose }: Props) {
  const { ask, error } = useAsking(client);
  const mayPurge = mayEdit && speaksForOwner(client, info);
  const purge = (ids: BoardId[]) => ask(client.space(info.id).purge(ids));
  // Bringing a board back would not stop its purge.
  const isPurging = ofType(useWaiting(client, info.id), 'purge').length > 0;
  const ids = boards.map(({ id }) => id);
  return (
    <Dialog title="Trash" onClose={onClose}>
      <p>
        Boards stay here until {info.owner ? 'the space’s owner' : 'an admin'} purges them. That erases them
        for everyone, with their images and versions, and cannot be undone.
      </p>
      {boards.length === 0 && <p className="empty">The trash is empty.</p>}
      <ul>
        {boards
          .toSorted((a, b) => (b.trashedAt ?? 0) - (a.trashedAt ?? 0))
          .map((board) => (
            <li key={board.id}>
              <span className="grow">
                <a href={`#/board/${board.id}`}>{titleOf(board)}</a>
                <small className="detail">Since {dateOf(board.trashedAt ?? 0)}</small>
                {board.movedTo && (
                  <small className="detail">
                    It has left the space, and this is its old copy. Purge it once its editors have been
                    online.
                  </small>
                )}
                {refused.includes(board.id) && <small className="waiting">{ONLY_HERE}</small>}
              </span>
              <span className="row controls" role="group" aria-label={titleOf(board)}>
                {mayEdit && !board.movedTo && (
                  <button disabled={isPurging} onClick={() => ask(client.board(board.id).untrash())}>
                    Bring back
                  </button>
                )}
                {mayPurge && (
                  <Confirm label="Purge" question="Erase for good?" onConfirm={() => purge([board.id])} />
                )}
              </span>
            </li>
          ))}
      </ul>
      <Problem>{error}</Problem>
      <Changes client={client} about={({ board }) => board === info.id} nameOf={nameOf} />
      {mayPurge && boards.length > 1 && (
        <footer className="row">
          {/* A board that arrives while the question is shown was not agreed to. */}
          <Confirm
            key={ids.join()}
            label="Purge all"
            question={`Erase ${count(boards.length, 'board')} for good?`}
            onConfirm={() => purge(ids)}
          />
        </footer>
      )}
    </Dialog>
  );
}
