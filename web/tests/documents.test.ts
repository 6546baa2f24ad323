// A synced document equals its board, whatever the app does around the provider's own work.

import assert from 'node:assert/strict';
import { randomBytes } from 'node:crypto';
import { after, afterEach, test } from 'node:test';

import * as Y from 'yjs';

import { buildHarness, createBoard, newUser, pair, save } from './support/harness.js';
import { World, becomes } from './support/world.js';

const world = await World.start();
const root = await buildHarness(world);
afterEach(() => world.closeProfiles());
after(() => world.stop());

async function alone() {
  const ada = await newUser(world, root);
  await createBoard(ada);
  return ada.page;
}

test('an edit that a listener makes just before a merge is sent', async () => {
  const [ada, bo] = await pair(world, root);
  for (const event of ['beforeAllTransactions', 'beforeTransaction'] as const) {
    await bo.page.evaluate((event) => provider.doc.once(event, () => map.set('flushed', event)), event);
    await save(ada.page, 'merged', event);
    await becomes(bo.page, () => map.get('merged'), event);
    const exported = await bo.page.evaluate(async () => {
      const copy = new lib.Y.Doc();
      await provider.whenSaved();
      lib.Y.applyUpdate(copy, await provider.board.export());
      return copy.getMap('board').get('flushed');
    });
    assert.equal(exported, event);
  }
});

/** An update in which two authors have made one word bold at once. */
function boldTwice(): number[] {
  const [one, other] = [new Y.Doc(), new Y.Doc()];
  one.getText().insert(0, 'draft plan');
  Y.applyUpdate(other, Y.encodeStateAsUpdate(one));
  for (const doc of [one, other]) doc.getText().format(0, 5, { bold: true });
  return [...Y.mergeUpdates([one, other].map((doc) => Y.encodeStateAsUpdate(doc)))];
}

test('a viewer may load a cached copy before it has a provider', async () => {
  const [[ada, bo], cached] = [await pair(world, root, 'viewer'), boldTwice()];
  await ada.page.evaluate((cached) => lib.Y.applyUpdate(provider.doc, Uint8Array.from(cached)), cached);
  await becomes(bo.page, () => provider.doc.getText().toJSON(), 'draft plan');
  await bo.page.evaluate((cached) => {
    const doc = new lib.Y.Doc();
    doc.getText();
    lib.Y.applyUpdate(doc, Uint8Array.from(cached));
    lib.open(provider.board.id, doc);
  }, cached);
  await assert.doesNotReject(bo.page.evaluate(() => provider.whenSaved()));
  // Taking a format off also deletes nothing but marks.
  await bo.page.evaluate((cached) => {
    const doc = new lib.Y.Doc();
    lib.Y.applyUpdate(doc, Uint8Array.from(cached));
    doc.getText().format(0, 5, { bold: null });
    if (doc.store.clients.has(doc.clientID)) throw new Error('it has inserted something');
    lib.open(provider.board.id, doc);
  }, cached);
  await assert.rejects(
    bo.page.evaluate(() => provider.whenSaved()),
    /refused/,
  );
});

test('such a viewer is reset once a mark that Yjs took for redundant has an effect', async () => {
  const [[ada, bo], cached] = [await pair(world, root, 'viewer'), boldTwice()];
  await ada.page.evaluate((cached) => lib.Y.applyUpdate(provider.doc, Uint8Array.from(cached)), cached);
  await becomes(bo.page, () => provider.doc.getText().toJSON(), 'draft plan');
  const unbolded = await bo.page.evaluate(async (cached) => {
    const [doc, other] = [new lib.Y.Doc(), new lib.Y.Doc()];
    doc.getText();
    lib.Y.applyUpdate(doc, Uint8Array.from(cached));
    lib.open(provider.board.id, doc);
    await provider.whenSaved();
    provider.on('reset', () => provider.destroy());
    // This deletes just the marks that the viewer still has.
    lib.Y.applyUpdate(other, Uint8Array.from(cached));
    other.transact((transaction) => {
      for (let item = other.getText()._start; item; item = item.right)
        if (!item.countable && !lib.Y.getItem(doc.store, item.id).deleted) item.delete(transaction);
    });
    return [...lib.Y.encodeStateAsUpdate(other)];
  }, cached);
  await ada.page.evaluate((update) => lib.Y.applyUpdate(provider.doc, Uint8Array.from(update)), unbolded);
  await becomes(bo.page, () => provider.status, 'disconnected');
});

