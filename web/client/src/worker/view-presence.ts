// Paces the presence that goes to one view, and keeps its own alive.

import type { SignedState } from '../protocol.js';
import type { UserId } from '../types.js';

/** A page renews its state within 18 s unless its timers are throttled, as in a hidden tab. Others drop it after 30. */
const PROMPT_AFTER_MS = 20_000;
/** An update begins with the number of its clients, and then the first one's id. */
const MOST_ID_BYTES = 9;

export class ViewPresence {
  /** Each client's latest state, until the page has taken the last batch. Cursors then cannot pile up ahead of edits. */
  private readonly unsent = new Map<string, SignedState>();
  private isPageBusy = false;
  private prompt: ReturnType<typeof setTimeout> | undefined;

  constructor(
    private readonly send: (states: SignedState[]) => void,
    private readonly askToRenew: () => void,
  ) {}

  show(user: UserId, updates: Uint8Array[]): void {
    for (const update of updates) {
      const id = update.subarray(1, MOST_ID_BYTES);
      this.unsent.set(`${user} ${id.subarray(0, id.findIndex((byte) => byte < 0x80) + 1).join()}`, [
        user,
        update,
      ]);
    }
    if (!this.isPageBusy) this.handleTaken();
  }

  handleTaken(): void {
    this.isPageBusy = this.unsent.size > 0;
    if (this.isPageBusy) this.send([...this.unsent.values()]);
    this.unsent.clear();
  }

  noteOwnState(): void {
    this.stop();
    this.prompt = setTimeout(this.askToRenew, PROMPT_AFTER_MS);
  }

  stop(): void {
    clearTimeout(this.prompt);
  }
}
