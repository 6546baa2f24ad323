// What a parked call waits for.

import { ruleOf } from '../call-rules.js';
import type { Request } from '../protocol.js';
import type { BoardId, SpaceId } from '../types.js';
import type { AbsentTabs } from './absent-tabs.js';
import type { Driver } from './driver.js';
import type { Inbox } from './inbox.js';
import type { Lists } from './lists.js';
import type { OpenBoard } from './open-board.js';
import { mayBeInReach } from './reading.js';

/** A frozen tab never answers, and is then taken to hold edits that the device lacks. */
const ANSWER_WITHIN_MS = 5000;

export class CallWaits {
  constructor(
    private readonly driver: Driver,
    private readonly inbox: Inbox,
    private readonly lists: Lists,
    private readonly boards: ReadonlyMap<BoardId, OpenBoard>,
    private readonly absent: AbsentTabs,
  ) {}

  /** Returns nothing if the call can begin now. `views` are those of its tab. */
  before(
    { method, args, tab }: Request & { type: 'call'; tab: string },
    views: ReadonlyMap<string, OpenBoard>,
  ): Promise<unknown> | undefined {
    const rule = ruleOf(method);
    const haveEditsCome = () => ![...views].some(([view, board]) => board.expectsEditsOf(view));
    switch (rule.after) {
      case 'edits':
        return this.until([haveEditsCome]);
      case 'answers':
        return this.until([haveEditsCome, this.askTabs(), this.titlesInReach()], true);
      case 'calls':
        return this.until(
          [this.inbox.mark((one) => one.tab === tab && !!one.rule.lane), this.titlesInReach()],
          true,
        );
      case 'titles':
        return this.until([this.inbox.mark(({ list }) => list === args[0])]);
      case undefined:
        return rule.lists && this.lists.find(...rule.lists(args));
    }
  }

  /** Whether a call waits for the list of this space, or of any. */
  awaitsList(space?: SpaceId): boolean {
    return !this.inbox.mark(({ list }) => list !== undefined && list === (space ?? list))();
  }

  private until(tests: (() => boolean)[], isTimed = false): Promise<unknown> | undefined {
    const hasEnded = () => tests.every((test) => test()) || undefined;
    return hasEnded() ? undefined : this.driver.until(hasEnded, { isTimed });
  }

  private askTabs(): () => boolean {
    for (const board of this.boards.values()) board.askAboutUnsent();
    const endMs = performance.now() + ANSWER_WITHIN_MS;
    const awaitsAnswers = () =>
      this.absent.areAny || [...this.boards.values()].some((board) => board.awaitsAnswers);
    return () => performance.now() > endMs || !awaitsAnswers();
  }

  /** Offline no list can be synced, and the caller is told that some work is not stored. */
  private titlesInReach(): () => boolean {
    const haveBegun = this.inbox.mark(({ list }) => list !== undefined);
    return () => haveBegun() || !mayBeInReach(this.driver);
  }
}
