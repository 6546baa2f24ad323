// Groups with many boards, and subdocuments. These run in Chromium, and through `spaces-node.test.ts` in Node.js.

import assert from 'node:assert/strict';
import { after, afterEach, test } from 'node:test';

import type { TessellateError } from 'tessellate-sync';
import type * as Y from 'yjs';

import { type User, buildHarness, createBoard, invite, newUser, save, shows } from './support/harness.js';
import { World, becomes, eventually, openTab } from './support/world.js';

const world = await World.start();
const root = await buildHarness(world);
afterEach(() => world.closeProfiles());
after(() => world.stop());

/** Ada's space has two boards with an edit each, and Bo is an editor. */
async function team() {
  const [ada, bo] = await Promise.all([newUser(world, root), newUser(world, root)]);
  await bo.page.evaluate(() => client.published());
  const ids = await ada.page.evaluate(async (hire) => {
    const space = client.space(await client.createSpace('Team'));
    const [plan, notes] = await Promise.all([space.createBoard('Plan'), space.createBoard('Notes')]);
    for (const board of [notes, plan]) {
      lib.open(board);
      map.set('title', space.boards.find(({ id }) => id === board)?.title);
    }
    await space.flush();
    await space.add([hire], 'editor');
    return { space: space.id, plan, notes };
  }, bo.id);
  return { ada, bo, ...ids };
}

/** An unread board's title ends in a star. */
function lists({ page }: Pick<User, 'page'>, space: string, expected: string[]): Promise<void> {
  const titles = (id: string) =>
    client.space(id).boards.map(({ title, unread }) => title + (unread ? '*' : ''));
  return eventually(async () => assert.deepEqual((await page.evaluate(titles, space)).sort(), expected));
}

test('a hire lists every board, with marks that follow edits and visits', async () => {
  const { ada, bo, space, plan } = await team();
  await lists(bo, space, ['Notes*', 'Plan*', 'Team']);
  await bo.page.evaluate((plan) => lib.open(plan), plan);
  await shows(bo.page, { title: 'Plan' });
  await becomes(bo.page, () => provider.access, 'member');
  await bo.page.evaluate(() => provider.board.rename('Roadmap').then(() => client.close()));

  const again = { page: await openTab(bo) };
  await again.page.evaluate(() => lib.start());
  await lists(again, space, ['Notes*', 'Roadmap', 'Team']);
  await lists(ada, space, ['Notes', 'Roadmap', 'Team']);
  await save(ada.page, 'later', 'edit');
  await lists(again, space, ['Notes*', 'Roadmap*', 'Team']);
  await ada.page.evaluate((space) => lib.open(space), space);
  await save(ada.page, 'on', 'the first board');
  await becomes(again.page, () => client.boards.map(({ unread, updatedAt }) => [unread, updatedAt > 0]), [
    [true, true],
  ]);
});

