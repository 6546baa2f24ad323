// The device's store in a browser.

import { deleteDB, unwrap } from 'idb';

import { TessellateError, isFull, storageCleared } from '../errors.js';
import {
  COMMITS,
  COPYING,
  CURRENT,
  type Connection,
  ERASED,
  beginAdding,
  compact,
  connect,
  empty,
  findDatabases,
  ignoreIfFull,
  tabLocks,
} from '../indexed-db-schema.js';
import { takeLock, takeLockOnceFree } from '../locks.js';
import { type Start, type Term, names } from '../protocol.js';
import { type KeyRange, Rows, type Write } from './core.js';
import { type Database, type LateEdit, Superseded, notShredded } from './disk.js';
import { collectGarbage } from './garbage.js';
import { Copy, type Stamp } from './indexed-db-copy.js';
import { bounds, readRows } from './indexed-db-reads.js';
import { rangeOf } from './keys.js';
import { Turns } from './turns.js';

/** A smaller chunk would not fill the file that it took. */
const LEAST_FILE_BYTES = 4 << 10;
/** A worker that was told to end has let go of its locks by then. */
const FROZEN_AFTER_MS = 5000;
/** A start that writes more before it shreds begins its copy anew. */
const MAX_MISSED_BYTES = 16 << 20;

export class IndexedDb implements Database {
  /** Of commits and the steps of a copy. */
  private readonly turns = new Turns();
  private readonly shreddings = new Turns();
  private copy: Copy | undefined;
  /** How the last host left the store, and the writes that its unfinished copy has missed since, until the first shredding. */
  private left: (Stamp & { missed: Write[][]; bytes: number }) | undefined;
  private hasRows = false;
  /** Safari's private windows are reported not to store one. */
  private takesBlobs = true;
  /** Fences the earlier hosts out, if there has been no room for that yet. */
  private fence: (() => Promise<void>) | undefined;

  /** `onLost` is called if the database is closed from outside, as when the site's data is cleared. */
  static async claim({ store, device, knownCommits = 0 }: Start, onLost: () => void): Promise<IndexedDb> {
    const [database, disconnect] = await connectToRows(store, onLost);
    const look = async () => {
      const transaction = beginAdding(() => database.transaction(['hosts', 'rows'], 'readwrite'));
      const hosts = transaction.objectStore('hosts');
      const [last = 0, stored = 0, copying, anyRow] = await Promise.all([
        hosts.get(CURRENT),
        hosts.get(COMMITS),
        hosts.get(COPYING),
        transaction.objectStore('rows').getKey(everyKey()),
      ]);
      return { hosts, done: transaction.done, last, stored, copying, isEmpty: anyRow === undefined };
    };
    const [tabs, found] = [(await tabLocks(device)).length, await look()];
    // The clock keeps terms rising when the database is deleted.
    const [term, commits] = [Math.max(found.last + 1, Date.now()), Math.max(found.stored, knownCommits)];
    const claimed = new IndexedDb(store, database, disconnect, term, commits, onLost);
    if (!found.isEmpty && found.copying)
      claimed.left = { term: found.copying, commits: found.stored, missed: [], bytes: 0 };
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
      throw new TessellateError(
        'store-failed',
        'the store is damaged: its latest writes are missing; open it again to go on without them',
      );
    return claimed;
  }

  /** Leaves any host as it is. */
  static async read({ store }: Start): Promise<IndexedDb> {
    return new IndexedDb(store, ...(await connectToRows(store)), 0, 0);
  }

  private constructor(
    private readonly store: string,
    private database: Connection,
    private disconnect: () => void,
    readonly term: Term,
    public commits: number,
    private readonly onLost?: () => void,
  ) {}

