// Batches the device's writes. Only the host writes, one transaction at a time.

import { isFull } from '../indexed-db-schema.js';
import type { Term } from '../protocol.js';
import type { BoardId } from '../types.js';
import { type KeyRange, type Row, Rows, type Write } from './core.js';

const RETRY_AFTER_MS = 1000;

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
  /** Writes all or nothing, and resolves once that is durable. With `shreds`, the store remembers that it owes that. */
  commit(writes: Write[], shreds?: boolean): Promise<void>;
  /** If it is owed, rids the store's files of all that has been deleted or replaced, as far as that can be done. */
  shred(): Promise<void>;
  dropLateEdits(): Promise<void>;
  /** Deletes what can be had again, such as these rows, and says whether there was any. */
  makeRoom?(cached: Uint8Array<ArrayBuffer>[]): Promise<boolean>;
}

/** A later host has claimed the store. */
export class Superseded extends Error {}

export interface Owner {
  /** The rows of the attachments that relays can supply again. */
  cachedAttachments(): Uint8Array<ArrayBuffer>[];
  handleFull(): void;
}

export class Disk {
  /** Set while writes wait for room. The device goes on meanwhile, since only sending its work can free any. */
  lackOfRoom: Error | undefined;
  private writes: Write[] = [];
  private last: Promise<void> = Promise.resolve();
  private shreds = false;
  private isNextPlanned = false;
  private readonly onFull = new Set<() => void>();

  constructor(
    readonly database: Database,
    private readonly owner: Owner,
  ) {}

  write(writes: Write[], shreds: boolean): void {
    for (const write of writes) this.writes.push(write);
    this.shreds ||= shreds;
    if (writes.length > 0 || shreds) this.plan();
  }

  /** Sees every chunk that has been written so far. */
  async read(ranges: KeyRange[]): Promise<Row[]> {
    await this.syncedOrFull();
    if (this.lackOfRoom && this.writes.some(storesChunk)) await this.last;
    return this.database.readRows(ranges);
  }

  /** Resolves once everything written so far is durable. After one failure nothing more is written. */
  synced(): Promise<void> {
    return this.last;
  }

  /** The same, but it does not wait for room. Resolves to the error that says so if there is none. */
  syncedOrFull(): Promise<Error | undefined> {
    return new Promise((resolve, reject) => {
      const giveUp = () => resolve(this.lackOfRoom);
      if (this.lackOfRoom) return giveUp();
      this.onFull.add(giveUp);
      void this.last.then(() => resolve(undefined), reject).then(() => this.onFull.delete(giveUp));
    });
  }

  private plan(): void {
    if (this.isNextPlanned) return;
    this.isNextPlanned = true;
    this.last = this.last.then(() => this.commit());
  }

  private async commit(): Promise<void> {
    this.isNextPlanned = false;
    for (;;) {
      const [writes, { shreds }] = [this.writes.splice(0), this];
      this.shreds = false;
      try {
        await this.database.commit(writes, shreds);
        this.lackOfRoom = undefined;
        return;
      } catch (error) {
        if (!isFull(error)) throw error;
        this.shreds ||= shreds;
        this.writes = latestOf([...writes, ...this.writes]);
        const hasMadeRoom = await this.database.makeRoom?.(this.owner.cachedAttachments());
        // Starting again also drops a download or an attachment that does not fit, which would hold up every edit.
        if (hasMadeRoom || this.writes.some(storesChunk)) throw error;
        this.noteFull(error);
        await new Promise((resolve) => setTimeout(resolve, RETRY_AFTER_MS));
      }
    }
  }

  private noteFull(error: Error): void {
    if (this.lackOfRoom) return;
    this.lackOfRoom = error;
    for (const listener of this.onFull) listener();
    this.owner.handleFull();
  }
}

function storesChunk([key, value]: Write): boolean {
  return value !== undefined && Rows.isChunk(key);
}

function latestOf(writes: Write[]): Write[] {
  return [...new Map(writes.map((write) => [write[0].join(), write])).values()];
}
