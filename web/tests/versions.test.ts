// A board's versions. These run in Chromium, and through `versions-node.test.ts` in Node.js.

import assert from 'node:assert/strict';
import { after, afterEach, test } from 'node:test';
import { setTimeout } from 'node:timers/promises';

import * as Y from 'yjs';

import { describe } from './differential/describe.js';
import { editAtRandom } from './differential/edits.js';
import { Random } from './differential/random.js';
import { buildHarness, createBoard, invite, newUser, pair, save, shows } from './support/harness.js';
import { World, becomes } from './support/world.js';

const SEEDS = Number(process.env.SEEDS ?? 6);

const world = await World.start();
const root = await buildHarness(world);
afterEach(() => world.closeProfiles());
after(() => world.stop());

const names = async () => (await provider.board.versions()).map(({ name }) => name);

test('a version is named, opened to a newcomer, restored with its attachment, and deleted', async () => {
  const [ada, bo] = await Promise.all([newUser(world, root), newUser(world, root)]);
  await createBoard(ada);
  const { file, id } = await ada.page.evaluate(async () => {
    const file = map.set('file', await provider.board.addAttachment(new Uint8Array([1, 2, 3])));
    const id = await provider.board.saveVersion('Draft');
    map.clear();
    await provider.board.removeAttachment(file);
    return { file, id };
  });
  await invite(ada, bo, 'editor');
  assert.deepEqual(await bo.page.evaluate(names), []);
  const restore = (id: string) => provider.board.restoreVersion(id);
  await assert.rejects(bo.page.evaluate(restore, id), /no such version/);
  const [listed] = await ada.page.evaluate(() => provider.board.versions());
  assert.deepEqual(listed, { ...listed, id, name: 'Draft', author: ada.id, closedToNewcomers: true });

  await ada.page.evaluate((id) => provider.board.openVersion(id), id);
  await bo.page.evaluate(restore, id);
  await shows(ada.page, { file });
  const remove = (id: string) => provider.board.deleteVersion(id).then(() => provider.whenSaved());
  await assert.rejects(bo.page.evaluate(remove, id), /only an admin/);
  await ada.page.evaluate(remove, id);
  assert.deepEqual(await bo.page.evaluate(names), []);
  const read = async (file: string) => [...(await provider.board.attachment(file))];
  assert.deepEqual(await bo.page.evaluate(read, file), [1, 2, 3]);
});

test('an undo manager takes back the restore of a version that the command line made', async () => {
  const [ada, bot] = [await newUser(world, root), await world.nativeUser('bot')];
  const board = await createBoard(ada);
  await save(ada.page, 'goal', 'May');
  await ada.page.evaluate((bot) => provider.board.add([bot], 'editor'), bot.user);
  const id = await bot.command('board', 'save-version', board, 'Spring');
  await save(ada.page, 'goal', 'June');
  const goals = await ada.page.evaluate(async (id) => {
    const history = new lib.Y.UndoManager(map);
    await provider.restoreVersion(id);
    const restored = map.get('goal');
    history.undo();
    await provider.whenSaved();
    return [restored, map.get('goal')];
  }, id);
  assert.deepEqual(goals, ['May', 'June']);
  assert.equal(await bot.command('board', 'show', board, '--json'), '{"goal":"June"}');
});

test('two calls at once on one device restore a version only once', async () => {
  const ada = await newUser(world, root);
  await createBoard(ada);
  const texts = await ada.page.evaluate(async () => {
    const [text, texts] = [provider.doc.getText('text'), [] as string[]];
    text.insert(0, 'ship in May');
    const id = await provider.board.saveVersion('Draft');
    for (const restorer of [provider.board, provider]) {
      text.delete(0, text.length);
      await Promise.all([restorer.restoreVersion(id), restorer.restoreVersion(id)]);
      const doc = new lib.Y.Doc();
      lib.Y.applyUpdate(doc, await provider.board.export());
      texts.push(doc.getText('text').toJSON());
    }
    return texts;
  });
  assert.deepEqual(texts, ['ship in May', 'ship in May']);
});

