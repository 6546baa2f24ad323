// Changes to members, links, titles and devices. The device keeps the list, so it outlasts dialogs and reloads.

import { useCallback, useState } from 'react';
import type { Asked, BoardId, BoardInfo, ChangeInfo, Tessellate, UserId } from 'tessellate-sync';

import { BLIP_MS, useConnection, useLasting, useLive } from './hooks';
import { isSpace } from './space/lists';
import { type Noun, ROLES, count, explain, titleOf } from './words';

export function useChanges(client: Tessellate): ChangeInfo[] {
  return useLive(client, 'changes', () => client.changes);
}

/** What is waiting for one board, or without one for the user's devices. Newest first. */
export function useWaiting(client: Tessellate, board?: BoardId): Asked[] {
  const waiting = useChanges(client).filter((change) => change.board === board && change.state === 'waiting');
  return waiting.map(({ asked }) => asked).reverse();
}

export function ofType<T extends Asked['type']>(list: Asked[], type: T) {
  return list.filter((asked): asked is Asked & { type: T } => asked.type === type);
}

/** Starts changes. {@link Changes} shows what becomes of them, so `error` is only for one that never started. */
export function useAsking(client: Tessellate) {
  const [error, setError] = useState('');
  const ask = useCallback(
    (change: Promise<unknown>) => {
      const before = client.changes.at(-1)?.id ?? 0;
      setError('');
      change.catch((error: unknown) => {
        if (!client.changes.some(({ id }) => id > before)) setError(explain(error));
      });
    },
    [client],
  );
  return { ask, error };
}

interface Props {
  client: Tessellate;
  /** Picks the changes to show. */
  about: (change: ChangeInfo) => boolean;
  /** Without it, each line names its board. */
  nameOf?: (user: UserId) => string;
}

/** Lists the changes that are slow to commit, and refusals and a new recovery key until the user has seen them. */
export function Changes({ client, about, nameOf }: Props) {
  const changes = useChanges(client).filter((change) => about(change) && change.asked.type !== 'detach');
  const connection = useConnection(client);
  const isOnline = connection === 'online' || connection === 'connecting';
  const waiting = changes.filter(({ state }) => state === 'waiting');
  const isSlow = useLasting(waiting.length > 0, BLIP_MS) || (waiting.length > 0 && !isOnline);
  const refused = changes.filter((change) => change.state === 'refused' && !isOutdated(change, changes));
  const newKeys = changes.filter(
    ({ asked, state }) => asked.type === 'replaceRecoveryKey' && state === 'committed',
  );
  // An earlier refusal is hidden only while the success after it is listed.
  const done = changes.filter(
    ({ id, asked }) => asked.type === 'replaceRecoveryKey' && id <= (newKeys.at(-1)?.id ?? 0),
  );
  const ended = newKeys.flatMap(({ endedInvites }) => endedInvites).length;
  const groupOf = ({ board }: ChangeInfo) => client.boards.find(({ id }) => id === board);
  const nounOf = (info?: BoardInfo) => (info && isSpace(client.space(info.id)) ? 'space' : 'board');
  const line = (change: ChangeInfo) => {
    const info = groupOf(change);
    const noun = nounOf(info);
    const text = describe(change.asked, noun, nameOf ?? ((user) => `member ${user.slice(0, 8)}`));
    return info && !nameOf ? `${text} (${titleOf(info, noun)})` : text;
  };
  return (
    <>
      {isSlow && (
        <section className="changes" aria-label="Waiting changes">
          <strong>{isOnline ? 'Not done yet' : 'Not done until three relays are in reach'}</strong>
          <ul>
            {waiting.map((change) => (
              <li key={change.id}>{line(change)}</li>
            ))}
          </ul>
        </section>
      )}
      {newKeys.length > 0 && (
        <section className="changes row" role="alert">
          <span className="grow">
            <strong>Your recovery key has been replaced.</strong> Only the new one works.
            {ended > 0 && ` ${count(ended, 'invite link')} stopped working.`}
          </span>
          <button onClick={() => done.forEach(({ id }) => void client.dismissChange(id))}>OK</button>
        </section>
      )}
      {refused.map((change) => (
        <section key={change.id} className="changes refused row" role="alert">
          <span className="grow">
            <strong>Not done: {line(change)}.</strong>{' '}
            {explain(
              Object.assign(new Error(change.refusal), { code: change.code }),
              nounOf(groupOf(change)),
            )}
          </span>
          <button onClick={() => void client.dismissChange(change.id)}>Dismiss</button>
        </section>
      ))}
    </>
  );
}

/** A refusal says nothing true once the same change has gone through, or the user is done with the board. */
function isOutdated({ id, board, asked }: ChangeInfo, changes: ChangeInfo[]): boolean {
  return changes
    .filter((later) => later.id > id && later.board === board && later.state === 'committed')
    .some(
      (later) =>
        ['leave', 'delete'].includes(later.asked.type) ||
        // A purge tells only how many boards it names.
        (asked.type !== 'purge' && JSON.stringify(later.asked) === JSON.stringify(asked)),
    );
}

function describe(asked: Asked, noun: Noun, nameOf: (user: UserId) => string): string {
  switch (asked.type) {
    case 'createBoard':
      return `Send the new ${noun} to the relays`;
    case 'join':
      return 'Join a board by its link';
    case 'add':
      return `Add ${asked.users.map(nameOf).join(', ')}`;
    case 'remove':
      return `Remove ${nameOf(asked.user)}`;
    case 'setRole':
      return `Change ${nameOf(asked.user)} to “${ROLES[asked.role]}”`;
    case 'rename':
      return `Rename the ${noun} to “${titleOf(asked, noun)}”`;
    case 'setName':
      return 'Tell the members your name';
    case 'replaceRecoveryKey':
      return 'Replace your recovery key';
    case 'leave':
      return `Leave the ${noun}, which needs another member online`;
    case 'delete':
      return `Delete the ${noun}`;
    case 'undelete':
      return `Bring the ${noun} back`;
    case 'setOwner':
      return `Make ${nameOf(asked.user)} the owner`;
    case 'detachBoard':
      return 'Move a board out of the space';
    case 'untrash':
      return 'Bring a board back from the trash';
    case 'purge':
      return `Purge ${count(asked.count, 'board')}`;
    case 'createInvite':
      return `Create a “${ROLES[asked.role]}” link`;
    case 'revokeInvite':
      return 'Revoke a link';
    case 'revokeDevice':
      return `Revoke device ${asked.device.slice(0, 8)}`;
    default:
      return `Update the ${noun}’s keys or members`;
  }
}
