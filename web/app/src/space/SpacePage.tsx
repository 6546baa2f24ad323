import { useEffect, useState } from 'react';
import type { BoardInfo, ListedBoard, SpaceId, Tessellate } from 'tessellate-sync';

import { useMembers, useOwnName } from '../board/people';
import { Share } from '../board/Share';
import { Card, NewBoard } from '../Cards';
import { Changes, ofType, useAsking, useWaiting } from '../Changes';
import { useAction, useBoards } from '../hooks';
import { useRefusedWork } from '../OnlyCopies';
import { Confirm, Logo, NameField, Notice, Problem } from '../parts';
import { Relays } from '../Relays';
import { Restores } from '../Restores';
import type { Session } from '../session';
import { reasonOf, useStanding } from '../Standing';
import { ONLY_HERE, byTitle, dateOf, endingOf, titleOf } from '../words';
import { useList } from './lists';
import { Trash } from './Trash';

const AT_ONCE = 200;

export function SpacePage({ session, id }: { session: Session; id: SpaceId }) {
  const info = useBoards(session.client).find((group) => group.id === id);
  if (info) return <OpenSpace session={session} info={info} />;
  return (
    <Notice title="This space is not on this device">
      <p>
        If you are a member, it opens as soon as it arrives. If not, ask one of its admins for an invite link.
      </p>
      <a href="#/">Your boards</a>
    </Notice>
  );
}

function OpenSpace({ session: { client, name }, info }: { session: Session; info: BoardInfo }) {
  const space = client.space(info.id);
  const { boards, trashed } = useList(client, info.id);
  const { nameOf } = useMembers(client, info.id);
  useOwnName(client, info, name);
  const refused = useRefusedWork(client).filter((board) => board.startsWith(info.id));
  const { ask, error } = useAsking(client);
  const [isSharing, setSharing] = useState(false);
  const [showsTrash, setShowsTrash] = useState(false);
  const [shown, setShown] = useState(AT_ONCE);
  const askedTitle = ofType(useWaiting(client, info.id), 'rename')[0]?.title;
  const title = titleOf(info, 'space');
  useEffect(() => void (document.title = `${title} · Tessellate`), [title]);

  const shutOut = reasonOf(useStanding(client));
  const ending = shutOut ? `${shutOut}.` : endingOf(info.access, 'space');
  const mayEdit = !ending && (info.role === 'editor' || info.role === 'admin');
  const create = async (title: string) => `#/board/${await space.createBoard(title)}`;
  const sorted = [...boards.slice(0, 1), ...boards.slice(1).sort(byTitle)];
  const isListed = (id: string) => [...boards, ...trashed].some((board) => board.id === id);
  const purged = boards.length > 0 ? refused.filter((id) => !isListed(id)) : [];

  return (
    <>
      <header className="bar">
        <a href="#/" className="back" aria-label="Your boards" title="Your boards">
          ‹ <Logo />
        </a>
        <NameField
          className={askedTitle === undefined ? 'title' : 'title waiting'}
          aria-label="Title of the space"
          placeholder="Untitled space"
          name={askedTitle ?? info.title}
          maxLength={60}
          readOnly={!mayEdit}
          onRename={(title) => ask(space.rename(title))}
        />
        {info.role === 'viewer' && <span className="pill">View only</span>}
        <span className="grow spacer" />
        <Relays client={client} />
        <button onClick={() => setShowsTrash(true)}>
          Trash{trashed.length > 0 && ` (${trashed.length})`}
        </button>
        <button className="primary" disabled={!info.role || !!ending} onClick={() => setSharing(true)}>
          Share
        </button>
      </header>
      <main className="home">
        <NewBoard makers={mayEdit ? { 'New board': create } : {}}>
          <hgroup className="grow">
            <h1>Boards</h1>
            {info.owner && !ending && (
              <small>
                Owned by <bdi>{info.owner === client.user ? 'you' : nameOf(info.owner)}</bdi>
              </small>
            )}
          </hgroup>
        </NewBoard>
        <Problem>{error}</Problem>
        {ending && <Problem>{`${ending} Open a board to download this device’s copy of it.`}</Problem>}
        {refused.length > 0 && (
          <section className="changes refused row wrap" role="alert">
            <span className="grow lead">Some of your changes in this space were not saved.</span>
            <Confirm
              label="Discard them all"
              question="Erase them on all boards?"
              onConfirm={() => ask(space.discardRefused())}
            />
          </section>
        )}
        {(!isSharing || ending) && !showsTrash && (
          <Changes client={client} about={({ board }) => board === info.id} nameOf={nameOf} />
        )}
        <Restores client={client} />
        <div className="boards">
          {purged.map((id) => (
            <Card
              key={id}
              id={id}
              href={`#/board/${id}`}
              className="former"
              title="A purged board"
              details={[ONLY_HERE]}
            />
          ))}
          {sorted.slice(0, shown).map((board) => (
            <BoardCard
              key={board.id}
              client={client}
              board={board}
              isFirst={board.id === info.id}
              mayEdit={mayEdit}
              isOnlyCopy={refused.includes(board.id)}
            />
          ))}
        </div>
        {sorted.length > shown && (
          <button onClick={() => setShown(shown * 5)}>Show more of the {sorted.length} boards</button>
        )}
      </main>
      {showsTrash && (
        <Trash
          client={client}
          info={info}
          boards={trashed}
          mayEdit={mayEdit}
          refused={refused}
          nameOf={nameOf}
          onClose={() => setShowsTrash(false)}
        />
      )}
      {isSharing && !ending && (
        <Share client={client} info={info} noun="space" nameOf={nameOf} onClose={() => setSharing(false)} />
      )}
    </>
  );
}

interface CardProps {
  client: Tessellate;
  board: ListedBoard;
  isFirst: boolean;
  mayEdit: boolean;
  isOnlyCopy: boolean;
}

function BoardCard({ client, board, isFirst, mayEdit, isOnlyCopy }: CardProps) {
  const { run, error } = useAction();
  const [{ id, updatedAt }, title] = [board, titleOf(board)];
  return (
    <Card
      id={id}
      href={`#/board/${id}`}
      title={title}
      unread={board.unread && 'Unread'}
      details={[
        isFirst ? 'The space’s own board' : updatedAt > 0 && dateOf(updatedAt),
        isOnlyCopy && ONLY_HERE,
      ]}
    >
      {mayEdit && !isFirst && (
        <button
          className="quiet trash"
          aria-label={`Move “${title}” to the trash`}
          onClick={() => run(() => client.board(id).trash())}
        >
          Trash
        </button>
      )}
      <Problem>{error}</Problem>
    </Card>
  );
}
