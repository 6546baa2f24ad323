import { useEffect, useState } from 'react';
import type { Tessellate } from 'tessellate-sync';

import { useConnection } from './hooks';
import { Notice, Problem } from './parts';
import { Relays } from './Relays';
import { ShutOut, isShutOut, useStanding } from './Standing';
import { explain } from './words';

export function Join({ client, invite }: { client: Tessellate; invite: string }) {
  const [error, setError] = useState('');
  const connection = useConnection(client);
  const standing = useStanding(client);
  useEffect(() => {
    let isShown = true;
    // Replacing the address keeps the secret out of the history.
    const enter = (board: string) => isShown && location.replace(`#/board/${board}`);
    const refuse = (error: unknown) => {
      if (!isShown) return;
      setError(explain(error));
      // This page tells of the refusal, so the list of boards need not.
      for (const { id, board, asked } of client.changes)
        if (asked.type === 'join' && board && invite.startsWith(board)) void client.dismissChange(id);
    };
    const joined = client.boards.find(({ id, access }) => invite.startsWith(id) && access === 'member');
    if (joined) enter(joined.id);
    else client.join(invite).then(enter, refuse);
    return () => void (isShown = false);
  }, [client, invite]);
  if (standing && isShutOut(standing)) return <ShutOut client={client} standing={standing} />;
  return (
    <Notice title={error ? 'This link does not work' : 'Joining the board…'}>
      <Problem>{error}</Problem>
      {error ? <p>Ask whoever sent it for a new one.</p> : <Relays client={client} />}
      {!error && (connection === 'offline' || connection === 'cut-off') && (
        <p>Joining takes three relays. It goes ahead once they are in reach, even if you leave this page.</p>
      )}
      <a href="#/">Your boards</a>
    </Notice>
  );
}
