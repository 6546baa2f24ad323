// Keeps what people did to a shape while a restore took it off, in a version that also has the shape.
// The shape does not come back to the board, since nobody can tell what else its users deleted of it meanwhile.

import type { Board, TessellateProvider } from 'tessellate-sync';
import * as Y from 'yjs';

import { keyOf } from '../letter-runs';
import { RESTORING, UndoHistory } from '../undo-history';
import { Deletions } from '../whiteboard/deletions';
import { takeOutMoved } from '../whiteboard/moved-changes';
import { type LateChange, lateChanges, takenOff } from '../whiteboard/taken-off';

const NAME = 'Changed during a restore';
/** After the last change to any shape, so that a gesture makes one version. */
const OWN_WAIT_MS = 2000;
/** The restorer's page leaves them to their author's for so long. */
const OTHERS_WAIT_MS = 10_000;

const lateIn = (doc: Y.Doc) => lateChanges(doc, new Deletions(doc, '').test());

/** Moves them from the board to new versions. One whose version this user cannot have is left to others. */
export async function keepLateChanges(board: Board, doc: Y.Doc, late = lateIn(doc)): Promise<void> {
  for (const keptAs of new Set(late.map(({ keptAs }) => keptAs))) {
    const changes = late.filter((change) => change.keptAs === keptAs);
    try {
      await board.extendVersion(keptAs, appending(changes, await board.version(keptAs)), NAME);
    } catch {
      continue;
    }
    if (doc.isDestroyed) return;
    // An Undo may have brought their shapes back meanwhile.
    const still = new Set(lateIn(doc).map(({ id }) => keyOf(id)));
    takeOutMoved(
      doc,
      changes.flatMap(({ id }) => (still.has(keyOf(id)) ? id : [])),
    );
  }
}

function appending(changes: LateChange[], version: Uint8Array): Uint8Array {
  const doc = new Y.Doc();
  Y.applyUpdate(doc, version);
  const before = Y.encodeStateVector(doc);
  doc.getArray('changes').push(changes.map(({ change }) => change));
  return Y.encodeStateAsUpdate(doc, before);
}

/** For a writer. Each open page would make a version, so only the author's does, the restorer's, or one that opens. */
export function bindLateChanges(provider: TessellateProvider): () => void {
  const { board, doc } = provider;
  let [timer, isNew, hasRestored, isKeeping, isBound] = [0, true, false, false, true];
  /** When this page first saw each. */
  let seen = new Map<unknown, number>();

  const keep = async () => {
    timer = 0;
    if (!provider.synced) return;
    const [late, now] = [lateIn(doc), performance.now()];
    seen = new Map(late.map(({ change }) => [change, seen.get(change) ?? now]));
    const isOwnDuty = ({ id, change }: LateChange) =>
      isNew ||
      id.client === doc.clientID ||
      (hasRestored && now >= (seen.get(change) ?? now) + OTHERS_WAIT_MS);
    const isDue = late.some(isOwnDuty);
    isNew = false;
    if (!isDue) return hasRestored && late.length > 0 ? keepSoon() : undefined;
    isKeeping = true;
    await keepLateChanges(board, doc, late).finally(() => (isKeeping = false));
    if (lateIn(doc).some(({ change }) => !seen.has(change))) keepSoon();
  };
  const keepSoon = () => {
    if (!isBound || isKeeping) return;
    clearTimeout(timer);
    timer = window.setTimeout(() => void keep(), OWN_WAIT_MS);
  };
  const noteEdit = ({ changed, origin, local }: Y.Transaction) => {
    hasRestored ||= origin === RESTORING;
    const types: Map<unknown, unknown> = changed;
    // Others may never stop editing.
    if (
      types.has(takenOff(doc)) ||
      (origin instanceof UndoHistory && types.has(doc.getMap('shapes'))) ||
      (types.has(doc.getArray('changes')) && (local || timer === 0))
    )
      keepSoon();
  };

  doc.on('afterTransaction', noteEdit);
  provider.on('synced', keepSoon);
  keepSoon();
  return () => {
    isBound = false;
    clearTimeout(timer);
    doc.off('afterTransaction', noteEdit);
    provider.off('synced', keepSoon);
  };
}
