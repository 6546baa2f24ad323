// Restores and their undoing inside open Lexical editors, whose binding goes by the shape of each change.

import assert from 'node:assert/strict';
import { after, test } from 'node:test';

import * as collaboration from '@lexical/yjs';
import { $createParagraphNode, $getRoot, $isElementNode, createEditor } from 'lexical';
import { TessellateProvider } from 'tessellate-sync';
import * as Y from 'yjs';

import { Random } from './differential/random.js';
import { playRestores, playSeeds } from './support/histories.js';
import { startLoneClient } from './support/lone-client.js';

const SEEDS = Number(process.env.SEEDS ?? 24);

const { client, stop } = await startLoneClient();
after(stop);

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
  const begin = () => own.edit(() => $getRoot().append($createParagraphNode()));
  await playRestores(own, other, random, () => own.edit(() => $editAtRandom(random)), begin);
}

test('open Lexical editors show each restored version, and what was there before once that is undone', () =>
  playSeeds(SEEDS, playHistory));
