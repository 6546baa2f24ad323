// The device's store in a browser.

import { type DBSchema, type IDBPDatabase, openDB, unwrap } from 'idb';

import { storageCleared } from '../errors.js';
import { OTHER_RELEASE, type Start, type Term, names } from '../protocol.js';
import { type KeyRange, type Row, Rows, type Write } from './core.js';
import { type Database, type LateEdit, Superseded } from './disk.js';

const VERSION = 2;
const CURRENT = 'current';
const COMMITS = 'commits';
/** A smaller chunk would not fill the file that it took. */
const LEAST_FILE_BYTES = 4 << 10;

interface Schema extends DBSchema {
  rows: { key: BufferSource; value: Uint8Array | Blob };
  late: { key: number; value: LateEdit };
  /** The current host's term, a row for each earlier term, which fences that host out, and the number of commits. */
  hosts: { key: Term | typeof CURRENT | typeof COMMITS; value: number };
}

export class IndexedDb implements Database {
  private hasRows = false;
  /** Safari's private windows are reported not to store one. */
  private takesBlobs = true;

  /** `onLost` is called if the database is closed from outside, as when the site's data is cleared. */
  static async claim(
    { store, device, job, knownCommits = 0 }: Start,
    onLost: () => void,
  ): Promise<IndexedDb> {
    const database = await open(store, onLost);
    const tabs = (await heldLocks()).filter((name) => name.startsWith(names.tab(device, '')));
    const transaction = database.transaction(['hosts', 'rows'], 'readwrite');
    const hosts = transaction.objectStore('hosts');
    const [last = 0, stored = 0, anyRow] = await Promise.all([
      hosts.get(CURRENT),
      hosts.get(COMMITS),
      transaction.objectStore('rows').getKey(everyKey()),
    ]);
    // The clock keeps terms rising when the database is deleted.
    const [term, commits] = [Math.max(last + 1, Date.now()), Math.max(stored, knownCommits)];
    // With no other tab, no earlier host can wake up.
    if (tabs.length <= 1) await hosts.clear();
    const puts = [hosts.put(last, last), hosts.put(term, CURRENT), hosts.put(commits, COMMITS)];
    await Promise.all([...puts, transaction.done]);
    // A browser takes damage in its log for the log's end. It has dropped the rest, so this is said only once.
    if (job === 'host' && anyRow !== undefined && stored < knownCommits)
      throw new Error(
        'the store is damaged: its latest writes are missing; open it again to go on without them',
      );
    return new IndexedDb(database, term, commits);
  }

  /** Leaves any host as it is. */
  static async read({ store }: Start): Promise<IndexedDb> {
    return new IndexedDb(await open(store), 0, 0);
  }

  /** Deletes unfinished downloads and `cached` rows. A browser that is out of room allows nothing but deletions. */
  static async makeRoom({ store }: Start, cached: Uint8Array<ArrayBuffer>[]): Promise<void> {
    const database = await openDB<Schema>(store, VERSION);
    const keys = (await database.getAllKeys('rows')).map((key) => new Uint8Array(key as ArrayBuffer));
    const { store: rows, done } = database.transaction('rows', 'readwrite');
    const doomed = [...new Rows(keys).unfinishedDownloads(), ...cached];
    await Promise.all([...doomed.map((key) => rows.delete(key)), done]);
  }

  private constructor(
    private readonly database: IDBPDatabase<Schema>,
    readonly term: Term,
    public commits: number,
  ) {}

  async readKeys(): Promise<Uint8Array[]> {
    const keys = await this.database.getAllKeys('rows');
    this.hasRows = keys.length > 0;
    return keys.map((key) => new Uint8Array(key as ArrayBuffer));
  }

  async readRows(ranges: KeyRange[]): Promise<Row[]> {
    const { store } = this.database.transaction('rows');
    const read = async (range: IDBKeyRange) => {
      const [keys, values] = await Promise.all([store.getAllKeys(range), store.getAll(range)]);
      return Promise.all(values.map((value, index) => rowOf(keys[index] as ArrayBuffer, value)));
    };
    const rows = await Promise.all(ranges.map(([first, last]) => read(IDBKeyRange.bound(first, last))));
    return rows.flat().filter((row) => row !== undefined);
  }

