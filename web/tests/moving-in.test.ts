// Whole documents going in and out: by the command line, and by the example in docs/moving-in.md.

import assert from 'node:assert/strict';
import { spawn } from 'node:child_process';
import { once } from 'node:events';
import { cpSync, mkdirSync, readFileSync, truncateSync, writeFileSync } from 'node:fs';
import { join } from 'node:path';
import { createInterface } from 'node:readline';
import { after, test } from 'node:test';

import * as Y from 'yjs';

import { WEB, tessellate } from '../scripts/cluster.js';
import { describe } from './differential/describe.js';
import { editAtRandom, nest } from './differential/edits.js';
import { Random } from './differential/random.js';
import { buildHarness } from './support/harness.js';
import { World, run } from './support/world.js';

const world = await World.start();
const root = await buildHarness(world);
after(() => world.stop());
const [ada, bo] = await Promise.all([world.nativeUser('ada'), world.nativeUser('bo')]);

/** Two authors who edit apart and merge now and then. */
function randomDocument(seed: number, edits: number): Y.Doc {
  const [random, one, other] = [new Random(seed), new Y.Doc(), new Y.Doc()];
  for (let edit = 1; edit <= edits; edit++) {
    editAtRandom(random.pick([one, other]), random);
    if (edit % 20 > 0 && edit < edits) continue;
    Y.applyUpdate(one, Y.encodeStateAsUpdate(other));
    Y.applyUpdate(other, Y.encodeStateAsUpdate(one));
  }
  return one;
}

function load(update: Uint8Array, doc = new Y.Doc()): Y.Doc {
  Y.applyUpdate(doc, update);
  return doc;
}

let files = 0;
function fileOf(content: Uint8Array | string): string {
  const path = join(world.folder, `file-${files++}`);
  writeFileSync(path, content);
  return path;
}

async function exported({ command }: typeof ada, board: string): Promise<Buffer> {
  const path = fileOf('');
  await command('board', 'export', board, '--yjs', '--output', path);
  return readFileSync(path);
}

async function sharedBoard(): Promise<string> {
  const board = await ada.command('group', 'create');
  await ada.command('group', 'add', board, bo.user, '--role', 'viewer');
  return board;
}

test('another member exports what was imported, value for value, also after its removal', async () => {
  for (const [seed, edits] of [1, 30, 300, 3000].entries()) {
    const [board, update] = [await sharedBoard(), Y.encodeStateAsUpdate(randomDocument(seed, edits))];
    await ada.command('board', 'import', board, fileOf(update));
    const copy = await exported(bo, board);
    assert.deepEqual(describe(load(copy)), describe(load(update)));

    const tool = (home: string) => `'${tessellate()}' --home '${join(world.folder, home)}' board`;
    await run('bash', [
      '-o',
      'pipefail',
      '-c',
      `${tool('bo')} export ${board} --yjs | ${tool('ada')} import ${board} -`,
    ]);
    assert.deepEqual(await exported(bo, board), copy);
    await ada.command('group', 'remove', board, bo.user);
    assert.deepEqual(await exported(bo, board), copy);
  }
});

test('an import keeps history if asked to', async () => {
  const doc = new Y.Doc({ gc: false });
  doc.getText().insert(0, 'first draft');
  const draft = Y.snapshot(doc);
  doc.getText().delete(0, 6);
  const board = await sharedBoard();
  await ada.command('board', 'import', board, fileOf(Y.encodeStateAsUpdate(doc)), '--keep-history');
  const copy = load(await exported(bo, board), new Y.Doc({ gc: false }));
  assert.equal(copy.getText().toJSON(), 'draft');
  assert.equal(Y.createDocFromSnapshot(copy, draft).getText().toJSON(), 'first draft');
});

test('bad and oversized files are refused with the reason, and change nothing', async () => {
  const [board, doc, deep] = [await sharedBoard(), new Y.Doc(), new Y.Doc()];
  doc.getText().insert(0, 'one');
  const [first, vector] = [Y.encodeStateAsUpdate(doc), Y.encodeStateVector(doc)];
  doc.getText().insert(3, ' two');
  deep.getMap().set('deep', nest(600));
  const huge = fileOf('');
  truncateSync(huge, 2 ** 30 + 1);
  const cases: [string, RegExp][] = [
    [join(world.folder, 'missing'), /cannot import .*missing: No such file/],
    [world.folder, /directory/],
    [fileOf(''), /it is empty/],
    [fileOf('{"board": 1}'), /not a valid Yjs update/],
    [fileOf(first.subarray(0, -3)), /not a valid Yjs update/],
    [fileOf(Buffer.concat([first, first])), /bytes follow its end/],
    [fileOf(Y.encodeStateAsUpdateV2(doc)), /version 2/],
    [fileOf(Y.encodeStateAsUpdate(doc, vector)), /export the whole document/],
    [fileOf(Y.encodeStateAsUpdate(deep)), /nested more than 512 deep/],
    [huge, /larger than the limit/],
  ];
  for (const [path, stderr] of cases)
    await assert.rejects(ada.command('board', 'import', board, path, '--keep-history'), { code: 1, stderr });
  await assert.rejects(bo.command('board', 'import', board, fileOf(first)), { code: 1, stderr: /not write/ });
  await assert.rejects(exported(bo, '00'.repeat(board.length / 2)), { code: 1, stderr: /not a member/ });
  assert.deepEqual([...(await exported(bo, board))], [0, 0]);
});

