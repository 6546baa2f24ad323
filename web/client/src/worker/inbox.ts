// The one place where tabs' requests wait before they begin.
//
// They stand in one line while the store loads a board, or a turn has had its share. A call that needs more, such as a
// synced list, is parked beside the line, and so is every later call of its lane. `call-rules.ts` classes the calls.

import { type Rule, ruleOf } from '../call-rules.js';
import type { Request } from '../protocol.js';
import type { BoardId, SpaceId } from '../types.js';
import type { Driver } from './driver.js';

/** The boards of so many waiting requests are loaded together. */
const LOADED_TOGETHER = 256;
/** Thousands of calls may come at once, and a keystroke waits for the turn. */
const REQUESTS_PER_TURN = 32;
const MS_PER_TURN = 8;

export interface Arrival {
  tab: string;
  /** None for the host's own work. */
  request?: Request;
  /** The id of the board or group that it names, or that its view is of. */
  subject?: BoardId | undefined;
  /** Called once no earlier call of its lane is parked. It returns a promise if the call has to wait. */
  prepare?(): Promise<unknown> | undefined;
  /** It gets the reason if that wait has failed. */
  handle(failed?: { error: unknown }): void;
}

export interface Entry extends Arrival {
  rule: Rule<unknown[]>;
  /** The space whose list it changes. */
  list: SpaceId | undefined;
  lanes: string[];
  state: 'new' | 'preparing' | 'prepared' | 'handled';
  failed?: { error: unknown };
}

export class Inbox {
  private line: Entry[] = [];
  private parked: Entry[] = [];
  /** Those of the parked calls. */
  private readonly heldLanes = new Set<string>();
  private isReviewDue = false;
  private spent = { requests: 0, ms: 0 };

  constructor(
    private readonly driver: Pick<Driver, 'requestTurn'> & { core: Pick<Driver['core'], 'prepareBoard'> },
    private readonly isOpen: (board: BoardId) => boolean,
  ) {}

  /** A view of an open board goes ahead, unless something in the line concerns that board. So typing never waits. */
  add(arrival: Arrival): void {
    const entry = entryOf(arrival);
    const isFromOpenView = viewOf(entry) && entry.request?.type !== 'open' && entry.subject !== undefined;
    if (isFromOpenView && !this.line.some((earlier) => holdsUp(earlier, entry))) entry.handle();
    else if (this.line.push(entry) === 1) this.advance();
    if (this.line.length + this.parked.length > 0) this.driver.requestTurn();
  }

  /** Call it whenever the store has loaded rows. */
  advance(): void {
    while (this.hasTime && this.line[0] && this.hasRows(this.line[0])) {
      const beganMs = performance.now();
      this.admit(this.line.shift() as Entry);
      this.spent = { requests: this.spent.requests + 1, ms: this.spent.ms + performance.now() - beganMs };
    }
    if (!this.hasTime) this.driver.requestTurn();
    for (const entry of this.line.slice(0, LOADED_TOGETHER)) this.hasRows(entry);
  }

  /** Call it just before each turn. */
  beginTurn(): void {
    const mayAdvance = !this.hasTime || this.isReviewDue;
    this.spent = { requests: 0, ms: 0 };
    if (this.isReviewDue) this.review();
    if (mayAdvance) this.advance();
  }

  /** Returns a test of whether all these calls, which are parked now, have begun. */
  mark(isMeant: (entry: Entry) => boolean): () => boolean {
    const meant = this.parked.filter(isMeant);
    return () => {
      while (meant.at(-1)?.state === 'handled') meant.pop();
      return meant.length === 0;
    };
  }

  private get hasTime(): boolean {
    return this.spent.requests < REQUESTS_PER_TURN && this.spent.ms < MS_PER_TURN;
  }

  private admit(entry: Entry): void {
    if (entry.rule.lane === 'members') this.hurryFor(entry);
    if (entry.state === 'prepared' || entry.rule.shutsOut || this.mayBegin(entry)) begin(entry);
    else this.park(entry);
  }

  /** A change that may not wait for the parked changes of its group must still come after them. So they begin now. */
  private hurryFor(later: Entry): void {
    if (later.state === 'prepared') return;
    const isInGroup = ({ rule, subject }: Entry) =>
      rule.lane === 'members' &&
      (!!rule.isEverywhere || !!later.rule.isEverywhere || subject === later.subject);
    const earlier = this.parked.filter(isInGroup);
    // Another tab may be frozen, and never send the edits that its change waits for.
    if (!earlier.some(({ tab }) => later.rule.shutsOut ?? tab !== later.tab)) return;
    earlier.forEach(begin);
    this.parked = this.parked.filter(({ state }) => state !== 'handled');
    this.planReview();
  }

  private mayBegin(entry: Entry): boolean {
    if (entry.lanes.some((lane) => this.heldLanes.has(lane))) return false;
    if (entry.state === 'new') {
      const wait = entry.prepare?.();
      entry.state = wait ? 'preparing' : 'prepared';
      const end = (failed?: Entry['failed']) => {
        if (entry.state === 'preparing') Object.assign(entry, { state: 'prepared', failed });
        this.planReview();
      };
      wait?.then(
        () => end(),
        (error: unknown) => end({ error }),
      );
    }
    return entry.state === 'prepared';
  }

  private park(entry: Entry): void {
    this.parked.push(entry);
    for (const lane of entry.lanes) this.heldLanes.add(lane);
  }

  private planReview(): void {
    this.isReviewDue = true;
    this.driver.requestTurn();
  }

  /** The calls that may begin go back into the line, ahead of all that came after them. */
  private review(): void {
    const [released, waiting] = [[] as Entry[], this.parked.splice(0)];
    this.isReviewDue = false;
    this.heldLanes.clear();
    for (const entry of waiting) {
      if (this.mayBegin(entry)) released.push(entry);
      else this.park(entry);
    }
    const earlier = this.line.filter(({ state }) => state === 'prepared');
    this.line = earlier.concat(released, this.line.slice(earlier.length));
  }

  private hasRows({ request, rule, subject }: Entry): boolean {
    const opens = request?.type === 'open' ? (request.stateVector ?? request.brought) : rule.opens;
    return !opens || subject === undefined || this.isOpen(subject) || this.driver.core.prepareBoard(subject);
  }
}

function entryOf(arrival: Arrival): Entry {
  const call = arrival.request?.type === 'call' ? arrival.request : undefined;
  const rule = call ? ruleOf(call.method) : {};
  const [list, boards = []] = (call && rule.lists?.(call.args)) ?? [];
  return {
    ...arrival,
    rule,
    list,
    lanes: rule.lane ? [`${arrival.tab} ${rule.lane}`] : boards,
    state: 'new',
  };
}

function begin(entry: Entry): void {
  entry.state = 'handled';
  entry.handle(entry.failed);
}

function holdsUp(earlier: Entry, ofView: Entry): boolean {
  const { rule, subject } = earlier;
  if (rule.lane === 'members')
    return !!rule.isEverywhere || (subject !== undefined && !!ofView.subject?.startsWith(subject));
  if (viewOf(earlier) === viewOf(ofView)) return true;
  // Other calls, such as a wait or a new attachment, neither read the document nor change it.
  const isAboutDocument = !!viewOf(earlier) || rule.lane === 'content' || (!!rule.opens && !rule.downloads);
  return isAboutDocument && subject === ofView.subject;
}

function viewOf({ request }: Entry): string | undefined {
  return request && 'view' in request ? request.view : undefined;
}
