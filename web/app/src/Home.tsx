import { type SubmitEvent, useEffect, useState } from 'react';
import type { BoardInfo, Tessellate } from 'tessellate-sync';

import { clearBoard } from './clearing';
import { Changes, useWaiting } from './Changes';
import { colourOf } from './colours';
import { Devices } from './Devices';
import { useAction, useBoards } from './hooks';
import { useOnlyCopies } from './OnlyCopies';
import { Avatar, Confirm, Logo, Problem } from './parts';
import { FinishRecovery, useRecovery } from './RecoveryKey';
import { Relays } from './Relays';
import { Restores } from './Restores';
import type { Session } from './session';
import { ShutOut, isShutOut, useStanding } from './Standing';
import { ROLES, titleOf } from './words';

const STANDING = {
  creating: 'Only on this device so far',
  joining: 'Waiting to be let in',
  removed: 'No longer a member',
  deleted: 'Deleted',
  forked: 'Stopped',
};

export function Home({ session }: { session: Session }) {
  const { client, name } = session;
  const boards = useBoards(client).toSorted(
    (a, b) => Number(!a.role) - Number(!b.role) || a.title.localeCompare(b.title),
  );
  const [title, setTitle] = useState('');
  const [showsDevices, setShowsDevices] = useState(false);
  const { run, error } = useAction();
  const recovery = useRecovery(client);
  const standing = useStanding(client);
  const onlyCopies = useOnlyCopies(client).map(({ id }) => id);
  useEffect(() => void (document.title = 'Tessellate'), []);
  if (standing && isShutOut(standing)) return <ShutOut client={client} standing={standing} />;

  const create = (event: SubmitEvent) => {
    event.preventDefault();
    run(async () => {
      location.hash = `#/board/${await client.createBoard(title.trim())}`;
      // Until this page has gone, one more Enter would make a second board.
      await new Promise((resolve) => addEventListener('hashchange', resolve, { once: true }));
    });
  };

  return (
    <>
      <header className="bar">
        <Logo />
        <strong className="grow">Tessellate</strong>
        <Relays client={client} />
        <button className="quiet row account" onClick={() => setShowsDevices(true)} aria-label="Your devices">
          <Avatar user={client.user} name={name} /> <span>{name}</span>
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
        <FinishRecovery client={client} />
        <Changes client={client} about={({ board }) => !showsDevices || !!board} />
        <Restores client={client} />
        {boards.length === 0 && standing && recovery !== 'under-way' && (
          <p className="empty">
            {standing === 'linking'
              ? 'Waiting for the relays to accept this device…'
              : 'No boards yet. Make one, or open an invite link.'}
          </p>
        )}
        <div className="boards">
          {boards.map((board) => (
            <Card key={board.id} client={client} board={board} isOnlyCopy={onlyCopies.includes(board.id)} />
          ))}
        </div>
      </main>
      {showsDevices && <Devices session={session} onClose={() => setShowsDevices(false)} />}
    </>
  );
}

function Card({ client, board, isOnlyCopy }: { client: Tessellate; board: BoardInfo; isOnlyCopy: boolean }) {
  const { id, access, role, leaving } = board;
  const isDeleting = useWaiting(client, id).some(({ type }) => type === 'delete');
  const { run, error } = useAction();
  const isOwner = board.owner === client.user;
  const mayUndelete = isOwner && board.keptUntil !== undefined;
  const standing = access !== 'member' ? STANDING[access] : isOwner ? 'Owner' : ROLES[role ?? 'viewer'];
  return (
    <article className={role ? '' : 'former'}>
      <a href={`#/board/${id}`}>
        <span className="cover" style={{ backgroundColor: colourOf(id) }} />
        <strong>{titleOf(board)}</strong>
        <small>{leaving ? 'Not left yet' : isDeleting ? 'Not deleted yet' : standing}</small>
        {isOnlyCopy && access !== 'creating' && <small>Some of it is only on this device</small>}
        {board.keptUntil && (
          <small>Its owner can bring it back until {new Date(board.keptUntil).toLocaleDateString()}</small>
        )}
      </a>
      {mayUndelete && <button onClick={() => run(() => client.board(id).undelete())}>Bring back</button>}
      {(access === 'removed' || access === 'deleted') && !mayUndelete && (
        <Confirm
          label="Clear"
          question={isOnlyCopy ? 'Erase the only copy?' : 'Erase this copy?'}
          onConfirm={() => run(() => clearBoard(client, id))}
        />
      )}
      <Problem>{error}</Problem>
    </article>
  );
}
