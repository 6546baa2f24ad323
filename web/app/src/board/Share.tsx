import { useCallback, useMemo } from 'react';
import type { BoardInfo, Tessellate, TessellateProvider, UserId } from 'tessellate-sync';

import { Changes, ofType, useAsking, useWaiting } from '../Changes';
import { Avatar, Confirm, Dialog, Problem, RolePicker } from '../parts';
import { OwnerPicker, speaksForOwner } from '../space/Owner';
import { type Noun, ROLES } from '../words';
import { useAnswer } from '../hooks';
import { Detach } from './Detach';
import { Links } from './Links';
import { useMembers } from './people';

interface Props {
  client: Tessellate;
  /** The group, which is all that can be shared. */
  info: BoardInfo;
  noun: Noun;
  /** That of an open board which could leave the space. */
  detachable?: TessellateProvider | undefined;
  nameOf: (user: UserId) => string;
  onClose: () => void;
}

export function Share({ client, info, noun, detachable, nameOf, onClose }: Props) {
  const board = useMemo(() => client.board(info.id), [client, info.id]);
  const { members } = useMembers(client, info.id);
  const waiting = useWaiting(client, board.id);
  const { ask, error } = useAsking(client);
  const followed = useAnswer(
    client,
    'boards',
    useCallback(() => board.followedSpace(), [board]),
  );
  const isAdmin = info.role === 'admin';
  const isOwner = members.some(({ user, role }) => user === client.user && role === 'owner');
  const candidates = members.filter(({ role }) => role !== 'owner');
  const mayNameOwner = noun === 'space' && speaksForOwner(client, info) && candidates.length > 0;
  const isEnding = waiting.some(({ type }) => type === 'leave' || type === 'delete');
  const rank = (user: string) => (user === client.user ? '' : nameOf(user));

  return (
    <Dialog title={`Share this ${noun}`} onClose={onClose}>
      {noun === 'space' && (
        <p>Members can open all the boards of this space, and those that are made later.</p>
      )}
      {followed && (
        <p>
          This board follows the space that it has left. Whoever joins the space gets it too, and whoever goes
          loses it. Someone whom you remove here stays out.
        </p>
      )}
      {isAdmin ? (
        <Links client={client} board={board} noun={noun} ask={ask} />
      ) : (
        <p>Only admins can invite people.</p>
      )}
      {isAdmin && detachable && (
        <Detach provider={detachable} members={members} waiting={waiting} ask={ask} />
      )}
      <h3>Members</h3>
      <ul>
        {members
          .toSorted((a, b) => rank(a.user).localeCompare(rank(b.user)))
          .map(({ user, role }) => {
            const [name, isSelf] = [nameOf(user), user === client.user];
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
      {mayNameOwner && (
        <OwnerPicker members={candidates} nameOf={nameOf} onPick={(user) => ask(board.setOwner(user))} />
      )}
      <Problem>{error}</Problem>
      <Changes client={client} about={(change) => change.board === board.id} nameOf={nameOf} />
      {!isEnding && (
        <footer className="row wrap">
          {noun === 'board' && info.role !== 'viewer' && (
            <a className="grow lead" href={`#/space/${info.id}`}>
              More boards for these members
            </a>
          )}
          {members.length > 1 && (
            <Confirm
              label="Leave"
              question={isOwner ? `Leave the ${noun} with no owner?` : 'Really leave?'}
              onConfirm={() => ask(board.leave())}
            />
          )}
          {isAdmin && (
            <Confirm
              label={`Delete ${noun}`}
              question={noun === 'space' ? 'Delete all its boards for everyone?' : 'Delete for everyone?'}
              onConfirm={() => ask(board.delete())}
            />
          )}
        </footer>
      )}
    </Dialog>
  );
}
