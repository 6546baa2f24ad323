import { mergeUpdates } from 'yjs';

import { check } from './arguments.js';
import { addAttachment, attachmentStream } from './attachments.js';
import { inOwnRealm } from './bytes.js';
import { Group, groupOf } from './group.js';
import type {
  Adding,
  AttachmentContent,
  AttachmentId,
  BoardInfo,
  ByteRange,
  SpaceId,
  Version,
  VersionId,
} from './types.js';

/** A board's attachments, versions and export. Calls about members reject, unless it is its group's first. */
export class Board extends Group {
  /** The id of its group, for {@link Tessellate.space}. */
  get spaceId(): SpaceId {
    return groupOf(this.id);
  }

  /** `undefined` if the device has never heard of the board, or it is not its group's first. */
  get info(): BoardInfo | undefined {
    return this.id === this.spaceId ? this.groupInfo : undefined;
  }

  /** A further board's title needs no commit, so this then resolves once it is on the device's disk. */
  override async rename(title: string): Promise<void> {
    check.text({ title });
    return this.id === this.spaceId
      ? super.rename(title)
      : this.client.tab.call('renameBoard', this.id, this.spaceId, title);
  }

  /** Moves a further board to its space's `trashed`, and changes nothing else. Resolves once that is on the device's disk. */
  trash(): Promise<void> {
    return this.client.tab.call('setTrashed', this.id, this.spaceId, true);
  }

  untrash(): Promise<void> {
    return this.client.tab.call('setTrashed', this.id, this.spaceId, false);
  }

  /** For the owner, or any admin if there is none. Resolves once committed. Relays then erase the board with its attachments and versions, for good. */
  purge(): Promise<void> {
    return this.client.tab.call('purgeBoards', this.spaceId, [this.id], []);
  }

  /**
   * For an admin. Moves a further board, with its attachments and versions, to a group of its own, and resolves with
   * that board. With `inherit` the space's members keep access, in that role at most. Asking again gives the same board.
   */
  async detach(options: { inherit?: 'viewer' | 'editor' | null } = {}): Promise<Board> {
    check.options({ options });
    check.text({}, { inherit: options.inherit });
    await this.client.tab.flush(this.spaceId);
    const inherit = options.inherit ?? undefined;
    return this.client.board(await this.client.tab.call('detachBoard', this.id, this.spaceId, inherit));
  }

  /** For a board that was detached with `inherit`: the space whose members it gets, if this user is one of them. */
  followedSpace(): Promise<SpaceId | undefined> {
    return this.client.tab.call('followedSpace', this.id);
  }

  /**
   * Has the device read the board now and after each edit while no tab has it open, so that it is current offline.
   * The client's `refreshed` event gives its content each time. The choice is stored, and the board stays unread.
   */
  async keepCurrent(keep = true): Promise<void> {
    check.flag({ keep });
    return this.client.tab.call('keepCurrent', this.id, keep);
  }

  /** Resolves once the file is on this device's disk; the upload follows. Put the id in the document. */
  async addAttachment(content: AttachmentContent, options: Adding = {}): Promise<AttachmentId> {
    content = inOwnRealm(content);
    if (
      !ArrayBuffer.isView(content) &&
      ![ArrayBuffer, Blob, ReadableStream].some((kind) => content instanceof kind)
    )
      throw new TypeError(
        'an attachment must be a Uint8Array or other view, an ArrayBuffer, a Blob or a ReadableStream',
      );
    check.options({ options });
    check.signal({}, { signal: options.signal });
    check.callback({}, { onProgress: options.onProgress });
    return addAttachment(this.client.tab, this.id, content, options);
  }

  /**
   * Like {@link attachment}, with little in memory at a time. Each piece is checked against the id before it is handed
   * out. The download keeps a few megabytes ahead of the stream's reader, and stops if that cancels.
   */
  attachmentStream(id: AttachmentId, range: ByteRange = {}): ReadableStream<Uint8Array<ArrayBuffer>> {
    check.text({ id });
    check.options({ range });
    check.id({}, { start: range.start, end: range.end });
    return attachmentStream(this.client.tab, this.id, id, range);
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
   * the device's own copy, and rejects if the board has never reached the device. While connected it rejects if
   * relays cannot confirm the board, unless the app accepts its `ownCopy`.
   */
  async export(options: { ownCopy?: boolean } = {}): Promise<Uint8Array> {
    check.options({ options });
    check.flag({}, { ownCopy: options.ownCopy });
    const parts = await this.client.tab.call('exportBoard', this.id, options.ownCopy === true);
    return parts.length > 1 ? mergeUpdates(parts) : parts[0];
  }

  /**
   * This device's refused edits, as one Yjs update each. That includes any whose ids the board has used otherwise, and
   * the whole of each subdocument that was edited without a provider, which belongs in a document of its own.
   */
  refusedEdits(): Promise<Uint8Array[]> {
    return this.client.tab.call('refusedEdits', this.id);
  }

  /** The versions that this writer may see, oldest first. Like the other calls about versions, it syncs first if it can. */
  versions(): Promise<Version[]> {
    return this.client.tab.call('versions', this.id);
  }

  /** Keeps the board as a named version, and resolves once that is saved. Rejects if the board cannot be synced. */
  async saveVersion(name: string): Promise<VersionId> {
    check.text({ name });
    return this.client.tab.call('saveVersion', this.id, name);
  }

  /** Makes a named version of another and a Yjs update on top of that. The same members can see both. */
  async extendVersion(id: VersionId, update: Uint8Array, name: string): Promise<VersionId> {
    check.text({ id, name });
    check.bytes({ update });
    return this.client.tab.call('extendVersion', this.id, id, update, name);
  }

  /** A version as one Yjs update, for a new document. Offline it waits, unless the device has read it before. */
  async version(id: VersionId): Promise<Uint8Array> {
    check.text({ id });
    return this.client.tab.call('version', this.id, id);
  }

  /** Edits the board so that it shows a version, with its attachments. Resolves once the edit is on this device's disk. */
  async restoreVersion(id: VersionId): Promise<void> {
    check.text({ id });
    return this.client.tab.call('restoreVersion', this.id, id);
  }

  /** For an admin. Lets all who are writers now see a version from before they joined, and resolves once they can. */
  async openVersion(id: VersionId): Promise<void> {
    check.text({ id });
    return this.client.tab.call('openVersion', this.id, id);
  }

  /** For an admin. It also frees the removed attachments that no other version holds. */
  async deleteVersion(id: VersionId): Promise<void> {
    check.text({ id });
    return this.client.tab.call('deleteVersion', this.id, id);
  }

  /**
   * Undoes a wrong snapshot of the last day, which a viewer may too. If this device has merged one, its providers get
   * `reset`. Relays then have a writer compute the snapshot again for the other members. Offline it waits.
   */
  recover(): Promise<void> {
    return this.client.tab.call('recoverBoard', this.id);
  }

  /**
   * Erases this device's refused edits and attachments, which ends the state `refused`. A synced subdocument keeps its
   * own, which this board's export lacks, until they are discarded on its board or in the space.
   */
  discardRefused(): Promise<void> {
    return this.client.tab.call('discardRefused', this.id);
  }
}
