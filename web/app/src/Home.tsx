import { useEffect, useState } from 'react';
import type { BoardId, BoardInfo, Tessellate } from 'tessellate-sync';

import { Card, NewBoard } from './Cards';
import { clearBoard } from './clearing';
import { Changes, useWaiting } from './Changes';
import { Devices } from './Devices';
import { useAction, useBoards } from './hooks';
import { useOnlyCopies, useRefusedWork } from './OnlyCopies';
import { Avatar, Confirm, Logo, Problem } from './parts';
import { FinishRecovery, useRecovery } from './RecoveryKey';
import { Relays } from './Relays';
import { Restores } from './Restores';
import type { Session } from './session';
import { createSpace, useList } from './space/lists';
import { ShutOut, isShutOut, useStanding } from './Standing';
import { ONLY_HERE, ROLES, byTitle, count, titleOf } from './words';

const STANDING = {
  creating: 'Only on this device so far',
  joining: 'Waiting to be let in',
  removed: 'No longer a member',
  deleted: 'Deleted',
  forked: 'Stopped',
};

export function Home({ session }: { session: Session }) {
  const { client, name } = session;
  const boards = useBoards(client).toSorted((a, b) => Number(!a.role) - Number(!b.role) || byTitle(a, b));
  const [showsDevices, setShowsDevices] = useState(false);
  const recovery = useRecovery(client);
  const standing = useStanding(client);
  const onlyCopies = useOnlyCopies(client).map(({ id }) => id);
  const refused = useRefusedWork(client);
  useEffect(() => void (document.title = 'Tessellate'), []);
  if (standing && isShutOut(standing)) return <ShutOut client={client} standing={standing} />;

  const makers = {
    'New board': async (title: string) => `#/board/${await client.createBoard(title)}`,
    'New space': async (title: string) => `#/space/${await createSpace(client, title)}`,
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
        <NewBoard makers={makers}>
          <h1 className="grow">Your boards</h1>
        </NewBoard>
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
            <GroupCard
              key={board.id}
              client={client}
              board={board}
              isOnlyCopy={onlyCopies.includes(board.id)}
              refused={refused}
            />
          ))}
        </div>
      </main>
      {showsDevices && <Devices session={session} onClose={() => setShowsDevices(false)} />}
    </>
  );
}

interface CardProps {
  client: Tessellate;
  board: BoardInfo;
  isOnlyCopy: boolean;
  refused: BoardId[];
}

function GroupCard({ client, board, isOnlyCopy, refused }: CardProps) {
  const { id, access, role, leaving } = board;
  const isDeleting = useWaiting(client, id).some(({ type }) => type === 'delete');
  const { run, error } = useAction();
  const { boards, isSpace: hasBoards } = useList(client, id);
  // Work that crossed a purge is on a board that the list no longer has.
  const isSpace = hasBoards || refused.some((board) => board !== id && board.startsWith(id));
  const noun = isSpace ? 'space' : 'board';
  const unread = boards.filter((listed) => listed.unread).length;
  const isOwner = board.owner === client.user;
  const mayUndelete = isOwner && board.keptUntil !== undefined;
  const standing = access !== 'member' ? STANDING[access] : isOwner ? 'Owner' : ROLES[role ?? 'viewer'];
  return (
    <Card
      id={id}
      href={`#/${noun}/${id}`}
      className={`${isSpace ? 'space' : ''} ${role ? '' : 'former'}`}
      title={titleOf(board, noun)}
      unread={!!role && unread > 0 && (isSpace ? `${unread} unread` : 'Unread')}
      details={[
        isSpace && `A space with ${count(boards.length, 'board')}`,
        leaving ? 'Not left yet' : isDeleting ? 'Not deleted yet' : standing,
        isOnlyCopy && access !== 'creating' && ONLY_HERE,
        board.keptUntil !== undefined &&
          `Its owner can bring it back until ${new Date(board.keptUntil).toLocaleDateString()}`,
      ]}
    >
      {mayUndelete && <button onClick={() => run(() => client.board(id).undelete())}>Bring back</button>}
      {(access === 'removed' || access === 'deleted') && !mayUndelete && (
        <Confirm
          label="Clear"
          question={isOnlyCopy ? 'Erase the only copy?' : 'Erase this copy?'}
          onConfirm={() => run(() => clearBoard(client, id))}
        />
      )}
      <Problem>{error}</Problem>
    </Card>
  );
}
