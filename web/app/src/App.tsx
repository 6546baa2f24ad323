import { Suspense, lazy, useEffect, useState } from 'react';
import type { Tessellate } from 'tessellate-sync';

import { Home } from './Home';
import { useHash } from './hooks';
import { Notice, Problem } from './parts';
import { Relays } from './Relays';
import { type Session, messageOf } from './session';
import { Welcome } from './Welcome';

const BoardPage = lazy(() => import('./board/BoardPage'));

export function App({ federation, resumed }: { federation: string; resumed: Session | undefined }) {
  const [session, setSession] = useState(resumed);
  const [, screen, argument = ''] = useHash().split('/');
  if (!session) return <Welcome federation={federation} isInvited={screen === 'join'} onStart={setSession} />;
  return (
    <>
      {screen === 'join' ? (
        <Join key={argument} client={session.client} invite={argument} />
      ) : screen === 'board' ? (
        <Suspense>
          <BoardPage key={argument} session={session} id={argument} />
        </Suspense>
      ) : (
        <Home session={session} />
      )}
      <Trouble client={session.client} />
    </>
  );
}

function Join({ client, invite }: { client: Tessellate; invite: string }) {
  const [error, setError] = useState('');
  useEffect(() => {
    let isShown = true;
    // Replacing the address keeps the secret out of the history.
    const enter = (board: string) => isShown && location.replace(`#/board/${board}`);
    const joined = client.boards.find(({ id, access }) => invite.startsWith(id) && access === 'member');
    if (joined) enter(joined.id);
    else client.join(invite).then(enter, (error: unknown) => setError(messageOf(error)));
    return () => void (isShown = false);
  }, [client, invite]);
  return (
    <Notice title={error ? 'This link does not work' : 'Joining the board…'}>
      <Problem>{error}</Problem>
      {error ? <p>Ask whoever sent it for a new one.</p> : <Relays client={client} />}
      <a href="#/">Your boards</a>
    </Notice>
  );
}

function Trouble({ client }: { client: Tessellate }) {
  const [message, setMessage] = useState('');
  useEffect(() => {
    let timer: number;
    const show = (trouble: string | Error) => {
      setMessage(messageOf(trouble));
      clearTimeout(timer);
      timer = window.setTimeout(() => setMessage(''), 5000);
    };
    client.on('error', show);
    client.on('delayed', show);
    return () => {
      client.off('error', show);
      client.off('delayed', show);
    };
  }, [client]);
  return (
    message && (
      <div className="toast" role="alert">
        {message}
      </div>
    )
  );
}
