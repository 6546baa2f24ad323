import { useEffect, useState } from 'react';
import type { Tessellate } from 'tessellate-sync';

import { useConnection } from './hooks';
import { RETRY_AFTER_MS, forgetJoin, isJoinKept, joinsBy, keepJoin } from './kept-joins';
import { Notice, Problem } from './parts';
import { Relays } from './Relays';
import { ShutOut, isShutOut, useStanding } from './Standing';
import { HIGHER_LINK, type Noun, UNKNOWN_LINK, explain } from './words';

export function Join({ client, invite, noun }: { client: Tessellate; invite: string; noun: Noun }) {
  const [refusal, setRefusal] = useState<{ reason: string; mayWorkLater: boolean }>();
  const connection = useConnection(client);
  const standing = useStanding(client);
  useEffect(() => {
    let isShown = true;
    let timer: number | undefined;
    // Replacing the address keeps the secret out of the history.
    const enter = (board: string) => {
      if (!isShown) return;
      forgetJoin(client, invite);
      location.replace(`#/${noun}/${board}`);
    };
    const dismiss = (joins: { id: number }[]) => joins.forEach(({ id }) => void client.dismissChange(id));
    const join = () => void client.join(invite).then(enter, refuse);
    const refuse = (error: unknown) => {
      // This page tells of the refusal, or has done so before, so the list of boards need not.
      if (!isShown && timer === undefined) return;
      const mayWorkLater = UNKNOWN_LINK.test(String(error));
      // Other pages try a promised join again for as long as its refusal is listed.
      const isPromised = mayWorkLater && isJoinKept(client, invite);
      dismiss(joinsBy(client, invite).slice(0, isPromised ? -1 : undefined));
      if (!isShown) return;
      setRefusal({ reason: explain(error, noun), mayWorkLater });
      if (mayWorkLater) timer = window.setTimeout(join, RETRY_AFTER_MS);
    };
    const joined = client.boards.find(({ id, access }) => invite.startsWith(id) && access === 'member');
    // Only a join tells whether the link is for a higher role. The board's page then shows that refusal.
    if (joined?.role === 'viewer')
      client
        .join(invite)
        .catch((error: unknown) => HIGHER_LINK.test(String(error)) || dismiss(joinsBy(client, invite)));
    if (joined) enter(joined.id);
    else join();
    return () => {
      isShown = false;
      clearTimeout(timer);
    };
  }, [client, invite, noun]);
  const isPromised = !refusal && (connection === 'offline' || connection === 'cut-off');
  useEffect(() => {
    if (isPromised) keepJoin(client, invite);
  }, [client, invite, isPromised]);
  if (standing && isShutOut(standing)) return <ShutOut client={client} standing={standing} />;
  return (
    <Notice
      title={
        refusal ? `This link does not work${refusal.mayWorkLater ? ' now' : ''}` : `Joining the ${noun}…`
      }
    >
      <Problem>{refusal?.reason ?? ''}</Problem>
      {refusal ? (
        <p>
          {refusal.mayWorkLater
            ? `This page keeps trying. Ask whoever sent it to open the ${noun}, or for a new link.`
            : 'Ask whoever sent it for a new one.'}
        </p>
      ) : (
        <Relays client={client} />
      )}
      {isPromised && (
        <p>Joining takes three relays. It goes ahead once they are in reach, even if you leave this page.</p>
      )}
      <a href="#/">Your boards</a>
    </Notice>
  );
}
