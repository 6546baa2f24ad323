import { useCallback, useState } from 'react';
import type { Board, BoardInfo, Role, Tessellate } from 'tessellate-sync';

import { useAction, useAnswer, useLive } from '../hooks';
import { Avatar, Confirm, Copyable, Dialog, Problem } from '../parts';
import type { People } from './people';

const ROLES = { viewer: 'Can view', editor: 'Can edit', admin: 'Admin' };

interface Props {
  client: Tessellate;
  board: Board;
  info: BoardInfo;
  people: People;
  onClose: () => void;
}

export function Share({ client, board, info, people, onClose }: Props) {
  const members = useAnswer(
    client,
    useCallback(() => board.members(), [board]),
  );
  const isOnline = useLive(client, 'connectivity', () => client.connectivity.state === 'online');
  const { run, isWaiting, error } = useAction();
  const [isLeaving, setLeaving] = useState(false);
  const isAdmin = info.role === 'admin';
  const rank = (user: string) => (user === client.user ? '' : people.nameOf(user));
  const waitingFor = isOnline
    ? 'Waiting for the change to be confirmed…'
    : 'This will happen once three relays are in reach.';
  const leave = () => {
    setLeaving(true);
    run(() =>
      board
        .leave()
        .then(() => (location.hash = '#/'))
        .finally(() => setLeaving(false)),
    );
  };
  const remove = () => run(() => board.delete().then(() => (location.hash = '#/')));

  return (
    <Dialog title="Share this board" onClose={onClose}>
      {isAdmin ? <Links client={client} board={board} run={run} /> : <p>Only admins can invite people.</p>}
      <h3>Members</h3>
      <ul>
        {members
          .toSorted((a, b) => rank(a.user).localeCompare(rank(b.user)))
          .map(({ user, role }) => {
            const [name, isSelf] = [people.nameOf(user), user === client.user];
            return (
              <li key={user}>
                <Avatar user={user} name={name} />
                <span className="grow">
                  <bdi>{name}</bdi> {isSelf && '(you)'} <code title={user}>{user.slice(0, 8)}</code>
                </span>
                {isAdmin && !isSelf ? (
                  <>
                    <RolePicker
                      label={`Role of ${name}`}
                      role={role}
                      onPick={(role) => run(() => board.setRole(user, role))}
                    />
                    <Confirm
                      label="Remove"
                      question="Really remove?"
                      onConfirm={() => run(() => board.remove(user))}
                    />
                  </>
                ) : (
                  <small>{ROLES[role]}</small>
                )}
              </li>
            );
          })}
      </ul>
      <Problem>{error}</Problem>
      <footer className="row">
        <small className="grow">
          {isLeaving ? 'You will be out once another member is online.' : isWaiting && waitingFor}
        </small>
        {members.length > 1 && <Confirm label="Leave" question="Really leave?" onConfirm={leave} />}
        {isAdmin && <Confirm label="Delete board" question="Delete for everyone?" onConfirm={remove} />}
      </footer>
    </Dialog>
  );
}

function Links({
  client,
  board,
  run,
}: {
  client: Tessellate;
  board: Board;
  run: (action: () => Promise<unknown>) => void;
}) {
  const invites = useAnswer(
    client,
    useCallback(() => board.invites(), [board]),
  );
  const [role, setRole] = useState<Role>('editor');
  const [link, setLink] = useState('');
  const pick = (role: Role) => {
    setRole(role);
    setLink('');
  };
  const create = async () => setLink(`${location.origin}/#/join/${await board.createInvite(role)}`);
  const revoke = (id: string) => run(() => board.revokeInvite(id).then(() => setLink('')));
  return (
    <>
      <div className="row">
        <span className="grow">Anyone with the link</span>
        <RolePicker label="Role for the link" role={role} onPick={pick} />
        <button className="primary" onClick={() => run(create)}>
          Create link
        </button>
      </div>
      {link && <Copyable label="Invite link" text={link} />}
      {link && (
        <small>To try it yourself, open it in a private window. Tabs of this browser are all you.</small>
      )}
      {invites.length > 0 && <h3>Open links</h3>}
      <ul>
        {invites.map(({ id, role, expiresAt }) => (
          <li key={id}>
            <span className="grow">
              {ROLES[role]}{' '}
              <small>
                until{' '}
                {new Date(expiresAt).toLocaleString(undefined, { dateStyle: 'medium', timeStyle: 'short' })}
              </small>
            </span>
            <button className="quiet" onClick={() => revoke(id)}>
              Revoke
            </button>
          </li>
        ))}
      </ul>
    </>
  );
}

function RolePicker({ label, role, onPick }: { label: string; role: Role; onPick: (role: Role) => void }) {
  return (
    <select aria-label={label} value={role} onChange={(event) => onPick(event.target.value as Role)}>
      {Object.entries(ROLES).map(([value, text]) => (
        <option key={value} value={value}>
          {text}
        </option>
      ))}
    </select>
  );
}
