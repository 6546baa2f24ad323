// What goes into a document is what every member gets, or else it is never called saved.

import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import { join } from 'node:path';
import { after, afterEach, test } from 'node:test';

import { fromHexString } from 'lib0/buffer';
import type { Page } from 'playwright-core';
import * as Y from 'yjs';

import { WEB } from '../scripts/cluster.js';
import { type Native, Natives, type Shown } from './differential/natives.js';
import { type User, buildHarness, createBoard, invite, newUser, resume, save } from './support/harness.js';
import { writeDatabase } from './support/stored.js';
import { World, becomes, eventually, openTab } from './support/world.js';

const SNAPSHOT_AFTER = 16;

const world = await World.start({
  snapshot_after_records: SNAPSHOT_AFTER,
  trim_grace_s: 0,
  keep_trimmed_s: 0,
});
const [root, natives] = [await buildHarness(world), new Natives(world.cluster.federationPath)];
afterEach(() => Promise.all(world.browser.contexts().map((context) => context.close())));
after(() => {
  natives.stop();
  return world.stop();
});

async function team(...roles: ('editor' | 'viewer')[]): Promise<[string, User, User, User]> {
  const [ada, others] = await Promise.all([
    newUser(world, root),
    Promise.all(roles.map(() => newUser(world, root))),
  ]);
  const board = await createBoard(ada);
  for (const [index, other] of others.entries()) await invite(ada, other, roles[index] ?? 'viewer');
  return [board, ada, ...(others as [User, User])];
}

async function addNative(admin: User, board: string, role: 'editor' | 'viewer'): Promise<Native> {
  const native = await natives.start();
  await admin.page.evaluate(({ user, role }) => provider.board.add([user], role), {
    user: native.user,
    role,
  });
  await native.call({ open: { board } });
  return native;
}

async function copyAt({ call }: Native): Promise<Y.Doc> {
  const doc = new Y.Doc({ gc: false });
  await call('sync');
  Y.applyUpdate(doc, fromHexString((await call<Shown>('show')).update));
  return doc;
}

/** Lengthens the log until a newcomer starts from a snapshot, and returns that newcomer. */
async function untilTrimmed(admin: User, board: string, pad: () => Promise<unknown>): Promise<Native> {
  for (let round = 0; round < 20; round++) {
    for (let record = 0; record < 3 * SNAPSHOT_AFTER; record++) await pad();
    const newcomer = await addNative(admin, board, 'viewer');
    await newcomer.call('sync');
    if ((await newcomer.call<Shown>('show')).snapshots > 0) return newcomer;
  }
  assert.fail('the board never got a snapshot');
}

const padding = (page: Page) => () => save(page, 'pad', 'x');

const exportedKeys = async () => {
  const copy = new lib.Y.Doc();
  lib.Y.applyUpdate(copy, await provider.board.export());
  return [...copy.getMap('board').keys()].sort();
};

const keys = () => [...map.keys()].sort();

/** It runs both in a page and here. */
function fillWithOddities(yjs: typeof Y, doc: Y.Doc): void {
  const nest = (depth: number): unknown => (depth ? [nest(depth - 1)] : 'core');
  for (const title of ['😀'.slice(0, 1), 1e19, nest(130), 0.21291890726713458])
    doc.getText('text').insert(0, 'hello', { title });
  doc.getMap('map').set('values', { z: 9n, y: -0, x: 2 ** 40, w: new Uint8Array([1]), v: undefined });
  const hook = new yjs.XmlHook('chart');
  hook.set('kind', 'pie');
  doc.getXmlFragment('xml').insert(0, [hook as unknown as Y.XmlText]);
}

function oddities(doc: Y.Doc): unknown[] {
  const hook = doc.getXmlFragment('xml').get(0) as unknown as Y.XmlHook | undefined;
  const values = Object.entries(doc.getMap('map').get('values') ?? {});
  return [doc.getText('text').toDelta(), values, hook?.hookName, hook?.get('kind')];
}

const ODDITIES = new Y.Doc();
fillWithOddities(Y, ODDITIES);

