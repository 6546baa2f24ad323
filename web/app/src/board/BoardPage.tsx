import { useEffect, useLayoutEffect, useState } from 'react';
import { type BoardId, type BoardInfo, TessellateProvider } from 'tessellate-sync';
import * as Y from 'yjs';

import { Changes, ofType, useAsking, useWaiting } from '../Changes';
import { colourOf } from '../colours';
import { bindDeletedWords } from '../deleted-words';
import { useBoards, useLive } from '../hooks';
import { Avatar, Logo, NameField, Notice, Problem } from '../parts';
import { Relays } from '../Relays';
import { Restores, useRestores } from '../Restores';
import type { Session } from '../session';
import { useList } from '../space/lists';
import { Whiteboard } from '../whiteboard/Whiteboard';
import { titleOf } from '../words';
import { Banners, Blank, hasEnded } from './Banners';
import { SHARING } from './Detach';
import { History } from './History';
import { Indicator, useFreshness } from './Indicator';
import { bindLateChanges } from './late-changes';
import { Notes } from './Notes';
import { useOwnName, usePeople } from './people';
import { type Place, usePlace } from './place';
import { bindOthersRestores } from './restoring';
import { Share } from './Share';

interface PageProps {
  session: Session;
  id: BoardId;
  /** Hears the board's id while closing it would lose work, and otherwise nothing. */
  onUnstored: (id: BoardId | undefined) => void;
}

export default function BoardPage(props: PageProps) {
  const group = useBoards(props.session.client).find(({ id }) => props.id.startsWith(id));
  if (group) return <BoardOfGroup {...props} group={group} />;
  return (
    <Notice title="This board is not on this device">
      <p>
        If you are a member, it opens as soon as it arrives. If not, ask one of its admins for an invite link:
        a board’s address works only for its members.
      </p>
      <a href="#/">Your boards</a>
    </Notice>
  );
}

function BoardOfGroup({ session, id, group, onUnstored }: PageProps & { group: BoardInfo }) {
  const isLoaded = useList(session.client, group.id).boards.length > 0;
  const place = usePlace(session.client, group, id);
  const provider = useProvider(session, place && id);
  if (!place && !isLoaded) return <p className="blank">Loading the board…</p>;
  if (!place) {
    return (
      <Notice title="This board is not in the space">
        <p>
          If it is new, it opens as soon as it arrives. If not, it was purged, or its address is mistyped.
        </p>
        <a href={`#/space/${group.id}`}>The space’s boards</a>
      </Notice>
    );
  }
  return (
    provider && (
      <OpenBoard
        key={provider.doc.guid}
        session={session}
        place={place}
        provider={provider}
        onUnstored={onUnstored}
      />
    )
  );
}

function useProvider({ client, name }: Session, id: BoardId | undefined) {
  const [provider, setProvider] = useState<TessellateProvider>();
  useEffect(() => {
    if (!id) return;
    let doc: Y.Doc;
    const open = () => {
      const opened = new TessellateProvider(client, id, (doc = new Y.Doc()));
      opened.awareness.setLocalStateField('user', { name, color: colourOf(client.user) });
      opened.on('reset', () => {
        doc.destroy();
        open();
      });
      setProvider(opened);
    };
    open();
    return () => doc.destroy();
  }, [client, id, name]);
  return provider;
}

interface Props extends Omit<PageProps, 'id'> {
  place: Place;
  provider: TessellateProvider;
}

