// Holds tabs' requests, in their order, while the store loads a board that one of them opens.

import type { Request } from '../protocol.js';
import type { BoardId } from '../types.js';
import type { Calls } from './calls.js';
import type { Driver } from './driver.js';

/** These open the board that they name first. They must do so at once, since its rows stay for one turn. */
const OPENING = new Set<keyof Calls>([
  'exportBoard',
  'recoverBoard',
  'versions',
  'version',
  'saveVersion',
  'extendVersion',
  'takeTurn',
  'prepareRestore',
  'restoreVersion',
  'openVersion',
  'deleteVersion',
  'storeDocument',
  'holdsDocument',
  'attachment',
  'readAttachment',
  'removeAttachment',
]);

/** The boards of so many waiting requests are loaded together. */
const LOADED_TOGETHER = 256;

interface Entry {
  /** None for the host's own work. */
  request: Request | undefined;
  handle(): void;
}

export class Inbox {
  private readonly waiting: Entry[] = [];

  constructor(
    private readonly driver: Driver,
    private readonly isOpen: (board: BoardId) => boolean,
  ) {}

  /** A view of an open board goes ahead, unless something that waits concerns that board. So typing never waits. */
  add(entry: Entry, viewed?: BoardId): void {
    const isAhead = ({ request }: Entry) =>
      boardOf(request) === viewed || viewOf(request) === viewOf(entry.request);
    const mayGoAhead = viewed !== undefined && entry.request?.type !== 'open' && !this.waiting.some(isAhead);
    if (mayGoAhead) return entry.handle();
    this.waiting.push(entry);
    if (this.waiting.length === 1) this.advance();
    if (this.waiting.length > 0) this.driver.requestTurn();
  }

  /** Call it whenever the store has loaded rows. */
  advance(): void {
    while (this.waiting[0] && this.isReady(this.waiting[0])) this.waiting.shift()?.handle();
    for (const entry of this.waiting.slice(1, LOADED_TOGETHER)) this.isReady(entry);
  }

  private isReady({ request }: Entry): boolean {
    const board = boardOf(request);
    const opens =
      request?.type === 'open'
        ? request.stateVector
        : request?.type === 'call' && OPENING.has(request.method);
    return !opens || typeof board !== 'string' || this.isOpen(board) || this.driver.core.prepareBoard(board);
  }
}

function boardOf(request: Request | undefined): unknown {
  return request?.type === 'call' ? request.args[0] : request?.type === 'open' && request.board;
}

function viewOf(request: Request | undefined): string | undefined {
  return request && 'view' in request ? request.view : undefined;
}
