// Restores and their undoing through Tiptap's binding, with editors that have a state but no page.

import { after, test } from 'node:test';

import { ySyncPlugin } from '@tiptap/y-tiptap';
import { Schema } from 'prosemirror-model';
import { EditorState, type Plugin, TextSelection, type Transaction } from 'prosemirror-state';
import type { EditorView } from 'prosemirror-view';
import { TessellateProvider } from 'tessellate-sync';
import * as Y from 'yjs';

import { Random } from './differential/random.js';
import { playRestores, playSeeds } from './support/histories.js';
import { startLoneClient } from './support/lone-client.js';

const SEEDS = Number(process.env.SEEDS ?? 24);

const { client, stop } = await startLoneClient();
after(stop);

const schema = new Schema({
  nodes: {
    doc: { content: 'block+' },
    paragraph: { group: 'block', content: 'inline*' },
    heading: { group: 'block', content: 'inline*', attrs: { level: { default: 1 } } },
    hardBreak: { group: 'inline', inline: true },
    text: { group: 'inline' },
  },
  marks: { bold: {}, italic: {} },
});

function openEditor(board: string) {
  const provider = new TessellateProvider(client, board, new Y.Doc());
  const root = provider.doc.getXmlFragment('default');
  const plugin = ySyncPlugin(root) as Plugin;
  const view = {
    state: EditorState.create({ schema, plugins: [plugin] }),
    hasFocus: () => false,
    onUpdate: () => {},
    dispatch(transaction: Transaction) {
      view.state = view.state.apply(transaction);
      view.onUpdate();
    },
  };
  const asTheirs = view as unknown as EditorView;
  const bound = plugin.spec.view?.(asTheirs);
  view.onUpdate = () => bound?.update?.(asTheirs, view.state);
  // The binding stores marks only on text.
  const shown = () =>
    JSON.stringify(view.state.doc, (_, node: { type?: string }) =>
      node.type === 'hardBreak' ? node.type : node,
    );
  return { provider, view, shown, history: new Y.UndoManager(root) };
}

function editAtRandom({ tr, doc }: EditorState, random: Random): Transaction {
  const somewhere = () => doc.resolve(random.below(doc.content.size));
  const start = somewhere();
  const { from, to } = tr.setSelection(
    TextSelection.between(start, random.chance(0.5) ? start : somewhere()),
  ).selection;
  const mark = random.pick([schema.marks.bold, schema.marks.italic]);
  const type = () => tr.insertText(random.pick(['We ship.', 'Ann,', 'It is off.', '.', 'W']));
  return random.pick([
    type,
    type,
    type,
    () => tr.addMark(from, to, mark.create()),
    () => tr.removeMark(from, to, mark),
    () => tr.split(from),
    () => tr.deleteSelection(),
    () => tr.insert(from, schema.nodes.hardBreak.create()),
    () => tr.setBlockType(from, to, schema.nodes.heading, { level: 1 + random.below(2) }),
  ])();
}

async function playHistory(seed: number): Promise<void> {
  const [random, board] = [new Random(seed), await client.createBoard()];
  const [own, other] = [openEditor(board), openEditor(board)];
  await playRestores(own, other, random, () => own.view.dispatch(editAtRandom(own.view.state, random)));
}

test('open Tiptap editors show each restored version, and what was there before once that is undone', () =>
  playSeeds(SEEDS, playHistory));

test('a second undone restore keeps the order of words', () => playHistory(54));
