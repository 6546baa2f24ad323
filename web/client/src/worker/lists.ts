// Keeps the tabs' lists of boards current, and waits for whole spaces.

import { TessellateError } from '../errors.js';
import type { News } from '../protocol.js';
import type { BoardId, ListedBoard, SpaceId } from '../types.js';
import { type BoardStatus, type Core, Wait, rethrowTrap } from './core.js';
import type { Driver } from './driver.js';

/**
 * A list that keeps changing is sent again after this long, or after so many times as long as it took to make. That
 * factor doubles while the changes go on, as when thousands of boards are read.
 */
const PAUSE_MS = 50;
export const PAUSE_PER_WORK = 5;
const LONGEST_PAUSE_MS = 1000;

export class Lists {
  private readonly followed = new Set<SpaceId>();
  private readonly changed = new Set<SpaceId>();
  private readonly untold = new Map<SpaceId, (() => void)[]>();
  private changing = 0;
  private pausedUntilMs = 0;
  private factor = PAUSE_PER_WORK;

  constructor(
    private readonly driver: Driver,
    private readonly tellAll: (news: News) => void,
    /** Sends the list of groups, whose entries describe their first boards. */
    private readonly tellGroups: () => void,
  ) {}

  handleChange(space: SpaceId): void {
    if (this.changed.size === 0) {
      const waitMs = Math.max(0, this.pausedUntilMs - performance.now());
      this.factor = waitMs > 0 ? Math.min(2 * this.factor, 8 * PAUSE_PER_WORK) : PAUSE_PER_WORK;
      setTimeout(() => this.tellChanged(), waitMs);
    }
    this.changed.add(space);
  }

  /** Resolves once the stored titles are loaded. */
  async follow(space: SpaceId): Promise<void> {
    const isLoaded = () => this.driver.act((core) => core.followList(space));
    if (!isLoaded()) await this.driver.until((core) => core.followList(space) || undefined);
    this.followed.add(space);
  }

  /** Resolves once the tabs have a list that shows the work. Calls that overlap share one. */
  async whileChanging(space: SpaceId, work: Promise<unknown>): Promise<void> {
    let whenTold: Promise<void>;
    this.changing++;
    try {
      await work;
      const told = this.untold.get(space) ?? [];
      this.untold.set(space, told);
      this.handleChange(space);
      whenTold = new Promise((resolve) => told.push(resolve));
    } finally {
      if (--this.changing === 0) for (const waiting of [...this.untold.keys()]) this.tell(waiting);
    }
    return whenTold;
  }

  tell(space: SpaceId): void {
    this.tellAll({
      type: 'space',
      space,
      list: this.driver.act((core) => core.boards(space) as ListedBoard[]),
    });
    this.untold.get(space)?.forEach((resolve) => resolve());
    this.untold.delete(space);
  }

  async sync(space: SpaceId): Promise<void> {
    await this.follow(space);
    this.driver.act((core) => core.syncList(space));
    const isSynced = (core: Core) => {
      if (statusOf(core, space).standing === 'outsider')
        throw new TessellateError('not-member', 'this device is not a member of the space');
      return core.isListSynced(space) || undefined;
    };
    do {
      await this.driver.until(isSynced);
      this.tell(space);
    } while (!this.driver.core.isListSynced(space));
  }

  /** Syncs the list if it lacks one of the boards, since the device may be new. Returns nothing if it has them all. */
  find(space: SpaceId, boards: BoardId[]): Promise<void> | undefined {
    const knowsAll = (core: Core) =>
      core.followList(space) && boards.every((board) => core.knowsBoard(board));
    try {
      if (this.followed.has(space) && this.driver.act(knowsAll)) return undefined;
    } catch (error) {
      // The call will say itself what is wrong with an id.
      rethrowTrap(error);
      return undefined;
    }
    return this.follow(space).then(() => (this.driver.act(knowsAll) ? undefined : this.sync(space)));
  }

  /** Resolves once the boards' work so far is saved. */
  async flush(boards: BoardId[]): Promise<void> {
    const wait = new Wait(boards);
    const [only, ...more] = boards;
    const subject = only && more.length === 0 ? this.driver.core.boardId(only) : undefined;
    await this.driver.until((core) => wait.hasEnded(core) || undefined, { subject, isInOrder: !!subject });
    wait.free();
    if (boards.some((board) => statusOf(this.driver.core, board).refused))
      throw new TessellateError('refused-work', 'some edits were refused');
  }

  private tellChanged(): void {
    const [beganMs, spaces] = [performance.now(), [...this.changed]];
    this.changed.clear();
    for (const space of spaces) if (this.followed.has(space)) this.tell(space);
    this.tellGroups();
    const nowMs = performance.now();
    const grownMs = Math.min(LONGEST_PAUSE_MS, this.factor * (nowMs - beganMs));
    this.pausedUntilMs = nowMs + Math.max(PAUSE_MS, PAUSE_PER_WORK * (nowMs - beganMs), grownMs);
  }
}

function statusOf(core: Core, board: string): BoardStatus {
  return core.boardStatus(board) as BoardStatus;
}
