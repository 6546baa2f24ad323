import { type SubmitEvent, useState } from 'react';

import { useAction } from './hooks';
import { Notice, Problem } from './parts';
import { openSignInLink } from './passkeys';
import { type Session, startSession } from './session';

interface Props {
  federation: string;
  isInvited: boolean;
  signInLink: string | undefined;
  /** The browser erased the device while the app was open. */
  wasCleared: boolean;
  onStart: (session: Session) => void;
}

export function Welcome({ federation, isInvited, signInLink, wasCleared, onStart }: Props) {
  const [name, setName] = useState('');
  const [secret, setSecret] = useState(wasCleared && !signInLink ? '' : undefined);
  const usesPasskey = !!signInLink && secret === undefined;
  const { run, isWaiting, error } = useAction();

  const submit = (event: SubmitEvent) => {
    event.preventDefault();
    run(async () => {
      const how = usesPasskey ? await openSignInLink(signInLink) : secret?.trim();
      onStart(await startSession(federation, name.trim(), how));
    });
  };

  return (
    <Notice title={isInvited ? 'You are invited to a board' : 'Welcome to Tessellate'}>
      <p>Whiteboards that only their members can read, kept by five independent relays.</p>
      {wasCleared && (
        <Problem>
          This browser’s data was cleared. Get your boards back with your recovery key, or with a code from
          another of your devices.
        </Problem>
      )}
      <form onSubmit={submit}>
        <label>
          Your name
          <input
            autoFocus
            required
            maxLength={40}
            pattern=".*\S.*"
            value={name}
            onChange={(event) => setName(event.target.value)}
          />
        </label>
        {secret !== undefined && (
          <label>
            Device code or recovery key
            <input
              autoFocus
              required
              autoComplete="off"
              pattern=".*\S.*"
              value={secret}
              onChange={(event) => setSecret(event.target.value)}
            />
          </label>
        )}
        <Problem>{error}</Problem>
        <button className="primary" disabled={isWaiting}>
          {usesPasskey ? 'Sign in with your passkey' : 'Start'}
        </button>
      </form>
      <button className="quiet" onClick={() => setSecret(secret === undefined ? '' : undefined)}>
        {secret === undefined
          ? signInLink
            ? 'Use a code or key instead'
            : 'I already use Tessellate elsewhere'
          : signInLink
            ? 'Use your passkey'
            : 'I am new here'}
      </button>
    </Notice>
  );
}
