import type { Tessellate } from 'tessellate-sync';

/** Call it once the user has agreed to lose what only this device has. */
export async function clearBoard(client: Tessellate, id: string): Promise<void> {
  await client.space(id).discardRefused();
  await client.board(id).clear();
}