test('calls about members reject on a further board, and bad titles spoil no other', async () => {
  const { ada, bo, space, plan } = await team();
  const outcomes = await ada.page.evaluate(
    async ({ space, plan, user }) => {
      const calls = [client.board(plan), client.space(plan)].flatMap((board) => [
        board.remove(user),
        board.add([user], 'admin'),
        board.createInvite('viewer'),
        board.members(),
        board.leave(),
        board.delete(),
        board.clear(),
      ]);
      const made = ['x'.repeat(1025), 'Fine'].map((title) => client.space(space).createBoard(title));
      const settled = await Promise.allSettled([...calls, ...made]);
      return settled.map((one) => (one.status === 'rejected' ? String(one.reason) : 'done'));
    },
    { space, plan, user: bo.id },
  );
  assert.equal(outcomes.pop(), 'done');
  assert.match(outcomes.pop() ?? '', /1024 bytes/);
  for (const outcome of outcomes) assert.match(outcome, /takes the space's own id/);
  await lists(ada, space, ['Fine', 'Notes', 'Plan', 'Team']);
});

test('a board that is kept current is given to the app, and can be read offline', async () => {
  const { ada, bo, space, plan } = await team();
  await bo.page.evaluate((plan) => {
    client.on('refreshed', (_, update) => {
      const doc = new lib.Y.Doc();
      lib.Y.applyUpdate(doc, update);
      lib.variables.map = doc.getMap('board');
    });
    return client.board(plan).keepCurrent();
  }, plan);
  await shows(bo.page, { title: 'Plan' });
  await save(ada.page, 'later', 'edit');
  await shows(bo.page, { title: 'Plan', later: 'edit' });
  await lists(bo, space, ['Notes*', 'Plan*', 'Team']);
  bo.line.cut();
  await bo.page.evaluate((plan) => lib.open(plan), plan);
  await shows(bo.page, { title: 'Plan', later: 'edit' });
});

test('after one dismissal, late work on any board is refused, and the space can be cleared', async () => {
  const { ada, bo, space } = await team();
  await bo.page.evaluate((space) => client.space(space).sync(), space);
  bo.line.cut();
  await ada.page.evaluate(({ space, user }) => client.space(space).remove(user), { space, user: bo.id });
  await bo.page.evaluate(async (space) => {
    lib.open(await client.space(space).createBoard('Late'));
    map.set('key', 'value');
    provider.destroy();
  }, space);
  bo.line.mend();
  const flush = () => bo.page.evaluate((space) => client.space(space).flush(), space);
  await assert.rejects(flush(), /refused/);
  await assert.rejects(
    bo.page.evaluate((space) => client.space(space).sync(), space),
    /not a member/,
  );
  await bo.page.evaluate((space) => client.space(space).discardRefused(), space);
  await flush();
  await bo.page.evaluate((space) => client.space(space).clear(), space);
  await lists(bo, space, []);
  assert.equal((await ada.page.evaluate((space) => client.space(space).sync(), space)).length, 3);
});

test('a board comes back from the trash, and work that crosses its purge can be exported', async () => {
  const { ada, bo, space, plan, notes } = await team();
  await bo.page.evaluate((plan) => client.board(plan).trash(), plan);
  await lists(ada, space, ['Notes', 'Team']);
  const trashed = (id: string) =>
    client.space(id).trashed.map(({ title, trashedAt }) => [title, !!trashedAt]);
  assert.deepEqual(await ada.page.evaluate(trashed, space), [['Plan', true]]);
  await ada.page.evaluate((plan) => client.board(plan).untrash(), plan);
  await lists(bo, space, ['Notes*', 'Plan*', 'Team']);
  await bo.page.evaluate((plan) => lib.open(plan), plan);
  await shows(bo.page, { title: 'Plan' });

  const purge = ({ page }: User, boards: string[]) =>
    page.evaluate(
      ({ space, boards }) =>
        client
          .space(space)
          .purge(boards)
          .then(
            () => 'done',
            (error: unknown) => (error as TessellateError).code,
          ),
      { space, boards },
    );
  assert.equal(await purge(bo, [plan]), 'not-allowed');
  assert.equal(await purge(ada, [notes, space]), 'invalid');
  assert.equal(await purge(ada, [notes, `${plan.slice(0, -8)}00000000`]), 'not-found');
  bo.line.cut();
  await bo.page.evaluate(() => void map.set('late', 'edit'));
  await ada.page.evaluate(() => provider.board.purge());
  assert.equal(await purge(ada, [plan]), 'done');
  await becomes(ada.page, () => provider.access, 'deleted');
  await assert.rejects(
    ada.page.evaluate(() => provider.board.untrash()),
    /purged/,
  );
  bo.line.mend();
  await becomes(bo.page, () => [provider.access, provider.saveState], ['deleted', 'refused']);
  await lists(bo, space, ['Notes*', 'Team']);
  const exported = await bo.page.evaluate(async () => {
    const doc = new lib.Y.Doc();
    lib.Y.applyUpdate(doc, await provider.board.export());
    return doc.getMap('board').toJSON();
  });
  assert.deepEqual(exported, { title: 'Plan', late: 'edit' });
});

test('a detached board keeps its attachments, and the edits of a colleague who had it open offline', async () => {
  const { ada, bo, space, plan } = await team();
  await bo.page.evaluate((board) => lib.open(board), plan);
  await becomes(bo.page, () => map.get('title'), 'Plan');
  const codeOf = (user: User, inherit: string) =>
    user.page.evaluate(
      (inherit) =>
        provider.board.detach({ inherit: inherit as 'editor' }).then(
          () => 'done',
          (error: unknown) => (error as TessellateError).code,
        ),
      inherit,
    );
  assert.deepEqual([await codeOf(bo, 'editor'), await codeOf(ada, 'admin')], ['not-allowed', 'invalid']);
  const file = await bo.page.evaluate(async () => {
    const id = await provider.board.addAttachment(new Uint8Array(300_000).fill(7));
    await provider.whenSaved();
    return id;
  });
  bo.line.cut();
  await bo.page.evaluate(() => void map.set('late', 'edit'));
  const own = await ada.page.evaluate(async () => {
    const { id } = await provider.board.detach({ inherit: 'editor' });
    lib.open(id);
    return id;
  });
  const read = (file: string) => provider.board.attachment(file).then((bytes) => bytes.length);
  assert.equal(await ada.page.evaluate(read, file), 300_000);
  const trashed = (space: string) => client.space(space).trashed.map(({ movedTo }) => movedTo);
  assert.deepEqual(await ada.page.evaluate(trashed, space), [own]);
  bo.line.mend();
  await becomes(bo.page, () => provider.movedTo, own);
  await becomes(ada.page, () => map.toJSON(), { title: 'Plan', late: 'edit' });
  await bo.page.evaluate((own) => {
    provider.destroy();
    lib.variables.provider = new lib.TessellateProvider(client, own, provider.doc);
    map.set('after', 'the move');
  }, own);
  await becomes(ada.page, () => map.get('after'), 'the move');
});

test('a deleted account is out of the space, and the last admin cannot go', async () => {
  const { ada, bo, space } = await team();
  const end = ({ page }: User) =>
    page.evaluate(() =>
      client.deleteAccount(client.recoveryKey ?? '').then(
        () => 'done',
        (error: unknown) => (error as TessellateError).code,
      ),
    );
  assert.deepEqual([await end(ada), await end(bo)], ['last-admin', 'done']);
  const count = async (space: string) => (await client.space(space).members()).length;
  await eventually(async () => assert.equal(await ada.page.evaluate(count, space), 1));
});

test('subdocuments sync once they are loaded, at any depth, and `whenSaved` covers them', async () => {
  const [ada, bo] = await Promise.all([newUser(world, root), newUser(world, root)]);
  const board = await createBoard(ada);
  await invite(ada, bo, 'editor');
  for (const { page } of [ada, bo])
    await page.evaluate((board) => {
      provider.destroy();
      lib.variables.provider = new lib.TessellateProvider(client, board, new lib.Y.Doc(), { subdocs: true });
      lib.variables.map = provider.doc.getMap('board');
    }, board);

  await ada.page.evaluate(async () => {
    for (const guid of ['Page/1', 'unloaded', 'apart'])
      map.set(guid, new lib.Y.Doc({ guid, shouldLoad: false }));
    await provider.whenSaved();
  });
  ada.line.cut();
  await ada.page.evaluate(async () => {
    const page = (guid: string) => map.get(guid) as Y.Doc;
    page('Page/1').load();
    page('Page/1').getMap<Y.Doc>().set('inner', new lib.Y.Doc()).getText().insert(0, 'deep');
    page('unloaded').getText().insert(0, 'kept');
    page('unloaded').destroy();
    new lib.TessellateProvider(client, await client.createBoard(), page('apart'));
    page('apart').getText().insert(0, 'private');
  });
  await becomes(ada.page, () => provider.saveState, 'local');
  ada.line.mend();
  await ada.page.evaluate(() => provider.whenSaved());
  ada.line.cut();

  await becomes(
    bo.page,
    () => [...map.values()].map((page) => (page as Y.Doc).store.clients.size),
    [0, 0, 0],
  );
  const texts = await bo.page.evaluate(async () => {
    const load = async (page: unknown) => {
      (page as Y.Doc).load();
      await (page as Y.Doc).whenSynced;
      return page as Y.Doc;
    };
    const pages = [
      (await load(map.get('Page/1'))).getMap().get('inner'),
      map.get('unloaded'),
      map.get('apart'),
    ];
    return (await Promise.all(pages.map(load))).map((page) => page.getText().toJSON());
  });
  assert.deepEqual(texts, ['deep', 'kept', '']);
});

test('an edit that comes just after a visit is unread, also once an attachment has been fetched', async () => {
  const { ada, bo, space, plan } = await team();
  const file = await ada.page.evaluate(() => provider.board.addAttachment(new Uint8Array(9)));
  await lists(bo, space, ['Notes*', 'Plan*', 'Team']);
  await bo.page.evaluate((plan) => lib.open(plan), plan);
  await shows(bo.page, { title: 'Plan' });
  await bo.page.evaluate(async (space) => {
    provider.destroy();
    await client.space(space).sync();
  }, space);
  await lists(bo, space, ['Notes*', 'Plan', 'Team']);
  await save(ada.page, 'later', 'edit');
  await lists(bo, space, ['Notes*', 'Plan*', 'Team']);
  await bo.page.evaluate(
    async ({ space, plan, file }) => {
      await client.board(plan).attachment(file);
      await client.space(space).sync();
    },
    { space, plan, file },
  );
  await lists(bo, space, ['Notes*', 'Plan*', 'Team']);
});

/** Ada's board has the unloaded subdocument `page`, and Bo is a viewer. Both sync subdocuments. */
async function workspace() {
  const [ada, bo] = await Promise.all([newUser(world, root), newUser(world, root)]);
  const board = await createBoard(ada);
  await invite(ada, bo, 'viewer');
  await ada.page.evaluate(() => void map.set('page', new lib.Y.Doc({ guid: 'page', shouldLoad: false })));
  for (const { page } of [ada, bo]) {
    await page.evaluate((board) => {
      provider.destroy();
      lib.variables.provider = new lib.TessellateProvider(client, board, new lib.Y.Doc(), { subdocs: true });
      lib.variables.map = provider.doc.getMap('board');
    }, board);
    await becomes(page, () => map.has('page') && provider.saveState, 'saved');
  }
  return { ada, bo, board };
}

function savedText({ page }: User, board: string, guid: string): Promise<string> {
  return page.evaluate(async (id) => {
    const doc = new lib.Y.Doc();
    lib.Y.applyUpdate(doc, await client.board(id).export());
    return doc.getText('text').toJSON();
  }, `${board}/${guid}`);
}

for (const isAtOnce of [true, false])
  test(`a nested edit counts when its parent is reloaded ${isAtOnce ? 'at once' : 'later'}`, async () => {
    const { ada, bo, board } = await workspace();
    await ada.page.evaluate(async (isAtOnce) => {
      if (isAtOnce) return;
      (map.get('page') as Y.Doc).getMap().set('inner', new lib.Y.Doc({ guid: 'inner' }));
      await provider.whenSaved();
    }, isAtOnce);
    ada.line.cut();
    await ada.page.evaluate(() => {
      const page = map.get('page') as Y.Doc;
      const parts = page.getMap<Y.Doc>();
      const inner = parts.get('inner') ?? parts.set('inner', new lib.Y.Doc({ guid: 'inner' }));
      inner.getText('text').insert(0, 'deep');
      page.destroy();
      (map.get('page') as Y.Doc).load();
    });
    await becomes(ada.page, () => provider.saveState, 'local');
    ada.line.mend();
    await ada.page.evaluate(() => provider.whenSaved());
    assert.equal(await savedText(bo, board, 'inner'), 'deep');
  });

test('a subdocument that is edited and reloaded while disconnected is sent on connecting', async () => {
  const { ada, bo, board } = await workspace();
  await ada.page.evaluate(async () => {
    const page = () => map.get('page') as Y.Doc;
    provider.disconnect();
    page().getText('text').insert(0, 'kept');
    page().destroy();
    page().load();
    provider.providerOf(page());
    provider.connect();
    await provider.whenSaved();
  });
  assert.equal(await savedText(bo, board, 'page'), 'kept');
});

test('the refused edit of an unloaded subdocument counts until it is discarded', async () => {
  const { bo, board } = await workspace();
  await bo.page.evaluate(() => (map.get('page') as Y.Doc).getText('text').insert(0, 'no'));
  await becomes(bo.page, () => provider.saveState, 'refused');
  await bo.page.evaluate(() => (map.get('page') as Y.Doc).destroy());
  await becomes(bo.page, () => provider.saveState, 'refused');
  await bo.page.evaluate((board) => client.space(board).discardRefused(), board);
  await becomes(bo.page, () => provider.saveState, 'saved');
});

test('a subdocument that loads itself does so once, and one inside a private one stays private', async () => {
  const { ada } = await workspace();
  const provided = await ada.page.evaluate(async () => {
    const elsewhere = await client.createBoard();
    const loop = () => new lib.Y.Doc({ guid: 'loop', autoLoad: true });
    const outer = map.set('loop', loop());
    const apart = map.set('apart', new lib.Y.Doc());
    const docs = [outer, outer.getMap().set('loop', loop()), apart.getMap().set('inner', new lib.Y.Doc())];
    new lib.TessellateProvider(client, elsewhere, apart);
    return docs.map((doc) => !!(provider.providerOf(doc) ?? provider.providerOf(outer)?.providerOf(doc)));
  });
  assert.deepEqual(provided, [true, false, false]);
});

test('a subdocument that is deleted in one board is whole where another board has it', async () => {
  const { ada, board } = await workspace();
  const text = await ada.page.evaluate(async (space) => {
    (map.get('page') as Y.Doc).getText('text').insert(0, 'kept');
    const other = await client.space(space).createBoard('Other');
    const { doc } = new lib.TessellateProvider(client, other, new lib.Y.Doc(), { subdocs: true });
    const moved = doc.getMap<Y.Doc>().set('page', new lib.Y.Doc({ guid: 'page', shouldLoad: false }));
    map.delete('page');
    await client.space(space).flush();
    moved.load();
    await moved.whenSynced;
    return moved.getText('text').toJSON();
  }, board);
  assert.equal(text, 'kept');
});

test('a hire cannot read a subdocument that was deleted', { todo: 'a known issue' }, async () => {
  const [{ ada, board }, hire] = await Promise.all([workspace(), newUser(world, root)]);
  await ada.page.evaluate(async () => {
    (map.get('page') as Y.Doc).getText('text').insert(0, 'secret');
    await provider.whenSaved();
    map.delete('page');
    await provider.whenSaved();
  });
  await invite(ada, hire, 'viewer');
  assert.equal(await savedText(hire, board, 'page'), '');
});

test('after a restart, a document is not `saved` while an unloaded subdocument has a waiting edit', async () => {
  const ada = await newUser(world, root);
  const board = await createBoard(ada);
  const open = (id: string) => {
    lib.variables.provider = new lib.TessellateProvider(client, id, new lib.Y.Doc(), { subdocs: true });
  };
  await ada.page.evaluate(open, board);
  await ada.page.evaluate(async () => {
    provider.doc.getMap<Y.Doc>().set('page', new lib.Y.Doc()).getMap().set('inner', new lib.Y.Doc());
    await provider.whenSaved();
  });
  ada.line.cut();
  await ada.page.evaluate(() =>
    provider.doc.getMap<Y.Doc>().get('page')?.getMap<Y.Doc>().get('inner')?.getText().insert(0, 'deep'),
  );
  await becomes(ada.page, () => provider.saveState, 'local');
  await ada.page.reload();
  await ada.page.evaluate(() => lib.start());
  await ada.page.evaluate(open, board);
  await becomes(ada.page, () => provider.saveState !== 'saving', true);
  assert.equal(await ada.page.evaluate(() => provider.saveState), 'local');
  ada.line.mend();
  await ada.page.evaluate(() => provider.whenSaved());
});
