// Loads a store's rows before its device starts.

import { isFull, messageOf, wrongKey } from '../errors.js';
import { Rows, rethrowTrap } from './core.js';
import type { Database, Readable } from './disk.js';
import { EVERY_KEY } from './keys.js';

/** All that a device needs to start. */
export async function loadDevice(database: Database, key: Uint8Array | undefined): Promise<Rows> {
  const rows = await unlock(database, Rows.forDevice(await database.readKeys(Rows.chunkRange())), key);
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

/**
 * Encrypts the rows that are plain, and shreds the store. If it has to leave some of that to a later start, it resolves
 * to the reason. The device must run all the same, since only sending its work can free any room.
 */
export async function encrypt(database: Database, key: Uint8Array | undefined): Promise<string | undefined> {
  const rows = await unlock(database, Rows.ofKeys(await database.readKeys(EVERY_KEY)), key);
  let obstacle: string | undefined;
  try {
    while (rows.hasPlainRows())
      await database.commit(await loading(database, rows, () => rows.encryptMore()), true);
  } catch (error) {
    if (!isFull(error)) throw error;
    obstacle = 'the browser has too little room';
  }
  rows.free();
  const failure = await database.shred().then(() => undefined, messageOf);
  return obstacle ?? failure;
}
