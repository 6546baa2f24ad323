import type { Tessellate } from 'tessellate-sync';

import { useAction } from './hooks';
import { Copyable, Notice, Problem } from './parts';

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
