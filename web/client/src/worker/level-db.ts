// The device's store in Node.js.

import { existsSync } from 'node:fs';
import { mkdir } from 'node:fs/promises';
import { join } from 'node:path';

import { type BatchOperation, ClassicLevel } from 'classic-level';

import { TessellateError, messageOf, storageCleared } from '../errors.js';
import type { KeyRange, Row, Write } from './core.js';
import type { Database, LateEdit } from './disk.js';

type Level = ClassicLevel<Uint8Array, Uint8Array>;
type Operation = BatchOperation<Level, Uint8Array, Uint8Array>;

/** The first byte of a key. */
const [ROW, LATE, COMMIT] = [0, 1, 2];
const NUMBER_BYTES = 6;

export class LevelDb implements Database {
  /** Terms are only compared within one process. */
  readonly term = Number(process.hrtime.bigint() / 1000n);

  /**
   * LevelDB's lock keeps other processes out, but a process loses it when another of its own threads tries for it.
   * So threads first compete for an empty database, and only the winner touches the real one.
   */
  static async claim(folder: string): Promise<LevelDb> {
    const gate = await open(folder, 'gate');
    let level: Level | undefined;
    try {
      level = await open(folder, 'store');
      const [last] = await level.keys(range(COMMIT)).all();
      return new LevelDb(gate, level, last ? Buffer.from(last).readUIntBE(1, NUMBER_BYTES) : 0);
    } catch (error) {
      await level?.close();
      await gate.close();
      throw error;
    }
  }

  private constructor(
    private readonly gate: Level,
    private readonly level: Level,
    private commits: number,
  ) {}

  /** Each commit replaces the last one's number. LevelDB skips a damaged part of its log, which leaves two. */
  async checkWhole(): Promise<void> {
    if ((await this.level.keys(range(COMMIT)).all()).length > 1)
      throw new Error(`${this.level.location} is damaged: some of its writes are missing`);
  }

  async readKeys(): Promise<Uint8Array[]> {
    return (await this.level.keys(range(ROW)).all()).map((key) => key.subarray(1));
  }

  async readRows(ranges: KeyRange[]): Promise<Row[]> {
    const reads = ranges.map(([first, last]) => this.read({ gte: keyOf(ROW, first), lte: keyOf(ROW, last) }));
    return (await Promise.all(reads)).flat().map(([key, value]) => [key.subarray(1), value]);
  }

  async readLateEdits(): Promise<LateEdit[]> {
    const boardOf = (key: Uint8Array) => Buffer.from(key).toString('utf8', 1 + 2 * NUMBER_BYTES);
    return (await this.read(range(LATE))).map(([key, update]) => ({ board: boardOf(key), update }));
  }

  commit(writes: Write[]): Promise<void> {
    const operations = writes.map(([row, value]): Operation => {
      const key = keyOf(ROW, row);
      return value ? { type: 'put', key, value } : { type: 'del', key };
    });
    return this.write(operations);
  }

  async dropLateEdits(): Promise<void> {
    await this.write(await this.deletions(range(LATE)));
  }

  async erase(): Promise<void> {
    // The batch is all or nothing. Only deleting the files removes the old bytes.
    await this.level.batch(await this.deletions({}), { sync: true });
    await this.level.close();
    await ClassicLevel.destroy(this.level.location);
  }

  async close(): Promise<void> {
    await this.level.close();
    await this.gate.close();
  }

  private read(range: { gte: Uint8Array; lte?: Uint8Array }): Promise<Row[]> {
    return this.level.iterator({ ...range, highWaterMarkBytes: 4 << 20 }).all();
  }

  private async deletions(range: { gte?: Uint8Array }): Promise<Operation[]> {
    return (await this.level.keys(range).all()).map((key) => ({ type: 'del', key }));
  }

  private async write(operations: Operation[]): Promise<void> {
    const [last, next] = [number(this.commits), number(++this.commits)];
    operations.push(
      { type: 'del', key: keyOf(COMMIT, last) },
      { type: 'put', key: keyOf(COMMIT, next), value: next },
    );
    await this.level.batch(operations, { sync: true });
    // Writes to a deleted file succeed.
    if (!existsSync(this.level.location)) throw storageCleared();
  }
}

async function open(folder: string, name: string): Promise<Level> {
  await mkdir(join(folder, name), { recursive: true, mode: 0o700 });
  const level: Level = new ClassicLevel(join(folder, name), { keyEncoding: 'view', valueEncoding: 'view' });
  await level.open().catch((error: unknown) => {
    const { cause = error } = error as Error;
    if ((cause as { code?: string }).code === 'LEVEL_LOCKED')
      throw new TessellateError('in-use', `another process or thread has ${folder} open`);
    throw new Error(`cannot open the store in ${folder}: ${messageOf(cause)}`);
  });
  return level;
}

function keyOf(kind: number, ...parts: Uint8Array[]): Uint8Array {
  return Buffer.concat([Uint8Array.of(kind), ...parts]);
}

function range(kind: number) {
  return { gte: keyOf(kind), lt: keyOf(kind + 1) };
}

function number(value: number): Uint8Array {
  const bytes = Buffer.alloc(NUMBER_BYTES);
  bytes.writeUIntBE(value, 0, NUMBER_BYTES);
  return bytes;
}
