// Reads rows from IndexedDB. A browser keeps large values in files of their own, and can lose one.

import type { Connection } from '../indexed-db-schema.js';
import type { KeyRange, Write } from './core.js';
import { rangeOf } from './keys.js';

/** A row whose file is lost comes out empty, so it fails its checksum like any damaged one. */
export async function readRows(database: Connection, ranges: KeyRange[], limit?: number): Promise<Write[]> {
  const rows = await readAtOnce(database, ranges, limit).catch(ignore('NotReadableError'));
  if (rows) return rows;
  const keys = await Promise.all(ranges.map((range) => database.getAllKeys('rows', bounds(range), limit)));
  const read = async (key: BufferSource) => {
    const lost = await rowOf(key);
    return (await readAtOnce(database, [rangeOf(lost)]).catch(ignore('NotReadableError')))?.[0] ?? lost;
  };
  return Promise.all(keys.flat().map(read));
}

export function bounds([start, end]: KeyRange): IDBKeyRange {
  return IDBKeyRange.bound(start, end, false, true);
}

/** Like a write, it leaves no transaction open if the tab freezes. */
async function readAtOnce(database: Connection, ranges: KeyRange[], limit?: number): Promise<Write[]> {
  const transaction = database.transaction('rows');
  const { store, done } = transaction;
  const reads = ranges.map(bounds).map(async (range) => {
    const [keys, values] = await Promise.all([store.getAllKeys(range, limit), store.getAll(range, limit)]);
    return Promise.all(keys.map((key, index) => rowOf(key, values[index])));
  });
  transaction.commit();
  // The requests say why it has failed.
  done.catch(() => undefined);
  return (await Promise.all(reads)).flat();
}

async function rowOf(key: BufferSource, value: Uint8Array | Blob = new Uint8Array()): Promise<Write> {
  const row = new Uint8Array(key as ArrayBuffer);
  if (!(value instanceof Blob)) return [row, value as Write[1], false];
  const bytes = await value.arrayBuffer().catch(ignore('NotFoundError'));
  return [row, new Uint8Array(bytes ?? new ArrayBuffer(0)), false];
}

/** Any other failure may pass, so it must not make a row count as lost. */
function ignore(name: string): (error: unknown) => undefined {
  return (error) => {
    if ((error as Error).name !== name) throw error;
  };
}
