// What a tab can ask about a board's versions.

import { uint32 } from 'lib0/random';

import { TessellateError } from '../errors.js';
import type { BoardId, Version, VersionId } from '../types.js';
import type { Core } from './core.js';
import type { OpenBoard } from './open-board.js';
import type { CallDriver, Repeatable } from './repeatable.js';
import type { Once } from './started-calls.js';

export function makeVersionCalls(
  driver: CallDriver,
  openBoard: (id: BoardId) => OpenBoard,
  once: Once,
  callerGone: AbortSignal,
) {
  /** The last try may leave work for a turn, as the first does. */
  const answer = async <T>(ask: (core: Repeatable) => T | undefined) => {
    const again = (core: Repeatable) => {
      callerGone.throwIfAborted();
      return ask(core);
    };
    return driver.act(ask) ?? driver.until(again).finally(() => driver.requestTurn());
  };
  const saved = (board: BoardId, id: VersionId) =>
    answer((core) => (core.isVersionSaved(board, id) ? id : undefined));
  const endRestore = (board: BoardId, turn: number) => driver.act((core) => core.endRestore(board, turn));
  /** Runs `work` once no other restore is under way. The turn goes on unless that fails. */
  const inTurn = async <T>(board: BoardId, id: VersionId, turn: number, work: () => T | Promise<T>) => {
    try {
      openBoard(board).expectCaughtUp();
      // Nobody else should wait for the download.
      await answer((core) => core.version(board, id));
      driver.act((core) => core.queueRestore(board, turn));
      await answer((core) => core.mayRestore(board, turn) || undefined);
      return await work();
    } catch (error) {
      endRestore(board, turn);
      throw error;
    }
  };

  return {
    versions: (board: BoardId) =>
      openBoard(board).afterReading(() =>
        driver.act((core) => core.versions(board) as Version[]).map(withNulls),
      ),
    version: (board: BoardId, id: VersionId) =>
      openBoard(board).afterReading(() => answer((core) => core.version(board, id))),
    saveVersion: (board: BoardId, name: string) =>
      openBoard(board).afterAllSyncs(() => {
        const make = (core: Core) => {
          const id = core.saveVersion(board, name);
          if (id === undefined)
            throw new TessellateError(
              'unavailable',
              'the board cannot be synced now, so no version was made',
            );
          return id;
        };
        return saved(board, once(make));
      }),
    extendVersion: (board: BoardId, id: VersionId, update: Uint8Array, name: string) =>
      openBoard(board).afterReading(async () => {
        // In one step, or the device might drop its copy of the version in between.
        const made = await answer(
          (core) => core.version(board, id) && once((core) => core.extendVersion(board, id, update, name)),
        );
        return saved(board, made);
      }),
    takeTurn: (board: BoardId, id: VersionId, turn: number) =>
      openBoard(board).afterReading(() => inTurn(board, id, turn, () => undefined)),
    endRestore,
    prepareRestore: (board: BoardId, id: VersionId, keptAs: VersionId | undefined, turn: number) =>
      openBoard(board).afterReading(() =>
        inTurn(board, id, turn, async () => {
          const prepared = await answer((core) => {
            const update = core.prepareRestore(board, id, keptAs);
            // The page makes the edit, which leaves out what the board has already.
            if (update) openBoard(board).relyOnContent();
            return update;
          });
          // The page would give the next host the edit, but not the attachments that have come back.
          await driver.durableOrFull();
          return prepared;
        }),
      ),
    restoreVersion: (board: BoardId, id: VersionId) =>
      openBoard(board).afterReading(async () => {
        const turn = uint32();
        const restore = (core: Repeatable) => {
          const update = core.prepareRestore(board, id);
          if (update) once((core) => core.applyDifference(board, update));
          return update;
        };
        if (!once.hasRun) await inTurn(board, id, turn, () => answer(restore));
        endRestore(board, turn);
        await openBoard(board).store(undefined);
      }),
    openVersion: (board: BoardId, id: VersionId) =>
      openBoard(board).afterReading(async () => {
        await answer((core) => core.openVersion(board, id) || undefined);
        await saved(board, id);
      }),
    deleteVersion: (board: BoardId, id: VersionId) =>
      openBoard(board).afterReading(() =>
        openBoard(board).store(once((core) => core.deleteVersion(board, id))),
      ),
  };
}

/** The core gives `undefined` for what is missing. */
const withNulls = (version: Version): Version =>
  version.name ? version : { ...version, name: null, author: null };