test('the example names a file that holds more than one update', async () => {
  const [documents, state] = [join(root, 'appended'), join(root, 'appended-state')];
  mkdirSync(documents);
  const updates = [1, 2].map((seed) => Y.encodeStateAsUpdate(randomDocument(seed, 5)));
  writeFileSync(join(documents, 'two'), Buffer.concat(updates));
  cpSync(join(WEB, 'examples/move-in.js'), join(root, 'move-in.js'));
  const moved = run(process.execPath, ['move-in.js', world.cluster.federationPath, documents, state], root);
  await assert.rejects(moved, { code: 1, stderr: /^two: \d+ bytes follow its end/ });
});

/** Its author deletes words and undoes that, edits among them, and deletes the paragraph and undoes that. */
function undoneTwice(
  words: string,
  from: number,
  edit: (text: Y.Text, history: Y.UndoManager) => void,
): Y.Doc {
  const doc = new Y.Doc();
  const body = doc.getArray<Y.Text>();
  body.push([new Y.Text(words)]);
  const history = new Y.UndoManager(body, { captureTimeout: 0 });
  body.get(0).delete(from, words.length - from);
  history.undo();
  edit(body.get(0), history);
  body.delete(0);
  history.undo();
  return doc;
}

test('undone text is exported in its order, and the example moves it unless Yjs reads the file otherwise', async () => {
  const [board, doc] = [
    await sharedBoard(),
    undoneTwice('We will ship today', 8, (text) => text.insert(13, 'nothing ')),
  ];
  await ada.command('board', 'import', board, fileOf(Y.encodeStateAsUpdate(doc)), '--keep-history');
  const copy = await exported(bo, board);
  assert.deepEqual(load(copy).getArray().toJSON(), ['We will ship nothing today']);

  const [documents, state] = [join(root, 'undone'), join(root, 'undone-state')];
  mkdirSync(documents);
  writeFileSync(join(documents, 'export'), copy);
  writeFileSync(
    join(documents, 'sound'),
    Y.encodeStateAsUpdate(undoneTwice('abcde', 0, (text) => text.insert(4, 'f'))),
  );
  const misread = undoneTwice('abc', 1, (text, history) => {
    text.delete(2, 1);
    history.undo();
  });
  writeFileSync(join(documents, 'misread'), Y.encodeStateAsUpdate(misread));
  cpSync(join(WEB, 'examples/move-in.js'), join(root, 'move-in.js'));
  const moved = run(process.execPath, ['move-in.js', world.cluster.federationPath, documents, state], root);
  await assert.rejects(moved, { stderr: 'misread: what was read back differs\n', stdout: /^(.+\n){2}$/ });
});

test('the example moves a folder, though it is killed again and again', async () => {
  const [documents, state] = [join(root, 'documents'), join(root, 'state')];
  mkdirSync(documents);
  const updates = Array.from({ length: 60 }, (_, seed) =>
    Y.encodeStateAsUpdate(randomDocument(seed, 5 * seed)),
  );
  for (const [index, update] of updates.entries()) writeFileSync(join(documents, String(index)), update);
  writeFileSync(join(documents, 'bad'), Y.encodeStateAsUpdateV2(randomDocument(1, 10)));
  cpSync(join(WEB, 'examples/move-in.js'), join(root, 'move-in.js'));
  const args = ['move-in.js', world.cluster.federationPath, documents, state];

  for (const moved of [1, 5, 2, 9]) {
    const child = spawn(process.execPath, args, { cwd: root, stdio: ['ignore', 'pipe', 'ignore'] });
    let count = 0;
    createInterface(child.stdout).on('line', () => ++count === moved && child.kill('SIGKILL'));
    assert.deepEqual(await once(child, 'close'), [null, 'SIGKILL']);
  }
  const onlyTheBadFile = { code: 1, stderr: /^bad: .*version 1 encoding\n$/ };
  await assert.rejects(run(process.execPath, args, root), onlyTheBadFile);
  await assert.rejects(run(process.execPath, args, root), { ...onlyTheBadFile, stdout: '' });

  const entries = readFileSync(join(state, 'boards.jsonl'), 'utf8')
    .trim()
    .split('\n')
    .map((line) => JSON.parse(line) as { file: string; board: string; checked: boolean });
  assert.equal(new Set(entries.map(({ board }) => board)).size, updates.length);
  const command = (...args: string[]) =>
    run(tessellate(), ['--home', join(root, 'recovered'), ...args, '--timeout', '60']);
  await command(
    'recover',
    '--federation',
    world.cluster.federationPath,
    readFileSync(join(state, 'recovery-key'), 'utf8'),
  );
  const owner = { user: '', command: (...args: string[]) => command(...args).then(({ stdout }) => stdout) };
  const checked = entries.filter(({ checked }) => checked);
  assert.equal(checked.length, updates.length);
  for (const { file, board } of checked) {
    const original = load(readFileSync(join(documents, file)));
    assert.deepEqual(describe(load(await exported(owner, board))), describe(original));
  }
});
