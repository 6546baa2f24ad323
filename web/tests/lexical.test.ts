// Restores and their undoing inside open Lexical editors, whose binding goes by the shape of each change.

import assert from 'node:assert/strict';
import { mkdtempSync, rmSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { after, test } from 'node:test';
import { setImmediate as nextTask } from 'node:timers/promises';

import * as collaboration from '@lexical/yjs';
import { $createParagraphNode, $getRoot, $isElementNode, createEditor } from 'lexical';
import { Tessellate, TessellateProvider } from 'tessellate-sync';
import * as Y from 'yjs';

import { Cluster } from '../scripts/cluster.js';
import { Random } from './differential/random.js';

const SEEDS = Number(process.env.SEEDS ?? 24);

const folder = mkdtempSync(join(tmpdir(), 'tessellate-lexical-'));
const cluster = await Cluster.start(join(folder, 'relays'), '--temporary');
const client = await Tessellate.open({ federation: cluster.federation, name: join(folder, 'device') });
after(async () => {
  await client.close();
  await cluster.stop();
  rmSync(folder, { recursive: true });
});

function openEditor(board: string) {
  const doc = new Y.Doc();
  const provider = new TessellateProvider(client, board, doc);
  const editor = createEditor({ onError: assert.ifError });
  const asTheirs = provider as unknown as collaboration.Provider;
  const binding = collaboration.createBinding(editor, asTheirs, board, doc, new Map([[board, doc]]));
  const root = binding.root.getSharedType();
  const history = collaboration.createUndoManager(binding, root);
  root.observeDeep((events, { origin }) => {
    if (origin !== binding)
      collaboration.syncYjsChangesToLexical(
        binding,
        asTheirs,
        events as Y.YEvent<Y.Text>[],
        origin === history,
        () => undefined,
      );
  });
  editor.registerUpdateListener(({ prevEditorState, editorState, tags, ...nodes }) => {
    const changes = [nodes.dirtyElements, nodes.dirtyLeaves, nodes.normalizedNodes] as const;
    collaboration.syncLexicalUpdateToYjs(binding, asTheirs, prevEditorState, editorState, ...changes, tags);
  });
  return {
    provider,
    history,
    edit: (change: () => void) => editor.update(change, { discrete: true }),
    shown: () => JSON.stringify(editor.getEditorState()),
  };
}

function $editAtRandom(random: Random): void {
  const paragraph = random.pick($getRoot().getChildren().filter($isElementNode));
  const texts = paragraph.getAllTextNodes();
  const [one, other] = texts.length > 0 ? [random.pick(texts), random.pick(texts)] : [];
  const selection = paragraph.selectEnd();
  if (one && other) {
    selection.anchor.set(one.getKey(), random.below(one.getTextContentSize() + 1), 'text');
    if (random.chance(0.5)) selection.focus.set(one.getKey(), selection.anchor.offset, 'text');
    else selection.focus.set(other.getKey(), random.below(other.getTextContentSize() + 1), 'text');
  }
  const type = () => selection.insertText(random.pick(['We ship.', 'Ann,', 'It is off.', '.', 'W']));
  const format = () => selection.formatText(random.pick(['bold', 'italic'] as const));
  const others = [
    () => selection.insertLineBreak(),
    () => selection.insertParagraph(),
    () => selection.removeText(),
  ];
  random.pick([type, type, type, format, format, ...others])();
}

async function playHistory(seed: number): Promise<void> {
  const [random, board] = [new Random(seed), await client.createBoard()];
  const [own, other] = [openEditor(board), openEditor(board)];
  const step = async (act: () => unknown, expected?: string) => {
    own.history.stopCapturing();
    await act();
    await nextTask();
    await own.provider.whenSaved();
    const shown = expected ?? own.shown();
    assert.deepEqual([own.shown(), other.shown()], [shown, shown], `seed ${seed}: ${String(act)}`);
  };
  await new Promise((resolve) => other.provider.once('synced', resolve));
  await step(() => own.edit(() => $getRoot().append($createParagraphNode())));
  const versions: [id: string, shown: string][] = [];
  for (let round = 0; round < 6; round++) {
    for (let edits = 0; edits < 5; edits++) await step(() => own.edit(() => $editAtRandom(random)));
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

test('open Lexical editors show each restored version, and what was there before once that is undone', async () => {
  const outcomes = await Promise.allSettled(Array.from({ length: SEEDS }, (_, seed) => playHistory(seed)));
  assert.deepEqual(
    outcomes.flatMap((it) => (it.status === 'rejected' ? [String(it.reason)] : [])),
    [],
  );
});
