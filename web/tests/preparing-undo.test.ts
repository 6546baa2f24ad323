// Random edits of nested texts, with Yjs's own undo manager.

import assert from 'node:assert/strict';
import { test } from 'node:test';

import * as Y from 'yjs';

import { prepareUndo } from '../client/src/preparing-undo.js';
import { Random } from './differential/random.js';

const SEEDS = Number(process.env.SEEDS ?? 1000);

function edit(list: Y.Array<Y.Text>, random: Random, word: string): void {
  const place = random.below(list.length + 1);
  const text = list.toArray()[place % list.length];
  if (!text || random.chance(0.05)) return list.insert(place, [new Y.Text(`${word}bcd`)]);
  const at = random.below(text.length + 1);
  if (random.chance(0.25)) list.delete(place % list.length);
  else if (at < text.length && random.chance(0.4)) text.delete(at, 1 + random.below(text.length - at));
  else text.insert(at, word, random.chance(0.2) ? { bold: true } : undefined);
}

test('each Undo and Redo of nested texts brings back what was there, for every member', () => {
  for (let seed = 0; seed < SEEDS; seed++) {
    const [random, doc, other] = [new Random(seed), new Y.Doc(), new Y.Doc()];
    doc.on('beforeTransaction', prepareUndo);
    doc.on('update', (update: Uint8Array) => Y.applyUpdate(other, update));
    const history = new Y.UndoManager(doc.getArray(), { captureTimeout: 0 });
    const shown = (one: Y.Doc) => one.getArray<Y.Text>().map((text) => text.toDelta() as unknown);
    const states = [shown(doc)];
    for (let [step, now] = [0, 0]; step < 40; step++) {
      const action = random.pick(['edit', 'edit', 'edit', 'edit', 'undo', 'undo', 'undo', 'redo'] as const);
      if (action === 'edit') {
        edit(doc.getArray(), random, `${step}.`);
        states.splice(++now, Infinity, shown(doc));
      } else if (history[action]()) now += action === 'undo' ? -1 : 1;
      assert.deepEqual([shown(doc), shown(other)], [states[now], states[now]], `seed ${seed}, step ${step}`);
    }
  }
});
