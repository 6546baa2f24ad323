// A link that was made in an outage may reach the relays after the join that uses it, and they refuse that join. So the
// app keeps a link whose join it has promised, and tries again on any page.

import { useEffect } from 'react';
import type { Tessellate } from 'tessellate-sync';

import type { Session } from './session';
import { UNKNOWN_LINK } from './words';

export const RETRY_AFTER_MS = 10_000;
const PREFIX = 'tessellate/kept-join/';

const prefixOf = ({ device }: Tessellate) => `${PREFIX}${device}/`;

export const joinsBy = (client: Tessellate, invite: string) =>
  client.changes.filter(({ board, asked }) => asked.type === 'join' && board && invite.startsWith(board));

export function keepJoin(client: Tessellate, invite: string): void {
  try {
    localStorage.setItem(prefixOf(client) + invite, '');
  } catch {
    // With storage full, the device tries once, and the list of boards tells of a refusal.
  }
}

export const forgetJoin = (client: Tessellate, invite: string): void =>
  localStorage.removeItem(prefixOf(client) + invite);

const keptBy = (client: Tessellate) =>
  Object.keys(localStorage).flatMap((key) =>
    key.startsWith(prefixOf(client)) ? key.slice(prefixOf(client).length) : [],
  );

export const isJoinKept = (client: Tessellate, invite: string): boolean => keptBy(client).includes(invite);

export const forgetJoins = (client: Tessellate): void =>
  keptBy(client).forEach((invite) => forgetJoin(client, invite));

/** The page of the link `shown` tries by itself. */
export function useKeptJoins(session: Session | undefined, shown: string): void {
  useEffect(() => {
    if (!session) return;
    const timer = setInterval(() => {
      for (const invite of keptBy(session.client))
        if (invite !== shown) carryOn(session, invite).catch(console.warn);
    }, RETRY_AFTER_MS);
    return () => clearInterval(timer);
  }, [session, shown]);
}

/** It ends with any other refusal, or when the user dismisses this one. */
async function carryOn({ client, name }: Session, invite: string): Promise<void> {
  const joins = joinsBy(client, invite);
  const last = joins.at(-1);
  if (last?.state === 'waiting') return;
  if (last?.state === 'refused' && UNKNOWN_LINK.test(String(last.refusal))) {
    await Promise.all([client.join(invite), ...joins.map(({ id }) => client.dismissChange(id))]);
  }
  forgetJoin(client, invite);
  // Members learn an editor's name when it opens the board, which this one may not do for long.
  const joined = client.boards.find(({ id, access }) => invite.startsWith(id) && access === 'member');
  if (joined) await client.board(joined.id).setName(name);
}
