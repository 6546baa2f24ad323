// A database that is being filled, to take the place of the one in use.

import { unwrap } from 'idb';

import { COPYING, type Connection, IN_USE, PROGRESS } from '../indexed-db-schema.js';
import type { KeyRange, Write } from './core.js';
import { EVERY_KEY, rangeOf } from './keys.js';

/** What a step aims at. Sizes are not known beforehand, so it goes by the step before. */
const STEP_BYTES = 4 << 20;
const MAX_STEP_ROWS = 64;

/** A state of the database in use. */
export interface Stamp {
  term: number;
  commits: number;
}

/** Stored with each write to a copy, so that a later host can go on with it. */
interface Progress extends Stamp {
  erased: number | undefined;
  rest: KeyRange;
}

export class Copy {
  /** The keys that are yet to be copied. */
  rest: KeyRange = EVERY_KEY;
  stepRows = MAX_STEP_ROWS / 2;
  isWhole = false;
  private failure: Error | undefined;

  /** `erased` is the last commit whose deletions the copy has never held. */
  constructor(
    readonly database: Connection,
    private readonly source: Stamp,
    private readonly erased: number | undefined,
  ) {}

  get hasFailed(): boolean {
    return !!this.failure;
  }

  /** Goes on where an earlier host has stopped, if the copy has missed none of its commits. */
  async resume(left: Stamp): Promise<boolean> {
    const progress = (await this.database.get('hosts', PROGRESS)) as Progress | undefined;
    if (progress?.term !== left.term || progress.commits !== left.commits || progress.erased !== this.erased)
      return false;
    this.rest = progress.rest;
    return true;
  }

  /** A failure spoils only the copy, so it is kept for the next step. */
  async write(apply: (rows: IDBObjectStore) => void): Promise<void> {
    if (this.failure) return;
    const [{ term, commits }, { erased, rest }] = [this.source, this];
    try {
      await change(this.database, ['rows', 'hosts'], (stores) => {
        apply(stores.objectStore('rows'));
        stores.objectStore('hosts').put({ term, commits, erased, rest } satisfies Progress, PROGRESS);
      });
    } catch (error) {
      this.failure ??= error as Error;
    }
  }

  /** The device needs the room. */
  giveUp(): void {
    this.failure ??= new DOMException('', 'QuotaExceededError');
  }

  endStep(rows: Write[]): void {
    if (this.failure) throw this.failure;
    const [last, bytes] = [rows.at(-1), rows.reduce((sum, [, value]) => sum + (value?.length ?? 0), 0)];
    if (last) this.rest = [rangeOf(last)[1], this.rest[1]];
    this.isWhole = rows.length < this.stepRows;
    const fitting = Math.ceil((this.stepRows * STEP_BYTES) / Math.max(bytes, STEP_BYTES / 2));
    this.stepRows = Math.min(fitting, MAX_STEP_ROWS);
  }

  /** Copies what lies beside the rows. Then one write to the spare database says which of the two is in use. */
  async takeOver(old: Connection, spare: string): Promise<void> {
    const [keys, values, late] = await Promise.all([
      old.getAllKeys('hosts'),
      old.getAll('hosts'),
      old.getAll('late'),
    ]);
    if (this.failure) throw this.failure;
    await change(this.database, ['hosts', 'late'], (stores) => {
      values.forEach((value, index) => stores.objectStore('hosts').put(value, keys[index]));
      for (const key of [COPYING, PROGRESS]) stores.objectStore('hosts').delete(key);
      for (const edit of late) stores.objectStore('late').add(edit);
      if (this.database.name === spare) stores.objectStore('hosts').put(1, IN_USE);
      else stores.objectStore('hosts').delete(IN_USE);
    });
    if (old.name === spare)
      await change(old, ['hosts'], (stores) => stores.objectStore('hosts').delete(IN_USE));
  }
}

async function change(
  database: Connection,
  names: ('rows' | 'hosts' | 'late')[],
  write: (stores: IDBTransaction) => unknown,
): Promise<void> {
  const transaction = database.transaction(names, 'readwrite', { durability: 'strict' });
  write(unwrap(transaction));
  transaction.commit();
  await transaction.done;
}