function OpenBoard({ session, place, provider, onUnstored }: Props) {
  const { client, name } = session;
  const [{ group, isSpace, entry }, { id }] = [place, provider.board];
  const isFirst = id === group.id;
  const isDeleted = useLive(provider, 'access', () => provider.access === 'deleted');
  const info: BoardInfo = isFirst
    ? group
    : { ...group, id, title: entry?.title ?? '', ...(isDeleted && { access: 'deleted', role: undefined }) };
  const writable = useLive(provider, 'writable', () => provider.writable);
  const freshness = useFreshness(client, provider, info);
  const people = usePeople(client, provider);
  useOwnName(client, group, name);
  const [isSharing, setSharing] = useState(location.hash.endsWith(SHARING));
  useEffect(() => {
    if (location.hash === `#/board/${id}${SHARING}`) location.replace(`#/board/${id}`);
  }, [id]);
  const [showsHistory, setShowsHistory] = useState(false);
  if (showsHistory && !writable) setShowsHistory(false);
  const [showsNotes, setShowsNotes] = useState(innerWidth > 1000);
  const [isStoring, setStoring] = useState(false);
  const [lacksImages, setLacksImages] = useState(false);
  const isSaving = useLive(provider, 'save-state', () => provider.saveState === 'saving');
  const isRestoring = useRestores().get(info.id)?.state === 'running';
  // A board that has not loaded is `saving` too, but holds nothing.
  const isUnstored = isStoring || isRestoring || (isSaving && writable);
  useLayoutEffect(() => {
    if (!isUnstored) return;
    onUnstored(info.id);
    return () => onUnstored(undefined);
  }, [onUnstored, isUnstored, info.id]);
  useEffect(() => (writable ? bindDeletedWords(client, provider) : undefined), [client, provider, writable]);
  useEffect(() => (writable ? bindLateChanges(provider) : undefined), [provider, writable]);
  useEffect(() => (writable ? bindOthersRestores(provider) : undefined), [provider, writable]);
  const { ask, error } = useAsking(client);
  const isOver = hasEnded(info);
  const title = titleOf(info);
  useEffect(() => void (document.title = `${title} · Tessellate`), [title]);
  const askedTitle = ofType(useWaiting(client, info.id), 'rename')[0]?.title;

  return (
    <div className="board">
      <header className="bar">
        <a href="#/" className="back" aria-label="Your boards" title="Your boards">
          ‹ <Logo />
        </a>
        {isSpace && (
          <a href={`#/space/${group.id}`} className="crumb" title="All the boards of this space">
            {titleOf(group, 'space')}
          </a>
        )}
        <NameField
          className={askedTitle === undefined ? 'title' : 'title waiting'}
          aria-label="Title"
          placeholder="Untitled board"
          name={askedTitle ?? info.title}
          maxLength={60}
          readOnly={!writable}
          onRename={(title) => ask(provider.board.rename(title))}
        />
        <Indicator
          client={client}
          provider={provider}
          info={info}
          freshness={freshness}
          isStoring={isStoring}
          lacksImages={lacksImages}
        />
        <span className="grow spacer" />
        <span className="avatars">
          {people.present.slice(0, isOver ? 0 : 8).map((user) => (
            <Avatar key={user} user={user} name={people.nameOf(user)} />
          ))}
        </span>
        <Relays client={client} />
        {writable && <button onClick={() => setShowsHistory(true)}>History</button>}
        <button aria-pressed={showsNotes} onClick={() => setShowsNotes(!showsNotes)}>
          Notes
        </button>
        <button className="primary" disabled={!info.role || isOver} onClick={() => setSharing(true)}>
          Share
        </button>
      </header>
      <Problem>{error}</Problem>
      <main>
        <Whiteboard
          client={client}
          provider={provider}
          writable={writable}
          title={title}
          onStoring={setStoring}
          onLoading={setLacksImages}
        />
        <Blank provider={provider} freshness={freshness} />
        {showsNotes && <Notes provider={provider} writable={writable} />}
      </main>
      {/* Below the canvas, which would otherwise move under a pen when one appears. */}
      <Banners session={session} provider={provider} info={info} place={place} freshness={freshness} />
      {!showsHistory && <Restores client={client} open={info.id} />}
      {showsHistory && (
        <History
          client={client}
          provider={provider}
          info={info}
          people={people}
          onClose={() => setShowsHistory(false)}
        />
      )}
      {isSharing && !isOver ? (
        <Share
          client={client}
          info={group}
          noun={isSpace ? 'space' : 'board'}
          detachable={isFirst || entry?.movedTo ? undefined : provider}
          nameOf={people.nameOf}
          onClose={() => setSharing(false)}
        />
      ) : (
        <Changes client={client} about={({ board }) => board === group.id} nameOf={people.nameOf} />
      )}
    </div>
  );
}
