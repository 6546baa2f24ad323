// Finds the files in a LevelDB's folder that do not belong to the database.
// The layouts are those of LevelDB's `doc/log_format.md`, `db/version_edit.cc` and `db/write_batch.cc`.

import { readFile, readdir } from 'node:fs/promises';
import { join } from 'node:path';

import * as decoding from 'lib0/decoding';

const BLOCK_BYTES = 32 << 10;
const HEADER_BYTES = 7;
/** The kinds of fragment that end a record. */
const [WHOLE, LAST] = [1, 4];
const [LOG_NUMBER, LAST_SEQUENCE, DELETED_TABLE, NEW_TABLE] = [2, 4, 6, 7];
/** By the tag of a manifest's field, how many numbers it has, and how many strings follow those. */
const FIELDS: Record<number, [number, number] | undefined> = {
  1: [0, 1],
  [LOG_NUMBER]: [1, 0],
  3: [1, 0],
  [LAST_SEQUENCE]: [1, 0],
  5: [1, 1],
  [DELETED_TABLE]: [2, 0],
  [NEW_TABLE]: [3, 2],
  9: [1, 0],
};

interface Manifest {
  number: number;
  firstLog: number;
  lastSequence: number;
  tables: Set<number>;
}

/**
 * The logs that are left of a later state, once a backup has been copied over the folder. LevelDB would apply them to
 * the backup. A gap between logs may also be damage, so something else must show the later state: its manifest, or
 * batches that `isUnknown` to the backup's other files.
 */
export async function strayLogs(
  folder: string,
  isUnknown: (batches: Buffer[]) => boolean,
): Promise<string[]> {
  const [files, manifest] = [await readdir(folder), await readManifest(folder)];
  const logs = files.filter((file) => /^\d+\.log$/.test(file) && numberOf(file) >= manifest.firstLog);
  if (logs.every((log) => numberOf(log) === manifest.firstLog)) return [];
  logs.sort((one, other) => numberOf(one) - numberOf(other));
  const hasLaterManifest = files.some((file) => isLaterManifest(file, manifest));
  let next: number | undefined;
  for (const [index, log] of logs.entries()) {
    const batches = recordsIn(await readFile(join(folder, log)));
    const [first, last] = [batches[0], batches.at(-1)];
    if (!first || !last) continue;
    const start = Number(first.readBigUInt64LE());
    // A compaction notes the latest sequence number in the manifest, whichever log has that.
    const follows = next === undefined ? start <= manifest.lastSequence + 1 : start === next;
    if (numberOf(log) > manifest.firstLog && !follows && (hasLaterManifest || isUnknown(batches)))
      return logs.slice(index);
    next = Number(last.readBigUInt64LE()) + last.readUInt32LE(8);
  }
  return [];
}

/** LevelDB keeps those, and they would pass for the sign of another restore. */
export async function laterManifests(folder: string): Promise<string[]> {
  const [files, manifest] = [await readdir(folder), await readManifest(folder)];
  return files.filter((file) => isLaterManifest(file, manifest));
}

function isLaterManifest(file: string, manifest: Manifest): boolean {
  return file.startsWith('MANIFEST-') && numberOf(file) > manifest.number;
}

/** The tables of a compaction that failed. LevelDB deletes them only once it has opened, for which it needs room. */
export async function unfinishedTables(folder: string): Promise<string[]> {
  const [files, { tables }] = [await readdir(folder), await readManifest(folder)];
  return files.filter((file) => /^\d+\.ldb$/.test(file) && !tables.has(numberOf(file)));
}

async function readManifest(folder: string): Promise<Manifest> {
  const name = (await readFile(join(folder, 'CURRENT'), 'utf8')).trim();
  const manifest: Manifest = { number: numberOf(name), firstLog: 0, lastSequence: 0, tables: new Set() };
  for (const record of recordsIn(await readFile(join(folder, name)))) {
    const decoder = decoding.createDecoder(record);
    while (decoding.hasContent(decoder)) {
      const tag = decoding.readVarUint(decoder);
      const field = FIELDS[tag];
      if (!field) throw new Error(`${name} is damaged`);
      const [value = 0, table = 0] = Array.from({ length: field[0] }, () => decoding.readVarUint(decoder));
      for (let string = 0; string < field[1]; string++) decoding.readVarUint8Array(decoder);
      if (tag === LOG_NUMBER) manifest.firstLog = value;
      else if (tag === LAST_SEQUENCE) manifest.lastSequence = value;
      // A table that changes levels is deleted first.
      else if (tag === DELETED_TABLE) manifest.tables.delete(table);
      else if (tag === NEW_TABLE) manifest.tables.add(table);
    }
  }
  return manifest;
}

function recordsIn(file: Buffer): Buffer[] {
  const [records, fragments]: [Buffer[], Buffer[]] = [[], []];
  for (let start = 0; start < file.length; start += BLOCK_BYTES) {
    let rest = file.subarray(start, start + BLOCK_BYTES);
    while (rest.length >= HEADER_BYTES) {
      const [end, kind] = [HEADER_BYTES + rest.readUInt16LE(4), rest[6]];
      if (end > rest.length) break;
      fragments.push(rest.subarray(HEADER_BYTES, end));
      if (kind === WHOLE || kind === LAST) records.push(Buffer.concat(fragments.splice(0)));
      rest = rest.subarray(end);
    }
  }
  return records;
}

function numberOf(file: string): number {
  return Number(/\d+/.exec(file)?.[0]);
}
