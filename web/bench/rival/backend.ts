import type * as Y from 'yjs';

/** What the notes app needs of a sync service. */
export interface Backend {
  start(linkCode?: string): Promise<void>;
  /** For another browser of the same user. */
  link(): Promise<string | undefined>;
  createSpace(): Promise<string>;
  createBoard(space: string, title: string): Promise<string>;
  /** Resolves once it has so many boards. */
  list(space: string, count: number): Promise<{ id: string; title: string }[]>;
  connect(board: string, doc: Y.Doc): { whenSaved(): Promise<void>; close(): void };
  readAll(space: string, boards: string[], take: (update: Uint8Array) => void): Promise<void>;
}
