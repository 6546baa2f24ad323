// A device's database in a browser. The worker reads and writes it, and a page erases it.

import { type DBSchema, type IDBPDatabase, openDB } from 'idb';

import { OTHER_RELEASE, type Term } from './protocol.js';
import type { LateEdit } from './worker/disk.js';

const VERSION = 2;
export const [CURRENT, COMMITS] = ['current', 'commits'] as const;

interface Schema extends DBSchema {
  rows: { key: BufferSource; value: Uint8Array | Blob };
  late: { key: number; value: LateEdit };
  /** The current host's term, a row for each earlier term, which fences that host out, and the number of commits. */
  hosts: { key: Term | typeof CURRENT | typeof COMMITS; value: number };
}

export type Connection = IDBPDatabase<Schema>;

/** `onLost` is called if the database is closed from outside, as when the site's data is cleared. */
export function connect(store: string, onLost?: () => void): Promise<Connection> {
  return new Promise<Connection>((resolve, reject) => {
    openDB<Schema>(store, VERSION, {
      upgrade(database, oldVersion) {
        if (oldVersion < 1) {
          database.createObjectStore('rows');
          database.createObjectStore('late', { autoIncrement: true });
        }
        database.createObjectStore('hosts');
      },
      blocked: () => reject(new Error(OTHER_RELEASE)),
      blocking: onLost,
      terminated: onLost,
    }).then(resolve, reject);
  }).catch((error: unknown) => {
    if (!(error instanceof DOMException && error.name === 'VersionError')) throw error;
    throw new Error(`the database "${store}" is from a newer release; this one reads format ${VERSION}`);
  });
}

/** It only deletes, which is all that a browser allows once it is out of room. */
export async function empty(database: Connection): Promise<void> {
  const transaction = database.transaction(['rows', 'late'], 'readwrite', { durability: 'strict' });
  const clearings = [transaction.objectStore('rows').clear(), transaction.objectStore('late').clear()];
  transaction.commit();
  await Promise.all([...clearings, transaction.done]);
}

export async function erase(store: string): Promise<void> {
  const database = await connect(store);
  try {
    const last = (await database.get('hosts', CURRENT)) ?? 0;
    // Without room for its fence, a frozen host that wakes finds the rows gone, and empties the store again.
    await database.put('hosts', last, last).catch(ignoreIfFull);
    await empty(database);
  } finally {
    database.close();
  }
}

export function isFull(error: unknown): error is DOMException {
  return error instanceof DOMException && error.name === 'QuotaExceededError';
}

export function ignoreIfFull(error: unknown): void {
  if (!isFull(error)) throw error;
}
