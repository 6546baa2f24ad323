// The calls that read or remove an attachment, or add one in pieces.

import type { AttachmentId, BoardId } from '../types.js';
import { rethrowTrap } from './core.js';
import type { OpenBoard } from './open-board.js';
import type { CallDriver, Repeatable } from './repeatable.js';
import type { Once } from './started-calls.js';

/** An upload's progress is reported in steps of this share. */
const PROGRESS_STEP = 0.005;

export interface Reading {
  /** No other reader has it. */
  reader: number;
  start: number;
  end: number;
  hasBegun: boolean;
}

/** What ends each of a tab's drafts and readers. */
type Transfers = Map<string | number, (core: Repeatable) => void>;

const transfersByTab = new WeakMap<AbortSignal, Transfers>();

export function makeAttachmentCalls(
  driver: CallDriver,
  openBoard: (id: BoardId) => OpenBoard,
  once: Once,
  callerGone: AbortSignal,
) {
  const transfers = transfersByTab.get(callerGone) ?? (new Map() as Transfers);
  const endTransfer = (name: string | number) => {
    try {
      driver.act((core) => transfers.get(name)?.(core));
    } catch (error) {
      // It had a malformed id, and never began.
      rethrowTrap(error);
    }
    transfers.delete(name);
  };
  if (!transfersByTab.has(callerGone))
    callerGone.addEventListener('abort', () => transfers.forEach((_, name) => endTransfer(name)));
  transfersByTab.set(callerGone, transfers);

  /** The answer may never come. */
  const poll = async <T>(id: AttachmentId, ask: (core: Repeatable) => T | undefined): Promise<T> => {
    const askWhileWanted = (core: Repeatable) => {
      callerGone.throwIfAborted();
      return ask(core);
    };
    return driver.act(askWhileWanted) ?? driver.until(askWhileWanted, { subject: id.trim().toLowerCase() });
  };

  return {
    beginAttachment: (board: BoardId, size: number) => {
      const draft = driver.act((core) => core.beginAttachment(board, size));
      transfers.set(draft, (core) => core.abandonAttachment(board, draft));
      return draft;
    },
    extendAttachment: (board: BoardId, draft: string, bytes: Uint8Array) => {
      driver.act((core) => core.extendAttachment(board, draft, bytes));
      return driver.durable();
    },
    finishAttachment: (board: BoardId, draft: string) =>
      openBoard(board).store(once((core) => core.finishAttachment(board, draft))),
    /** Waits until more is saved. There is no share once the attachment is refused or removed. */
    savedShare: (board: BoardId, id: AttachmentId, known: number) =>
      poll(id, (core) => {
        const share = core.savedShare(board, id);
        return share === undefined || share >= Math.min(1, known + PROGRESS_STEP) ? { share } : undefined;
      }),

    /** Only the board knows whether it is removed already, or has been restored. */
    removeAttachment: (board: BoardId, id: AttachmentId) =>
      openBoard(board).whileOpen(() =>
        openBoard(board).store(once((core) => core.removeAttachment(board, id))),
      ),

    /** A removal during the wait must end it, and only an open board hears of one. */
    attachment: (board: BoardId, id: AttachmentId) =>
      openBoard(board).whileOpen(async () => {
        await openBoard(board).learnOfRemovals();
        return poll(id, (core) => core.attachment(board, id) as Uint8Array<ArrayBuffer> | undefined);
      }),
    readAttachment: (board: BoardId, id: AttachmentId, { reader, start, end, hasBegun }: Reading) =>
      openBoard(board).whileOpen(async () => {
        transfers.set(reader, (core) => core.stopReading(board, id, reader));
        await openBoard(board).learnOfRemovals(hasBegun);
        // A download keeps ahead of its reader, and must not outrun the disk.
        await driver.disk.syncedOrFull();
        return poll(id, (core) => {
          if (!transfers.has(reader)) throw new DOMException('the stream was cancelled', 'AbortError');
          return core.readAttachment(board, id, reader, start, end);
        });
      }),
    endTransfer,
  };
}
