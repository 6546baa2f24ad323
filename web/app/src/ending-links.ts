import { useCallback } from 'react';
import type { Tessellate } from 'tessellate-sync';

import { useAnswer } from './hooks';
import { count, titleOf } from './words';

/**
 * Describes the open invite links of the boards where the user is this. A board's links all end when a device or a
 * recovery key loses its seat there, since its holder may have seen them. Only an admin's recovery key has a seat.
 */
export function useEndingLinks(client: Tessellate, where: 'member' | 'admin'): string | undefined {
  const describe = useCallback(async () => {
    const boards = client.boards.filter(({ access, role }) => access === where || role === where);
    const lines = boards.map(async (board) => {
      const open = (await client.board(board.id).invites()).filter(({ expiresAt }) => expiresAt > Date.now());
      return open.length > 0 ? [`${count(open.length, 'invite link')} to “${titleOf(board)}”`] : [];
    });
    return (await Promise.all(lines)).flat().join(', ');
  }, [client, where]);
  return useAnswer(client, 'boards', describe);
}
