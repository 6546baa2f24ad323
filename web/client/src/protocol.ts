// What tabs and the host say to each other. The host is the one worker that runs the device.

import type { BoardId, BoardInfo, Connectivity, DeviceId, SaveState, UserId } from './types.js';
import type { Calls } from './worker/calls.js';

/** Tabs of different releases can be open at once. */
export const PROTOCOL_VERSION = 1;

/** Names of broadcast channels and locks. A lock is held for as long as its owner lives. */
export const names = {
  host: (device: string) => `tessellate/${device}/host`,
  everyone: (device: string) => `tessellate/${device}/everyone`,
  tab: (device: string, tab: string) => `tessellate/${device}/tab/${tab}`,
};

/** A view is one provider's connection to a board, until it disconnects or the host changes. */
export type FromView = { view: string } & (
  | { type: 'open'; board: BoardId; stateVector: Uint8Array }
  | { type: 'edit'; update: Uint8Array; sequence: number }
  /** All that the page has and the host may lack. It becomes an edit only if it adds something. */
  | { type: 'catch-up'; update: Uint8Array; sequence: number }
  | { type: 'presence'; update: Uint8Array }
  | { type: 'close' }
);

export type ToView = { view: string } & (
  | { type: 'opened'; updates: Uint8Array[]; stateVector: Uint8Array; state: ViewState }
  | { type: 'updates'; updates: Uint8Array[] }
  | { type: 'progress'; updates: Uint8Array[]; state: ViewState }
  | { type: 'presence'; user: UserId; updates: Uint8Array[] }
  | { type: 'reset' }
  | { type: 'error'; reason: string }
);

export interface ViewState {
  synced: boolean;
  writable: boolean;
  saveState: SaveState;
  /** The last of the view's edits that `saveState` covers. */
  through: number;
}

export type Request = FromView | { type: 'call'; id: number; method: keyof Calls; args: unknown[] };

/** A request names its host, so that none meant for a host that died reaches the next. */
export type ToHost = { tab: string } & ({ type: 'hello'; version: number } | (Request & { host: string }));

export interface Welcome {
  type: 'welcome';
  host: string;
  user: UserId;
  device: DeviceId;
  recoveryKey: string | undefined;
  boards: BoardInfo[];
  connectivity: Connectivity;
}

export type News =
  | Welcome
  | { type: 'boards'; boards: BoardInfo[] }
  | { type: 'connectivity'; connectivity: Connectivity }
  | { type: 'changed'; board: BoardId }
  | { type: 'delayed'; reason: string }
  | { type: 'failed'; reason: string };

export type ToTab = News | ToView | { type: 'reply'; id: number; result?: unknown; error?: string };

export function messageOf(error: unknown): string {
  return error instanceof Error ? error.message || error.name : String(error);
}
