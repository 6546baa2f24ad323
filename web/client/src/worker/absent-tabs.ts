// The tabs that were open when the host started, and have yet to tell it what their documents hold.

import { names } from '../protocol.js';

export class AbsentTabs {
  private readonly ids: Set<string>;

  constructor(device: string, locks: string[], onLockFree: (name: string, listener: () => void) => void) {
    const prefix = names.tab(device, '');
    this.ids = new Set(locks.flatMap((lock) => (lock.startsWith(prefix) ? lock.slice(prefix.length) : [])));
    for (const id of this.ids) onLockFree(prefix + id, () => this.forget(id));
  }

  get areAny(): boolean {
    return this.ids.size > 0;
  }

  forget(id: string): void {
    this.ids.delete(id);
  }
}
