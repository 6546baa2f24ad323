// A deleted shape is only hidden while its deleter can still undo that. The same device erases it afterwards.

import type { Tessellate, TessellateProvider } from 'tessellate-sync';

import type { ShapeStore } from './store';

/** Names one Undo history, and the lock that its page holds for as long as it lasts. */
export const newHistoryName = ({ device }: Tessellate): string => `${device}/${crypto.randomUUID()}`;

export function bindErasing(client: Tessellate, provider: TessellateProvider, store: ShapeStore): () => void {
  let release = () => {};
  const released = new Promise<void>((resolve) => (release = resolve));
  void navigator.locks.request(store.name, () => released);

  const erase = async () => {
    if (!provider.synced || !provider.writable) return;
    stopWaiting();
    // Listed before the locks are, so that none belongs to a page that opened in between.
    const own = store.deleters().filter((name) => name.startsWith(client.device) && name !== store.name);
    if (own.length === 0) return;
    const { held = [] } = await navigator.locks.query();
    store.eraseDeletedBy(own.filter((name) => !held.some((lock) => lock.name === name)));
  };
  const handleChange = () => void erase();
  const events = ['synced', 'writable'] as const;
  const stopWaiting = () => events.forEach((event) => provider.off(event, handleChange));
  for (const event of events) provider.on(event, handleChange);
  handleChange();
  return () => {
    stopWaiting();
    release();
  };
}
