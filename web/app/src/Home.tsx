import { type SubmitEvent, useCallback, useEffect, useState } from 'react';
import type { BoardInfo, Tessellate } from 'tessellate-sync';

import { colourOf } from './colours';
import { useAction, useAnswer, useBoards } from './hooks';
import { Avatar, Confirm, Copyable, Dialog, Logo, Problem } from './parts';
import { Relays } from './Relays';
import type { Session } from './session';

const STANDING = {
  joining: 'Waiting for the keys',
  removed: 'No longer a member',
  deleted: 'Deleted',
  forked: 'Stopped',
};
const ROLES = { admin: 'Admin', editor: 'Can edit', viewer: 'Can view' };

export function Home({ session: { client, name } }: { session: Session }) {
  const boards = useBoards(client).toSorted(
    (a, b) => Number(!a.role) - Number(!b.role) || a.title.localeCompare(b.title),
  );
  const [title, setTitle] = useState('');
  const [showsDevices, setShowsDevices] = useState(false);
  const { run, error } = useAction();
  useEffect(() => void (document.title = 'Tessellate'), []);

  const create = (event: SubmitEvent) => {
    event.preventDefault();
    run(async () => (location.hash = `#/board/${await client.createBoard(title.trim())}`));
  };

  return (
    <>
      <header className="bar">
        <Logo />
        <strong className="grow">Tessellate</strong>
        <Relays client={client} />
        <button className="quiet row" onClick={() => setShowsDevices(true)} aria-label="Your devices">
          <Avatar user={client.user} name={name} /> {name}
        </button>
      </header>
      <main className="home">
        <div className="row wrap">
          <h1 className="grow">Your boards</h1>
          <form className="row" onSubmit={create}>
            <input
              aria-label="Title of a new board"
              placeholder="Title"
              maxLength={60}
              value={title}
              onChange={(event) => setTitle(event.target.value)}
            />
            <button className="primary">New board</button>
          </form>
        </div>
        <Problem>{error}</Problem>
        {boards.length === 0 && <p className="empty">No boards yet. Make one, or open an invite link.</p>}
        <div className="boards">
          {boards.map((board) => (
            <a key={board.id} href={`#/board/${board.id}`} className={board.role ? '' : 'former'}>
              <span className="cover" style={{ backgroundColor: colourOf(board.id) }} />
              <strong>{board.title || 'Untitled board'}</strong>
              <small>{standingOf(board)}</small>
            </a>
          ))}
        </div>
      </main>
      {showsDevices && <Devices client={client} onClose={() => setShowsDevices(false)} />}
    </>
  );
}

function standingOf({ access, role, leaving }: BoardInfo): string {
  if (leaving) return 'Leaving once another member is online';
  if (access === 'creating') return 'Only on this device so far';
  return access === 'member' ? ROLES[role ?? 'viewer'] : STANDING[access];
}

function Devices({ client, onClose }: { client: Tessellate; onClose: () => void }) {
  const { run, isWaiting, error } = useAction();
  const [code, setCode] = useState('');
  const [revoked, setRevoked] = useState<string[]>([]);
  const devices = useAnswer(
    client,
    useCallback(() => client.devices(), [client]),
  );
  const revoke = (id: string) => run(() => client.revokeDevice(id).then(() => setRevoked([...revoked, id])));
  return (
    <Dialog title="Your devices" onClose={onClose}>
      <ul>
        {devices
          .filter((device) => !device.revoked && !revoked.includes(device.id))
          .map(({ id, current }) => (
            <li key={id}>
              <span className="grow">
                {current ? 'This browser' : 'Another device'} <code>{id.slice(0, 8)}</code>
              </span>
              {!current && (
                <Confirm label="Revoke" question="Revoke for good?" onConfirm={() => revoke(id)} />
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
      <Problem>{error}</Problem>
    </Dialog>
  );
}