  readLateEdits(): Promise<LateEdit[]> {
    return this.database.getAll('late');
  }

  async commit(writes: Write[]): Promise<void> {
    const inFiles = new Set(this.takesBlobs ? writes.filter(belongsInFile) : []);
    let anyRow: IDBRequest;
    try {
      anyRow = await this.transact((rows) => {
        const anyRow = rows.getKey(everyKey());
        for (const write of writes) {
          const [key, value] = write;
          if (value) rows.put(inFiles.has(write) ? new Blob([value]) : value, key);
          else rows.delete(key);
        }
        rows.transaction.objectStore('hosts').put(this.commits + 1, COMMITS);
        return anyRow;
      });
    } catch (error) {
      if (inFiles.size === 0 || !(error instanceof DOMException) || isFull(error)) throw error;
      this.takesBlobs = false;
      return this.commit(writes);
    }
    this.commits++;
    // Emptying an object store, unlike deleting the database, raises no event.
    if (this.hasRows && anyRow.result === undefined) {
      await this.erase();
      throw storageCleared();
    }
    this.hasRows = true;
  }

  async dropLateEdits(): Promise<void> {
    await this.transact((_rows, late) => late.clear());
  }

  async erase(): Promise<void> {
    await this.transact((rows, late) => [rows.clear(), late.clear()]);
  }

  /**
   * Fails if this host is fenced out. Nothing in it waits for an answer, so a tab that freezes cannot leave a
   * transaction open and block the next host. That is why the fence is tested by adding it, not by reading it.
   */
  private async transact<T>(write: (rows: IDBObjectStore, late: IDBObjectStore) => T): Promise<T> {
    const stores = ['hosts', 'rows', 'late'];
    const transaction = unwrap(this.database).transaction(stores, 'readwrite', { durability: 'strict' });
    const isDone = new Promise<boolean>((resolve) => {
      transaction.oncomplete = () => resolve(true);
      transaction.onabort = () => resolve(false);
    });
    let result: T;
    try {
      transaction.objectStore('hosts').add(this.term, this.term);
      transaction.objectStore('hosts').delete(this.term);
      result = write(transaction.objectStore('rows'), transaction.objectStore('late'));
      transaction.commit();
    } catch (error) {
      transaction.abort();
      throw error;
    }
    if (await isDone) return result;
    if ((await this.database.get('hosts', CURRENT)) !== this.term) throw new Superseded();
    throw transaction.error ?? new Error('the database refused a write');
  }
}

export async function heldLocks(): Promise<string[]> {
  const { held = [] } = await navigator.locks.query();
  return held.map(({ name = '' }) => name);
}

export function isFull(error: unknown): boolean {
  return error instanceof DOMException && error.name === 'QuotaExceededError';
}

function open(store: string, onLost?: () => void): Promise<IDBPDatabase<Schema>> {
  return openDB<Schema>(store, VERSION, {
    upgrade(database, oldVersion) {
      if (oldVersion < 1) {
        database.createObjectStore('rows');
        database.createObjectStore('late', { autoIncrement: true });
      }
      database.createObjectStore('hosts');
    },
    blocked() {
      throw new Error(OTHER_RELEASE);
    },
    blocking: onLost,
    terminated: onLost,
  }).catch((error: unknown) => {
    if (!(error instanceof DOMException && error.name === 'VersionError')) throw error;
    throw new Error(`the database "${store}" is from a newer release; this one reads format ${VERSION}`);
  });
}

function everyKey(): IDBKeyRange {
  return IDBKeyRange.lowerBound(new Uint8Array());
}

/** Chromium frees the room of a `Blob` at once. Deleting any other value may free none, and at first takes more. */
function belongsInFile([key, value]: Write): boolean {
  return value !== undefined && value.length >= LEAST_FILE_BYTES && Rows.isChunk(key);
}

/** `undefined` if the browser has lost the value's file, which the core treats as it does any damage. */
async function rowOf(key: ArrayBuffer, value: Uint8Array | Blob): Promise<Row | undefined> {
  if (!(value instanceof Blob)) return [new Uint8Array(key), value];
  const bytes = await value.arrayBuffer().catch(() => undefined);
  return bytes && [new Uint8Array(key), new Uint8Array(bytes)];
}
