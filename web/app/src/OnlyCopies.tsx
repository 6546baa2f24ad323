// Boards of which this browser has something that exists nowhere else.

import { useCallback } from 'react';
import type { BoardId, BoardInfo, Tessellate } from 'tessellate-sync';

import { useAnswer, useBoards } from './hooks';
import { titleOf } from './words';

const TITLES = new Intl.ListFormat('en');

/** The boards on which some of this device's work was refused. */
export function useRefusedWork(client: Tessellate): BoardId[] {
  const read = useCallback(() => client.diagnose(), [client]);
  const findings = useAnswer(client, 'boards', read) ?? [];
  return findings.flatMap(({ code, board }) => (code === 'refused-work' && board ? board : []));
}

export function useOnlyCopies(client: Tessellate): BoardInfo[] {
  const refused = useRefusedWork(client);
  return useBoards(client).filter(
    ({ id, access, hasCopy, keptUntil }) =>
      access === 'creating' ||
      (hasCopy && keptUntil === undefined) ||
      refused.some((board) => board.startsWith(id)),
  );
}

/** Stands beside a button that erases all boards. */
export function OnlyCopies({ boards }: { boards: BoardInfo[] }) {
  if (boards.length === 0) return null;
  const titles = TITLES.format(boards.map((board) => `“${titleOf(board)}”`));
  return (
    <p>
      <strong>{`Some of ${titles} is only in this browser. Download that first, or it is lost for good.`}</strong>
    </p>
  );
}
