// Whether this browser is still one of its user's devices.

import { useCallback } from 'react';
import type { BoardInfo, Standing, Tessellate } from 'tessellate-sync';

import { useAction, useAnswer, useBoards } from './hooks';
import { OnlyCopies, useOnlyCopies } from './OnlyCopies';
import { Confirm, Notice, Problem } from './parts';
import { useList } from './space/lists';
import { titleOf } from './words';

const SHUT_OUT: Partial<Record<Standing, [title: string, advice: string]>> = {
  revoked: [
    'This browser was revoked',
    'One of your other devices shut it out. You still have all that was saved there, and can add this browser again with a new device code.',
  ],
  'code-used': [
    'That device code was used already',
    'A code works once. Make a new one on your other device, and revoke any device there that you do not know.',
  ],
  'code-expired': [
    'That device code has expired',
    'A code works for an hour. Make a new one on your other device.',
  ],
  'code-cancelled': ['That device code was cancelled', 'Make a new one on your other device.'],
  'key-unconfirmed': [
    'That recovery key has not taken effect',
    'Replacing your key was begun and not finished. Use the key that you had before this one, or any that you have made since.',
  ],
  'key-replaced': ['That recovery key was replaced', 'Only your newest recovery key works.'],
};

export function useStanding(client: Tessellate): Standing | undefined {
  const read = useCallback(() => client.standing(), [client]);
  return useAnswer(client, 'devices', read);
}

export function isShutOut(standing: Standing | undefined): boolean {
  return !!standing && standing in SHUT_OUT;
}

/** Why this browser is shut out, if it is. */
export function reasonOf(standing: Standing | undefined): string | undefined {
  return standing && SHUT_OUT[standing]?.[0];
}

function GroupLink({ client, group }: { client: Tessellate; group: BoardInfo }) {
  const noun = useList(client, group.id).isSpace ? 'space' : 'board';
  return <a href={`#/${noun}/${group.id}`}>{titleOf(group, noun)}</a>;
}

export function ShutOut({ client, standing }: { client: Tessellate; standing: Standing }) {
  const [title = '', advice] = SHUT_OUT[standing] ?? [];
  const copies = useBoards(client).filter(({ access }) => access !== 'joining');
  const { run, error } = useAction();
  const onlyCopies = useOnlyCopies(client);
  const startAgain = (discardUnsaved: boolean) => run(() => client.signOut({ discardUnsaved }));
  return (
    <Notice title={title}>
      <p>{advice}</p>
      {copies.length > 0 && (
        <>
          <p>
            Starting again erases whatever this browser has of your boards. Open one to see and download that
            first:
          </p>
          <ul>
            {copies.map((board) => (
              <li key={board.id}>
                <GroupLink client={client} group={board} />
                {onlyCopies.some(({ id }) => id === board.id) && ' (only here)'}
              </li>
            ))}
          </ul>
        </>
      )}
      <OnlyCopies boards={onlyCopies} />
      <Problem>{error}</Problem>
      {error ? (
        <Confirm
          key="anyway"
          label="Start again anyway"
          question="Drop that and start again?"
          onConfirm={() => startAgain(true)}
        />
      ) : copies.length > 0 ? (
        <Confirm label="Start again" question="Erase and start again?" onConfirm={() => startAgain(false)} />
      ) : (
        <button className="primary" onClick={() => startAgain(true)}>
          Start again
        </button>
      )}
    </Notice>
  );
}
