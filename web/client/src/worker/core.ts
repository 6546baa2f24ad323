// The shapes that cross into and out of the WebAssembly core. `core/src/views.rs` is their other half.

import type { KeyRange, Write } from '../../wasm/core.js';
import type { ErrorCode, Failure } from '../errors.js';
import type { BoardId, Role, SpaceId, UserId } from '../types.js';

export { Core, Rows, Wait, default as loadCore } from '../../wasm/core.js';
export type { KeyRange, Write };

export interface Turn {
  writes: Write[];
  /** The writes erase something that must stay in no file. */
  shreds: boolean;
  outputs: (LinkOutput | { type: 'sync' })[];
  events: CoreEvent[];
  /** On the clock of `performance.now()`. */
  deadlineMs: number | undefined;
}

export type LinkOutput = { connection: number } & (
  | { type: 'connect'; url: string | undefined }
  | { type: 'send'; frame: Uint8Array<ArrayBuffer> }
  | { type: 'close' }
);

export type LeftOut = [user: UserId, why: Required<Failure>][];

export interface Outcome {
  type: 'outcome';
  change: number;
  refusal: Failure | undefined;
  leftOut: LeftOut;
  endedInvites: string[];
}

export type BoardEvent = { board: BoardId } & (
  { type: 'rebuilt' } | { type: 'presence'; user: UserId | undefined; state: Uint8Array }
);

export type CoreEvent =
  | Outcome
  | BoardEvent
  | { type: 'connectivity' }
  | { type: 'devices' }
  | { type: 'token-wanted' }
  | { type: 'changed'; board: BoardId }
  | { type: 'listed'; group: SpaceId }
  | { type: 'refreshed'; board: BoardId; update: Uint8Array }
  | { type: 'delayed'; reason: string; code: ErrorCode }
  | { type: 'failed'; reason: string };

export interface BoardStatus {
  synced: boolean;
  /** The calls of `syncBoard`, and how many of those have had their sync. */
  syncsAsked: number;
  syncsEnded: number;
  caughtUp: boolean;
  claimed: boolean;
  /** The board, or own work on it, is still on its way to being saved. */
  saving: boolean;
  /** Some tab is still handing over an attachment. */
  receiving: boolean;
  refused: boolean;
  /** Members may have some of the refused edits all the same. */
  mayBeSaved: boolean;
  /** The relays have yet to confirm the board itself. */
  creating: boolean;
  purged: boolean;
  movedTo?: string;
  /** An outsider has been removed, or knows that it has not been added, or the board is purged. */
  standing: 'writer' | 'viewer' | 'joining' | 'outsider';
}

export interface Started {
  change: number;
  result: string;
}

export type Change =
  | { add: [UserId[], Role] }
  | { remove: UserId }
  | { removeKeepingInvites: UserId }
  | { setRole: [UserId, Role] }
  | { setOwner: UserId }
  | { rename: string }
  | { setName: string }
  | { revokeInvite: string }
  | 'rotate'
  | 'leave'
  | 'delete'
  | 'undelete';

/** What wasm-bindgen throws while an earlier call has not returned, as in a worker that was paused and is being ended. */
const CUT_SHORT = 'recursive use of an object';

/** The core reports a bad request by throwing, and carries on. After a trap or half a call it cannot be trusted. */
export function rethrowTrap(error: unknown): void {
  if (error instanceof WebAssembly.RuntimeError) throw error;
  if (error instanceof Error && error.message.startsWith(CUT_SHORT)) throw error;
}