test(
  'nor is it told `refused` if the mark has had that effect before',
  { todo: 'a known issue' },
  async () => {
    const [[ada, bo], cached] = [await pair(world, root, 'viewer'), boldTwice()];
    const [tidied, other] = [new Y.Doc(), new Y.Doc()];
    tidied.getText();
    for (const doc of [tidied, other]) Y.applyUpdate(doc, Uint8Array.from(cached));
    other.transact((transaction) => {
      for (let item = other.get('')._start; item; item = item.right)
        if (!item.countable && !Y.getItem(tidied.store, item.id).deleted) item.delete(transaction);
    });
    const unbolded = [...Y.encodeStateAsUpdate(other)];
    await ada.page.evaluate((update) => lib.Y.applyUpdate(provider.doc, Uint8Array.from(update)), unbolded);
    await becomes(bo.page, () => provider.doc.getText().toJSON(), 'draft plan');
    await bo.page.evaluate((cached) => {
      const doc = new lib.Y.Doc();
      doc.getText();
      lib.Y.applyUpdate(doc, Uint8Array.from(cached));
      lib.open(provider.board.id, doc);
    }, cached);
    await assert.doesNotReject(bo.page.evaluate(() => provider.whenSaved()));
  },
);

test('neither a cached copy nor a restore makes Yjs delete formats', async () => {
  const origins = await (
    await alone()
  ).evaluate(async (cached) => {
    const text = provider.doc.getText();
    const origins: unknown[] = [];
    provider.doc.on('update', (_, origin) => origins.push(origin));
    lib.Y.applyUpdate(provider.doc, Uint8Array.from(cached), 'cache');
    const version = await provider.board.saveVersion('Bold');
    provider.doc.transact(() => text.delete(0, text.length), 'editor');
    await provider.restoreVersion(version, 'restore');
    return origins;
  }, boldTwice());
  assert.deepEqual(origins, ['cache', 'editor', 'restore']);
});

test('an emoji that is inserted in halves stays, and the author of a lone half is told and sees what members see', async () => {
  const outcome = await (
    await alone()
  ).evaluate(async () => {
    const [text, copy, errors] = [provider.doc.getText(), new lib.Y.Doc(), [] as Error[]];
    provider.on('error', (error) => errors.push(error));
    const type = () => '😀'.split('').forEach((half) => text.insert(text.length, half));
    provider.doc.transact(type);
    type();
    type();
    text.insert(0, '😀'.slice(1));
    lib.Y.applyUpdate(copy, await provider.board.export());
    return [text.toJSON(), copy.getText().toJSON(), errors.length];
  });
  assert.deepEqual(outcome, ['\ufffd😀😀😀', '\ufffd😀😀😀', 3]);
});

test('a subdocument stays synced when it is reloaded, and when its provider is replaced', async () => {
  const page = await alone();
  await page.evaluate(async () => {
    const doc = new lib.Y.Doc();
    doc.on('subdocs', ({ added }) =>
      added.forEach((inner) => doc.isDestroyed || inner.getArray().push([crypto.randomUUID()])),
    );
    const provide = () => new lib.TessellateProvider(client, provider.board.id, doc, { subdocs: true });
    const [first, pages] = [provide(), doc.getMap<Y.Doc>()];
    pages.set('page', new lib.Y.Doc({ guid: 'page' }));
    await first.whenSaved();
    pages.get('page')?.destroy();
    await first.whenSaved();
    lib.variables.provider = provide();
    first.destroy();
    new lib.TessellateProvider(client, `${provider.board.id}/page`, new lib.Y.Doc()).doc.getArray().push([1]);
  });
  await becomes(page, () => provider.doc.getMap<Y.Doc>().get('page')?.getArray().length, 3);
});

