// A device's database in a browser. The worker reads and writes it, and a page erases it.

import { type DBSchema, type IDBPDatabase, deleteDB, openDB } from 'idb';

import { TessellateError, isFull } from './errors.js';
import { takeLock } from './locks.js';
import type { Location } from './platform/index.js';
import { OTHER_RELEASE, type Term, names } from './protocol.js';
import type { LateEdit } from './worker/disk.js';

const VERSION = 2;
/** How long the tabs of an erased device get to let go of its database. Only a frozen one takes longer. */
const LEAVE_WITHIN_MS = 1000;
export const [CURRENT, COMMITS, ERASED, IN_USE] = ['current', 'commits', 'erased', 'in-use'] as const;
export const [COPYING, PROGRESS] = ['copying', 'progress'] as const;

interface Schema extends DBSchema {
  rows: { key: BufferSource; value: Uint8Array | Blob };
  late: { key: number; value: LateEdit };
  /**
   * The current host's term, a row for each earlier term, which fences that host out, the number of commits, and
   * that of the last commit for which shredding is owed. The spare database is marked while it is in use.
   * `COPYING` is the term of the host that last worked on a copy, until rows go in another way than by a commit.
   * An unfinished copy has only a row that says how far it has come, which is no number.
   */
  hosts: {
    key:
      | Term
      | typeof CURRENT
      | typeof COMMITS
      | typeof ERASED
      | typeof IN_USE
      | typeof COPYING
      | typeof PROGRESS;
    value: number;
  };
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
      blocked: () => reject(new TessellateError('needs-upgrade', OTHER_RELEASE)),
      blocking: onLost,
      terminated: onLost,
    }).then(resolve, reject);
  }).catch((error: unknown) => {
    if (!(error instanceof DOMException && error.name === 'VersionError')) throw error;
    throw new TessellateError(
      'needs-upgrade',
      `the database "${store}" is from a newer release; this one reads format ${VERSION}`,
    );
  });
}

/** The name of the database that has the rows, and that of the other. Hold the lock `names.connected` first. */
export async function findDatabases(store: string): Promise<{ inUse: string; other?: string }> {
  const spare = names.spare(store);
  if (!(await exists(spare))) return { inUse: store };
  const database = await connect(spare);
  const isInUse = await database.get('hosts', IN_USE).finally(() => database.close());
  return isInUse ? { inUse: spare, other: store } : { inUse: store, other: spare };
}

async function exists(database: string): Promise<boolean> {
  // Firefox lists none once a crash has left any database of the site half made.
  const all = await indexedDB.databases().catch(() => undefined);
  if (all) return all.some(({ name }) => name === database);
  return new Promise((resolve, reject) => {
    const request = indexedDB.open(database);
    request.onupgradeneeded = () => {
      request.transaction?.abort();
      resolve(false);
    };
    request.onsuccess = () => {
      request.result.close();
      resolve(true);
    };
    request.onerror = (event) => {
      event.preventDefault();
      reject(request.error ?? new Error('the database did not open'));
    };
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
  const release = await takeLock(names.connected(store), { mode: 'shared' });
  const { inUse, other } = await emptyBoth(store).finally(release);
  // A deletion would wait for a frozen tab's connection, and every later `open` for the deletion.
  const signal = AbortSignal.timeout(LEAVE_WITHIN_MS);
  const leavings = (await tabLocks(device)).map((name) =>
    navigator.locks.request(name, { signal }, () => true),
  );
  const haveLeft = await Promise.all(leavings).catch(() => undefined);
  // The device is erased, whatever comes of this.
  await compact(store, async () => {
    if (haveLeft) for (const name of [other, inUse]) if (name !== undefined) await remove(name);
  }).catch(() => undefined);
}

async function emptyBoth(store: string): ReturnType<typeof findDatabases> {
  const { inUse, other } = await findDatabases(store);
  const database = await connect(inUse);
  try {
    const last = (await database.get('hosts', CURRENT)) ?? 0;
    // Without room for its fence, a frozen host that wakes finds the rows gone, and empties the store again.
    await database.put('hosts', last, last).catch(ignoreIfFull);
    await empty(database);
  } finally {
    database.close();
  }
  if (other !== undefined) {
    // It does not open while its deletion waits, and may be in use again by the time that it does.
    const opening = connect(other).catch(() => undefined);
    const patience = new Promise<undefined>((resolve) => setTimeout(resolve, LEAVE_WITHIN_MS));
    const copy = await Promise.race([opening, patience]);
    if (copy) await empty(copy).finally(() => copy.close());
    else void opening.then((late) => late?.close());
  }
  return { inUse, other };
}

/**
 * Chromium keeps a site's databases in one LevelDB, which it compacts only over a database that has been deleted.
 * Each such compaction takes in the newest tables, if they reach as far. So scratch databases are made and deleted.
 */
export async function compact(store: string, deleteDatabases?: () => Promise<void>): Promise<void> {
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
  await deleteDatabases?.();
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

/** After a lack of room, Firefox makes the next transaction one that may only delete. That one is left empty. */
export function beginAdding<T extends { mode: string }>(begin: () => T): T {
  const transaction = begin();
  return transaction.mode === 'cleanup' ? begin() : transaction;
}

export function ignoreIfFull(error: unknown): void {
  if (!isFull(error)) throw error;
}