  /**
   * Deletes unfinished downloads and `cached` rows, and says whether there were any. The device must then start again.
   * A browser that is out of room allows nothing but deletions.
   */
  async makeRoom(cached: Uint8Array<ArrayBuffer>[]): Promise<boolean> {
    const keys = await this.readKeys(Rows.downloadRange());
    const doomed = [...Rows.ofKeys(keys).unfinishedDownloads(), ...cached];
    await this.turns.take(async () => {
      this.left = undefined;
      this.copy?.giveUp();
      const transaction = this.database.transaction(['rows', 'hosts'], 'readwrite');
      await Promise.all([
        ...doomed.map((key) => transaction.objectStore('rows').delete(key)),
        transaction.objectStore('hosts').delete(COPYING),
        transaction.done,
      ]);
    });
    return doomed.length > 0;
  }

  async readKeys(range: KeyRange, limit?: number): Promise<Uint8Array[]> {
    const keys = await this.database.getAllKeys('rows', bounds(range), limit);
    this.hasRows ||= keys.length > 0;
    return keys.map((key) => new Uint8Array(key as ArrayBuffer));
  }

  readRows(ranges: KeyRange[]): Promise<Write[]> {
    return readRows(this.database, ranges);
  }

  readLateEdits(): Promise<LateEdit[]> {
    return this.database.getAll('late');
  }

  commit(writes: Write[], shreds = false): Promise<void> {
    return this.turns.take(async () => {
      await this.commitNow(writes, shreds);
      this.noteMissed(writes);
      await this.copy?.write((rows) => this.apply(writes, rows));
    });
  }

  /** A browser rids its files only of a database that is deleted. So the rows go to a spare one, and back. */
  shred(): Promise<void> {
    return this.shreddings.take(async () => {
      const [erased, spare] = [await this.database.get('hosts', ERASED), names.spare(this.store)];
      // A copy may have outlived its device, if the app has deleted the database.
      if (erased === undefined && (await findDatabases(this.store)).other === undefined) {
        this.left = undefined;
        return;
      }
      let release: (() => void) | undefined;
      try {
        release = await takeLock(names.shredding(this.store), {
          signal: AbortSignal.timeout(FROZEN_AFTER_MS),
        });
        if (this.database.name !== spare) await this.moveTo(spare, erased);
        await this.moveTo(this.store, erased);
      } catch (error) {
        // This is enough for a small store.
        await compact(this.store);
        if (isFull(error)) throw notShredded('the browser has too little room');
        throw (error as Error).name === 'TimeoutError' ? notShredded('another tab is frozen') : error;
      } finally {
        this.left = undefined;
        release?.();
        await collectGarbage().catch(() => undefined);
      }
      // If a later commit has asked meanwhile, that stays owed.
      await this.turns.take(async () => {
        if ((await this.database.get('hosts', ERASED)) === erased)
          await this.transact((rows) => rows.transaction.objectStore('hosts').delete(ERASED));
      });
    });
  }

  async dropLateEdits(): Promise<void> {
    await this.turns.take(() => this.transact((_rows, late) => late.clear()));
  }

  private async commitNow(writes: Write[], shreds: boolean): Promise<void> {
    let anyRow: IDBRequest;
    try {
      anyRow = await this.transact((rows) => {
        const anyRow = rows.getKey(everyKey());
        this.apply(writes, rows);
        rows.transaction.objectStore('hosts').put(this.commits + 1, COMMITS);
        if (shreds) rows.transaction.objectStore('hosts').put(this.commits + 1, ERASED);
        return anyRow;
      });
    } catch (error) {
      const hadBlobs = this.takesBlobs && writes.some(belongsInFile);
      if (!hadBlobs || !(error instanceof DOMException) || isFull(error)) throw error;
      this.takesBlobs = false;
      return this.commitNow(writes, shreds);
    }
    this.commits++;
    // Emptying an object store, unlike deleting the database, raises no event.
    if (this.hasRows && anyRow.result === undefined) {
      await empty(this.database);
      throw storageCleared();
    }
    this.hasRows = true;
  }

  private apply(writes: Write[], rows: IDBObjectStore): void {
    for (const write of writes) {
      const [key, value, isPrefix] = write;
      if (value) rows.put(this.takesBlobs && belongsInFile(write) ? new Blob([value]) : value, key);
      else rows.delete(isPrefix ? bounds(rangeOf(write)) : key);
    }
  }

