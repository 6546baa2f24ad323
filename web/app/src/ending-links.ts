import { useCallback } from 'react';
import type { Tessellate } from 'tessellate-sync';

import { useAnswer } from './hooks';
import { count, titleOf } from './words';

/**
 * Describes the open invite links of the user's boards. A board's links all end when a device or a
 * recovery key loses its seat there, since its holder may have seen them.
 */
export function useEndingLinks(client: Tessellate): string | undefined {
  const describe = useCallback(async () => {
    const boards = client.boards.filter(({ access }) => access === 'member');
    const lines = boards.map(async (board) => {
      const open = (await client.board(board.id).invites()).filter(({ expiresAt }) => expiresAt > Date.now());
      return open.length > 0 ? [`${count(open.length, 'invite link')} to “${titleOf(board)}”`] : [];
    });
    return (await Promise.all(lines)).flat().join(', ');
  }, [client]);
  return useAnswer(client, 'boards', describe);
}
