// A device's database in a browser. The worker reads and writes it, and a page erases it.

import { type DBSchema, type IDBPDatabase, deleteDB, openDB } from 'idb';

import type { Location } from './platform/index.js';
import { OTHER_RELEASE, type Term, names } from './protocol.js';
import type { LateEdit } from './worker/disk.js';

const VERSION = 2;
/** How long the tabs of an erased device get to let go of its database. Only a frozen one takes longer. */
const LEAVE_WITHIN_MS = 1000;
export const [CURRENT, COMMITS, ERASED] = ['current', 'commits', 'erased'] as const;

interface Schema extends DBSchema {
  rows: { key: BufferSource; value: Uint8Array | Blob };
  late: { key: number; value: LateEdit };
  /**
   * The current host's term, a row for each earlier term, which fences that host out, the number of commits, and
   * that of the last commit for which shredding is owed.
   */
  hosts: { key: Term | typeof CURRENT | typeof COMMITS | typeof ERASED; value: number };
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

export async function erase({ store, device }: Location): Promise<void> {
  const database = await connect(store);
  try {
    const last = (await database.get('hosts', CURRENT)) ?? 0;
    // Without room for its fence, a frozen host that wakes finds the rows gone, and empties the store again.
    await database.put('hosts', last, last).catch(ignoreIfFull);
    await empty(database);
  } finally {
    database.close();
  }
  // A deletion would wait for a frozen tab's connection, and every later `open` for the deletion.
  const signal = AbortSignal.timeout(LEAVE_WITHIN_MS);
  const leavings = (await tabLocks(device)).map((name) =>
    navigator.locks.request(name, { signal }, () => true),
  );
  const haveLeft = await Promise.all(leavings).catch(() => undefined);
  // The device is erased, whatever comes of this.
  await compact(store, haveLeft && store).catch(() => undefined);
}

/**
 * Chromium keeps a site's databases in one LevelDB, which it compacts only over a database that has been deleted.
 * Each such compaction takes in the newest tables, if they reach as far. So scratch databases are made and deleted.
 */
export async function compact(store: string, doomed?: string): Promise<void> {
  const scratches = [0, 1, 2, 3].map((number) => names.scratch(store, number));
  const scribble = async (name: string) => {
    const scratch = await openDB(name, 1, {
      upgrade: (database) => void database.createObjectStore('marks'),
      blocking: () => scratch.close(),
    });
    await scratch.put('marks', 0, 0).finally(() => scratch.close());
  };
  // A browser that is out of room still allows the deletion.
  for (const name of scratches) await scribble(name).catch(ignoreIfFull);
  if (doomed) await remove(doomed);
  for (const name of scratches) {
    await scribble(name).catch(ignoreIfFull);
    await remove(name);
  }
}

/** It does not wait for someone else's connection to close. */
function remove(name: string): Promise<void> {
  return new Promise(
    (resolve, reject) => void deleteDB(name, { blocked: () => resolve() }).then(resolve, reject),
  );
}

export async function heldLocks(): Promise<string[]> {
  const { held = [] } = await navigator.locks.query();
  return held.map(({ name = '' }) => name);
}

export async function tabLocks(device: string): Promise<string[]> {
  return (await heldLocks()).filter((name) => name.startsWith(names.tab(device, '')));
}

export function isFull(error: unknown): error is DOMException {
  return error instanceof DOMException && error.name === 'QuotaExceededError';
}

export function ignoreIfFull(error: unknown): void {
  if (!isFull(error)) throw error;
}
