// Yjs deletes formats that look redundant when it applies an update. A provider stops that, but a cached copy may have
// been loaded before the document had one.

import { equalityDeep } from 'lib0/function';
import * as Y from 'yjs';

/** Whether all that the update does to the board is to delete marks of formats, with no effect on any text. */
export function onlyTidies(update: Uint8Array, board: Uint8Array): boolean {
  const copy = new Y.Doc({ gc: false });
  copy.on('afterTransaction', (transaction) => (transaction._needFormattingCleanup = false));
  try {
    Y.applyUpdate(copy, board);
    const [before, deleted] = [Y.snapshot(copy), [] as (Y.Item | Y.GC)[]];
    copy.transact((transaction) => {
      Y.applyUpdate(copy, update);
      Y.iterateDeletedStructs(transaction, transaction.deleteSet, (struct) => deleted.push(struct));
    });
    const { pendingStructs, pendingDs } = copy.store;
    if (pendingStructs || pendingDs || !equalityDeep(before.sv, Y.snapshot(copy).sv)) return false;
    if (!deleted.every(isMark)) return false;
    const texts = new Set(deleted.map(({ parent }) => parent as Y.AbstractType<unknown>));
    return [...texts].every((text) => looksAlike(text, new Set(deleted)));
  } catch {
    return false;
  } finally {
    copy.destroy();
  }
}

function isMark(struct: Y.Item | Y.GC): struct is Y.Item {
  return struct instanceof Y.Item && struct.content instanceof Y.ContentFormat;
}

/** Whether each letter has the same formats with these deleted marks as without them. */
function looksAlike(text: Y.AbstractType<unknown>, marks: Set<Y.Item>): boolean {
  const [withMarks, without] = [new Map<string, unknown>(), new Map<string, unknown>()];
  for (let item = text._start; item; item = item.right) {
    const { content, deleted } = item;
    if (content instanceof Y.ContentFormat) {
      if (!deleted) without.set(content.key, content.value);
      if (!deleted || marks.has(item)) withMarks.set(content.key, content.value);
    } else if (!deleted) {
      for (const [key, value] of withMarks) if (!equalityDeep(value, without.get(key) ?? null)) return false;
    }
  }
  return true;
}
