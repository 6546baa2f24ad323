import { useEffect, useState } from 'react';
import type { Tessellate } from 'tessellate-sync';

import { useConnection } from './hooks';
import { Notice, Problem } from './parts';
import { Relays } from './Relays';
import { ShutOut, isShutOut, useStanding } from './Standing';
import { UNKNOWN_LINK, explain } from './words';

const RETRY_AFTER_MS = 10_000;

export function Join({ client, invite }: { client: Tessellate; invite: string }) {
  const [refusal, setRefusal] = useState<{ reason: string; mayWorkLater: boolean }>();
  const connection = useConnection(client);
  const standing = useStanding(client);
  useEffect(() => {
    let isShown = true;
    let timer: number | undefined;
    // Replacing the address keeps the secret out of the history.
    const enter = (board: string) => isShown && location.replace(`#/board/${board}`);
    const join = () => void client.join(invite).then(enter, refuse);
    const refuse = (error: unknown) => {
      // This page tells of the refusal, or has done so before, so the list of boards need not.
      if (!isShown && timer === undefined) return;
      for (const { id, board, asked } of client.changes)
        if (asked.type === 'join' && board && invite.startsWith(board)) void client.dismissChange(id);
      if (!isShown) return;
      const mayWorkLater = UNKNOWN_LINK.test(String(error));
      setRefusal({ reason: explain(error), mayWorkLater });
      if (mayWorkLater) timer = window.setTimeout(join, RETRY_AFTER_MS);
    };
    const joined = client.boards.find(({ id, access }) => invite.startsWith(id) && access === 'member');
    if (joined) enter(joined.id);
    else join();
    return () => {
      isShown = false;
      clearTimeout(timer);
    };
  }, [client, invite]);
  if (standing && isShutOut(standing)) return <ShutOut client={client} standing={standing} />;
  return (
    <Notice
      title={refusal ? `This link does not work${refusal.mayWorkLater ? ' now' : ''}` : 'Joining the board…'}
    >
      <Problem>{refusal?.reason ?? ''}</Problem>
      {refusal ? (
        <p>
          {refusal.mayWorkLater
            ? 'This page keeps trying. Ask whoever sent it to open the board, or for a new link.'
            : 'Ask whoever sent it for a new one.'}
        </p>
      ) : (
        <Relays client={client} />
      )}
      {!refusal && (connection === 'offline' || connection === 'cut-off') && (
        <p>Joining takes three relays. It goes ahead once they are in reach, even if you leave this page.</p>
      )}
      <a href="#/">Your boards</a>
    </Notice>
  );
}
