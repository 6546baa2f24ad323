import { useCallback, useEffect, useRef, useState, useSyncExternalStore } from 'react';
import type { Connectivity, Tessellate } from 'tessellate-sync';

import { explain } from './words';

/** Starting up and changing relay both take a moment, which is not worth telling. */
export const BLIP_MS = 1500;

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

/** The device's connection, which is `connecting` for the first moment of any trouble. */
export function useConnection(client: Tessellate): Connectivity['state'] | 'connecting' {
  const state = useLive(client, 'connectivity', () => client.connectivity.state);
  const hasLasted = useLasting(state !== 'online', BLIP_MS);
  return state === 'online' || hasLasted ? state : 'connecting';
}

/** Asks the device again at each such event, and `everyMs` after each answer. `ask` must be stable. */
export function useAnswer<T>(
  client: Tessellate,
  event: 'boards' | 'devices',
  ask: () => Promise<T>,
  everyMs?: number,
): T | undefined {
  const [answer, setAnswer] = useState<T>();
  useEffect(() => {
    let [asked, answered] = [0, 0];
    let timer: number | undefined;
    const update = () => {
      const turn = ++asked;
      clearTimeout(timer);
      // Answers can overtake each other.
      const take = (next: T) => {
        if (turn > answered) setAnswer(next);
        answered = Math.max(answered, turn);
      };
      void ask()
        .then(take, console.warn)
        .then(() => {
          if (everyMs && turn === asked) timer = window.setTimeout(update, everyMs);
        });
    };
    update();
    client.on(event, update);
    return () => {
      asked = answered = Infinity;
      clearTimeout(timer);
      client.off(event, update);
    };
  }, [client, event, ask, everyMs]);
  return answer;
}

/** True while `flag` is, and for `ms` afterwards. */
export function useLingering(flag: boolean, ms: number, wasJustTrue = false): boolean {
  const [lingers, setLingers] = useState(wasJustTrue);
  if (flag && !lingers) setLingers(true);
  useEffect(() => {
    if (flag) return;
    const timer = setTimeout(() => setLingers(false), ms);
    return () => clearTimeout(timer);
  }, [flag, ms]);
  return flag || lingers;
}

/** True once `flag` has been true for `ms`. */
export function useLasting(flag: boolean, ms: number): boolean {
  return !useLingering(!flag, ms, true);
}

/** Runs one thing at a time for the user, and remembers whether it is still running or why it failed. */
export function useAction() {
  const isRunning = useRef(false);
  const [isWaiting, setWaiting] = useState(false);
  const [error, setError] = useState('');
  const run = useCallback((action: () => Promise<unknown>) => {
    if (isRunning.current) return;
    setWaiting((isRunning.current = true));
    setError('');
    action()
      .catch((error: unknown) => setError(explain(error)))
      .finally(() => setWaiting((isRunning.current = false)));
  }, []);
  return { run, isWaiting, error };
}

export function useHash(): string {
  return useSyncExternalStore(subscribeToHash, () => location.hash);
}

function subscribeToHash(listener: () => void) {
  addEventListener('hashchange', listener);
  return () => removeEventListener('hashchange', listener);
}
