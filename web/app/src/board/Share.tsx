import { useCallback } from 'react';
import type { Board, BoardInfo, Tessellate } from 'tessellate-sync';

import { Changes, ofType, useAsking, useWaiting } from '../Changes';
import { useAnswer } from '../hooks';
import { Avatar, Confirm, Dialog, Problem, RolePicker } from '../parts';
import { ROLES } from '../words';
import { Links } from './Links';
import type { People } from './people';

interface Props {
  client: Tessellate;
  board: Board;
  info: BoardInfo;
  people: People;
  onClose: () => void;
}

export function Share({ client, board, info, people, onClose }: Props) {
  const read = useCallback(() => board.members(), [board]);
  const members = useAnswer(client, 'boards', read) ?? [];
  const waiting = useWaiting(client, board.id);
  const { ask, error } = useAsking(client);
  const isAdmin = info.role === 'admin';
  const isEnding = waiting.some(({ type }) => type === 'leave' || type === 'delete');
  const rank = (user: string) => (user === client.user ? '' : people.nameOf(user));

  return (
    <Dialog title="Share this board" onClose={onClose}>
      {isAdmin ? <Links client={client} board={board} ask={ask} /> : <p>Only admins can invite people.</p>}
      <h3>Members</h3>
      <ul>
        {members
          .toSorted((a, b) => rank(a.user).localeCompare(rank(b.user)))
          .map(({ user, role }) => {
            const [name, isSelf] = [people.nameOf(user), user === client.user];
            const nextRole = ofType(waiting, 'setRole').find((asked) => asked.user === user)?.role;
            return (
              <li key={user}>
                <Avatar user={user} name={name} />
                <span className="grow">
                  <bdi>{name}</bdi> {isSelf && '(you)'} <code title={user}>{user.slice(0, 8)}</code>
                  {nextRole && nextRole !== role && role !== 'owner' && (
                    <small className="waiting">Still “{ROLES[role]}”</small>
                  )}
                </span>
                {role === 'owner' ? (
                  <small title="No admin can remove the owner, who can also take back a deletion">
                    Owner
                  </small>
                ) : ofType(waiting, 'remove').some((asked) => asked.user === user) ? (
                  <small className="waiting">Not removed yet</small>
                ) : isAdmin && !isSelf ? (
                  <span className="row controls">
                    <RolePicker
                      label={`Role of ${name}`}
                      role={nextRole ?? role}
                      onPick={(role) => ask(board.setRole(user, role))}
                    />
                    <Confirm
                      label="Remove"
                      question="Really remove?"
                      onConfirm={() => ask(board.remove(user))}
                    />
                  </span>
                ) : (
                  <small>{ROLES[role]}</small>
                )}
              </li>
            );
          })}
      </ul>
      <Problem>{error}</Problem>
      <Changes client={client} about={(change) => change.board === board.id} nameOf={people.nameOf} />
      {!isEnding && (
        <footer className="row">
          {members.length > 1 && (
            <Confirm label="Leave" question="Really leave?" onConfirm={() => ask(board.leave())} />
          )}
          {isAdmin && (
            <Confirm
              label="Delete board"
              question="Delete for everyone?"
              onConfirm={() => ask(board.delete())}
            />
          )}
        </footer>
      )}
    </Dialog>
  );
}
