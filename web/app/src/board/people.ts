// Names. Relays know users only by key, so names travel in presence and in the document.
// Everyone also puts its name in the list of members, which forgets those who have left.

import { useCallback, useEffect, useMemo, useState } from 'react';
import type { BoardInfo, Member, SpaceId, Tessellate, TessellateProvider, UserId } from 'tessellate-sync';
import type { Doc } from 'yjs';

import { useAnswer } from '../hooks';

const MAX_NAME_LENGTH = 40;
const UNNAMED = 'Unnamed';

export interface People {
  nameOf: (user: UserId) => string;
  present: UserId[];
}

/** Anything could be in another member's awareness state. */
export function nameIn(person: unknown): string {
  const name = (person as { name?: unknown } | null | undefined)?.name;
  return typeof name === 'string' ? name.slice(0, MAX_NAME_LENGTH) : '';
}

export function recordNames(doc: Doc, members: Member[]): void {
  doc.transact(() => {
    for (const member of members)
      if (member.name) doc.getMap('people').set(member.user, { name: nameIn(member) });
  });
}

export function useOwnName(client: Tessellate, { id, access }: BoardInfo, name: string): void {
  const isWanted = access === 'member';
  useEffect(() => {
    if (!isWanted) return;
    const tell = async () => {
      const isNamed = (await client.board(id).members()).some(
        (member) => member.user === client.user && member.name,
      );
      const isAsked = client.changes.some(
        ({ board, asked, state }) => board === id && asked.type === 'setName' && state === 'waiting',
      );
      if (!isNamed && !isAsked) await client.board(id).setName(name);
    };
    tell().catch(console.warn);
  }, [client, id, isWanted, name]);
}

/** A group's members, with the names that they have put in its list. */
export function useMembers(client: Tessellate, group: SpaceId) {
  const read = useCallback(() => client.board(group).members(), [client, group]);
  const answer = useAnswer(client, 'boards', read);
  return useMemo(() => {
    const members: Member[] = answer ?? [];
    const names = new Map(members.map((member) => [member.user, nameIn(member)]));
    return { members, names, nameOf: (user: UserId) => names.get(user) || UNNAMED };
  }, [answer]);
}

export function usePeople(client: Tessellate, provider: TessellateProvider): People {
  const { names: ownNames } = useMembers(client, provider.board.spaceId);
  const [people, setPeople] = useState<People>({ nameOf: () => '', present: [] });
  // Restoring a version takes later members' names out of the document.
  const [met] = useState(() => new Map<UserId, string>());
  useEffect(() => {
    const recorded = provider.doc.getMap('people');
    let shown = '';
    const update = () => {
      const present = presentNames(provider);
      for (const [user, person] of recorded) met.set(user, nameIn(person));
      for (const [user, name] of present) met.set(user, name);
      // Whoever has written records the names of those it meets. A mere visit must not mark the board unread.
      if (provider.doc.store.clients.has(provider.doc.clientID) && provider.writable && provider.synced) {
        for (const [user, name] of met) if (!recorded.has(user)) recorded.set(user, { name });
      }
      const summary = JSON.stringify([[...present], recorded.size]);
      if (summary === shown) return;
      shown = summary;
      setPeople({
        nameOf: (user) => present.get(user) ?? (ownNames.get(user) || nameIn(recorded.get(user)) || UNNAMED),
        present: [...present.keys()],
      });
    };
    provider.awareness.on('change', update);
    provider.on('synced', update);
    provider.on('save-state', update);
    recorded.observe(update);
    update();
    return () => {
      provider.awareness.off('change', update);
      provider.off('synced', update);
      provider.off('save-state', update);
      recorded.unobserve(update);
    };
  }, [provider, ownNames, met]);
  return people;
}

function presentNames(provider: TessellateProvider): Map<UserId, string> {
  const names = new Map<UserId, string>();
  for (const [client, state] of provider.awareness.getStates()) {
    const [user, name] = [provider.userOf(client), nameIn(state.user)];
    if (user && name) names.set(user, name);
  }
  return names;
}
