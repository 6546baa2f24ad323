import { type SubmitEvent, useState } from 'react';

import { useAction } from './hooks';
import { Copyable, Notice, Problem } from './parts';
import { type Session, startSession } from './session';

interface Props {
  federation: string;
  isInvited: boolean;
  onStart: (session: Session) => void;
}

export function Welcome({ federation, isInvited, onStart }: Props) {
  const [name, setName] = useState('');
  const [secret, setSecret] = useState<string>();
  const [made, setMade] = useState<Session>();
  const { run, isWaiting, error } = useAction();

  const submit = (event: SubmitEvent) => {
    event.preventDefault();
    run(async () => {
      const session = await startSession(federation, name.trim(), secret?.trim());
      (session.client.recoveryKey ? setMade : onStart)(session);
    });
  };

  if (made?.client.recoveryKey) {
    return (
      <Notice key="recovery" title="Keep your recovery key">
        <p>
          Only this browser can open your boards. If its data is ever cleared, this key gets them back. It is
          shown once.
        </p>
        <Copyable label="Recovery key" text={made.client.recoveryKey} />
        <button className="primary" autoFocus onClick={() => onStart(made)}>
          Continue
        </button>
      </Notice>
    );
  }
  return (
    <Notice title={isInvited ? 'You are invited to a board' : 'Welcome to Tessellate'}>
      <p>Whiteboards that only their members can read, kept by five independent relays.</p>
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
              value={secret}
              onChange={(event) => setSecret(event.target.value)}
            />
          </label>
        )}
        <Problem>{error}</Problem>
        <button className="primary" disabled={isWaiting}>
          Start
        </button>
      </form>
      <button className="quiet" onClick={() => setSecret(secret === undefined ? '' : undefined)}>
        {secret === undefined ? 'I already use Tessellate elsewhere' : 'I am new here'}
      </button>
    </Notice>
  );
}
