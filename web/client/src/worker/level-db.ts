// The device's store in Node.js.

import { randomBytes } from 'node:crypto';
import { constants, existsSync, writeSync } from 'node:fs';
import {
  type FileHandle,
  mkdir,
  open as openFile,
  readFile,
  readdir,
  rename,
  rm,
  stat,
  statfs,
  writeFile,
} from 'node:fs/promises';
import { join } from 'node:path';

import { type BatchOperation, ClassicLevel } from 'classic-level';

import { TessellateError, messageOf, storageCleared } from '../errors.js';
import type { KeyRange, Write } from './core.js';
import { type Database, type LateEdit, notShredded } from './disk.js';
import { overlap, rangeOf } from './keys.js';
import { laterManifests, strayLogs, unfinishedTables } from './level-db-files.js';
import { Turns } from './turns.js';

type Level = ClassicLevel<Uint8Array, Uint8Array>;
type Operation = BatchOperation<Level, Uint8Array, Uint8Array>;

/** The first byte of a key. */
const [ROW, LATE, COMMIT, SHREDDED] = [0, 1, 2, 3];
const NUMBER_BYTES = 6;
/** It is there unless shredding is owed. Release 0.5.0 kept one without the second byte, and shredded less. */
const IS_CLEAN = keyOf(SHREDDED, Uint8Array.of(1));
/** No entry has either key, and all lie between them. */
const ENDS = [keyOf(ROW), keyOf(0xff)] as const;
/** A file in the store's folder with the number of a commit that was synced. */
const LAST_COMMIT = 'last-commit';
/** A write that a power cut took from the end of a log would leave a gap before the next, as a restore does. */
const SYNCED = { sync: true };
/** For what the device writes during a compaction. */
const SPARE_BYTES = 8 << 20;
/** The least that LevelDB allows. It maps each open table into memory. */
const OPEN_FILES = 74;
/** Room that is kept for opening the gate on a full disk. */
const BALLAST_BYTES = 64 << 10;

export class LevelDb implements Database {
  /** Terms are only compared within one process. */
  readonly term = Number(process.hrtime.bigint() / 1000n);
  /** LevelDB keeps whatever a read that is under way could see, so shredding must be able to wait for those. */
  private readonly reads = new Turns();
  private readonly shreddings = new Turns();

  /** Fails if the store is damaged, unless it is only to be read. */
  static async claim(folder: string, isForReading = false): Promise<LevelDb> {
    const gate = await openGate(folder);
    let [level, file]: [Level?, FileHandle?] = [];
    try {
      level = await openStore(folder);
      file = await openFile(join(level.location, LAST_COMMIT), constants.O_RDWR | constants.O_CREAT, 0o600);
      await flushDrive(file);
      if (isForReading) return new LevelDb(gate, level, file, 0);
      const count = await countCommits(level, file);
      // A new store has nothing to shred.
      if ((await level.keys({ limit: 1 }).all()).length === 0) await level.put(IS_CLEAN, number(0), SYNCED);
      return new LevelDb(gate, level, file, count);
    } catch (error) {
      await Promise.all([level?.close(), file?.close()]);
      await gate.close();
      throw error;
    }
  }

  /** Works on a damaged store too. */
  static async erase(folder: string): Promise<void> {
    const gate = await openGate(folder);
    try {
      // Opening it is the only way to try its lock.
      await openStore(folder).then(
        (level) => level.close(),
        (error: unknown) => (isInUse(error) ? Promise.reject(error) : undefined),
      );
      // The move is all or nothing, and the next start finishes the rest.
      await rename(join(folder, 'store'), join(folder, 'erased'));
      await rm(join(folder, 'erased'), { recursive: true });
      const directory = await openFile(folder);
      // Windows cannot sync a folder.
      await directory.sync().catch(() => undefined);
      await directory.close();
    } finally {
      await gate.close();
    }
  }

  private constructor(
    private readonly gate: Level,
    private readonly level: Level,
    private readonly lastCommit: FileHandle,
    private count: number,
  ) {}

  async readKeys(range: KeyRange, limit = Infinity): Promise<Uint8Array[]> {
    const keys = await this.reads.take(() => this.level.keys({ ...rowsIn(range), limit }).all());
    return keys.map((key) => key.subarray(1));
  }

  async readRows(ranges: KeyRange[]): Promise<Write[]> {
    const rows = await Promise.all(ranges.map((range) => this.read(rowsIn(range))));
    return rows.flat().map(([key, value]) => [key.subarray(1), value, false] as Write);
  }

  async readLateEdits(): Promise<LateEdit[]> {
    const boardOf = (key: Uint8Array) => Buffer.from(key).toString('utf8', 1 + 2 * NUMBER_BYTES);
    return (await this.read(range(LATE))).map(([key, update]) => ({ board: boardOf(key), update }));
  }

