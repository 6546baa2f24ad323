// Looks up relays' names in Node.js, which runs only two lookups at a time in a process and can cancel none.
// A relay whose name servers are silent must not hold up the others, or the app's own lookups.

import type { LookupAddress, LookupOptions } from 'node:dns';
import type { LookupFunction } from 'node:net';

/** A dial waits this long for a lookup before it takes the name's last addresses. */
const FRESH_WITHIN_MS = 100;

interface Name {
  /** At most one lookup of it is under way. */
  lookup?: Promise<LookupAddress[]> | undefined;
  last?: LookupAddress[];
}

export function sharedLookup(
  lookUp: (host: string, options: LookupOptions & { all: true }) => Promise<LookupAddress[]>,
): LookupFunction {
  const names = new Map<string, Name>();
  const addressesOf = (host: string, options: LookupOptions) => {
    const name = names.get(host) ?? {};
    names.set(host, name);
    name.lookup ??= lookUp(host, { ...options, all: true })
      .then((found) => (name.last = found))
      .finally(() => (name.lookup = undefined));
    const { lookup, last } = name;
    if (!last) return lookup;
    const late = new Promise<LookupAddress[]>((resolve) => setTimeout(resolve, FRESH_WITHIN_MS, last));
    return Promise.race([lookup.catch(() => last), late]);
  };
  return (host, options, answer) => {
    addressesOf(host, options).then(
      (all) => (options.all ? answer(null, all) : answer(null, all[0]?.address ?? '', all[0]?.family)),
      (error: unknown) => answer(error as Error, []),
    );
  };
}
