import { useEffect, useState } from 'react';
import { type BoardId, type BoardInfo, TessellateProvider } from 'tessellate-sync';
import * as Y from 'yjs';

import { colourOf } from '../colours';
import { useAction, useBoards, useLive } from '../hooks';
import { Avatar, Logo, Notice, Problem } from '../parts';
import { Relays } from '../Relays';
import type { Session } from '../session';
import { Whiteboard } from '../whiteboard/Whiteboard';
import { downloadCopy } from './download';
import { Notes } from './Notes';
import { usePeople } from './people';
import { Share } from './Share';

const SAVE_STATES = {
  saving: ['Saving…', 'Your last change is not on disk yet.'],
  local: [
    'On this device only',
    'Your changes survive a reload, and are sent as soon as two relays can take them.',
  ],
  saved: ['Saved', 'At least two relays have signed for every change of yours.'],
  refused: ['Not saved', 'You lost the right to edit before some of your changes were saved.'],
} as const;

const ENDINGS: Partial<Record<BoardInfo['access'], string>> = {
  removed: 'You are no longer a member of this board. This is your last copy of it.',
  deleted: 'This board was deleted. This is your last copy of it.',
  forked: 'The relays gave two different histories of this board, so this device has stopped using it.',
};

export default function BoardPage({ session, id }: { session: Session; id: BoardId }) {
  const info = useBoards(session.client).find((board) => board.id === id);
  const provider = useProvider(session, info?.id);
  if (!info) {
    return (
      <Notice title="You are not on this board">
        <p>
          A board’s address only works for its members. Ask one of its admins for an invite link, from Share.
        </p>
        <a href="#/">Your boards</a>
      </Notice>
    );
  }
  return provider && <OpenBoard key={provider.doc.guid} session={session} info={info} provider={provider} />;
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

function OpenBoard({
  session,
  info,
  provider,
}: {
  session: Session;
  info: BoardInfo;
  provider: TessellateProvider;
}) {
  const { client } = session;
  const writable = useLive(provider, 'writable', () => provider.writable);
  const hasRefused = useLive(provider, 'save-state', () => provider.saveState === 'refused');
  const people = usePeople(provider);
  const [isSharing, setSharing] = useState(false);
  const [showsNotes, setShowsNotes] = useState(innerWidth > 1000);
  const [isStoring, setStoring] = useState(false);
  const { run, error } = useAction();
  const title = info.title || 'Untitled board';
  const ending = ENDINGS[info.access];
  useEffect(() => void (document.title = `${title} · Tessellate`), [title]);

  return (
    <div className="board">
      <header className="bar">
        <a href="#/" className="back" aria-label="Your boards" title="Your boards">
          ‹ <Logo />
        </a>
        <input
          key={info.title}
          className="title"
          aria-label="Title"
          placeholder={title}
          defaultValue={info.title}
          maxLength={60}
          readOnly={info.role !== 'admin'}
          onKeyDown={(event) => event.key === 'Enter' && event.currentTarget.blur()}
          onBlur={({ target: { value } }) => value !== info.title && run(() => provider.board.rename(value))}
        />
        {writable || hasRefused ? (
          <SaveIndicator provider={provider} isStoring={isStoring} />
        ) : (
          <span className="pill">View only</span>
        )}
        <span className="grow" />
        <span className="avatars">
          {people.present.slice(0, ending ? 0 : 8).map((user) => (
            <Avatar key={user} user={user} name={people.nameOf(user)} />
          ))}
        </span>
        <Relays client={client} />
        <button aria-pressed={showsNotes} onClick={() => setShowsNotes(!showsNotes)}>
          Notes
        </button>
        <button className="primary" disabled={!!ending} onClick={() => setSharing(true)}>
          Share
        </button>
      </header>
      <Problem>{error}</Problem>
      {(ending ?? hasRefused) && (
        <div className="banner" role="alert">
          <span className="grow">
            {ending ?? 'You can now only view this board.'}
            {hasRefused && ' Some of your changes were not saved; the download has them.'}
          </span>
          <button onClick={() => run(() => downloadCopy(provider, title))}>Download my copy</button>
        </div>
      )}
      <main>
        <Whiteboard provider={provider} writable={writable} title={title} onStoring={setStoring} />
        {showsNotes && <Notes provider={provider} writable={writable} />}
      </main>
      {isSharing && !ending && (
        <Share
          client={client}
          board={provider.board}
          info={info}
          people={people}
          onClose={() => setSharing(false)}
        />
      )}
    </div>
  );
}

function SaveIndicator({ provider, isStoring }: { provider: TessellateProvider; isStoring: boolean }) {
  const state = useLive(provider, 'save-state', () => (isStoring ? 'saving' : provider.saveState));
  const isConnected = useLive(provider, 'status', () => provider.status === 'connected');
  const isCutOff = useLive(provider, 'cut-off', () => provider.cutOff);
  useEffect(() => {
    const warn = (event: Event) => state === 'saving' && event.preventDefault();
    addEventListener('beforeunload', warn);
    return () => removeEventListener('beforeunload', warn);
  }, [state]);
  // With the relays in reach, `local` lasts a moment and would only flicker.
  const shown = state === 'local' && isConnected && !isCutOff ? 'saving' : state;
  return (
    <span className={`pill ${shown}`} role="status" title={SAVE_STATES[state][1]}>
      {SAVE_STATES[shown][0]}
    </span>
  );
}