test('values that yrs cannot hold, and hooks, reach native members and outlive their snapshot', async () => {
  const [board, ada] = await team();
  const writers = [await addNative(ada, board, 'editor'), await addNative(ada, board, 'editor')] as const;
  await ada.page.evaluate(`(${String(fillWithOddities)})(lib.Y, provider.doc); provider.whenSaved()`);
  for (const writer of writers) {
    assert.deepEqual(oddities(await copyAt(writer)), oddities(ODDITIES));
    assert.equal((await writer.call<Shown>('show')).view.text, 'hello'.repeat(4));
  }
  // Only the native writers can take it, since a browser with the board closed is at most asked to confirm.
  await ada.page.evaluate(() => provider.disconnect());
  const { call } = writers[0];
  const pad = () => call({ edit: { edit: { set: 'pad' }, value: 'x' } }).then(() => call('flush'));
  const newcomer = await untilTrimmed(ada, board, pad);
  assert.deepEqual(oddities(await copyAt(newcomer)), oddities(ODDITIES));
  assert.equal((await newcomer.call<Shown>('show')).view.text, 'hello'.repeat(4));
});

test('concurrent formats give one text in every tab, a viewer stays saved, and trimming goes on', async () => {
  const [board, ada, bo, vi] = await team('editor', 'viewer');
  const pages = [ada.page, await resume(await openTab(ada), board), bo.page, vi.page];
  const bold = () => {
    const delta = (map.get('text') as Y.XmlText | undefined)?.toDelta() as
      | {
          insert: string;
          attributes?: object;
        }[]
      | undefined;
    return delta?.map(({ insert, attributes }) => (attributes ? insert.toUpperCase() : insert)).join('');
  };
  const format = (page: Page, ...marks: [number, number, true | null][]) =>
    page.evaluate((marks) => {
      for (const [start, length, bold] of marks)
        (map.get('text') as Y.XmlText).format(start, length, { bold });
    }, marks);
  await ada.page.evaluate(() => void map.set('text', new lib.Y.XmlText('one two three four')));
  for (const page of pages) await becomes(page, bold, 'one two three four');
  [ada, bo].forEach(({ line }) => line.cut());
  await format(ada.page, [0, 3, true], [4, 9, true]);
  await format(bo.page, [0, 3, true], [0, 3, null], [8, 10, true]);
  [ada, bo].forEach(({ line }) => line.mend());
  for (const { page } of [ada, bo]) await save(page, 'done', 'yes');

  const newcomer = await copyAt(await untilTrimmed(ada, board, padding(ada.page)));
  const delta = (newcomer.getMap('board').get('text') as Y.XmlText).toDelta() as unknown;
  await vi.page.reload();
  pages.push(await resume(vi.page, board));
  for (const page of pages) {
    await becomes(page, () => (map.get('text') as Y.XmlText | undefined)?.toDelta() as unknown, delta);
    await becomes(page, () => provider.saveState, 'saved');
  }
  assert.match((await ada.page.evaluate(bold)) ?? '', /TWO THREE/);
});

test('a board drops what is deleted, until a writer opens it with gc: false', async () => {
  const [board, ada, bo] = await team('editor');
  await save(ada.page, 'secret', 'dropped for good');
  await save(ada.page, 'secret', 'replaced');
  const version = await ada.page.evaluate(async (board) => {
    provider.destroy();
    lib.open(board, new lib.Y.Doc({ gc: false }));
    provider.doc.getText('text').insert(0, 'the old text');
    const version = [...lib.Y.encodeSnapshot(lib.Y.snapshot(provider.doc))];
    provider.doc.getText('text').delete(0, 12);
    await provider.whenSaved();
    return version;
  }, board);
  const assertKept = (doc: Y.Doc) => {
    const then = Y.createDocFromSnapshot(doc, Y.decodeSnapshot(new Uint8Array(version)));
    assert.equal(then.getText('text').toJSON(), 'the old text');
  };
  const copyOf = (bytes: number[]) => {
    const doc = new Y.Doc({ gc: false });
    Y.applyUpdate(doc, new Uint8Array(bytes));
    return doc;
  };
  const second = await openTab(ada);
  await second.evaluate(
    (board) => lib.start().then(() => lib.open(board, new lib.Y.Doc({ gc: false }))),
    board,
  );
  await becomes(second, () => provider.synced, true);
  assertKept(copyOf(await second.evaluate(() => [...lib.Y.encodeStateAsUpdate(provider.doc)])));

  const newcomer = await copyAt(await untilTrimmed(ada, board, padding(bo.page)));
  assertKept(newcomer);
  const exported = await bo.page.evaluate(async () => [...(await provider.board.export())]);
  assertKept(copyOf(exported));
  for (const bytes of [exported, Y.encodeStateAsUpdate(newcomer)])
    assert.ok(!Buffer.from(bytes).includes('dropped for good'));
});

