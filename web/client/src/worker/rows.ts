// Loads a store's rows before its device starts.

import { wrongKey } from '../errors.js';
import { Rows, rethrowTrap } from './core.js';
import type { Database, Readable } from './disk.js';
import { EVERY_KEY } from './keys.js';

/** All that a device needs to start. With a key, the store is encrypted first if it is not yet. */
export async function loadDevice(database: Database, key: Uint8Array | undefined): Promise<Rows> {
  const rows = await unlock(database, Rows.forDevice(await database.readKeys(Rows.chunkRange())), key);
  if (rows.hasPlainRows()) {
    rows.free();
    await encrypt(database, await unlock(database, Rows.ofKeys(await database.readKeys(EVERY_KEY)), key));
    return loadDevice(database, key);
  }
  await loading(database, rows, () => rows.prepareUpgrade());
  return rows;
}

/** Repeats a call until it has had all the rows that it wanted. */
export async function loading<T>(database: Readable, rows: Rows, call: () => T): Promise<T> {
  for (;;) {
    const outcome = new Promise<T>((resolve) => resolve(call()));
    await outcome.catch(rethrowTrap);
    const wanted = rows.takeWanted();
    if (wanted.length === 0) return outcome;
    rows.fill(await database.readRows(wanted));
  }
}

export async function unlock(database: Readable, rows: Rows, key: Uint8Array | undefined): Promise<Rows> {
  if (!(await loading(database, rows, () => rows.unlock(key)))) throw wrongKey();
  return rows;
}

async function encrypt(database: Database, rows: Rows): Promise<void> {
  while (rows.hasPlainRows())
    await database.commit(await loading(database, rows, () => rows.encryptMore()), true);
  rows.free();
  // It stays owed if this fails.
  await database.shred().catch(() => undefined);
}
