import { check } from './arguments.js';
import type { Tessellate } from './client.js';
import type { AttachmentId, BoardId, BoardInfo, Invite, InviteTerms, Member, Role, UserId } from './types.js';
import type { Change } from './worker/core.js';

const WEEK_S = 7 * 24 * 3600;

/**
 * A board's members and attachments. A change resolves once a majority of relays have committed it and
 * rejects if it is refused. Offline it waits, and it goes ahead even if the page is reloaded meanwhile.
 */
export class Board {
  constructor(
    private readonly client: Tessellate,
    readonly id: BoardId,
  ) {}

  /** `undefined` if the device has never heard of the board. */
  get info(): BoardInfo | undefined {
    return this.client.boards.find(({ id }) => id === this.id);
  }

  members(): Promise<Member[]> {
    return this.client.tab.call('members', this.id);
  }

  /** Adds every device of each user, online or not. Resolves to those who were left out, and why. */
  async add(users: UserId[], role: Role): Promise<{ user: UserId; reason: string }[]> {
    check.texts({ users });
    check.text({ role });
    const { leftOut } = await this.client.tab.call('change', this.id, { add: [users, role] });
    return leftOut.map(([user, reason]) => ({ user, reason }));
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
    const { endedInvites } = await this.ask(change, user);
    return { endedInvites };
  }

  async setRole(user: UserId, role: Role): Promise<void> {
    check.text({ user, role });
    return this.change({ setRole: [user, role] }, user);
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
  leave(): Promise<void> {
    return this.change('leave', this.client.user);
  }

  /** Ends the board for every member. */
  delete(): Promise<void> {
    return this.change('delete');
  }

  /**
   * Erases a board that was left or deleted from this device, refused edits included, and from the list.
   * In Node.js no file has it afterwards. A browser is made to compact its files, and may still keep some of it.
   */
  clear(): Promise<void> {
    return this.client.tab.call('clearBoard', this.id);
  }

  /** A secret for {@link Tessellate.join}. In a URL put it after the `#`, which is not sent to servers. */
  async createInvite(role: Role, validForSeconds = WEEK_S, terms: InviteTerms = {}): Promise<string> {
    check.text({ role });
    check.seconds({ validForSeconds });
    check.options({ terms });
    check.id({}, { maxUses: terms.maxUses });
    check.flag({}, { outlastsLeavers: terms.outlastsLeavers });
    return this.client.tab.call('createInvite', this.id, role, validForSeconds, terms);
  }

  invites(): Promise<Invite[]> {
    return this.client.tab.call('invites', this.id);
  }

  /** The secret of an invite that this device made, while the invite is open or waiting to be. */
  async inviteSecret(id: string): Promise<string | undefined> {
    check.text({ id });
    return this.client.tab.call('inviteSecret', this.id, id);
  }

  /** Those who have joined by it stay. */
  async revokeInvite(id: string): Promise<void> {
    check.text({ id });
    return this.change({ revokeInvite: id });
  }

  /** Resolves once the file is on this device's disk; the upload follows. Put the id in the document. */
  async addAttachment(content: ArrayBufferView | ArrayBuffer | Blob): Promise<AttachmentId> {
    const given: unknown = content;
    if (!(ArrayBuffer.isView(given) || given instanceof ArrayBuffer || given instanceof Blob))
      throw new TypeError('an attachment must be a Uint8Array or other view, an ArrayBuffer or a Blob');
    return this.client.tab.addAttachment(this.id, content);
  }

  /** Downloads it if need be, and waits while its author is still uploading. Rejects if it has been removed. */
  async attachment(id: AttachmentId): Promise<Uint8Array<ArrayBuffer>> {
    check.text({ id });
    return this.client.tab.call('attachment', this.id, id);
  }

  async removeAttachment(id: AttachmentId): Promise<void> {
    check.text({ id });
    return this.client.tab.call('removeAttachment', this.id, id);
  }

  /**
   * The board as one Yjs update, with this device's refused edits. It syncs first. Offline and after a removal it is
   * the device's own copy, and rejects if the board has never reached the device.
   */
  export(): Promise<Uint8Array> {
    return this.client.tab.call('exportBoard', this.id);
  }

  /**
   * Undoes a wrong snapshot of the last day, which a viewer may too. If this device has merged one, its providers get
   * `reset`. Relays then have a writer compute the snapshot again for the other members. Offline it waits.
   */
  recover(): Promise<void> {
    return this.client.tab.call('recoverBoard', this.id);
  }

  /** Erases this device's refused edits and attachments, which ends the state `refused`. */
  discardRefused(): Promise<void> {
    return this.client.tab.call('discardRefused', this.id);
  }

  private async change(change: Change, affected?: UserId): Promise<void> {
    await this.ask(change, affected);
  }

  /** The device saves its user's work before that user stops writing, but only the work that it has been given. */
  private async ask(change: Change, affected?: UserId) {
    const { tab, user } = this.client;
    if (affected === user && !tab.isStored) await tab.flush().catch(() => undefined);
    return tab.call('change', this.id, change);
  }
}
