// A provider's calls of `whenSaved`. An app may make one for each keystroke, so a change must not visit them all.

import { TessellateError } from './errors.js';
import type { SaveState } from './types.js';

interface Wait {
  /** Whether the device has every edit from before the call. */
  isStored(): boolean;
  resolve(): void;
  reject(error: Error): void;
}

export interface Saving {
  state: SaveState;
  borrows: boolean;
  /** Why nothing more can be saved. */
  end: Error | undefined;
}

export class SaveWaits {
  private readonly all = new Set<Wait>();
  private unasked: Wait[] = [];
  private saved: Wait[] = [];

  /** `flush` resolves once the device's work so far is saved. Later edits may keep the state from ever being `saved`. */
  constructor(
    private readonly flush: () => Promise<void>,
    private readonly onSaved: () => void,
  ) {}

  get areEnded(): boolean {
    return this.all.size === 0;
  }

  add(wait: Wait): void {
    // The first look fixes what it waits for.
    wait.isStored();
    this.all.add(wait);
    this.unasked.push(wait);
  }

  review({ state, borrows, end }: Saving): void {
    if (state === 'refused')
      return this.endAll(new TessellateError('refused-work', 'some edits were refused'));
    for (const wait of this.saved.splice(0)) if (this.all.delete(wait)) wait.resolve();
    if (state === 'saved' || end) return this.endAll(state === 'saved' ? undefined : end);
    if (borrows || !this.unasked[0]?.isStored()) return;
    const [stored, later] = [[] as Wait[], [] as Wait[]];
    for (const wait of this.unasked) (wait.isStored() ? stored : later).push(wait);
    this.unasked = later;
    const noteSaved = () => {
      this.saved = this.saved.concat(stored);
      this.onSaved();
    };
    // The state tells of any failure.
    this.flush().then(noteSaved, () => undefined);
  }

  private endAll(error: Error | undefined): void {
    for (const wait of this.all) {
      if (error) wait.reject(error);
      else wait.resolve();
    }
    this.all.clear();
    [this.unasked, this.saved] = [[], []];
  }
}
