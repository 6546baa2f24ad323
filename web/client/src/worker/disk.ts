// The device's rows in IndexedDB. Only the host writes, one transaction at a time.

import { type DBSchema, type IDBPDatabase, openDB } from 'idb';

import type { BoardId } from '../types.js';
import type { Write } from './core.js';

const VERSION = 1;

interface LateEdit {
  board: BoardId;
  update: Uint8Array;
}

interface Schema extends DBSchema {
  rows: { key: BufferSource; value: Uint8Array };
  /** Edits that came from a tab after the right to write was gone. They are kept only for export. */
  late: { key: number; value: LateEdit };
}

export class Disk {
  private writes: Write[] = [];
  private unwrittenLate: LateEdit[] = [];
  private last: Promise<void> = Promise.resolve();
  private isNextPlanned = false;

  static async open(name: string): Promise<Disk> {
    const database = await openDB<Schema>(name, VERSION, {
      upgrade(database) {
        database.createObjectStore('rows');
        database.createObjectStore('late', { autoIncrement: true });
      },
    }).catch((error: unknown) => {
      if (!(error instanceof DOMException && error.name === 'VersionError')) throw error;
      throw new Error(`the database "${name}" is from a newer release; this one reads format ${VERSION}`);
    });
    return new Disk(database, await database.getAll('late'));
  }

  private constructor(
    private readonly database: IDBPDatabase<Schema>,
    private readonly late: LateEdit[],
  ) {}

  async readRows(): Promise<[Uint8Array, Uint8Array][]> {
    const { store } = this.database.transaction('rows');
    const [keys, values] = await Promise.all([store.getAllKeys(), store.getAll()]);
    return values.map((value, index) => [new Uint8Array(keys[index] as ArrayBuffer), value]);
  }

  write(writes: Write[]): void {
    for (const write of writes) this.writes.push(write);
    if (writes.length > 0) this.plan();
  }

  lateEdits(board: BoardId): Uint8Array[] {
    return this.late.filter((edit) => edit.board === board).map(({ update }) => update);
  }

  keepLateEdit(board: BoardId, update: Uint8Array): void {
    this.late.push({ board, update });
    this.unwrittenLate.push({ board, update });
    this.plan();
  }

  /** Resolves once everything written so far is durable. After one failure nothing more is written. */
  synced(): Promise<void> {
    return this.last;
  }

  private plan(): void {
    if (this.isNextPlanned) return;
    this.isNextPlanned = true;
    this.last = this.last.then(() => this.commit());
  }

  private commit(): Promise<void> {
    this.isNextPlanned = false;
    const transaction = this.database.transaction(['rows', 'late'], 'readwrite', { durability: 'strict' });
    const [rows, late] = [transaction.objectStore('rows'), transaction.objectStore('late')];
    try {
      for (const [key, value] of this.writes.splice(0))
        void (value ? rows.put(value, key) : rows.delete(key));
      for (const edit of this.unwrittenLate.splice(0)) void late.add(edit);
    } catch (error) {
      transaction.abort();
      throw error;
    }
    return transaction.done;
  }
}
