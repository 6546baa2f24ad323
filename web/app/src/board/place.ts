// Where a board is among the user's groups.

import { useState } from 'react';
import type { BoardId, BoardInfo, ListedBoard, Tessellate } from 'tessellate-sync';

import { useRefusedWork } from '../OnlyCopies';
import { useList } from '../space/lists';

export interface Place {
  group: BoardInfo;
  isSpace: boolean;
  /** A further board's last entry in the list. A purge takes it out, and the board stays open for a download. */
  entry: ListedBoard | undefined;
}

/** Nothing for a board that the group is not known to have, since editing that would make one. */
export function usePlace(client: Tessellate, group: BoardInfo, id: BoardId): Place | undefined {
  const { boards, trashed, isSpace } = useList(client, group.id);
  const hasRefused = useRefusedWork(client).includes(id);
  const [last, setLast] = useState<{ entry: ListedBoard | undefined }>();
  if (id === group.id) return { group, isSpace, entry: undefined };
  const entry = [...boards, ...trashed].find((board) => board.id === id);
  if (entry ? entry !== last?.entry : hasRefused && !last) setLast({ entry });
  return last && { group, isSpace: true, entry: last.entry };
}
