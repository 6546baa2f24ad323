// A visit is one page's time on a board, during which its user can undo. What it leaves behind is cleared up by a later
// visit of the same device, the only one that can tell that it has ended.

import type { Tessellate, TessellateProvider } from 'tessellate-sync';

/** Also names the lock that the page holds for as long as the visit lasts. */
export const newVisit = ({ device }: Tessellate): string => `${device}/${crypto.randomUUID()}`;

/** Nothing is cleared up before this, since refused work may hold an Undo of it. */
export const isSettled = ({ synced, writable, saveState }: TessellateProvider): boolean =>
  synced && writable && saveState === 'saved';

export const SETTLING_EVENTS = ['synced', 'writable', 'save-state'] as const;

/**
 * Makes `visit` last until the result is called. Once the board is synced, writable and saved, `clearUp` gets those of the
 * listed visits that this device has ended.
 */
export function afterOtherVisits(
  client: Tessellate,
  provider: TessellateProvider,
  visit: string,
  list: () => string[],
  clearUp: (ended: string[]) => void,
): () => void {
  let [release, isOver] = [() => {}, false];
  const released = new Promise<void>((resolve) => (release = resolve));
  void navigator.locks.request(visit, () => released);

  const begin = async () => {
    if (!isSettled(provider)) return;
    stopWaiting();
    // Listed before the locks are, so that none belongs to a page that opened in between.
    const own = list().filter((name) => name.startsWith(client.device) && name !== visit);
    const { held = [] } = await navigator.locks.query();
    if (!isOver) clearUp(own.filter((name) => !held.some((lock) => lock.name === name)));
  };
  const handleChange = () => void begin();
  const stopWaiting = () => SETTLING_EVENTS.forEach((event) => provider.off(event, handleChange));
  for (const event of SETTLING_EVENTS) provider.on(event, handleChange);
  handleChange();
  return () => {
    isOver = true;
    stopWaiting();
    release();
  };
}
