import { useCallback, useState } from 'react';

import { Changes, ofType, useAsking, useWaiting } from './Changes';
import { useAction, useAnswer } from './hooks';
import { Confirm, Copyable, Dialog, Problem } from './parts';
import type { Session } from './session';

export function Devices({ session: { client }, onClose }: { session: Session; onClose: () => void }) {
  const { run, isWaiting, error } = useAction();
  const asking = useAsking(client);
  const [code, setCode] = useState('');
  const revoking = ofType(useWaiting(client), 'revokeDevice').map(({ device }) => device);
  const read = useCallback(() => client.devices(), [client]);
  const devices = useAnswer(client, 'boards', read) ?? [];
  return (
    <Dialog title="Your devices" onClose={onClose}>
      <ul>
        {devices
          .filter((device) => !device.revoked || revoking.includes(device.id))
          .map(({ id, current }) => (
            <li key={id}>
              <span className="grow">
                {current ? 'This browser' : 'Another device'} <code>{id.slice(0, 8)}</code>
              </span>
              {revoking.includes(id) ? (
                <small className="waiting">Not revoked yet</small>
              ) : (
                !current && (
                  <Confirm
                    label="Revoke"
                    question="Revoke for good?"
                    onConfirm={() => asking.ask(client.revokeDevice(id))}
                  />
                )
              )}
            </li>
          ))}
      </ul>
      {code ? (
        <>
          <p>On the new device choose “I already use Tessellate elsewhere” and paste this. Keep it secret.</p>
          <Copyable label="Device code" text={code} />
        </>
      ) : (
        <button disabled={isWaiting} onClick={() => run(() => client.linkDevice().then(setCode))}>
          Add a device
        </button>
      )}
      <Problem>{error || asking.error}</Problem>
      <Changes client={client} about={({ board }) => !board} />
    </Dialog>
  );
}
