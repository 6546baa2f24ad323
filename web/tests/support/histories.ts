// Random histories of edits and restores.

import assert from 'node:assert/strict';
import { setImmediate as nextTask } from 'node:timers/promises';

import type { TessellateProvider } from 'tessellate-sync';
import type * as Y from 'yjs';

import type { Random } from '../differential/random.js';

interface Editor {
  provider: TessellateProvider;
  history: Y.UndoManager;
  shown: () => string;
}

/** Plays all at once, and reports each that fails. */
export async function playSeeds(count: number, play: (seed: number) => Promise<void>): Promise<void> {
  const outcomes = await Promise.allSettled(Array.from({ length: count }, (_, seed) => play(seed)));
  assert.deepEqual(
    outcomes.flatMap((it, seed) => (it.status === 'rejected' ? [`seed ${seed}: ${String(it.reason)}`] : [])),
    [],
  );
}

/** `own` edits, restores, undoes and redoes. Both editors must show the right thing after each step. */
export async function playRestores(
  own: Editor,
  other: Editor,
  random: Random,
  edit: () => void,
  begin = edit,
): Promise<void> {
  const step = async (act: () => unknown, expected?: string) => {
    own.history.stopCapturing();
    await act();
    await nextTask();
    await own.provider.whenSaved();
    const shown = expected ?? own.shown();
    assert.deepEqual([own.shown(), other.shown()], [shown, shown], String(act));
  };
  await new Promise((resolve) => other.provider.once('synced', resolve));
  await step(begin);
  const versions: [id: string, shown: string][] = [];
  for (let round = 0; round < 6; round++) {
    for (let edits = 0; edits < 5; edits++) await step(edit);
    const before = own.shown();
    versions.push([await own.provider.board.saveVersion('Round'), before]);
    const [id, restored] = random.pick(versions);
    await step(() => own.provider.restoreVersion(id), restored);
    if (restored === before) continue;
    await step(() => own.history.undo(), before);
    if (random.chance(0.5)) await step(() => own.history.redo(), restored);
  }
  for (const { provider } of [own, other]) provider.destroy();
}
