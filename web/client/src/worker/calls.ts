// What a tab can ask of the device.

import type { Contents, News } from '../protocol.js';
import type {
  AttachmentId,
  BoardId,
  Device,
  DeviceId,
  Invite,
  InviteTerms,
  Member,
  Recovery,
  Revoking,
  Role,
  Standing,
} from '../types.js';
import type { Change, Core, Started } from './core.js';
import type { Driver } from './driver.js';
import type { OpenBoard } from './open-board.js';
import type { Once } from './started-calls.js';

export type Calls = ReturnType<ReturnType<typeof makeCalls>>;

/** Each call may come again after a change of host. What must not happen twice goes through `once`. */
export function makeCalls(
  driver: Driver,
  openBoard: (id: BoardId) => OpenBoard,
  dropBoard: (id: BoardId) => void,
  tellAll: (news: News) => void,
  awaitsEdits: () => boolean,
) {
  const stored = async <T>(call: (core: Core) => T) => {
    const result = driver.act(call);
    await driver.durable();
    return result;
  };
  const committed = async (started: unknown) => {
    const { change, result } = started as Started;
    await driver.outcome(change);
    return result;
  };
  /** Attachments on their way in. A `Blob` takes a while to read. */
  const reading = new Set<Promise<unknown>>();
  return (once: Once, callerGone: AbortSignal) => ({
    flush: async () => {
      await Promise.allSettled(reading);
      driver.act((core) => core.checkpoint());
      const lackOfRoom = await driver.durableOrFull();
      if (lackOfRoom) throw lackOfRoom;
    },
    offerToken: (token: string | undefined, federation: string) =>
      driver.act((core) => core.offerToken(token, federation)),
    hasUnsaved: () => awaitsEdits() || driver.act((core) => core.hasUnsaved()),
    forgetRecoveryKey: async () => {
      await stored((core) => core.forgetRecoveryKey());
      tellAll({ type: 'recovery-key-kept' });
      await driver.disk.database.shred();
    },
    published: async () => {
      await driver.until((core) => core.isAccountSettled() || undefined);
    },
    devices: () => driver.act((core) => core.devices() as Device[]),
    linkDevice: () => stored(() => once((core) => core.linkDevice())),
    standing: () => driver.act((core) => core.standing() as Standing),
    recovery: () => driver.act((core) => core.recovery() as Recovery | undefined),
    renameDevice: (name: string) => stored(() => once((core) => core.renameDevice(name))),
    revokedWith: (device: DeviceId, { keep, recoveryKey }: Revoking) =>
      driver.act((core) => core.revokedWith(device, keep, recoveryKey)),
    revokeDevice: async (device: DeviceId, { keep, recoveryKey }: Revoking) => {
      // The list may be out of date until the change has ended, so it is compared afterwards.
      const revoked = () =>
        driver
          .act((core) => core.devices() as Device[])
          .filter((one) => one.revoked)
          .map((one) => one.id);
      const { earlier, change } = once((core) => ({
        earlier: revoked().filter((id) => id !== device),
        change: core.revokeDevice(device, keep, recoveryKey),
      }));
      await driver.outcome(change);
      return revoked().filter((id) => !earlier.includes(id));
    },
    nextRecoveryKey: (current: string) => driver.act((core) => core.nextRecoveryKey(current)),
    replaceRecoveryKey: async (current: string, next: string) => {
      await driver.outcome(once((core) => core.replaceRecoveryKey(current, next)));
    },
    resumeRecovery: async (key: string) => {
      driver.act((core) => core.resumeRecovery(key));
      await driver.until((core) => core.knowsRecoveryKey(key) || undefined);
    },

    createBoard: (title: string) => stored(() => once((core) => core.createGroup(title))),
    join: (invite: string) => committed(once((core): unknown => core.join(invite))),
    members: (board: BoardId) => driver.act((core) => core.members(board) as Member[]),
    invites: (board: BoardId) => driver.act((core) => core.invites(board) as Invite[]),
    change: (board: BoardId, change: Change) => driver.outcome(once((core) => core.change(board, change))),
    createInvite: (board: BoardId, role: Role, validForS: number, terms: InviteTerms = {}) =>
      committed(once((core): unknown => core.createInvite(board, role, validForS, terms))),
    inviteSecret: (board: BoardId, id: string) => driver.act((core) => core.inviteSecret(board, id)),
    dismissChange: (id: number) => stored((core) => core.dismissChange(id)),
    clearBoard: async (board: BoardId) => {
      await stored((core) => {
        core.clearGroup(board);
        dropBoard(board);
      });
      await driver.disk.database.shred();
    },
    exportBoard: (board: BoardId) => openBoard(board).export(),
    recoverBoard: (board: BoardId) => openBoard(board).recover(),

    storeDocument: (board: BoardId, contents: Contents) => openBoard(board).storeDocument(contents),
    holdsDocument: (board: BoardId, contents: Contents) => openBoard(board).holdsDocument(contents),
    mendDocument: (update: Uint8Array) => driver.act((core) => core.mendDocument(update)),
    discardRefused: (board: BoardId) => openBoard(board).discardRefused(),

    addAttachment: (board: BoardId, content: ArrayBufferView | ArrayBuffer | Blob) => {
      const add = async () => {
        const bytes = content instanceof Blob ? bytesOf(await content.arrayBuffer()) : bytesOf(content);
        return once((core) => core.addAttachment(board, bytes));
      };
      const added = openBoard(board).store(add());
      reading.add(added);
      return added.finally(() => reading.delete(added));
    },
    removeAttachment: (board: BoardId, id: AttachmentId) =>
      openBoard(board).store(once((core) => core.removeAttachment(board, id))),
    attachment: (board: BoardId, id: AttachmentId) => openBoard(board).attachment(id, callerGone),
  });
}

function bytesOf(content: ArrayBufferView | ArrayBuffer): Uint8Array {
  if (!ArrayBuffer.isView(content)) return new Uint8Array(content);
  return new Uint8Array(content.buffer, content.byteOffset, content.byteLength);
}
