// How each board's last restore is going. A restore outlasts the History panel, and its failure outlasts the board's page.

import { useSyncExternalStore } from 'react';
import type { BoardId, Tessellate } from 'tessellate-sync';

import { findBoard } from './space/lists';
import { explain, titleOf } from './words';

const DONE_SHOWS_MS = 5000;

interface Restore {
  /** It is `replaced` once someone else has restored a version. */
  state: 'running' | 'done' | 'failed' | 'replaced';
  /** The board was kept as a version before that. */
  isKept?: boolean;
  reason?: string;
}

let restores: ReadonlyMap<BoardId, Restore> = new Map();
const listeners = new Set<() => void>();

function note(board: BoardId, restore: Restore | undefined): void {
  const others = [...restores].filter(([id]) => id !== board);
  restores = new Map(restore ? [...others, [board, restore]] : others);
  for (const listener of listeners) listener();
}

function subscribe(listener: () => void) {
  listeners.add(listener);
  return () => void listeners.delete(listener);
}

export const useRestores = () => useSyncExternalStore(subscribe, () => restores);

export function dismissRestore(board: BoardId): void {
  if (restores.get(board)?.state !== 'running') note(board, undefined);
}

/** One of the user's own that is running will come after it. */
export function noteOthersRestore(board: BoardId, isKept: boolean): void {
  const { state } = restores.get(board) ?? {};
  if (state !== 'running' && state !== 'failed') note(board, { state: 'replaced', isKept });
}

/** Shows the restore until it ends, and then how. Returns whether it was done. */
export async function followRestore(board: BoardId, restoring: Promise<void>): Promise<boolean> {
  const warn = (event: Event) => event.preventDefault();
  addEventListener('beforeunload', warn);
  note(board, { state: 'running' });
  const ended = await restoring.then(
    (): Restore => ({ state: 'done' }),
    (error: unknown): Restore => ({ state: 'failed', reason: explain(error) }),
  );
  removeEventListener('beforeunload', warn);
  note(board, ended);
  if (ended.state === 'failed') return false;
  setTimeout(() => restores.get(board) === ended && dismissRestore(board), DONE_SHOWS_MS);
  return true;
}

/** Each line names its board, unless that is the `open` one. */
export function Restores({ client, open }: { client: Tessellate; open?: BoardId }) {
  return [...useRestores()].map(([board, { state, reason, isKept }]) => {
    const info = findBoard(client, board);
    const of = board === open || !info ? '' : ` of “${titleOf(info)}”`;
    if (state === 'replaced')
      return (
        <section key={board} className="changes row" aria-live="polite">
          <span className="grow">
            Someone else has restored a version{of}.
            {isKept && ' What was there before is in History, as “Before restoring”.'}
          </span>
          <button onClick={() => dismissRestore(board)}>Dismiss</button>
        </section>
      );
    return state === 'failed' ? (
      <section key={board} className="changes refused row" role="alert">
        <span className="grow">
          <strong>The version{of} was not restored.</strong> <span>{reason}</span>
        </span>
        <button onClick={() => dismissRestore(board)}>Dismiss</button>
      </section>
    ) : (
      <section key={board} className="changes" aria-live="polite">
        {state === 'running' ? `Restoring a version${of}…` : `The version${of} has been restored.`}
      </section>
    );
  });
}
