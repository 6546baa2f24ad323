import { check } from './arguments.js';
import type { Tessellate } from './client.js';
import { type ErrorCode, TessellateError } from './errors.js';
import type { BoardId, BoardInfo, Invite, InviteTerms, Member, Role, SpaceId, UserId } from './types.js';
import type { Change } from './worker/core.js';

const WEEK_S = 7 * 24 * 3600;
const GROUP_DIGITS = 64;

export function groupOf(board: BoardId): SpaceId {
  return board.slice(0, GROUP_DIGITS);
}

/**
 * The members of a space, or of a board that is its group's first. A change resolves once a majority of relays have
 * committed it and rejects if it is refused. Offline it waits, and it goes ahead even if the page is reloaded meanwhile.
 */
export abstract class Group {
  constructor(
    protected readonly client: Tessellate,
    readonly id: BoardId,
  ) {}

  /** @internal */
  get groupInfo(): BoardInfo | undefined {
    const group = groupOf(this.id);
    return this.client.boards.find(({ id }) => id === group);
  }

  /** Whoever means to share or leave one board must not do that to a whole space. */
  protected get group(): SpaceId {
    if (this.id !== groupOf(this.id))
      throw new TessellateError(
        'invalid',
        "this concerns all the boards of a space, so it takes the space's own id",
      );
    return this.id;
  }

  async members(): Promise<Member[]> {
    return this.client.tab.call('members', this.group);
  }

  /**
   * Adds every device of each user, online or not. They are among the `members()` as soon as that commits. It resolves
   * once they can read every board with nobody else online, to those who were left out, and why.
   */
  async add(users: UserId[], role: Role): Promise<{ user: UserId; reason: string; code: ErrorCode }[]> {
    check.texts({ users });
    check.text({ role });
    const { leftOut } = await this.client.tab.call('change', this.group, { add: [users, role] });
    return leftOut.map(([user, why]) => ({ user, ...why }));
  }

  /**
   * Also ends the open invites, since the user may have seen them, and resolves with their ids. `keepInvites` ends
   * only those that the user made or joined by. One that it has seen then gives it the board's later keys.
   */
  async remove(user: UserId, options: { keepInvites?: boolean } = {}): Promise<{ endedInvites: string[] }> {
    check.text({ user });
    check.options({ options });
    check.flag({}, { keepInvites: options.keepInvites });
    const change = options.keepInvites ? { removeKeepingInvites: user } : { remove: user };
    const { endedInvites } = await (user === this.client.user
      ? this.changeOwn(change)
      : this.client.tab.call('shutOut', this.group, change));
    return { endedInvites };
  }

  async setRole(user: UserId, role: Role): Promise<void> {
    check.text({ user, role });
    const change: Change = { setRole: [user, role] };
    await (user === this.client.user ? this.changeOwn(change, role === 'viewer') : this.change(change));
  }

  async rename(title: string): Promise<void> {
    check.text({ title });
    return this.change({ rename: title });
  }

  /** Gives this user a name in {@link members}, of at most 160 bytes. Viewers may too. Relays cannot read it. */
  async setName(name: string): Promise<void> {
    check.text({ name });
    return this.change({ setName: name });
  }

  /** Replaces this device's keys. That also happens every week. */
  rotateKeys(): Promise<void> {
    return this.change('rotate');
  }

  /** Commits once another member is online, since a device cannot make the keys that shut it out. */
  async leave(): Promise<void> {
    await this.changeOwn('leave');
  }

  /** Ends the group and all its boards for every member. If it has an owner, that can {@link undelete} it for 30 days. */
  delete(): Promise<void> {
    return this.change('delete');
  }

  /** The owner brings the deleted group back as it was, until its {@link BoardInfo.keptUntil}. */
  undelete(): Promise<void> {
    return this.change('undelete');
  }

  /**
   * An admin gives the group an owner, or the owner passes it on. The user is added if need be.
   * Members' devices of release 0.7 can then do nothing in the group until they are upgraded.
   */
  async setOwner(user: UserId): Promise<void> {
    check.text({ user });
    return this.change({ setOwner: user });
  }

  /**
   * Erases a group that was left or deleted from this device, with its boards, and from the list. It rejects with
   * `refused-work` until refused edits and attachments have been discarded.
   * In Node.js no file has it afterwards. A browser is made to compact its files, and may still keep some of it.
   */
  async clear(): Promise<void> {
    return this.client.tab.call('clearBoard', this.group);
  }

  /** A secret for {@link Tessellate.join}. In a URL put it after the `#`, which is not sent to servers. */
  async createInvite(role: Role, validForSeconds = WEEK_S, terms: InviteTerms = {}): Promise<string> {
    check.text({ role });
    check.seconds({ validForSeconds });
    check.options({ terms });
    check.id({}, { maxUses: terms.maxUses });
    check.flag({}, { outlastsLeavers: terms.outlastsLeavers });
    return this.client.tab.call('createInvite', this.group, role, validForSeconds, terms);
  }

  async invites(): Promise<Invite[]> {
    return this.client.tab.call('invites', this.group);
  }

  /** The secret of an invite that this device made, while the invite is open or waiting to be. */
  async inviteSecret(id: string): Promise<string | undefined> {
    check.text({ id });
    return this.client.tab.call('inviteSecret', this.group, id);
  }

  /** Those who have joined by it stay. */
  async revokeInvite(id: string): Promise<void> {
    check.text({ id });
    await this.client.tab.call('shutOut', this.group, { revokeInvite: id });
  }

  private async change(change: Change): Promise<void> {
    await this.client.tab.call('change', this.group, change);
  }

  /** The device saves its user's work before that user stops writing, but only the work that it has been given. */
  private async changeOwn(change: Change, stopsWriting = true) {
    const [{ tab }, { group }] = [this.client, this];
    // This runs after the providers of subdocuments that were just loaded have been made.
    const [outcome] = await tab.ownChanges.take(async () => {
      // The host knows what could not be stored, in any tab, and whether it is this group's.
      if (stopsWriting && !tab.isStored) await tab.flush().catch(() => undefined);
      return [tab.call(stopsWriting ? 'stopWriting' : 'change', group, change)] as const;
    });
    return outcome;
  }
}
