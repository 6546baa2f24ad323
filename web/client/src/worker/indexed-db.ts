// The device's store in a browser.

import { type DBSchema, type IDBPDatabase, openDB, unwrap } from 'idb';

import { storageCleared } from '../errors.js';
import { OTHER_RELEASE, type Start, type Term, names } from '../protocol.js';
import { type KeyRange, type Row, Rows, type Write } from './core.js';
import { type Database, type LateEdit, Superseded } from './disk.js';

const VERSION = 2;
const CURRENT = 'current';
/** A full chunk of a blob, and the size from which Chromium keeps a value in a file of its own. */
const [CHUNK_BYTES, FILE_BYTES] = [48 << 10, 64 << 10];

interface Schema extends DBSchema {
  rows: { key: BufferSource; value: Uint8Array };
  late: { key: number; value: LateEdit };
  /** The current host's term, and a row for each earlier term, which fences that host out. */
  hosts: { key: Term | typeof CURRENT; value: Term };
}

export class IndexedDb implements Database {
  private hasRows = false;

  /** `onLost` is called if the database is closed from outside, as when the site's data is cleared. */
  static async claim({ store, device }: Start, onLost: () => void): Promise<IndexedDb> {
    const database = await openDB<Schema>(store, VERSION, {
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

    const { held = [] } = await navigator.locks.query();
    const tabs = held.filter(({ name }) => name?.startsWith(names.tab(device, '')));
    const { store: hosts, done } = database.transaction('hosts', 'readwrite');
    const last = (await hosts.get(CURRENT)) ?? 0;
    // The clock keeps terms rising when the database is deleted.
    const term = Math.max(last + 1, Date.now());
    // With no other tab, no earlier host can wake up.
    if (tabs.length <= 1) await hosts.clear();
    await Promise.all([hosts.put(last, last), hosts.put(term, CURRENT), done]);
    return new IndexedDb(database, term);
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
      return values.map((value, index): Row => [new Uint8Array(keys[index] as ArrayBuffer), value]);
    };
    return (await Promise.all(ranges.map(([first, last]) => read(IDBKeyRange.bound(first, last))))).flat();
  }

  readLateEdits(): Promise<LateEdit[]> {
    return this.database.getAll('late');
  }

  async commit(writes: Write[]): Promise<void> {
    const anyRow = await this.transact((rows) => {
      const anyRow = rows.getKey(IDBKeyRange.lowerBound(new Uint8Array()));
      for (const [key, value] of writes) {
        if (value) rows.put(inFileIfChunk(value), key);
        else rows.delete(key);
      }
      return anyRow;
    });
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

/**
 * Deleting a smaller value frees no room in Chromium, and at first takes more. A view is stored with its whole buffer.
 * A `Blob` would need no padding, but Safari's private windows are reported not to store one.
 */
function inFileIfChunk(value: Uint8Array): Uint8Array {
  if (value.length < CHUNK_BYTES || value.length >= FILE_BYTES) return value;
  // Zeros would be compressed away.
  const padded = crypto.getRandomValues(new Uint8Array(FILE_BYTES)).subarray(0, value.length);
  padded.set(value);
  return padded;
}
