import { Suspense, lazy, useEffect, useState } from 'react';
import type { BoardId, Tessellate } from 'tessellate-sync';

import { Home } from './Home';
import { useHash, useLive } from './hooks';
import { Join } from './Join';
import { useKeptJoins } from './kept-joins';
import { Notice, useToast } from './parts';
import { RecoveryKey } from './RecoveryKey';
import type { Session } from './session';
import { SpacePage } from './space/SpacePage';
import { Welcome } from './Welcome';
import { explain } from './words';

const BoardPage = lazy(() =>
  import('./board/BoardPage').catch((error: unknown) => ({ default: () => <Failure error={error} /> })),
);

export function App({
  federation,
  resumed,
}: {
  federation: string;
  resumed: Session | 'cleared' | undefined;
}) {
  const [session, setSession] = useState(resumed === 'cleared' ? undefined : resumed);
  // A board stays open, whatever the address says, until its work is on the disk or the user gives that up.
  const [unstored, setUnstored] = useState<BoardId>();
  const [hash, heldHash] = [useHash(), unstored && `#/board/${unstored}`];
  const [, screen, argument = '', kind] = (heldHash ?? hash).split('/');
  const stopped = useStopped(session?.client);
  const [triedLink, setTriedLink] = useState<string>();
  const signInLink = screen === 'sign-in' ? argument : undefined;
  useUnfinishedSignIn(signInLink && signInLink !== triedLink ? session : undefined, setSession);
  useKeptJoins(session, screen === 'join' ? argument : '');
  if (!session || stopped) {
    const wasCleared = stopped ? stopped.code !== 'signed-out' : resumed === 'cleared';
    return (
      <Welcome
        federation={federation}
        isInvited={screen === 'join'}
        signInLink={signInLink}
        wasCleared={wasCleared}
        onStart={(started) => {
          setTriedLink(signInLink);
          setSession(started);
        }}
      />
    );
  }
  const { client } = session;
  if (client.recoveryKey) return <RecoveryKey session={session} onKept={() => setSession({ ...session })} />;
  return (
    <>
      {screen === 'join' ? (
        <Join key={argument} client={client} invite={argument} noun={kind === 'space' ? 'space' : 'board'} />
      ) : screen === 'space' ? (
        <SpacePage key={argument} session={session} id={argument} />
      ) : screen === 'board' ? (
        <Suspense fallback={<p className="blank">Loading the board…</p>}>
          <BoardPage key={argument} session={session} id={argument} onUnstored={setUnstored} />
        </Suspense>
      ) : (
        <Home session={session} />
      )}
      {heldHash && !`${hash}/`.startsWith(`${heldHash}/`) && (
        <div className="toast leaving row wrap" role="alertdialog" aria-label="Still saving">
          <span className="grow">
            Your last change is still being saved. The board closes once that is done.
          </span>
          <button onClick={() => (location.hash = heldHash)}>Stay</button>
          <button onClick={() => setUnstored(undefined)}>Leave anyway</button>
        </div>
      )}
      <Trouble client={client} />
    </>
  );
}

export function Failure({ error }: { error: unknown }) {
  return (
    <Notice title="Tessellate could not start">
      <p>{explain(error)}</p>
      <button className="primary" onClick={() => location.reload()}>
        Reload
      </button>
    </Notice>
  );
}

/** A passkey's link asks for the passkey again if this browser's sign-in was cut short. */
function useUnfinishedSignIn(session: Session | undefined, setSession: (none: undefined) => void) {
  useEffect(() => {
    const end = async ({ client }: Session) => {
      if ((await client.recovery()) !== 'needs-key') return;
      setSession(undefined);
      await client.close();
    };
    if (session) end(session).catch(console.warn);
  }, [session, setSession]);
}

const NO_CLIENT = { on() {}, off() {} };

function useStopped(client: Tessellate | undefined) {
  return useLive(client ?? NO_CLIENT, 'stopped', () => client?.stopped);
}

function Trouble({ client }: { client: Tessellate }) {
  const { toast, show } = useToast();
  useEffect(() => {
    const tell = (trouble: string | Error) => show(explain(trouble));
    client.on('error', tell);
    client.on('delayed', tell);
    return () => {
      client.off('error', tell);
      client.off('delayed', tell);
    };
  }, [client, show]);
  return toast;
}
