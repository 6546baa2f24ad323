// Names. Relays and rosters know users only by key, so names travel in presence and in the document.

import { useEffect, useState } from 'react';
import type { TessellateProvider, UserId } from 'tessellate-sync';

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

export function usePeople(provider: TessellateProvider): People {
  const [people, setPeople] = useState<People>({ nameOf: () => '', present: [] });
  useEffect(() => {
    const recorded = provider.doc.getMap('people');
    let shown = '';
    const update = () => {
      const present = presentNames(provider);
      // Viewers cannot write, so whoever can records the names of those it meets.
      if (provider.writable && provider.synced) {
        for (const [user, name] of present) if (!recorded.has(user)) recorded.set(user, { name });
      }
      const summary = JSON.stringify([[...present], recorded.size]);
      if (summary === shown) return;
      shown = summary;
      setPeople({
        nameOf: (user) => present.get(user) ?? (nameIn(recorded.get(user)) || 'Unnamed'),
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
  }, [provider]);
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
