// Batches the device's writes. Only the host writes, one transaction at a time.

import type { Term } from '../protocol.js';
import type { BoardId } from '../types.js';
import type { KeyRange, Row, Write } from './core.js';

/** A refused edit as release 0.4.0 and earlier kept it, beside the core's rows. */
export interface LateEdit {
  board: BoardId;
  update: Uint8Array;
}

/** A store that this worker has claimed. No earlier host can write to it any more. */
export interface Database {
  readonly term: Term;
  /** How many are durable, if the store needs the tabs to remember that. */
  readonly commits?: number;
  readKeys(): Promise<Uint8Array[]>;
  readRows(ranges: KeyRange[]): Promise<Row[]>;
  readLateEdits(): Promise<LateEdit[]>;
  /** Writes all or nothing, and resolves once that is durable. */
  commit(writes: Write[]): Promise<void>;
  dropLateEdits(): Promise<void>;
  /** Call it once the deletion of the key's row is durable. A browser offers no way to remove the old bytes. */
  shredRecoveryKey?(): Promise<void>;
}

/** A later host has claimed the store. */
export class Superseded extends Error {}

export class Disk {
  private writes: Write[] = [];
  private last: Promise<void> = Promise.resolve();
  private isNextPlanned = false;

  constructor(readonly database: Database) {}

  write(writes: Write[]): void {
    for (const write of writes) this.writes.push(write);
    if (writes.length > 0) this.plan();
  }

  /** Sees everything written so far. */
  async read(ranges: KeyRange[]): Promise<Row[]> {
    await this.last;
    return this.database.readRows(ranges);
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
    return this.database.commit(this.writes.splice(0));
  }
}
