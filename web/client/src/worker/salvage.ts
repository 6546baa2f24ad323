// Reads a store without starting its device.

import type { SalvagedBoard } from '../types.js';
import { Rows } from './core.js';
import type { Database } from './disk.js';

export async function salvage(
  database: Pick<Database, 'readKeys' | 'readRows' | 'readLateEdits'>,
): Promise<SalvagedBoard[]> {
  const rows = new Rows(await database.readKeys());
  rows.fill(await database.readRows(rows.wanted()));
  rows.wantUnsentAttachments();
  rows.fill(await database.readRows(rows.wanted()));
  return rows.salvage(await database.readLateEdits()) as SalvagedBoard[];
}