test('after random concurrent edits, Yjs shows each restored version as it showed the board then', async () => {
  const ada = await newUser(world, root);
  const shown = async () => {
    const doc = new Y.Doc();
    Y.applyUpdate(
      doc,
      Uint8Array.from(await ada.page.evaluate(() => [...lib.Y.encodeStateAsUpdate(provider.doc)])),
    );
    return doc;
  };
  for (let seed = 0; seed < SEEDS; seed++) {
    await createBoard(ada);
    const [random, versions] = [new Random(seed), new Map<string, string[]>()];
    const writers = [1, 2, 3].map((clientID) => Object.assign(new Y.Doc(), { clientID }));
    for (let step = 0; step < 12; step++) {
      const writer = random.pick(writers);
      if (random.chance(0.5)) Y.applyUpdate(writer, Y.encodeStateAsUpdate(await shown()));
      random.several(30, () => editAtRandom(writer, random));
      const update = [...Y.encodeStateAsUpdate(writer)];
      await ada.page.evaluate((update) => lib.Y.applyUpdate(provider.doc, Uint8Array.from(update)), update);
      if (step % 3 === 0) {
        versions.set(
          await ada.page.evaluate(() => provider.board.saveVersion('Step')),
          describe(await shown()),
        );
      } else if (step % 3 === 2) {
        const [id, expected] = random.pick([...versions]);
        await ada.page.evaluate((id) => provider.board.restoreVersion(id), id);
        assert.deepEqual(describe(await shown()), expected, `seed ${seed}`);
      }
    }
  }
});

test('a read that waits for an upload ends when the attachment is removed, with no provider open', async () => {
  const [ada, bo] = await Promise.all([newUser(world, root), newUser(world, root)]);
  const [board, id] = [await createBoard(ada), '7'.repeat(64)];
  await ada.page.evaluate((user) => provider.board.add([user], 'viewer'), bo.id);
  await becomes(bo.page, () => client.boards.map(({ access }) => access), ['member']);
  const read = bo.page.evaluate(({ board, id }) => client.board(board).attachment(id), { board, id });
  const hasFailed = assert.rejects(read, /removed/);
  // An unused board is closed after two seconds.
  await setTimeout(5000);
  await ada.page.evaluate((id) => provider.board.removeAttachment(id), id);
  await hasFailed;
});

/** Ada and Bo each bring back "nch" unseen by the other, and Ada may undo that. Returns the text once they have met. */
async function restoreApart(adaUndoes: boolean): Promise<string> {
  const [ada, bo] = await pair(world, root);
  const id = await ada.page.evaluate(async () => {
    provider.doc.getText().insert(0, 'Launch');
    const id = await provider.board.saveVersion('Whole');
    provider.doc.getText().delete(3, 3);
    await provider.whenSaved();
    return id;
  });
  await becomes(bo.page, () => provider.doc.getText().toJSON(), 'Lau');
  const restore = async ({ id, undoes }: { id: string; undoes: boolean }) => {
    const history = new lib.Y.UndoManager(provider.doc.getText(), { trackedOrigins: new Set([id]) });
    // A restore needs a connection, and must stay in the document until the other has been made.
    provider.doc.on('beforeTransaction', ({ origin }) => {
      if (origin === id) provider.disconnect();
    });
    await provider.restoreVersion(id, id);
    if (undoes) history.undo();
  };
  await Promise.all([
    ada.page.evaluate(restore, { id, undoes: adaUndoes }),
    bo.page.evaluate(restore, { id, undoes: false }),
  ]);
  for (const { page } of [ada, bo]) await page.evaluate(() => provider.connect());
  await bo.page.evaluate(() => provider.whenSaved());
  await save(bo.page, 'last', 'edit');
  await shows(ada.page, { last: 'edit' });
  return ada.page.evaluate(() => provider.doc.getText().toJSON());
}

test('undoing a restore spares that of another member', async (context) => {
  const [afterUndo, afterBoth] = await Promise.all([true, false].map(restoreApart));
  assert.equal(afterUndo, 'Launch');
  await context.test(
    'a restore that is cut off as it is made doubles no text',
    { todo: 'a known issue' },
    () => assert.equal(afterBoth, 'Launch'),
  );
});

test('a version is saved although another call begins a sync meanwhile', async () => {
  const ada = await newUser(world, root);
  await createBoard(ada);
  await save(ada.page, 'key', 'value');
  ada.line.delayMs = 200;
  await ada.page.evaluate(async () => {
    const listed = new Promise((resolve) => void globalThis.setTimeout(resolve, 100)).then(() =>
      provider.board.versions(),
    );
    await Promise.all([provider.board.saveVersion('Kept'), listed]);
  });
  assert.deepEqual(await ada.page.evaluate(names), ['Kept']);
});
