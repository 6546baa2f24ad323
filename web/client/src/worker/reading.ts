// Waiting until an open board has been read as far as the relays in reach allow.

import type { BoardId, Connectivity } from '../types.js';
import type { BoardStatus } from './core.js';
import type { Driver } from './driver.js';

/** How long a device may be without a majority, as after its start, before a call stops waiting for one. */
const REACH_WITHIN_MS = 5000;
/** How long relays that are in reach may take to confirm a board. They may never, as when their disks are full. */
const CONFIRMED_WITHIN_MS = 15_000;

/** Resolves to whether a sync has ended. A caller that can do without one waits less long. */
export async function readBoard(driver: Driver, board: BoardId, needsSync: boolean): Promise<boolean> {
  const status = () => driver.core.boardStatus(board) as BoardStatus;
  const askedAtMs = performance.now();
  // A sync that has ended already says nothing of the present.
  const call = status().syncsEnded < status().syncsAsked ? status().syncsAsked : Infinity;
  let behindAtMs = askedAtMs;
  const outcome = () => {
    const { synced, syncsEnded, caughtUp, standing } = status();
    const nowMs = performance.now();
    if (synced || syncsEnded >= call) return true;
    if (!caughtUp) behindAtMs = nowMs;
    const hasWaited = nowMs > askedAtMs + REACH_WITHIN_MS;
    if (standing === 'outsider') return false;
    if (standing === 'joining') return hasWaited ? false : undefined;
    if (caughtUp && (needsSync ? nowMs > behindAtMs + CONFIRMED_WITHIN_MS : hasWaited)) return false;
    if (mayBeInReach(driver)) return undefined;
    // The own relay may hold saved edits, although it is cut off.
    return caughtUp || isOffline(driver) || nowMs > askedAtMs + CONFIRMED_WITHIN_MS ? false : undefined;
  };
  return driver.until(outcome, { subject: board, isTimed: true });
}

export const mayBeInReach = (driver: Driver): boolean =>
  driver.isInReach || performance.now() < driver.inReachAtMs + REACH_WITHIN_MS;

export const isOffline = (driver: Driver): boolean =>
  (driver.core.connectivity() as Connectivity).state === 'offline';
