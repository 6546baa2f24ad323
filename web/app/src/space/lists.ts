// Any group can have further boards. The app calls one a space once it has had some, and otherwise shows its only board.

import type { BoardId, ListedBoard, Space, SpaceId, Tessellate } from 'tessellate-sync';

import { useLive } from '../hooks';

export interface List {
  /** Empty until the device has loaded the list. */
  boards: ListedBoard[];
  trashed: ListedBoard[];
  isSpace: boolean;
}

export const isSpace = ({ boards, trashed, info }: Space): boolean =>
  boards.length + trashed.length > 1 || !!info?.hasPurgedBoards;

export const spaceOf = (client: Tessellate, board: BoardId): SpaceId => client.board(board).spaceId;

export function useList(client: Tessellate, id: SpaceId): List {
  const space = client.space(id);
  // Each new list replaces both arrays.
  const boards = useLive(client, 'space', () => space.boards);
  return { boards, trashed: space.trashed, isSpace: isSpace(space) };
}

/** For a board of one of the user's groups. */
export function findBoard(client: Tessellate, id: BoardId): Pick<ListedBoard, 'title'> | undefined {
  const { spaceId, info } = client.board(id);
  if (id === spaceId) return info;
  const { boards, trashed } = client.space(spaceId);
  return [...boards, ...trashed].find((board) => board.id === id);
}

/** It begins with a further board, since nothing else tells a space from a board. */
export async function createSpace(client: Tessellate, title: string): Promise<SpaceId> {
  const id = await client.createSpace(title);
  await client.space(id).createBoard('First board');
  return id;
}