test('an edit past the limit is refused with all that builds on it, until it is deleted', async () => {
  const [, ada, bo] = await team('editor');
  await save(ada.page, 'before', 'yes');
  const reason = await ada.page.evaluate(() => {
    const nest = (depth: number): unknown => (depth ? [nest(depth - 1)] : 'core');
    map.set('deep', nest(600));
    return new Promise<string>((resolve) => provider.once('error', ({ message }) => resolve(message)));
  });
  assert.match(reason, /nested more than 512 deep/);
  await assert.rejects(save(ada.page, 'later', 'yes'), /refused/);
  assert.deepEqual(await ada.page.evaluate(exportedKeys), ['before', 'deep', 'later']);
  await save(bo.page, 'other', 'yes');
  await becomes(ada.page, keys, ['before', 'deep', 'later', 'other']);
  assert.deepEqual(await bo.page.evaluate(keys), ['before', 'other']);
  assert.equal(await ada.page.evaluate(() => provider.saveState), 'refused');

  await ada.page.evaluate(() => map.delete('deep'));
  await becomes(ada.page, () => provider.saveState, 'saved');
  await becomes(bo.page, keys, ['before', 'later', 'other']);
});

test('an import past the limit is refused and can be exported', async () => {
  const [board, ada] = await team();
  const imported = ada.page.evaluate((board) => {
    const [doc, nest] = [new lib.Y.Doc(), (depth: number): unknown => (depth ? [nest(depth - 1)] : 'core')];
    doc.getMap('board').set('deep', nest(600));
    doc.getMap('board').set('plain', 1);
    lib.open(board, doc);
    return provider.whenSaved();
  }, board);
  await assert.rejects(imported, /refused/);
  assert.deepEqual(await ada.page.evaluate(exportedKeys), ['deep', 'plain']);
});

test('an edit that Yjs fails to encode is not called saved', async () => {
  const [, { page }] = await team();
  await assert.rejects(
    page.evaluate(() => provider.doc.getText().insert(0, 'x', { size: 1n })),
    /BigInt/,
  );
  await assert.rejects(
    page.evaluate(() => provider.whenSaved()),
    /refused/,
  );
});

test('an edit in a subdocument is an error until that has a provider of its own', async () => {
  const [, { page }] = await team();
  await page.evaluate(() => {
    map.set('inner', new lib.Y.Doc());
    return provider.whenSaved();
  });
  const reason = await page.evaluate(() => {
    (map.get('inner') as Y.Doc).getText().insert(0, 'inside');
    return new Promise<string>((resolve) => provider.once('error', ({ message }) => resolve(message)));
  });
  assert.match(reason, /subdocument/);
  await assert.rejects(save(page, 'outside', 'yes'), /refused/);

  const text = await page.evaluate(async () => {
    const inner = new lib.TessellateProvider(
      client,
      await client.createBoard('Inner'),
      map.get('inner') as Y.Doc,
    );
    await Promise.all([inner.whenSaved(), provider.whenSaved()]);
    const copy = new lib.Y.Doc();
    lib.Y.applyUpdate(copy, await inner.board.export());
    return copy.getText().toJSON();
  });
  assert.equal(text, 'inside');
});

for (const [when, isEarly, hasParent] of [
  ['before its board has loaded', false, true],
  ['before it has a provider', true, true],
  ['in a document without a provider', false, false],
] as const) {
  test(`an edit in a reloaded subdocument is saved if it is made ${when}`, async () => {
    const [, { page }] = await team();
    const text = await page.evaluate(
      async ({ isEarly, hasParent }) => {
        const [board, pages] = [await client.createBoard(), hasParent ? map : new lib.Y.Doc().getMap()];
        pages.set('page', new lib.Y.Doc());
        for (const words of ['first', 'second and longer', 'third']) {
          const inner = pages.get('page') as Y.Doc;
          if (isEarly) inner.getText().insert(0, `${words},`);
          const own = new lib.TessellateProvider(client, board, inner);
          if (!isEarly) inner.getText().insert(0, `${words},`);
          await own.whenSaved();
          inner.destroy();
        }
        const copy = new lib.Y.Doc();
        lib.Y.applyUpdate(copy, await client.board(board).export());
        return copy.getText().toJSON();
      },
      { isEarly, hasParent },
    );
    assert.deepEqual(text.split(',').sort(), ['', 'first', 'second and longer', 'third']);
  });
}

