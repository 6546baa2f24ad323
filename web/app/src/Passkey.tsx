import { useState } from 'react';

import { useAction } from './hooks';
import { Copyable, Problem } from './parts';
import { canUsePasskeys, makeSignInLink } from './passkeys';
import type { Session } from './session';

/** Asks for the recovery key, unless the device still has it. */
export function AddPasskey({ session: { client, name } }: { session: Session }) {
  const [key, setKey] = useState(client.recoveryKey ?? '');
  const [link, setLink] = useState('');
  const { run, isWaiting, error } = useAction();
  if (!canUsePasskeys()) return null;
  return (
    <details>
      <summary>Passkey</summary>
      <p>
        {link
          ? 'Bookmark this link. It signs you in on any device that has your passkey, until you replace your recovery key.'
          : 'With a passkey you can sign in elsewhere without typing your recovery key.'}
      </p>
      {link ? (
        <Copyable label="Sign-in link" text={link} />
      ) : (
        <div className="row wrap">
          {!client.recoveryKey && (
            <input
              className="secret"
              aria-label="Key for the passkey"
              placeholder="Your recovery key"
              autoComplete="off"
              value={key}
              onChange={(event) => setKey(event.target.value)}
            />
          )}
          <button
            disabled={isWaiting}
            onClick={() => run(() => makeSignInLink(client, name, key.trim()).then(setLink))}
          >
            Add a passkey
          </button>
        </div>
      )}
      <Problem>{error}</Problem>
    </details>
  );
}
