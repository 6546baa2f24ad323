import { type SubmitEvent, useCallback, useState } from 'react';
import type { Recovery, Tessellate } from 'tessellate-sync';

import { useEndingLinks } from './ending-links';
import { useAction, useAnswer, useBoards } from './hooks';
import { Copyable, Notice, Problem } from './parts';
import { AddPasskey } from './Passkey';
import type { Session } from './session';
import { useStanding } from './Standing';

/** Shown at every start until the user says that the key is kept. */
export function RecoveryKey({ session, onKept }: { session: Session; onKept: () => void }) {
  const { client } = session;
  const { run, error } = useAction();
  return (
    <Notice title="Keep your recovery key">
      <p>
        Only this browser can open your boards. This key opens them in another, or here if the browser’s data
        is ever cleared. Put it somewhere safe, such as a password manager: once you continue, it cannot be
        shown again.
      </p>
      <Copyable label="Recovery key" text={client.recoveryKey ?? ''} />
      <AddPasskey session={session} />
      <Problem>{error}</Problem>
      <button className="primary" onClick={() => run(() => client.confirmRecoveryKeyKept().then(onKept))}>
        Continue
      </button>
    </Notice>
  );
}

/** The key is never stored, and a board with no other member online opens only with it. */
export function FinishRecovery({ client }: { client: Tessellate }) {
  const [key, setKey] = useState('');
  const recovery = useRecovery(client);
  const isRecovering = useIsRecovering(client);
  const knowsNoBoard = useBoards(client).length === 0;
  const { run, error } = useAction();
  if (recovery === 'under-way' && (isRecovering || knowsNoBoard))
    return <p className="banner">Your recovery key is opening your boards. Keep this page open.</p>;
  if (!isRecovering || recovery !== 'needs-key') return null;
  const submit = (event: SubmitEvent) => {
    event.preventDefault();
    run(() => client.resumeRecovery(key.trim()));
  };
  return (
    <form className="banner row wrap" onSubmit={submit}>
      <span className="grow lead">
        Some of your boards have yet to open here. Enter your recovery key again.
      </span>
      <input
        required
        aria-label="Recovery key again"
        autoComplete="off"
        value={key}
        onChange={(event) => setKey(event.target.value)}
      />
      <button className="primary">Open my boards</button>
      <Problem>{error}</Problem>
    </form>
  );
}

export function useRecovery(client: Tessellate): Recovery | undefined {
  const read = useCallback(() => client.recovery(), [client]);
  return useAnswer(client, 'devices', read);
}

function useIsRecovering(client: Tessellate): boolean {
  const hasWaitingBoards = useBoards(client).some(({ access }) => access === 'joining');
  return useStanding(client) === 'linking' || hasWaitingBoards;
}

/** The new key is shown before it takes effect, so that no reload can lose the only one that works. */
export function ReplaceKey({ client }: { client: Tessellate }) {
  const [current, setCurrent] = useState('');
  const [next, setNext] = useState('');
  const [isDone, setDone] = useState(false);
  const { run, isWaiting, error } = useAction();
  const isRecovering = useIsRecovering(client);
  const links = useEndingLinks(client);
  const replace = async () => {
    await client.replaceRecoveryKey(current.trim(), next);
    setCurrent('');
    setDone(true);
  };
  return (
    <details>
      <summary>Recovery key</summary>
      {next ? (
        <>
          <p>
            {isDone
              ? 'This is your recovery key now. The old one no longer works.'
              : 'Keep this new key somewhere safe. Keep the old one too, until this one has taken effect.'}
          </p>
          <Copyable label="New recovery key" text={next} />
          {!isDone && links && <p>Replacing the key ends {links}.</p>}
          {!isDone && (
            <button className="primary" disabled={isWaiting} onClick={() => run(replace)}>
              Use the new key
            </button>
          )}
        </>
      ) : (
        <>
          <p>If someone else may have seen your key, replace it.</p>
          <div className="row wrap">
            <input
              className="secret"
              aria-label="Your recovery key"
              placeholder="Your recovery key"
              autoComplete="off"
              value={current}
              onChange={(event) => setCurrent(event.target.value)}
            />
            <button onClick={() => run(() => client.nextRecoveryKey(current.trim()).then(setNext))}>
              Replace
            </button>
            {isRecovering && (
              <button onClick={() => run(() => client.resumeRecovery(current.trim()))}>
                Finish recovering
              </button>
            )}
          </div>
        </>
      )}
      <Problem>{error}</Problem>
    </details>
  );
}
