import { check } from './arguments.js';
import { type Failure, errorOf } from './errors.js';
import { Group } from './group.js';
import type { BoardId, BoardInfo, ListedBoard } from './types.js';

/** A group with all its boards. They share its members, so one change holds for every one of them. */
export class Space extends Group {
  /**
   * The boards that the device knows of, and first the one that has the space's own id and title. It is empty until
   * the device has loaded it, and the client's `space` event says when it has changed.
   */
  boards: ListedBoard[] = [];
  /** The boards in the trash, which {@link boards} leaves out. */
  trashed: ListedBoard[] = [];
  /** Boards that are asked for together are stored together. */
  private batch: { titles: string[]; made: Promise<(BoardId | Failure)[]> } | undefined;

  /** `undefined` if the device has never heard of the space. */
  get info(): BoardInfo | undefined {
    return this.groupInfo;
  }

  /** Makes a board, which can be edited at once, even offline. Relays cannot read its title. */
  async createBoard(title = ''): Promise<BoardId> {
    check.text({ title });
    const { titles, made } = (this.batch ??= this.startBatch());
    const index = titles.push(title) - 1;
    const result = (await made)[index] as BoardId | Failure;
    if (typeof result !== 'string') throw errorOf(result);
    return result;
  }

  /** Resolves with {@link boards} once that has every board which was saved before this call. Offline it waits. */
  async sync(): Promise<ListedBoard[]> {
    await this.client.tab.call('syncList', this.group);
    return this.boards;
  }

  /** Resolves once this device's edits, titles and attachments on all the boards are saved. Rejects if some were refused. */
  async flush(): Promise<void> {
    await this.batch?.made;
    await this.client.tab.flush(this.group, { needsRoom: false });
    return this.client.tab.call('flushSpace', this.group);
  }

  /** {@link Board.purge} for many boards, in few commits. It purges none if the space lacks one of them. */
  async purge(boards: BoardId[]): Promise<void> {
    check.texts({ boards });
    // The device may have read already that one has been brought back.
    const trashed = this.trashed.map(({ id }) => id);
    return this.client.tab.call('purgeBoards', this.group, boards, trashed);
  }

  /** Erases this device's refused edits, titles and attachments on all the boards. */
  async discardRefused(): Promise<void> {
    return this.client.tab.call('discardRefusedInSpace', this.group);
  }

  private startBatch() {
    const titles: string[] = [];
    const make = async () => {
      this.batch = undefined;
      const before = this.boards;
      const results = await this.client.tab.call('createBoards', this.group, titles);
      // The device sends a long list only now and then.
      const listed = new Set(this.boards === before ? [] : this.boards.map(({ id }) => id));
      const [createdAt, createdBy] = [Date.now(), this.client.user];
      const entry = { updatedAt: createdAt, unread: false, keptCurrent: false, createdAt, createdBy };
      const fresh = results.flatMap((id, index) =>
        typeof id === 'string' && !listed.has(id) ? [{ id, title: titles[index] ?? '', ...entry }] : [],
      );
      this.boards = this.boards.concat(fresh);
      return results;
    };
    return { titles, made: Promise.resolve().then(make) };
  }
}
