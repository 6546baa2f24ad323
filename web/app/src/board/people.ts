// Names. Relays know users only by key, so names travel in presence and in the document.
// A viewer cannot write there, and puts its name in the list of members.

import { useCallback, useEffect, useState } from 'react';
import type { BoardInfo, Tessellate, TessellateProvider, UserId } from 'tessellate-sync';

import { useAnswer } from '../hooks';

const MAX_NAME_LENGTH = 40;

export interface People {
  nameOf: (user: UserId) => string;
  present: UserId[];
}

/** Anything could be in another member's awareness state. */
export function nameIn(person: unknown): string {
  const name = (person as { name?: unknown } | null | undefined)?.name;
  return typeof name === 'string' ? name.slice(0, MAX_NAME_LENGTH) : '';
}

export function useOwnName(client: Tessellate, { id, role }: BoardInfo, name: string): void {
  useEffect(() => {
    if (role !== 'viewer') return;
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
  }, [client, id, role, name]);
}

export function usePeople(client: Tessellate, provider: TessellateProvider): People {
  const readMembers = useCallback(
    async () => new Map((await provider.board.members()).map((member) => [member.user, nameIn(member)])),
    [provider],
  );
  const ownNames = useAnswer(client, 'boards', readMembers);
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
      // Whoever can write records the names of those it meets.
      if (provider.writable && provider.synced) {
        for (const [user, name] of met) if (!recorded.has(user)) recorded.set(user, { name });
      }
      const summary = JSON.stringify([[...present], recorded.size]);
      if (summary === shown) return;
      shown = summary;
      setPeople({
        nameOf: (user) =>
          present.get(user) ?? (ownNames?.get(user) || nameIn(recorded.get(user)) || 'Unnamed'),
        present: [...present.keys()],
      });
    };
    provider.awareness.on('change', update);
    provider.on('synced', update);
    recorded.observe(update);
    update();
    return () => {
      provider.awareness.off('change', update);
      provider.off('synced', update);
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
