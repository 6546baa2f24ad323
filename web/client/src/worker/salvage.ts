// Reads a store without starting its device, one board at a time.

import type { SalvageOptions, SalvagedBoard } from '../types.js';
import type { Readable } from './disk.js';
import { listRows, loading } from './rows.js';

export async function salvage(
  database: Readable,
  { storageKey, after, limit }: SalvageOptions,
): Promise<SalvagedBoard[]> {
  const [rows, late] = await Promise.all([listRows(database, storageKey), database.readLateEdits()]);
  const ids = [...new Set([...rows.boardsToSalvage(), ...late.map(({ board }) => board)])].sort();
  const boards: SalvagedBoard[] = [];
  for (const id of ids.filter((id) => id > (after ?? '')).slice(0, limit ?? Infinity)) {
    const updates = late.filter(({ board }) => board === id).map(({ update }) => update);
    boards.push(await loading(database, rows, () => rows.salvage(id, updates) as SalvagedBoard));
    rows.forgetValues();
  }
  return boards;
}

/** These are handed to the tab, and not copied. */
export function buffersOf(boards: SalvagedBoard[]): ArrayBuffer[] {
  const parts = boards.flatMap(({ update, attachments }) => [update, ...attachments.map((it) => it.content)]);
  return parts.map(({ buffer }) => buffer as ArrayBuffer);
}
