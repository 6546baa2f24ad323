import { useState } from 'react';
import type { Tessellate } from 'tessellate-sync';

import { useAction, useBoards } from './hooks';
import { Copyable, Notice, Problem } from './parts';
import { useStanding } from './Standing';

/** Shown at every start until the user says that the key is kept. */
export function RecoveryKey({ client, onKept }: { client: Tessellate; onKept: () => void }) {
  const { run, error } = useAction();
  return (
    <Notice title="Keep your recovery key">
      <p>
        Only this browser can open your boards. If its data is ever cleared, this key gets them back. Put it
        somewhere safe, such as a password manager: once you continue, it cannot be shown again.
      </p>
      <Copyable label="Recovery key" text={client.recoveryKey ?? ''} />
      <Problem>{error}</Problem>
      <button className="primary" onClick={() => run(() => client.confirmRecoveryKeyKept().then(onKept))}>
        Continue
      </button>
    </Notice>
  );
}

/** The new key is shown before it takes effect, so that no reload can lose the only one that works. */
export function ReplaceKey({ client }: { client: Tessellate }) {
  const [current, setCurrent] = useState('');
  const [next, setNext] = useState('');
  const [isDone, setDone] = useState(false);
  const { run, isWaiting, error } = useAction();
  const hasWaitingBoards = useBoards(client).some(({ access }) => access === 'joining');
  const isRecovering = useStanding(client) === 'linking' || hasWaitingBoards;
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
