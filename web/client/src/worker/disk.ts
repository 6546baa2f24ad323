// Batches the device's writes. Only the host writes, one transaction at a time.

import { TessellateError, isFull, messageOf } from '../errors.js';
import type { Term } from '../protocol.js';
import type { BoardId } from '../types.js';
import { type KeyRange, Rows, type Write } from './core.js';
import { overlap, rangeOf } from './keys.js';

const RETRY_AFTER_MS = 1000;

/** A refused edit as release 0.4.0 and earlier kept it, beside the core's rows. */
export interface LateEdit {
  board: BoardId;
  update: Uint8Array;
}

export interface Readable {
  readKeys(range: KeyRange, limit?: number): Promise<Uint8Array[]>;
  /** Each row as the write that would make it. */
  readRows(ranges: KeyRange[]): Promise<Write[]>;
  readLateEdits(): Promise<LateEdit[]>;
}

/** A store that this worker has claimed. No earlier host can write to it any more. */
export interface Database extends Readable {
  readonly term: Term;
  /** How many are durable, if the store needs the tabs to remember that. */
  readonly commits?: number;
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

export function notShredded(reason: string): Error {
  return new Error(`it is erased, but may stay in the store's files until a later start: ${reason}`);
}

export function waitsForRoom(lackOfRoom: Error): TessellateError {
  return new TessellateError('store-failed', `the device's writes wait for room: ${messageOf(lackOfRoom)}`);
}

export interface Owner {
  /** The rows of the attachments that relays can supply again. */
  cachedAttachments(): Uint8Array<ArrayBuffer>[];
  hasUnstoredCalls(): boolean;
  handleFull(): void;
}

export class Disk {
  /** Set while writes wait for room. The device goes on meanwhile, since only sending its work can free any. */
  lackOfRoom: Error | undefined;
  private writes: Write[] = [];
  private committing: Write[] = [];
  /** For each read that is under way, the writes that it may miss. */
  private readonly reads = new Set<Write[]>();
  private last: Promise<void> = Promise.resolve();
  private shreds = false;
  private isNextPlanned = false;
  private readonly onFull = new Set<() => void>();

  constructor(
    readonly database: Database,
    private readonly owner: Owner,
  ) {}

  write(writes: Write[], shreds: boolean): void {
    for (const list of [this.writes, ...this.reads]) for (const write of writes) list.push(write);
    this.shreds ||= shreds;
    if (writes.length > 0 || shreds) this.plan();
  }

  /** The stored rows, and then all later writes to them. So it need not wait for a commit, or for room. */
  async read(ranges: KeyRange[]): Promise<Write[]> {
    const later = [...this.committing, ...this.writes];
    this.reads.add(later);
    const rows = await this.database.readRows(ranges);
    this.reads.delete(later);
    const isWithin = (changed: KeyRange) => ranges.some((range) => overlap(range, changed));
    return [...rows, ...later.filter((write) => isWithin(rangeOf(write)))];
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
    // After a failure nothing waits for room any more, and no call may be answered as if it did.
    this.last = this.last.then(() => this.commit().finally(() => (this.lackOfRoom = undefined)));
  }

  private async commit(): Promise<void> {
    this.isNextPlanned = false;
    for (;;) {
      const [writes, { shreds }] = [this.writes.splice(0), this];
      this.shreds = false;
      this.committing = writes;
      try {
        await this.database.commit(writes, shreds);
        this.committing = [];
        // No call waits for the end of a purged board. It stays owed if this fails.
        if (shreds) this.database.shred().catch(() => undefined);
        return;
      } catch (error) {
        if (!isFull(error)) throw error;
        this.shreds ||= shreds;
        this.writes = latestOf([...writes, ...this.writes]);
        const hasMadeRoom = await this.database.makeRoom?.(this.owner.cachedAttachments());
        // Starting again also drops a download or an attachment that does not fit, which would hold up every edit.
        if (hasMadeRoom || this.writes.some(storesChunk)) throw error;
        // And it takes back the calls that have begun, of which nothing has been sent yet.
        if (!this.lackOfRoom && this.owner.hasUnstoredCalls()) throw error;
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
  const latest = new Set(new Map(writes.map((write) => [[write[0], write[2]].join(), write])).values());
  return writes.filter((write) => latest.has(write));
}
