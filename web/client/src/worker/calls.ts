// What a tab can ask of the device.

import { bytesOf, readWhole } from '../bytes.js';
import { TessellateError, failureOf } from '../errors.js';
import type { Contents, News, Outermost, StrandedContents } from '../protocol.js';
import type {
  BoardId,
  BoardInfo,
  Device,
  DeviceId,
  Finding,
  Invite,
  InviteTerms,
  Member,
  Recovery,
  Revoking,
  Role,
  SignIn,
  SpaceId,
  Standing,
} from '../types.js';
import { makeAttachmentCalls } from './attachment-calls.js';
import { type Change, type Core, type Started, rethrowTrap } from './core.js';
import type { Lists } from './lists.js';
import type { OpenBoard } from './open-board.js';
import { makeOwnerCalls } from './owner-calls.js';
import type { CallDriver, Repeatable } from './repeatable.js';
import type { Once } from './started-calls.js';
import { makeVersionCalls } from './versions.js';

export type Calls = ReturnType<ReturnType<typeof makeCalls>>;

/** Each call may come again after a change of host. What must not happen twice goes through `once`. */
export function makeCalls(
  driver: CallDriver,
  lists: Lists,
  openBoard: (id: BoardId) => OpenBoard,
  dropBoards: (group: SpaceId) => void,
  tellAll: (news: News) => void,
  /** Whether any tab has edits or titles that the device lacks, for this group or any. */
  awaitsEdits: (group?: SpaceId) => boolean,
  awaitsList: () => boolean,
) {
  const stored = async <T>(call: (core: Repeatable) => T) => {
    const result = driver.act(call);
    await driver.durable();
    return result;
  };
  const committed = async (started: unknown) => {
    const { change, result } = started as Started;
    await driver.outcome(change);
    return result;
  };
  /** Work on its way in. A `Blob` takes a while to read. */
  const reading = new Set<Promise<unknown>>();
  const awaited = <T>(work: Promise<T>) => {
    reading.add(work);
    return work.finally(() => reading.delete(work));
  };
  const withSubdocuments = (board: BoardId) => [board, ...driver.core.subdocumentsWithWork(board)];
  /** A second run would erase work that has been refused since. */
  const discardRefused = async (boards: BoardId[], once: Once) => {
    const discards: Promise<void>[] = [];
    once(() => boards.forEach((board) => discards.push(openBoard(board).discardRefused())));
    await Promise.all(discards);
  };
  /** The core holds such a change back for the work that it has. It cannot wait for the rest, which may never come. */
  const afterEdits = async (once: Once, spaces: (core: Core) => SpaceId[], call: (core: Core) => number) => {
    if (reading.size > 0) await Promise.allSettled(reading);
    const ask = (core: Core) => {
      if (spaces(core).some((space) => awaitsEdits(space) && core.takesEdits(space)))
        throw new TessellateError('unsaved', 'a document holds edits that its provider cannot send yet');
      return call(core);
    };
    return driver.outcome(once(ask));
  };
  return (once: Once, callerGone: AbortSignal) => ({
    /** Resolves to whether a call is left that waits for a list, which cannot be synced now. */
    flush: async (needsRoom: boolean) => {
      await Promise.allSettled(reading);
      driver.act((core) => core.checkpoint());
      const lackOfRoom = await driver.durableOrFull();
      if (lackOfRoom && needsRoom) throw lackOfRoom;
      return awaitsList();
    },
    offerToken: (token: string | undefined, federation: string) =>
      driver.act((core) => core.offerToken(token, federation)),
    diagnose: (): Finding[] => {
      const full = { code: 'store-failed', message: "the device's writes wait for room" } as const;
      return [...(driver.disk.lackOfRoom ? [full] : []), ...(driver.core.diagnose() as Finding[])];
    },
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
    nextRecoveryKey: async (current: string) => {
      const lookup = driver.act((core) => core.lookUpOwner(core.user()));
      return driver.until((core) => core.nextRecoveryKey(current, lookup)).finally(() => lookup.free());
    },
    replaceRecoveryKey: async (current: string, next: string) => {
      await driver.outcome(once((core) => core.replaceRecoveryKey(current, next)));
    },
    deleteAccount: async (key: string) => {
      const spaces = (core: Core) => (core.groups() as BoardInfo[]).map(({ id }) => id);
      await afterEdits(once, spaces, (core) => core.deleteAccount(key));
    },
    wrapRecoveryKey: (key: string, secret: Uint8Array) =>
      driver.until((core) => core.wrapRecoveryKey(key, secret)),
    resumeSignIn: (signIn: SignIn) => driver.act((core) => core.resumeSignIn(signIn)),
    resumeRecovery: async (key: string) => {
      driver.act((core) => core.resumeRecovery(key));
      await driver.until((core) => core.knowsRecoveryKey(key) || undefined);
    },

    createBoard: (title: string) => stored(() => once((core) => core.createGroup(title))),
    join: (invite: string) => committed(once((core): unknown => core.join(invite))),
    members: (board: BoardId) => driver.act((core) => core.members(board) as Member[]),
    invites: (board: BoardId) => driver.act((core) => core.invites(board) as Invite[]),
    change: (board: BoardId, change: Change) => driver.outcome(once((core) => core.change(board, change))),
    shutOut: (space: SpaceId, change: Change) => driver.outcome(once((core) => core.change(space, change))),
    stopWriting: (space: SpaceId, change: Change) =>
      afterEdits(
        once,
        () => [space],
        (core) => core.change(space, change),
      ),
    createInvite: (board: BoardId, role: Role, validForS: number, terms: InviteTerms = {}) =>
      committed(once((core): unknown => core.createInvite(board, role, validForS, terms))),
    inviteSecret: (board: BoardId, id: string) => driver.act((core) => core.inviteSecret(board, id)),
    dismissChange: (id: number) => stored((core) => core.dismissChange(id)),
    clearBoard: async (board: BoardId) => {
      await stored(() =>
        once((core) => {
          core.clearGroup(board);
          dropBoards(board);
          lists.handleChange(board);
        }),
      );
      await driver.disk.database.shred();
    },
    exportBoard: (board: BoardId, acceptsOwnCopy: boolean) => openBoard(board).export(acceptsOwnCopy),
    refusedEdits: (board: BoardId) => withSubdocuments(board).flatMap((one) => driver.core.refusedEdits(one)),
    recoverBoard: (board: BoardId) => openBoard(board).recover(),
    ...makeOwnerCalls(driver, once),
    ...makeVersionCalls(driver, openBoard, once, callerGone),

    followList: async (space: SpaceId) => {
      await lists.follow(space);
      lists.tell(space);
    },
    syncList: (space: SpaceId) => lists.sync(space),
    flushSpace: async (space: SpaceId) => {
      await lists.flush(driver.core.boardsWithWork(space));
      await driver.until((core) => !core.isMovingIn(space) || undefined);
    },
    flushBoard: (board: BoardId, isOutermost: boolean) =>
      lists.flush(isOutermost ? withSubdocuments(board) : [board]),
    createBoards: (space: SpaceId, titles: string[]) =>
      stored(() =>
        once((core) =>
          titles.map((title) => {
            try {
              return core.createBoard(space, title);
            } catch (error) {
              rethrowTrap(error);
              return failureOf(error);
            }
          }),
        ),
      ),
    renameBoard: (board: BoardId, space: SpaceId, title: string) =>
      lists.whileChanging(
        space,
        stored(() => once((core) => core.renameBoard(board, title))),
      ),
    setTrashed: (board: BoardId, space: SpaceId, isTrashed: boolean) =>
      lists.whileChanging(
        space,
        stored(() => once((core) => core.setTrashed(board, isTrashed))),
      ),
    purgeBoards: async (space: SpaceId, boards: BoardId[], trashed: BoardId[]) => {
      await driver.outcome(once((core) => core.purgeBoards(space, boards, trashed)));
      lists.tell(space);
    },
    detachBoard: async (board: BoardId, space: SpaceId, inherit?: string) => {
      // Asking again does no harm, so a new host may.
      driver.act((core) => core.detachBoard(board, inherit));
      const to = await driver.until((core) => core.detachedTo(board));
      lists.tell(space);
      return to;
    },
    followedSpace: (board: BoardId) => driver.core.followedSpace(board),
    keepCurrent: (board: BoardId, isKept: boolean) =>
      stored(() => once((core) => core.keepCurrent(board, isKept))),
    discardRefusedInSpace: (space: SpaceId) => discardRefused(driver.core.boardsWithWork(space), once),

    storeDocument: (board: BoardId, contents: Contents, outermost: Outermost) =>
      openBoard(board).storeDocument(contents, outermost),
    keepStranded: (board: BoardId, key: string, contents: StrandedContents | undefined) =>
      openBoard(board).keepStranded(key, contents),
    holdsDocument: (board: BoardId, contents: Contents) => openBoard(board).holdsDocument(contents),
    mendDocument: (update: Uint8Array) => driver.act((core) => core.mendDocument(update)),
    /** Only what the board's export has, which is one document. */
    discardRefused: (board: BoardId) => discardRefused([board], once),

    addAttachment: (board: BoardId, content: ArrayBufferView | ArrayBuffer | Blob) => {
      const add = async () => {
        const bytes = content instanceof Blob ? await readWhole(content) : bytesOf(content);
        return once((core) => core.addAttachment(board, bytes));
      };
      return awaited(openBoard(board).store(add()));
    },
    ...makeAttachmentCalls(driver, openBoard, once, callerGone),
  });
}