  async commit(writes: Write[], shreds = false): Promise<void> {
    const operations: Operation[] = [];
    for (const [index, write] of writes.entries()) {
      const [row, value, isPrefix] = write;
      const rows = isPrefix ? await this.keysAfter(writes.slice(0, index), rangeOf(write)) : [row];
      for (const key of rows.map((row) => keyOf(ROW, row)))
        operations.push(value ? { type: 'put', key, value } : { type: 'del', key });
    }
    // Otherwise a shredding that is under way could mark these deletions as done.
    if (shreds) await this.shreddings.take(() => this.write([...operations, { type: 'del', key: IS_CLEAN }]));
    else await this.write(operations);
  }

  async dropLateEdits(): Promise<void> {
    await this.write(await this.deletions(range(LATE)));
  }

  /** A deletion is only appended. Its value goes once a compaction has brought the two together. */
  shred(): Promise<void> {
    return this.shreddings.take(async () => {
      if (await this.reads.take(() => this.level.has(IS_CLEAN))) return;
      // A compaction that runs out of room leaves the disk full, and LevelDB then neither writes nor opens.
      if (!(await hasRoomForCopy(this.level.location))) throw notShredded('the disk has too little room');
      // The first round may only move the log into a table. In the second, the new deletions pull that table in.
      for (let round = 0; round < 2; round++) {
        await this.level.batch(
          ENDS.map((key) => ({ type: 'del', key })),
          SYNCED,
        );
        await this.level.compactRange(...ENDS);
      }
      // Reads that began meanwhile have held on to old tables. Even a compaction of nothing deletes those.
      await this.reads.take(() => this.level.compactRange(ENDS[1], ENDS[1]));
      await this.level.put(IS_CLEAN, number(0), SYNCED);
      await flushDrive(this.lastCommit);
    });
  }

  async close(): Promise<void> {
    await this.shreddings.take(() => this.reads.take(() => this.level.close()));
    // Every commit has been flushed already, so a failure here must not keep the folder locked.
    await flushDrive(this.lastCommit).catch(() => undefined);
    await this.lastCommit.close();
    await this.gate.close();
  }

  /** Every key that the range may hold once the writes are made. */
  private async keysAfter(writes: Write[], range: KeyRange): Promise<Uint8Array[]> {
    const fresh = writes.filter((write) => write[1] && overlap(range, rangeOf(write)));
    return [...(await this.readKeys(range)), ...fresh.map(([key]) => key)];
  }

  private read(range: { gte: Uint8Array }): Promise<[Uint8Array, Uint8Array][]> {
    return this.reads.take(() => this.level.iterator({ ...range, highWaterMarkBytes: 4 << 20 }).all());
  }

  private async deletions(range: { gte?: Uint8Array }): Promise<Operation[]> {
    return (await this.level.keys(range).all()).map((key) => ({ type: 'del', key }));
  }

  private async write(operations: Operation[]): Promise<void> {
    const [last, next] = [number(this.count), number(++this.count)];
    operations.push(
      { type: 'del', key: keyOf(COMMIT, last) },
      { type: 'put', key: keyOf(COMMIT, next), value: next },
    );
    await this.level.batch(operations, SYNCED).catch(async (error: unknown) => {
      if (!lacksRoom(error)) throw error;
      await this.reopen();
      await this.level.batch(operations, SYNCED);
    });
    await flushDrive(this.lastCommit);
    // It needs no sync of its own: an older number only notices less.
    writeSync(this.lastCommit.fd, next, 0, NUMBER_BYTES, 0);
    // Writes to a deleted file succeed.
    if (!existsSync(this.level.location)) throw storageCleared();
  }

  /** A compaction that runs out of room keeps what it has taken, and LevelDB refuses every write after it. */
  private reopen(): Promise<void> {
    return this.reads.take(async () => {
      if (this.level.status !== 'open') return;
      await this.level.close();
      await openMakingRoom(this.level);
    });
  }
}

/**
 * LevelDB's lock keeps other processes out, but a process loses it when another of its own threads tries for it.
 * So threads first compete for an empty database, and only the winner touches the real one.
 */
async function openGate(folder: string): Promise<Level> {
  const gate = await open(folder, 'gate').catch(async (error: unknown) => {
    if (isInUse(error)) throw error;
    await rm(ballastIn(folder), { force: true });
    await ClassicLevel.destroy(join(folder, 'gate'));
    return open(folder, 'gate');
  });
  await rm(join(folder, 'erased'), { recursive: true, force: true });
  return gate;
}

/**
 * On macOS, LevelDB's sync stops at the drive's cache. Node.js flushes all of that, whichever file it is given.
 * Call it after each commit, and whenever LevelDB has replaced files.
 */
async function flushDrive(file: FileHandle): Promise<void> {
  if (process.platform === 'darwin') await file.sync();
}

function ballastIn(folder: string): string {
  return join(folder, 'gate', 'ballast');
}

/** LevelDB passes on only the system's words. */
function lacksRoom(error: unknown): boolean {
  const { cause = error } = error as Error;
  return /no space left|quota exceeded|not enough space/i.test(messageOf(cause));
}

async function remove(folder: string, files: string[]): Promise<void> {
  for (const file of files) await rm(join(folder, file), { force: true });
}

