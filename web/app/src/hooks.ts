import { useCallback, useEffect, useState, useSyncExternalStore } from 'react';
import type { Tessellate } from 'tessellate-sync';

import { messageOf } from './session';

interface Emitter<Name> {
  on(name: Name, listener: () => void): unknown;
  off(name: Name, listener: () => void): unknown;
}

/** Reads a value again whenever the emitter has this event. */
export function useLive<Name extends string, T>(
  emitter: Emitter<NoInfer<Name>>,
  name: Name,
  read: () => T,
): T {
  const subscribe = useCallback(
    (listener: () => void) => {
      emitter.on(name, listener);
      return () => void emitter.off(name, listener);
    },
    [emitter, name],
  );
  return useSyncExternalStore(subscribe, read);
}

export function useBoards(client: Tessellate) {
  return useLive(client, 'boards', () => client.boards);
}

/** Asks the device again whenever a board's membership changes. `ask` must be stable. */
export function useAnswer<T>(client: Tessellate, ask: () => Promise<T[]>): T[] {
  const boards = useBoards(client);
  const [answer, setAnswer] = useState<T[]>([]);
  useEffect(() => {
    ask().then(setAnswer, console.warn);
  }, [ask, boards]);
  return answer;
}

/** Runs what the user asked for, and remembers whether it is still waiting or why it failed. */
export function useAction() {
  const [waiting, setWaiting] = useState(0);
  const [error, setError] = useState('');
  const run = useCallback((action: () => Promise<unknown>) => {
    setWaiting((count) => count + 1);
    setError('');
    action()
      .catch((error: unknown) => setError(messageOf(error)))
      .finally(() => setWaiting((count) => count - 1));
  }, []);
  return { run, isWaiting: waiting > 0, error };
}

export function useHash(): string {
  return useSyncExternalStore(subscribeToHash, () => location.hash);
}

function subscribeToHash(listener: () => void) {
  addEventListener('hashchange', listener);
  return () => removeEventListener('hashchange', listener);
}