test('whenSaved() resolves after a saved document with a subdocument has been destroyed', async () => {
  const torn = (await alone()).evaluate(async () => {
    map.set('page', new lib.Y.Doc());
    await provider.whenSaved();
    provider.destroy();
    provider.doc.destroy();
    await provider.whenSaved();
  });
  await assert.doesNotReject(torn);
});

test('after a removal no provider is writable, and one with a late edit is reset on return as a viewer', async () => {
  const [ada, bo] = await pair(world, root);
  const idle = await bo.page.evaluateHandle(async () => {
    const idle = new lib.TessellateProvider(client, provider.board.id, new lib.Y.Doc());
    await new Promise((resolve) => idle.once('synced', resolve));
    idle.disconnect();
    return idle;
  });
  await ada.page.evaluate((id) => provider.board.remove(id), bo.id);
  await becomes(bo.page, () => [provider.access, provider.writable], ['removed', false]);
  await bo.page.evaluate(() => void map.set('late', 'keystroke'));
  await becomes(bo.page, () => provider.saveState, 'refused');
  const wasWritable = await idle.evaluate(({ writable }) => writable);
  await bo.page.evaluate(() =>
    provider.once('reset', () => (provider.destroy(), lib.open(provider.board.id))),
  );
  await ada.page.evaluate((id) => provider.board.add([id], 'viewer'), bo.id);
  await save(ada.page, 'goal', 'May');
  await becomes(bo.page, () => map.get('goal'), 'May');
  assert.deepEqual([wasWritable, await bo.page.evaluate(() => map.has('late'))], [false, false]);
});

test('an export that outlasts an outage does not make the provider synced ahead of its board', async () => {
  const [ada, bo] = await pair(world, root);
  bo.line.hang();
  await bo.page.evaluate(() => Promise.race([provider.board.export(), provider.board.members()]));
  bo.line.cut();
  await becomes(bo.page, () => provider.synced, false);
  await save(ada.page, 'goal', randomBytes(100_000).toString('base64'));
  await bo.page.evaluate(() => provider.once('synced', () => map.set('had it', map.has('goal'))));
  bo.line.kbitPerS = 1000;
  bo.line.mend();
  await becomes(bo.page, () => provider.synced, true);
  assert.equal(await bo.page.evaluate(() => map.get('had it')), true);
});

test('a subdocument that is made, filled and moved in one transaction keeps its content', async () => {
  const page = await alone();
  await page.evaluate(() => {
    const doc = new lib.Y.Doc();
    lib.variables.provider = new lib.TessellateProvider(client, provider.board.id, doc, { subdocs: true });
    const pages = doc.getMap<Y.Doc>();
    doc.transact(() => {
      pages
        .set('draft', new lib.Y.Doc({ guid: 'page' }))
        .getText()
        .insert(0, 'kept');
      pages.delete('draft');
      pages.set('final', new lib.Y.Doc({ guid: 'page' }));
    });
  });
  await becomes(
    page,
    () => provider.doc.getMap<Y.Doc>().get('final')?.isSynced && provider.saveState,
    'saved',
  );
  assert.equal(
    await page.evaluate(() => provider.doc.getMap<Y.Doc>().get('final')?.getText().toJSON()),
    'kept',
  );
});

test('a file from an iframe can be attached', async () => {
  const bytes = await (
    await alone()
  ).evaluate(async () => {
    const frame = document.body.appendChild(document.createElement('iframe')).contentWindow as typeof window;
    const id = await provider.board.addAttachment(new frame.File([Uint8Array.of(1, 2)], 'pasted'));
    return [...(await provider.board.attachment(id))];
  });
  assert.deepEqual(bytes, [1, 2]);
});

