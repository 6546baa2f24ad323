// Yjs client ids for edits that every device makes alike, so that Yjs takes them in only once.

import { digest } from 'lib0/hash/sha256';

/** Real clients have 32 bits. Ids are ordered by `rank`, which has 14, and then by a hash of `key`. */
export function stableClient(rank: number, ...key: unknown[]): number {
  const hash = digest(new TextEncoder().encode(JSON.stringify(key)));
  return (rank + 1) * 2 ** 38 + (hash.slice(0, 5).reduce((sum, byte) => sum * 256 + byte) % 2 ** 38);
}

export const rankOf = (client: number): number => Math.floor(client / 2 ** 38) - 1;