  private noteMissed(writes: Write[]): void {
    if (!this.left) return;
    this.left.missed.push(writes);
    for (const [key, value] of writes) this.left.bytes += key.length + (value?.length ?? 0);
    if (this.left.bytes > MAX_MISSED_BYTES) this.left = undefined;
  }

  /** Takes up the last host's copy if it can, since every visit may be too short for a whole one. */
  private async beginCopy(name: string, erased: number | undefined): Promise<Copy> {
    const open = async () => new Copy(await connect(name, this.onLost), this, erased);
    const earlier = this.left && (await open().catch(() => undefined));
    const isResumed = await this.turns.take(async () => {
      const { left } = this;
      this.left = undefined;
      if (!left || !earlier || !(await earlier.resume(left).catch(() => false))) return false;
      await (this.copy = earlier).write((rows) => this.apply(left.missed.flat(), rows));
      return true;
    });
    if (earlier && isResumed) return earlier;
    earlier?.database.close();
    await deleteDB(name);
    const copy = await open();
    return this.turns.take(() => Promise.resolve((this.copy = copy)));
  }

  /** Copies the rows to a new database, and deletes the old one. Commits go to both between the steps. */
  private async moveTo(name: string, erased: number | undefined): Promise<void> {
    const [old, copy] = [this.database, await this.beginCopy(name, erased)];
    try {
      await this.turns.take(async () => {
        if (!copy.hasFailed)
          await this.transact((rows) => rows.transaction.objectStore('hosts').put(this.term, COPYING));
      });
      while (!copy.isWhole)
        await this.turns.take(async () => {
          const step = await readRows(this.database, [copy.rest], copy.stepRows);
          await copy.write((rows) => this.apply(step, rows));
          copy.endStep(step);
        });
      await this.changeTo(copy);
    } finally {
      this.copy = undefined;
      const unused = this.database === old ? copy.database : old;
      unused.close();
      await compact(this.store, () => deleteDB(unused.name));
    }
  }

  /** Nobody else is connected meanwhile, so nobody can claim the old database or hold up its deletion. */
  private async changeTo(copy: Copy): Promise<void> {
    const lock = names.connected(this.store);
    let release: (() => void) | undefined;
    this.disconnect();
    try {
      release = await takeLockOnceFree(lock, FROZEN_AFTER_MS);
      await this.turns.take(async () => {
        await this.commitNow([], false);
        await copy.takeOver(this.database, names.spare(this.store));
        [this.database, this.copy] = [copy.database, undefined];
      });
    } finally {
      release?.();
      this.disconnect = await takeLock(lock, { mode: 'shared' });
    }
  }

  /**
   * Fails if this host is fenced out. Nothing in it waits for an answer, so a tab that freezes between two tasks
   * leaves no transaction open. That is why the fence is tested by adding it, not by reading it.
   */
  private async transact<T>(write: (rows: IDBObjectStore, late: IDBObjectStore) => T): Promise<T> {
    if (this.fence) await this.fence();
    const stores = ['hosts', 'rows', 'late'];
    const transaction = beginAdding(() =>
      unwrap(this.database).transaction(stores, 'readwrite', { durability: 'strict' }),
    );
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

/** With the call that gives up this worker's share of the lock. */
async function connectToRows(store: string, onLost?: () => void): Promise<[Connection, () => void]> {
  const release = await takeLock(names.connected(store), { mode: 'shared' });
  return [await connect((await findDatabases(store)).inUse, onLost), release];
}

function everyKey(): IDBKeyRange {
  return IDBKeyRange.lowerBound(new Uint8Array());
}

/** Chromium frees the room of a `Blob` at once. Deleting any other value may free none, and at first takes more. */
function belongsInFile([key, value]: Write): boolean {
  return value !== undefined && value.length >= LEAST_FILE_BYTES && Rows.isChunk(key);
}
