// Makes a call take effect once, however many hosts are asked. What starting it returned is stored in one batch with
// its effect, and nothing reaches a relay or a document before that batch is on disk. So a call that is not listed has
// had none. While the disk is full no call begins, unless it frees room.

import type { Rule } from '../call-rules.js';
import { TessellateError } from '../errors.js';
import type { Core } from './core.js';
import { waitsForRoom } from './disk.js';
import type { Driver } from './driver.js';

const NOTE = 'started calls';

/** Runs `start`, unless an earlier host has. Its result must survive JSON. */
export interface Once {
  <T>(start: (core: Core) => T): T;
  /** An earlier host has. */
  hasRun: boolean;
}

export class StartedCalls {
  /** By tab and call, until the tab has its answer or has gone. */
  private readonly tabs: Record<string, Record<number, { result?: unknown }> | undefined>;
  /** How many starts have yet to reach the disk. */
  unstored = 0;
  private hasChanged = false;
  private hasStarted = false;

  constructor(
    private readonly driver: Driver,
    isOpen: (tab: string) => boolean,
  ) {
    this.tabs = JSON.parse(driver.core.note(NOTE) ?? '{}') as typeof this.tabs;
    for (const tab of Object.keys(this.tabs)) if (!isOpen(tab)) this.forgetTab(tab);
  }

  has(tab: string, call: number): boolean {
    return this.tabs[tab]?.[call] !== undefined;
  }

  once(tab: string, call: number, mayStart: boolean, { freesRoom }: Rule): Once {
    const once = <T>(start: (core: Core) => T) => {
      const earlier = this.tabs[tab]?.[call];
      if (earlier) return earlier.result as T;
      if (!mayStart)
        throw new TessellateError(
          'interrupted',
          'the device failed before it had stored the request, which has no effect',
        );
      const { lackOfRoom } = this.driver.disk;
      if (lackOfRoom && !freesRoom) throw waitsForRoom(lackOfRoom);
      this.unstored++;
      this.hasStarted = true;
      void this.driver.durableOrFull().then(() => this.unstored--);
      const result = this.driver.act(start);
      (this.tabs[tab] ??= {})[call] = { result };
      this.noteChange();
      return result;
    };
    return Object.assign(once, { hasRun: this.has(tab, call) });
  }

  forget(tab: string, call: number): void {
    if (Reflect.deleteProperty(this.tabs[tab] ?? {}, call)) this.noteChange();
  }

  forgetTab(tab: string): void {
    if (this.tabs[tab] && Reflect.deleteProperty(this.tabs, tab)) this.noteChange();
  }

  /** Call it just before each turn. Thousands of calls may have begun or ended since the last. Returns whether any has begun. */
  store(): boolean {
    const { hasStarted, hasChanged } = this;
    this.hasStarted = this.hasChanged = false;
    if (!hasChanged) return hasStarted;
    const hasAny = Object.values(this.tabs).some((calls = {}) => Object.keys(calls).length > 0);
    this.driver.core.setNote(NOTE, hasAny ? JSON.stringify(this.tabs) : undefined);
    return hasStarted;
  }

  private noteChange(): void {
    this.hasChanged = true;
    this.driver.requestTurn();
  }
}