test('half of a surrogate pair in a value is the same for its author, also after a catch-up', async () => {
  const [own, theirs] = await (
    await alone()
  ).evaluate(async () => {
    const [copy, half] = [new lib.Y.Doc(), 'Hi 😀'.slice(0, 4)];
    provider.disconnect();
    map.set('title', half);
    provider.connect();
    await provider.whenSaved();
    map.set('shape', { labels: [half] });
    lib.Y.applyUpdate(copy, await provider.board.export());
    return [map, copy.getMap('board')].map((map) => JSON.stringify(map));
  });
  assert.equal(own, theirs);
});

test("half of a surrogate pair in a map's key is the same for its author", async () => {
  const [own, theirs] = await (
    await alone()
  ).evaluate(async () => {
    const copy = new lib.Y.Doc();
    await provider.whenSaved();
    map.set('Hi 😀'.slice(0, 4), 'first');
    map.set('Hi 😀'.slice(0, 4), 'second');
    lib.Y.applyUpdate(copy, await provider.board.export());
    return [map, copy.getMap('board')].map((map) => JSON.stringify(map));
  });
  assert.deepEqual([own, theirs], Array(2).fill('{"Hi \ufffd":"second"}'));
});

test('offline, a subdocument is loaded if the device has it, and an edit outlives its own provider', async () => {
  const ada = await newUser(world, root);
  const board = await createBoard(ada);
  const open = (board: string) => {
    lib.variables.provider = new lib.TessellateProvider(client, board, new lib.Y.Doc(), { subdocs: true });
    lib.variables.map = provider.doc.getMap('board');
  };
  await ada.page.evaluate(open, board);
  await ada.page.evaluate(async (board) => {
    map.set('empty', new lib.Y.Doc());
    const page = map.set('page', new lib.Y.Doc({ guid: 'page' }));
    const own = new lib.TessellateProvider(client, `${board}/page`, page, { connect: false });
    page.getText().insert(0, 'words');
    await provider.whenSaved();
    own.destroy();
    await provider.whenSaved();
    await client.close();
  }, board);
  ada.line.cut();
  await ada.page.evaluate(() => lib.start());
  await ada.page.evaluate(open, board);
  await becomes(ada.page, () => map.size, 2);
  await ada.page.evaluate(() => map.forEach((page) => (page as Y.Doc).load()));
  const pages = () =>
    ['page', 'empty']
      .map((key) => map.get(key) as Y.Doc)
      .map((page) => page.isLoaded && page.getText().toJSON());
  await becomes(ada.page, pages, ['words', false]);
});

test('so is a key that members cannot tell from one that is there, whichever client set that', async () => {
  const views = await (
    await alone()
  ).evaluate(async () => {
    await provider.whenSaved();
    const views: string[] = [];
    for (const client of [0, 2 ** 32 - 1]) {
      const [earlier, copy, name] = [new lib.Y.Doc(), new lib.Y.Doc(), `of ${client}`];
      earlier.clientID = client;
      earlier.getMap(name).set('\ufffd', 'first');
      lib.Y.applyUpdate(provider.doc, lib.Y.encodeStateAsUpdate(earlier));
      provider.doc.getMap(name).set('😀'.slice(0, 1), 'second');
      await provider.whenSaved();
      lib.Y.applyUpdate(copy, await provider.board.export());
      views.push(...[provider.doc, copy].map((doc) => JSON.stringify(doc.getMap(name))));
    }
    return views;
  });
  assert.deepEqual(views, Array(4).fill('{"\ufffd":"second"}'));
});

test('an emoji stays whole if a disconnect falls between its halves', async () => {
  const views = await (
    await alone()
  ).evaluate(async () => {
    const [copy, text] = [new lib.Y.Doc(), provider.doc.getText('halves')];
    provider.disconnect();
    provider.connect();
    text.insert(0, '😀'.slice(0, 1));
    provider.disconnect();
    text.insert(1, '😀'.slice(1));
    provider.connect();
    while (provider.saveState !== 'saved') await new Promise((resolve) => setTimeout(resolve, 20));
    lib.Y.applyUpdate(copy, await provider.board.export());
    return [text, copy.getText('halves')].map((text) => text.toJSON());
  });
  assert.deepEqual(views, ['😀', '😀']);
});
