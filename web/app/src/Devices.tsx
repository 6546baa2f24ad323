import { useCallback, useState } from 'react';
import type { Device, Tessellate } from 'tessellate-sync';

import { Changes, ofType, useAsking, useWaiting } from './Changes';
import { useEndingLinks } from './ending-links';
import { useAction, useAnswer } from './hooks';
import { OnlyCopies, useOnlyCopies } from './OnlyCopies';
import { Confirm, Copyable, Dialog, NameField, Problem } from './parts';
import { AddPasskey } from './Passkey';
import { ReplaceKey } from './RecoveryKey';
import { type Session, signOut } from './session';
import { count, dateOf } from './words';

export function Devices({ session, onClose }: { session: Session; onClose: () => void }) {
  const { client } = session;
  const read = useCallback(() => readDevices(client), [client]);
  const devices = useAnswer(client, 'devices', read) ?? [];
  const readPersistent = useCallback(() => client.persistent, [client]);
  const mayBeCleared = useAnswer(client, 'devices', readPersistent) === false;
  const links = useEndingLinks(client);
  const { run, isWaiting, error } = useAction();
  const asking = useAsking(client);
  const [code, setCode] = useState<{ secret: string; id: string | undefined }>();
  const revoking = ofType(useWaiting(client), 'revokeDevice').map(({ device }) => device);
  const isRevoking = ({ id }: Device) => revoking.includes(id);
  const showsCode = devices.some(({ id, state }) => id === code?.id && state === 'unused');
  const link = async () => {
    const secret = await client.linkDevice();
    const added = (await client.devices()).find(({ id }) => devices.every((known) => known.id !== id));
    setCode({ secret, id: added?.id });
  };
  return (
    <Dialog title="Your devices" onClose={onClose}>
      <ul>
        {devices
          .filter((device) => device.state === 'active' || device.state === 'unused' || isRevoking(device))
          .map((device) => (
            <li key={device.id}>
              <span className="grow">
                {device.current ? (
                  <NameField
                    aria-label="Name of this device"
                    title="Your other devices and the relays see this name."
                    maxLength={25}
                    name={device.name}
                    onRename={(name) => run(() => client.renameDevice(name))}
                  />
                ) : (
                  <bdi>{nameOf(device)}</bdi>
                )}
                <small className="detail">
                  {detailsOf(device)} <code>{device.id.slice(0, 8)}</code>
                </small>
                {device.alsoRevokes.length > 0 && (
                  <small className="detail">
                    Revoking it also revokes the {count(device.alsoRevokes.length, 'device')} that it added.
                  </small>
                )}
                {links && device.state === 'active' && !device.current && (
                  <small className="detail">Revoking it ends {links}.</small>
                )}
              </span>
              {isRevoking(device) ? (
                <small className="waiting">Not revoked yet</small>
              ) : (
                !device.current && (
                  <Confirm
                    label="Revoke"
                    question="Revoke for good?"
                    onConfirm={() => asking.ask(client.revokeDevice(device.id))}
                  />
                )
              )}
            </li>
          ))}
      </ul>
      {code && showsCode ? (
        <>
          <p>
            On the new device choose “I already use Tessellate elsewhere” and paste this. It works once, for
            an hour. Keep it secret.
          </p>
          <Copyable label="Device code" text={code.secret} />
        </>
      ) : (
        <button disabled={isWaiting} onClick={() => run(link)}>
          Add a device
        </button>
      )}
      <Problem>{error || asking.error}</Problem>
      <Changes client={client} about={({ board }) => !board} />
      {mayBeCleared && (
        <small>
          This browser may clear its data to make room. Keep your recovery key, or a second device.
        </small>
      )}
      <ReplaceKey client={client} />
      <AddPasskey session={session} />
      <SignOut client={client} />
    </Dialog>
  );
}

function SignOut({ client }: { client: Tessellate }) {
  const { run, error } = useAction();
  const onlyCopies = useOnlyCopies(client);
  return (
    <>
      <OnlyCopies boards={onlyCopies} />
      <footer className="row wrap">
        <small className="grow lead">
          Signing out erases your boards here. Getting back in takes another device or your recovery key.
        </small>
        <Confirm
          label="Sign out"
          question="Erase and sign out?"
          onConfirm={() => run(() => signOut(client))}
        />
      </footer>
      <Problem>{error}</Problem>
      {error && (
        <Confirm
          label="Sign out anyway"
          question="Drop that and sign out?"
          onConfirm={() => run(() => signOut(client, { discardUnsaved: true }))}
        />
      )}
    </>
  );
}

async function readDevices(client: Tessellate) {
  const devices = (await client.devices()).toSorted(
    (a, b) => Number(b.current) - Number(a.current) || (a.addedAt ?? 0) - (b.addedAt ?? 0),
  );
  const isActive = (id: string) => devices.some((device) => device.id === id && device.state === 'active');
  return Promise.all(
    devices.map(async (device) => {
      const revoked = isActive(device.id) && !device.current ? await client.revokedWith(device.id) : [];
      return { ...device, alsoRevokes: revoked.filter((id) => id !== device.id && isActive(id)) };
    }),
  );
}

function nameOf({ name, state }: Device): string {
  return state === 'unused' ? 'Unused device code' : name || 'Unnamed device';
}

function detailsOf({ current, state, addedAt, expiresAt }: Device): string {
  if (state === 'unused') return expiresAt ? `Works until ${dateOf(expiresAt)}` : '';
  return [current && 'This browser', addedAt && `Added ${dateOf(addedAt)}`].filter(Boolean).join(' · ');
}
