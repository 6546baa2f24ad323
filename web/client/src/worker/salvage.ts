// Reads a store without starting its device, one board at a time.

import type { BoardId, SalvageOptions, SalvagedBoard } from '../types.js';
import { Rows } from './core.js';
import type { Readable } from './disk.js';
import { isBefore } from './keys.js';
import { loading, unlock } from './rows.js';

export async function salvage(database: Readable, options: SalvageOptions): Promise<SalvagedBoard[]> {
  const late = await database.readLateEdits();
  const [rows, ids] = await list(
    database,
    options,
    late.map(({ board }) => board),
  );
  await unlock(database, rows, options.storageKey);
  const boards: SalvagedBoard[] = [];
  for (const id of ids) {
    const updates = late.filter(({ board }) => board === id).map(({ update }) => update);
    boards.push(await loading(database, rows, () => rows.salvage(id, updates) as SalvagedBoard));
    rows.forgetValues();
  }
  return boards;
}

/** Finds the part's boards. It reads ever more keys until it is past those, since LevelDB reads their values too. */
async function list(
  database: Readable,
  { after, limit }: SalvageOptions,
  late: BoardId[],
): Promise<[Rows, BoardId[]]> {
  const others = await Promise.all(Rows.salvageRanges().map((range) => database.readKeys(range)));
  for (let most = typeof limit === 'number' ? 16 : undefined; ; most &&= most * 2) {
    const keys = await database.readKeys(Rows.boardsRange(after || undefined), most);
    const rows = Rows.ofKeys([...others, keys].flat());
    const ids = [...new Set([...rows.boardsToSalvage(), ...late])].filter((id) => id > (after ?? '')).sort();
    const [cutAt, next] = [keys.length === most && keys.at(-1), ids[limit ?? Infinity]];
    if (!cutAt || (next && !isBefore(cutAt, Rows.boardsRange(next)[0])))
      return [rows, ids.slice(0, limit ?? Infinity)];
    rows.free();
  }
}

/** These are handed to the tab, and not copied. */
export function buffersOf(boards: SalvagedBoard[]): ArrayBuffer[] {
  const parts = boards.flatMap(({ update, attachments }) => [update, ...attachments.map((it) => it.content)]);
  return parts.map(({ buffer }) => buffer as ArrayBuffer);
}