for (const way of ['connected', 'reconnected', 'destroyed at once', 'never connected'] as const) {
  test(`an edit under ids that the board has used is not called stored, in a provider that is ${way}`, async () => {
    const [board, { page }] = await team();
    await save(page, 'first', 'edit');
    const outcome = await page
      .evaluate(
        async ({ board, way }) => {
          const doc = new lib.Y.Doc();
          doc.clientID = provider.doc.clientID;
          doc.getMap('board').set('other', 'edit');
          const twin = new lib.TessellateProvider(client, board, doc, { connect: way !== 'never connected' });
          if (way === 'destroyed at once') twin.destroy();
          if (way === 'reconnected') {
            await twin.whenSaved().catch(() => undefined);
            await provider.board.discardRefused();
            twin.disconnect();
            twin.connect();
          }
          await (way === 'never connected' ? client.close() : twin.whenSaved());
        },
        { board, way },
      )
      .catch(String);
    assert.match(outcome ?? 'saved', /refused|not on this device/);
  });
}

test('a value that the app has altered in place keeps no later edit from being saved', async () => {
  const [board, { page }] = await team();
  await page.evaluate(async (board) => {
    const shape = map.set('shape', { x: 1 });
    await provider.whenSaved();
    shape.x = 2;
    provider.disconnect();
    map.set('while', 'disconnected');
    provider.connect();
    await provider.whenSaved();
    provider.destroy();
    map.set('between', 'providers');
    lib.open(board, provider.doc);
    await provider.whenSaved();
  }, board);
});

test('a cached document with history is saved, though the app alters values to set them again', async () => {
  const [, { page }] = await team();
  await page.evaluate(async () => {
    const [board, shape] = [await client.createBoard(), { x: 0 }];
    let cache = lib.Y.encodeStateAsUpdate(new lib.Y.Doc());
    for (let load = 0; load < 2; load++) {
      const doc = new lib.Y.Doc({ gc: false });
      lib.Y.applyUpdate(doc, cache);
      const own = new lib.TessellateProvider(client, board, doc);
      for (shape.x = 0; shape.x < 3; shape.x++) {
        doc.getMap().set('shape', shape);
        await own.whenSaved();
      }
      doc.getMap().set('shape', shape);
      await own.whenSaved();
      cache = lib.Y.encodeStateAsUpdate(doc);
      doc.destroy();
    }
  });
});

/** It has a state that that release’s Yjs document wrote, later updates, and an unsent edit. */
test('a board that release 0.3.0 stored in IndexedDB opens whole', async () => {
  const stored = JSON.parse(readFileSync(join(WEB, 'tests/fixtures/indexeddb-board-0.3.0.json'), 'utf8')) as {
    federation: string;
    board: string;
    rows: [string, string][];
    expected: string;
  };
  const page = await openTab(await world.visitor(root));
  await writeDatabase(page, { version: 1, rows: stored.rows });
  await page.evaluate(async ({ federation, board }) => {
    await lib.start({ federation });
    lib.open(board);
  }, stored);
  const contents = (doc: Y.Doc) => [oddities(doc), doc.getMap('board').toJSON()];
  const copyOf = (bytes: Uint8Array | number[]) => {
    const doc = new Y.Doc();
    Y.applyUpdate(doc, new Uint8Array(bytes));
    return doc;
  };
  const expected = contents(copyOf(Buffer.from(stored.expected, 'base64')));
  await eventually(async () => {
    const shown = await page.evaluate(() => [...lib.Y.encodeStateAsUpdate(provider.doc)]);
    assert.deepEqual(contents(copyOf(shown)), expected);
  });
  const exported = await page.evaluate(async () => [...(await provider.board.export())]);
  assert.deepEqual(contents(copyOf(exported)), expected);
  assert.equal(await page.evaluate(() => provider.saveState), 'local');
});
