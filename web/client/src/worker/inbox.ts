// Holds tabs' requests, in their order, while the store loads a board that one of them opens, or a turn has had its share.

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
/** Thousands of calls may come at once, and a keystroke waits for the turn. */
const REQUESTS_PER_TURN = 32;
const MS_PER_TURN = 8;
/** What the user writes after one of these must not reach those whom it shuts out. */
const SHUTTING_OUT = new Set<keyof Calls>(['revokeDevice', 'offboard']);
const CHANGING = new Set<keyof Calls>(['change', 'stopWriting']);

interface Entry {
  /** None for the host's own work. */
  request: Request | undefined;
  handle(): void;
}

export class Inbox {
  private readonly waiting: Entry[] = [];
  private spent = { requests: 0, ms: 0 };

  constructor(
    private readonly driver: Pick<Driver, 'requestTurn'> & { core: Pick<Driver['core'], 'prepareBoard'> },
    private readonly isOpen: (board: BoardId) => boolean,
  ) {}

  /** A view of an open board goes ahead, unless something that waits concerns that board. So typing never waits. */
  add(entry: Entry, viewed?: BoardId): void {
    const isAhead = ({ request }: Entry) =>
      concerns(request, viewed ?? '') || viewOf(request) === viewOf(entry.request);
    const mayGoAhead = viewed !== undefined && entry.request?.type !== 'open' && !this.waiting.some(isAhead);
    if (mayGoAhead) return entry.handle();
    this.waiting.push(entry);
    if (this.waiting.length === 1) this.advance();
    if (this.waiting.length > 0) this.driver.requestTurn();
  }

  /** Call it whenever the store has loaded rows. */
  advance(): void {
    while (this.hasTime && this.waiting[0] && this.isReady(this.waiting[0])) {
      const beganMs = performance.now();
      this.waiting.shift()?.handle();
      this.spent = { requests: this.spent.requests + 1, ms: this.spent.ms + performance.now() - beganMs };
    }
    if (!this.hasTime) this.driver.requestTurn();
    for (const entry of this.waiting.slice(0, LOADED_TOGETHER)) this.isReady(entry);
  }

  /** Call it just before each turn. */
  beginTurn(): void {
    const wasCutShort = !this.hasTime;
    this.spent = { requests: 0, ms: 0 };
    if (wasCutShort) this.advance();
  }

  private get hasTime(): boolean {
    return this.spent.requests < REQUESTS_PER_TURN && this.spent.ms < MS_PER_TURN;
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

function concerns(request: Request | undefined, board: BoardId): boolean {
  const [named, method] = [boardOf(request), request?.type === 'call' ? request.method : undefined];
  if (method && CHANGING.has(method)) return board.startsWith(named as string);
  return named === board || (!!method && SHUTTING_OUT.has(method));
}

function boardOf(request: Request | undefined): unknown {
  return request?.type === 'call' ? request.args[0] : request?.type === 'open' && request.board;
}

function viewOf(request: Request | undefined): string | undefined {
  return request && 'view' in request ? request.view : undefined;
}
