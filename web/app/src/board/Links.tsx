// A board's invite links: those that are open, those that wait for the relays, and word of those that ended.

import { useCallback, useState } from 'react';
import type { Board, ChangeInfo, Invite, Role, Tessellate } from 'tessellate-sync';

import { ofType, useWaiting } from '../Changes';
import { useAnswer } from '../hooks';
import { CopyButton, Copyable, RolePicker } from '../parts';
import { type Noun, ROLES, count, dateOf } from '../words';

interface Props {
  client: Tessellate;
  board: Board;
  noun: Noun;
  ask: (change: Promise<unknown>) => void;
}

interface Link extends Invite {
  isOpen: boolean;
  /** Only the device that made a link has it. */
  secret: string | undefined;
}

export function Links({ client, board, noun, ask }: Props) {
  const read = useCallback(() => readLinks(client, board), [client, board]);
  const { links = [], ended = [] } = useAnswer(client, 'boards', read) ?? {};
  const waiting = useWaiting(client, board.id);
  const [role, setRole] = useState<Role>('editor');
  const [made, setMade] = useState('');
  const isRevoking = ({ id }: Link) => ofType(waiting, 'revokeInvite').some(({ invite }) => invite === id);
  const showsMade = links.some((link) => link.secret === made && link.role === role && !isRevoking(link));
  const endedCount = new Set(ended.flatMap(({ invites }) => invites)).size;
  const create = () => {
    setMade('');
    ask(board.createInvite(role).then(setMade));
  };
  return (
    <>
      <div className="row wrap">
        <span className="grow lead">Anyone with the link</span>
        <RolePicker label="Role for the link" role={role} onPick={setRole} />
        <button
          className="primary"
          disabled={ofType(waiting, 'createInvite').some((asked) => asked.role === role)}
          onClick={create}
        >
          Create link
        </button>
      </div>
      {showsMade && (
        <>
          <Copyable label="Invite link" text={urlOf(made, noun)} />
          <small>To try it yourself, open it in a private window. Tabs of this browser are all you.</small>
        </>
      )}
      {endedCount > 0 && (
        <section className="changes row" role="alert">
          <span className="grow">
            <strong>{count(endedCount, 'invite link')} stopped working.</strong> Links end when a member or a
            device is removed, their maker stops being an admin, or another admin revokes them. Create a new
            one for anyone who has yet to join.
          </span>
          <button onClick={() => ended.forEach(({ change }) => void client.dismissChange(change))}>OK</button>
        </section>
      )}
      {links.length > 0 && (
        <h3>
          Links{' '}
          <small>
            · All of them end when anyone leaves or is removed, and each when its maker stops being an admin.
          </small>
        </h3>
      )}
      <ul aria-label="Links">
        {links.map((link) => (
          <li key={link.id}>
            <span className="grow">
              {ROLES[link.role]} {link.isOpen && <small>until {dateOf(link.expiresAt)}</small>}
              {!link.isOpen && <small className="waiting">Does not work yet</small>}
            </span>
            {isRevoking(link) ? (
              <small className="waiting">Not revoked yet</small>
            ) : (
              <span className="row controls">
                {link.secret ? (
                  <CopyButton text={urlOf(link.secret, noun)} />
                ) : (
                  <small>Made on another device</small>
                )}
                <button className="quiet" onClick={() => ask(board.revokeInvite(link.id))}>
                  Revoke
                </button>
              </span>
            )}
          </li>
        ))}
      </ul>
    </>
  );
}

async function readLinks(client: Tessellate, board: Board) {
  // Taken first, so that every link that these call committed is older than the list of open ones.
  const changes = client.changes.filter((change) => change.board === board.id);
  const open = (await board.invites()).filter(({ expiresAt }) => expiresAt > Date.now());
  const waiting = changes.flatMap(({ asked, state }) =>
    asked.type === 'createInvite' && state === 'waiting' && !open.some(({ id }) => id === asked.invite)
      ? [{ id: asked.invite, role: asked.role, expiresAt: Infinity }]
      : [],
  );
  const links = await Promise.all(
    [...open.toSorted((a, b) => a.expiresAt - b.expiresAt), ...waiting].map(
      async (invite): Promise<Link> => ({
        ...invite,
        isOpen: open.includes(invite),
        secret: await board.inviteSecret(invite.id),
      }),
    ),
  );
  const isRevokedHere = (id: string) =>
    client.changes.some(({ asked }) => asked.type === 'revokeInvite' && asked.invite === id);
  const isNews = (id: string) => !open.some((invite) => invite.id === id) && !isRevokedHere(id);
  const ended = changes
    .map((change) => ({ change: change.id, invites: invitesOf(change).filter(isNews) }))
    .filter(({ invites }) => invites.length > 0);
  return { links, ended };
}

/** The links that a change made or ended, but for one that has had its time. */
function invitesOf({ asked, askedAt, state, endedInvites }: ChangeInfo): string[] {
  if (asked.type !== 'createInvite') return endedInvites;
  return state === 'committed' && askedAt + asked.validForSeconds * 1000 > Date.now() ? [asked.invite] : [];
}

function urlOf(secret: string, noun: Noun): string {
  return `${location.origin}/#/join/${secret}${noun === 'space' ? '/space' : ''}`;
}
