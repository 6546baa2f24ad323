// The work that a tab has handed over, or is still reading, and that is not known to be on disk.

import type { BoardId } from './types.js';

export class Storing {
  /** Each piece of work has a number, and a set keeps them in order. */
  private readonly byBoard = new Map<BoardId, Set<number>>();
  private next = 0;

  /** `onChange` is told when a board begins to have such work, and when its oldest ends. */
  constructor(private readonly onChange: (board: BoardId) => void) {}

  /** Returns what ends it. */
  begin(board: BoardId): () => void {
    const [all, number] = [this.byBoard.get(board) ?? new Set<number>(), this.next++];
    if (all.size === 0) queueMicrotask(() => this.onChange(board));
    this.byBoard.set(board, all.add(number));
    return () => {
      const wasOldest = this.oldest(board) === number;
      if (all.delete(number) && all.size === 0) this.byBoard.delete(board);
      if (wasOldest) this.onChange(board);
    };
  }

  has(board?: BoardId): boolean {
    return board === undefined ? this.byBoard.size > 0 : this.byBoard.has(board);
  }

  /** Returns a test of whether the board's work so far has ended. */
  mark(board: BoardId): () => boolean {
    const { next } = this;
    return () => this.oldest(board) >= next;
  }

  private oldest(board: BoardId): number {
    const [oldest = Infinity] = this.byBoard.get(board) ?? [];
    return oldest;
  }
}