/** Only a start that has got the lock fails for lack of room, so nobody else is writing those tables. */
async function openMakingRoom(level: Level): Promise<void> {
  await level.open().catch(async (error: unknown) => {
    if (!lacksRoom(error)) throw error;
    await remove(level.location, await unfinishedTables(level.location).catch(() => []));
    await level.open();
  });
}

function isInUse(error: unknown): error is TessellateError {
  return error instanceof TessellateError && error.code === 'in-use';
}

async function hasRoomForCopy(folder: string): Promise<boolean> {
  // LevelDB may have deleted a file meanwhile.
  const sizeOf = async (file: string) => (await stat(join(folder, file)).catch(() => undefined))?.size ?? 0;
  const sizes = await Promise.all((await readdir(folder)).map(sizeOf));
  const { bavail, bsize } = await statfs(folder);
  return bavail * bsize >= sizes.reduce((sum, size) => sum + size, SPARE_BYTES);
}

async function openStore(folder: string): Promise<Level> {
  const location = join(folder, 'store');
  const files = existsSync(location) ? await readdir(location) : [];
  // LevelDB would start a new database, and delete the tables.
  if (!files.includes('CURRENT') && files.some((file) => /\.(ldb|log)$/.test(file)))
    throw new TessellateError('store-failed', `${location} is damaged: its file CURRENT is missing`);
  const noted = await readFile(join(location, LAST_COMMIT)).catch(() => undefined);
  // If the files cannot be read, LevelDB says why.
  await remove(location, await strayLogs(location, (log) => beginsAfter(log, noted)).catch(() => []));
  const level = await open(folder, 'store');
  await remove(location, await laterManifests(location).catch(() => []));
  if ((await stat(ballastIn(folder)).catch(() => undefined))?.size !== BALLAST_BYTES)
    await writeFile(ballastIn(folder), randomBytes(BALLAST_BYTES)).catch(() => undefined);
  return level;
}

/** Whether not even the commit before a log's first was noted. Each is, unless the note has come from a backup. */
function beginsAfter(batches: Buffer[], noted: Buffer | undefined): boolean {
  // A commit ends with a put of its number, under a key that ends with the same.
  const ending = (value: Uint8Array) =>
    Buffer.concat([
      Uint8Array.of(1, 1 + NUMBER_BYTES),
      keyOf(COMMIT, value),
      Uint8Array.of(NUMBER_BYTES),
      value,
    ]);
  const first = batches.find((batch) => {
    const expected = ending(batch.subarray(-NUMBER_BYTES));
    return batch.subarray(-expected.length).equals(expected);
  });
  if (!first || noted?.length !== NUMBER_BYTES) return false;
  return noted.readUIntBE(0, NUMBER_BYTES) + 1 < first.readUIntBE(first.length - NUMBER_BYTES, NUMBER_BYTES);
}

/**
 * Each commit replaces the last one's number. LevelDB skips a damaged part of its log, which leaves two numbers,
 * or at the log's end one that is behind the file's.
 */
async function countCommits(level: Level, file: FileHandle): Promise<number> {
  const keys = await level.keys(range(COMMIT)).all();
  const [commits = 0, ...others] = keys.map((key) => Buffer.from(key).readUIntBE(1, NUMBER_BYTES));
  if (others.length > 0)
    throw new TessellateError('store-failed', `${level.location} is damaged: some of its writes are missing`);
  const { buffer } = await file.read(Buffer.alloc(NUMBER_BYTES), 0, NUMBER_BYTES, 0);
  if (buffer.readUIntBE(0, NUMBER_BYTES) <= commits) return commits;
  const advice = `to go on without them, delete ${join(level.location, LAST_COMMIT)}`;
  throw new TessellateError(
    'store-failed',
    `${level.location} is damaged: its latest writes are missing; ${advice}`,
  );
}

async function open(folder: string, name: string): Promise<Level> {
  await mkdir(join(folder, name), { recursive: true, mode: 0o700 });
  const level: Level = new ClassicLevel(join(folder, name), {
    keyEncoding: 'view',
    valueEncoding: 'view',
    maxOpenFiles: OPEN_FILES,
  });
  await openMakingRoom(level).catch((error: unknown) => {
    const { cause = error } = error as Error;
    if ((cause as { code?: string }).code === 'LEVEL_LOCKED')
      throw new TessellateError('in-use', `another process or thread has ${folder} open`);
    throw new TessellateError('store-failed', `cannot open the store in ${folder}: ${messageOf(cause)}`);
  });
  return level;
}

function keyOf(kind: number, ...parts: Uint8Array[]): Uint8Array {
  return Buffer.concat([Uint8Array.of(kind), ...parts]);
}

function rowsIn([start, end]: KeyRange) {
  return { gte: keyOf(ROW, start), lt: keyOf(ROW, end) };
}

function range(kind: number) {
  return { gte: keyOf(kind), lt: keyOf(kind + 1) };
}

function number(value: number): Uint8Array {
  const bytes = Buffer.alloc(NUMBER_BYTES);
  bytes.writeUIntBE(value, 0, NUMBER_BYTES);
  return bytes;
}
