// The device's store in a browser.

import { unwrap } from 'idb';

import { storageCleared } from '../errors.js';
import {
  COMMITS,
  CURRENT,
  type Connection,
  ERASED,
  compact,
  connect,
  empty,
  ignoreIfFull,
  isFull,
  tabLocks,
} from '../indexed-db-schema.js';
import type { Start, Term } from '../protocol.js';
import { type KeyRange, type Row, Rows, type Write } from './core.js';
import { type Database, type LateEdit, Superseded } from './disk.js';

/** A smaller chunk would not fill the file that it took. */
const LEAST_FILE_BYTES = 4 << 10;

export class IndexedDb implements Database {
  private hasRows = false;
  /** Safari's private windows are reported not to store one. */
  private takesBlobs = true;
  /** Fences the earlier hosts out, if there has been no room for that yet. */
  private fence: (() => Promise<void>) | undefined;

  /** `onLost` is called if the database is closed from outside, as when the site's data is cleared. */
  static async claim({ store, device, knownCommits = 0 }: Start, onLost: () => void): Promise<IndexedDb> {
    const database = await connect(store, onLost);
    const look = async () => {
      const transaction = database.transaction(['hosts', 'rows'], 'readwrite');
      const hosts = transaction.objectStore('hosts');
      const [last = 0, stored = 0, anyRow] = await Promise.all([
        hosts.get(CURRENT),
        hosts.get(COMMITS),
        transaction.objectStore('rows').getKey(everyKey()),
      ]);
      return { hosts, done: transaction.done, last, stored, isEmpty: anyRow === undefined };
    };
    const [tabs, found] = [(await tabLocks(device)).length, await look()];
    // The clock keeps terms rising when the database is deleted.
    const [term, commits] = [Math.max(found.last + 1, Date.now()), Math.max(found.stored, knownCommits)];
    const claimed = new IndexedDb(database, term, commits);
    const fence = async ({ hosts, done, last }: typeof found, isAlone: boolean) => {
      // With no other tab, no earlier host can wake up.
      const clearing = isAlone && hosts.delete(IDBKeyRange.upperBound(Infinity));
      await Promise.all([
        clearing,
        hosts.put(last, last),
        hosts.put(term, CURRENT),
        hosts.put(commits, COMMITS),
        done,
      ]);
      claimed.fence = undefined;
    };
    claimed.fence = async () => {
      const now = await look();
      if (now.last !== found.last || now.stored !== found.stored) throw new Superseded();
      await fence(now, false);
    };
    await fence(found, tabs <= 1).catch(ignoreIfFull);
    // A browser takes damage in its log for the log's end. It has dropped the rest, so this is said only once.
    if (!found.isEmpty && found.stored < knownCommits)
      throw new Error(
        'the store is damaged: its latest writes are missing; open it again to go on without them',
      );
    return claimed;
  }

  /** Leaves any host as it is. */
  static async read({ store }: Start): Promise<IndexedDb> {
    return new IndexedDb(await connect(store), 0, 0);
  }

  private constructor(
    private readonly database: Connection,
    readonly term: Term,
    public commits: number,
  ) {}

  /**
   * Deletes unfinished downloads and `cached` rows, and says whether there were any. The device must then start again.
   * A browser that is out of room allows nothing but deletions.
   */
  async makeRoom(cached: Uint8Array<ArrayBuffer>[]): Promise<boolean> {
    const keys = (await this.database.getAllKeys('rows')).map((key) => new Uint8Array(key as ArrayBuffer));
    const doomed = [...new Rows(keys).unfinishedDownloads(), ...cached];
    const { store: rows, done } = this.database.transaction('rows', 'readwrite');
    await Promise.all([...doomed.map((key) => rows.delete(key)), done]);
    return doomed.length > 0;
  }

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

  async commit(writes: Write[], shreds = false): Promise<void> {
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
        if (shreds) rows.transaction.objectStore('hosts').put(this.commits + 1, ERASED);
        return anyRow;
      });
    } catch (error) {
      if (inFiles.size === 0 || !(error instanceof DOMException) || isFull(error)) throw error;
      this.takesBlobs = false;
      return this.commit(writes, shreds);
    }
    this.commits++;
    // Emptying an object store, unlike deleting the database, raises no event.
    if (this.hasRows && anyRow.result === undefined) {
      await empty(this.database);
      throw storageCleared();
    }
    this.hasRows = true;
  }

  async shred(): Promise<void> {
    const erased = await this.database.get('hosts', ERASED);
    if (erased === undefined) return;
    await compact(this.database.name);
    // If a later commit has asked meanwhile, that stays owed.
    const { store: hosts, done } = this.database.transaction('hosts', 'readwrite');
    await Promise.all([(await hosts.get(ERASED)) === erased && hosts.delete(ERASED), done]);
  }

  async dropLateEdits(): Promise<void> {
    await this.transact((_rows, late) => late.clear());
  }

  /**
   * Fails if this host is fenced out. Nothing in it waits for an answer, so a tab that freezes between two tasks
   * leaves no transaction open. That is why the fence is tested by adding it, not by reading it.
   */
  private async transact<T>(write: (rows: IDBObjectStore, late: IDBObjectStore) => T): Promise<T> {
    if (this.fence) await this.fence();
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
    if (await this.database.getKey('hosts', this.term)) throw new Superseded();
    throw transaction.error ?? new Error('the database refused a write');
  }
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
