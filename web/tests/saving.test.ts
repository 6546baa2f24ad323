// What `saved`, `close()` and `signOut()` rest on. These run in Chromium, and through `saving-node.test.ts` in Node.js.

import assert from 'node:assert/strict';
import { after, afterEach, test } from 'node:test';

import type { TessellateError } from 'tessellate-sync';

import {
  type User,
  buildHarness,
  createBoard,
  newUser,
  pair,
  resume,
  save,
  shows,
} from './support/harness.js';
import { World, becomes, openTab } from './support/world.js';

const world = await World.start();
const root = await buildHarness(world);
afterEach(() => world.closeProfiles());
after(() => world.stop());

const setRole = (admin: User, { id }: User, role: 'viewer' | 'editor') =>
  admin.page.evaluate(({ id, role }) => provider.board.setRole(id, role), { id, role });

async function exported(): Promise<unknown> {
  const copy = new lib.Y.Doc();
  lib.Y.applyUpdate(copy, await provider.board.export());
  return copy.getMap('board').toJSON();
}

const signOut = () => client.signOut().catch((error: unknown) => (error as TessellateError).code);

async function returnWithRefusedWork(ada: User, bo: User, board: string): Promise<void> {
  await bo.page.reload();
  await setRole(ada, bo, 'editor');
  await resume(bo.page, board);
  await becomes(bo.page, () => [provider.writable, provider.synced, provider.saveState], [
    true,
    true,
    'refused',
  ]);
}

test('inside an observer or an update listener, whenSaved() waits for the edit', async () => {
  const [ada, bo] = await pair(world, root);
  await ada.page.evaluate(() => provider.whenSaved());
  ada.line.cut();
  const outcomes = await ada.page.evaluate(async () => {
    const outcomes: string[] = [];
    const wait = () => {
      outcomes.push(provider.saveState);
      const end = () => outcomes.push('ended');
      provider.whenSaved().then(end, end);
    };
    map.observe(wait);
    provider.doc.once('update', wait);
    map.set('answer', 'done');
    map.unobserve(wait);
    await new Promise((resolve) => provider.on('save-state', (state) => state === 'local' && resolve(state)));
    return [...outcomes];
  });
  assert.deepEqual(outcomes, ['saving', 'saving']);
  ada.line.mend();
  await shows(bo.page, { answer: 'done' });
});

test('an update that is applied before the board has loaded reaches it', async () => {
  const [ada, bo, board] = await pair(world, root);
  await save(ada.page, 'replaced', 'old');
  await save(ada.page, 'deleted', 'old');
  await ada.page.evaluate(async (board) => {
    const elsewhere = new lib.Y.Doc();
    lib.Y.applyUpdate(elsewhere, lib.Y.encodeStateAsUpdate(provider.doc));
    const before = lib.Y.encodeStateVector(elsewhere);
    elsewhere.getMap('board').set('replaced', 'new');
    elsewhere.getMap('board').delete('deleted');
    provider.destroy();
    lib.open(board);
    lib.Y.applyUpdate(provider.doc, lib.Y.encodeStateAsUpdate(elsewhere, before));
    await provider.whenSaved();
  }, board);
  await ada.context.close();
  await shows(bo.page, { replaced: 'new' });
});

test('a document that is opened before the device has joined is stored, and goes out by itself', async () => {
  const [ada, bo] = await Promise.all([newUser(world, root), newUser(world, root)]);
  const board = await createBoard(ada);
  await bo.page.evaluate(() => client.published());
  await bo.page.reload();
  bo.line.cut();
  await ada.page.evaluate((user) => provider.board.add([user], 'editor'), bo.id);
  await bo.page.evaluate(async (board) => {
    await lib.start();
    const doc = new lib.Y.Doc();
    doc.getMap('board').set('draft', 'mine');
    lib.open(board, doc);
  }, board);
  await becomes(bo.page, () => provider.saveState, 'local');
  await bo.page.reload();
  bo.line.mend();
  await bo.page.evaluate(() => lib.start());
  await shows(ada.page, { draft: 'mine' });
});

test('edits are saved after an update listener has thrown', async () => {
  const [ada, bo] = await pair(world, root);
  await save(ada.page, 'first', 'yes');
  await ada.page.evaluate(async () => {
    provider.doc.once('updateV2', () => JSON.parse('full') as never);
    try {
      map.delete('first');
    } catch {
      map.set('at once', 'yes');
    }
    await provider.whenSaved();
  });
  await save(ada.page, 'later', 'yes');
  await ada.context.close();
  await shows(bo.page, { 'at once': 'yes', later: 'yes' });
});

test('destroying a provider loses no edit, and whenSaved() goes on waiting', async () => {
  const [ada, bo, board] = await pair(world, root);
  await ada.page.evaluate(async (board) => {
    map.set('awaited', 'yes');
    const saved = provider.whenSaved();
    provider.destroy();
    await saved;
    lib.open(board);
    map.set('early', 'yes');
    provider.doc.destroy();
    await client.close();
  }, board);
  await ada.page.reload();
  await resume(ada.page, board);
  await shows(bo.page, { awaited: 'yes', early: 'yes' });
});

test('close() and signOut() reject if a document has edits that they would lose', async () => {
  const [ada] = await pair(world, root);
  await ada.page.evaluate(() => {
    provider.disconnect();
    map.set('apart', 'yes');
  });
  assert.equal(await ada.page.evaluate(signOut), 'unsaved');
  const close = () => client.close().catch((error: unknown) => (error as TessellateError).code);
  assert.equal(await ada.page.evaluate(close), 'unsaved');
});

test('close() resolves for a saved document whose new provider never connected', async () => {
  const [ada, , board] = await pair(world, root);
  await save(ada.page, 'key', 'saved');
  await ada.page.evaluate((board) => {
    const { doc } = provider;
    provider.destroy();
    new lib.TessellateProvider(client, board, doc, { connect: false });
    return client.close();
  }, board);
});

test('signOut() compares such a document with the device’s copy, deletions included', async () => {
  const [ada, , board] = await pair(world, root);
  await save(ada.page, 'key', 'saved');
  await ada.page.evaluate((board) => {
    const copy = new lib.Y.Doc();
    lib.Y.applyUpdate(copy, lib.Y.encodeStateAsUpdate(provider.doc));
    copy.getMap('board').delete('key');
    new lib.TessellateProvider(client, board, provider.doc, { connect: false });
    lib.variables.provider = new lib.TessellateProvider(client, board, copy, { connect: false });
  }, board);
  assert.equal(await ada.page.evaluate(signOut), 'unsaved');
  await ada.page.evaluate(() => provider.destroy());
  assert.equal(await ada.page.evaluate(signOut), undefined);
});

test('a disconnected document is not saved once its refused edits have been discarded', async () => {
  const [ada, bo] = await pair(world, root);
  await setRole(ada, bo, 'viewer');
  await becomes(bo.page, () => provider.writable, false);
  await assert.rejects(save(bo.page, 'refused', 'yes'), /refused/);
  const state = await bo.page.evaluate(async () => {
    provider.disconnect();
    await provider.board.discardRefused();
    await provider.board.export();
    return provider.saveState;
  });
  assert.equal(state, 'saving');
});

test('a board’s id may have white space and capitals, and a malformed one ends the wait', async () => {
  const [ada, , board] = await pair(world, root);
  await ada.page.evaluate((board) => lib.open(`${board.toUpperCase()}\n`), board);
  await becomes(ada.page, () => [provider.access, provider.board.id], ['member', board]);
  for (const id of ['no such id', board + 'ab'.repeat(15), board + 'ff'.repeat(16)]) {
    await ada.page.evaluate((id) => lib.open(id), id);
    await assert.rejects(save(ada.page, 'lost', 'yes'), /refused/);
  }
});

test('an argument of the wrong type is turned down, and the device carries on', async () => {
  const [ada, bo] = await pair(world, root);
  const outcomes = await ada.page.evaluate(async () => {
    const wrong = [{ id: 'an object' }, 7] as unknown as string[];
    const calls = wrong.flatMap((one) => [
      provider.board.inviteSecret(one),
      provider.board.attachment(one),
      client.revokedWith(one),
      client.createBoard(one),
    ]);
    const late = new Promise<string>((resolve) => setTimeout(resolve, 20_000, 'no answer'));
    return Promise.all(calls.map((call) => Promise.race([call.then(String, String), late])));
  });
  for (const outcome of outcomes) assert.match(outcome, /expected a string/);
  await save(ada.page, 'after', 'yes');
  await shows(bo.page, { after: 'yes' });
});

test('an attachment is saving until it is on disk, and unsaved for a disconnected provider too', async () => {
  const [ada] = await pair(world, root);
  await ada.page.evaluate(() => provider.whenSaved().then(() => provider.disconnect()));
  await becomes(ada.page, () => provider.saveState, 'saved');
  ada.line.cut();
  const states = await ada.page.evaluate(async () => {
    const adding = provider.board.addAttachment(new Uint8Array(5e6));
    const states = [provider.saveState];
    provider.on('save-state', (state) => state !== 'saving' && states.push(state));
    await adding;
    return states;
  });
  assert.deepEqual(states, ['saving', 'local']);
  ada.line.mend();
  await ada.page.evaluate(() => provider.whenSaved());
});

test('an attachment may be any kind of bytes, and nothing else', async () => {
  const [ada] = await pair(world, root);
  const contents = await ada.page.evaluate(() => {
    const { buffer } = Uint8Array.of(1, 2, 3, 4);
    const kinds = [buffer, new Blob([buffer]), new DataView(buffer, 1, 2), new Uint16Array(buffer)];
    const { board } = provider;
    return Promise.all(
      kinds.map(async (kind) => (await board.attachment(await board.addAttachment(kind))).join('')),
    );
  });
  assert.deepEqual(contents, ['1234', '1234', '23', '1234']);
  await assert.rejects(
    ada.page.evaluate(() => provider.board.addAttachment('text' as never)),
    /must be/,
  );
});

test('refused work is exported and reported, also to a writer, until it is discarded', async () => {
  const [ada, bo, board] = await pair(world, root);
  await save(ada.page, 'goal', 'May');
  await save(ada.page, 'owner', 'Ada');
  await shows(bo.page, { goal: 'May', owner: 'Ada' });
  bo.line.cut();
  await bo.page.evaluate(() => void map.set('goal', 'June'));
  const id = await bo.page.evaluate(() => provider.board.addAttachment(new Uint8Array(1000)));
  await bo.page.reload();
  await setRole(ada, bo, 'viewer');
  bo.line.mend();
  await resume(bo.page, board);
  await assert.rejects(
    bo.page.evaluate(() => provider.whenSaved()),
    /refused/,
  );
  assert.deepEqual(await bo.page.evaluate(exported), { goal: 'June', owner: 'Ada' });
  assert.equal(await bo.page.evaluate(signOut), 'unsaved');

  await returnWithRefusedWork(ada, bo, board);
  assert.equal(await ada.page.evaluate(async (id) => (await provider.board.attachment(id)).length, id), 1000);
  await bo.page.evaluate(() => provider.board.discardRefused().then(() => provider.whenSaved()));
  assert.deepEqual(await bo.page.evaluate(exported), { goal: 'May', owner: 'Ada' });
});

test('refused edits are saved by applying the export to a connected document', async () => {
  const [ada, bo, board] = await pair(world, root);
  await setRole(ada, bo, 'viewer');
  await becomes(bo.page, () => provider.writable, false);
  await assert.rejects(save(bo.page, 'goal', 'June'), /refused/);
  await returnWithRefusedWork(ada, bo, board);
  await bo.page.evaluate(async () => lib.Y.applyUpdate(provider.doc, await provider.board.export()));
  await becomes(bo.page, () => provider.saveState, 'saved');
  await shows(ada.page, { goal: 'June' });
});

test('on a board that keeps history, a deleted letter does not keep restored work refused', async () => {
  const [ada, bo, board] = await pair(world, root);
  await ada.page.evaluate((board) => lib.open(board, new lib.Y.Doc({ gc: false })), board);
  await becomes(ada.page, () => provider.synced, true);
  await save(ada.page, 'history', 'kept');
  await shows(bo.page, { history: 'kept' });
  bo.line.cut();
  await bo.page.evaluate(() => provider.doc.getText('notes').insert(0, 'words'));
  await bo.page.evaluate(() => provider.doc.getText('notes').delete(4, 1));
  await becomes(bo.page, () => provider.saveState, 'local');
  await bo.page.reload();
  await setRole(ada, bo, 'viewer');
  bo.line.mend();
  await resume(bo.page, board);
  await becomes(bo.page, () => provider.saveState, 'refused');
  await bo.page.reload();
  await setRole(ada, bo, 'editor');
  await resume(bo.page, board);
  await becomes(bo.page, () => [provider.writable, provider.synced], [true, true]);
  await bo.page.evaluate(async () => lib.Y.applyUpdate(provider.doc, await provider.board.export()));
  await becomes(ada.page, () => provider.doc.getText('notes').toJSON(), 'word');
  await becomes(bo.page, () => provider.saveState, 'saved');
});

test('an export of an open board has an edit that was saved just before, and its provider stays synced', async () => {
  const [ada, bo] = await pair(world, root);
  bo.line.delayMs = 300;
  await save(ada.page, 'goal', 'May');
  const outcome = await bo.page.evaluate(async () => {
    const events: boolean[] = [];
    provider.on('sync', (isSynced) => events.push(isSynced));
    const copy = new lib.Y.Doc();
    lib.Y.applyUpdate(copy, await provider.board.export());
    return [copy.getMap('board').toJSON(), events];
  });
  assert.deepEqual(outcome, [{ goal: 'May' }, []]);
});

test('leaving waits for a document that was handed over just before', async () => {
  const [ada, bo, board] = await pair(world, root);
  await bo.page.evaluate((board) => {
    provider.destroy();
    const doc = new lib.Y.Doc();
    for (let shape = 0; shape < 10_000; shape++) doc.getMap('shapes').set(`${shape}`, shape);
    lib.open(board, doc);
    return provider.board.leave();
  }, board);
  await becomes(ada.page, () => provider.doc.getMap('shapes').size, 10_000);
});

test('an edit made while disconnected, by someone who has become a viewer, asks for a reset', async () => {
  const [ada, bo] = await pair(world, root);
  await bo.page.evaluate(() => {
    provider.disconnect();
    map.set('late', 'yes');
  });
  await setRole(ada, bo, 'viewer');
  await becomes(bo.page, () => provider.board.info?.role, 'viewer');
  await bo.page.evaluate(() => {
    provider.once('reset', () => Object.assign(provider, { wasReset: true }));
    provider.connect();
  });
  await becomes(bo.page, () => ['wasReset' in provider, provider.saveState], [true, 'refused']);
  await bo.page.evaluate(() => provider.board.discardRefused());
  await assert.rejects(
    bo.page.evaluate(() => provider.whenSaved()),
    /refused/,
  );
});

test('signOut() keeps a waiting change, and an ended client erases nobody', async () => {
  const [ada, bo] = await pair(world, root);
  ada.line.cut();
  await ada.page.evaluate((user) => void provider.board.remove(user).catch(() => undefined), bo.id);
  assert.equal(await ada.page.evaluate(signOut), 'unsaved');
  await ada.page.evaluate(() => client.signOut({ discardUnsaved: true }));

  const next = await openTab(ada);
  await next.evaluate(() => lib.start());
  await assert.rejects(
    ada.page.evaluate(() => client.signOut({ discardUnsaved: true })),
    /signed out/,
  );
  await next.evaluate(() => client.createBoard());
});

test('an export has the edits of a board that the device has never opened', async () => {
  const [ada, bo] = await Promise.all([newUser(world, root), newUser(world, root)]);
  const board = await createBoard(ada);
  await save(ada.page, 'saved', 'yes');
  await bo.page.evaluate(() => client.published());
  await ada.page.evaluate((user) => provider.board.add([user], 'viewer'), bo.id);
  await becomes(bo.page, () => client.boards[0]?.access, 'member');
  const keys = await bo.page.evaluate(async (board) => {
    const copy = new lib.Y.Doc();
    lib.Y.applyUpdate(copy, await client.board(board).export());
    return [...copy.getMap('board').keys()];
  }, board);
  assert.deepEqual(keys, ['saved']);
});

test('a viewer’s edit that is made before the board is synced is never called saved', async () => {
  const [ada, bo] = await Promise.all([newUser(world, root), newUser(world, root)]);
  const board = await createBoard(ada);
  await bo.page.evaluate(() => client.published());
  await ada.page.evaluate((user) => provider.board.add([user], 'viewer'), bo.id);
  await becomes(bo.page, () => client.boards[0]?.access, 'member');
  const outcome = await bo.page.evaluate((board) => {
    const early = new lib.TessellateProvider(client, board, new lib.Y.Doc());
    early.doc.getMap('board').set('refused', 'yes');
    return early.whenSaved().then(() => 'saved', String);
  }, board);
  assert.match(outcome, /refused/);
});

test('an app that obeys a reset at once does not send the edits that it was told to shed', async () => {
  const [ada, bo, board] = await pair(world, root);
  bo.line.cut();
  await bo.page.evaluate(() => void map.set('refused', 'yes'));
  await becomes(bo.page, () => provider.saveState, 'local');
  await bo.page.reload();
  await ada.page.evaluate((user) => provider.board.remove(user), bo.id);
  bo.line.mend();
  await bo.page.evaluate(() => lib.start());
  await becomes(bo.page, () => client.boards[0]?.access, 'removed');
  await ada.page.evaluate((user) => provider.board.add([user], 'editor'), bo.id);
  await becomes(bo.page, () => client.boards[0]?.access, 'member');
  await bo.page.evaluate(async (board) => {
    lib.open(board);
    await new Promise<void>((resolve) =>
      provider.once('reset', () => {
        provider.destroy();
        lib.open(board);
        resolve();
      }),
    );
    map.set('later', 'yes');
  }, board);
  await shows(ada.page, { later: 'yes' });
  await becomes(bo.page, () => provider.saveState, 'refused');
});

test('signOut() knows of the edits that another tab holds back', async () => {
  const [ada, , board] = await pair(world, root);
  const second = await resume(await openTab(ada), board);
  await second.evaluate(async () => {
    await provider.whenSaved();
    provider.disconnect();
    map.set('apart', 'yes');
    await client.devices();
  });
  assert.equal(await ada.page.evaluate(signOut), 'unsaved');
  await second.evaluate(() => {
    provider.connect();
    return provider.whenSaved();
  });
  assert.equal(await ada.page.evaluate(signOut), undefined);
});

test('edits to a board that the user was never added to are refused, and can be discarded', async () => {
  const [ada, bo] = await Promise.all([newUser(world, root), newUser(world, root)]);
  await bo.page.evaluate((board) => lib.open(board), await createBoard(ada));
  await assert.rejects(save(bo.page, 'uninvited', 'yes'), /refused/);
  assert.deepEqual(await bo.page.evaluate(exported), { uninvited: 'yes' });
  assert.equal(await bo.page.evaluate(signOut), 'unsaved');
  await bo.page.evaluate(() => provider.board.discardRefused());
  assert.equal(await bo.page.evaluate(signOut), undefined);
});

test('a null secret is no secret', async () => {
  const ada = await newUser(world, root);
  const second = await openTab(ada);
  assert.equal(await second.evaluate(() => lib.start({ recoveryKey: null as never })), ada.id);
});

test('another tab does not sign out or leave while a document holds edits that cannot be sent yet', async () => {
  const [ada, bo] = await pair(world, root);
  await save(bo.page, 'first', 'saved');
  const other = await openTab(bo);
  await other.evaluate(() => lib.start());
  const board = await bo.page.evaluate(() => provider.board.id);
  const leave = (id: string) =>
    client
      .board(id)
      .leave()
      .catch((error: unknown) => (error as TessellateError).code);
  const expectRefusals = async () => {
    for (const page of [bo.page, other]) {
      assert.equal(await page.evaluate(signOut), 'unsaved');
      assert.equal(await page.evaluate(leave, board), 'unsaved');
    }
  };

  await bo.page.evaluate(async () => {
    const inner = map.set('inner', new lib.Y.Doc());
    await provider.whenSaved();
    inner.getText().insert(0, 'stranded');
  });
  await expectRefusals();
  await bo.page.evaluate(async () => {
    map.delete('inner');
    await provider.whenSaved();
    provider.disconnect();
    map.set('last', 'notes');
  });
  await expectRefusals();
  await bo.page.evaluate(() => provider.connect());
  assert.equal(await bo.page.evaluate(leave, board), undefined);
  await shows(ada.page, { first: 'saved', last: 'notes' });
});

test('whenSaved() and flush() end while later edits keep coming', async () => {
  const ada = await newUser(world, root);
  const board = await createBoard(ada);
  await save(ada.page, 'first', 'saved');
  ada.line.delayMs = 150;
  const outcome = await ada.page.evaluate(async (board) => {
    const type = () => provider.doc.getText().insert(0, '.');
    type();
    const typing = setInterval(type, 100);
    const waits = Promise.all([provider.whenSaved(), client.space(board).flush()]).then(() => 'ended');
    const outcome = await Promise.race([waits, new Promise((resolve) => setTimeout(resolve, 30_000))]);
    clearInterval(typing);
    return outcome;
  }, board);
  assert.equal(outcome, 'ended');
});

test('a call just after connect() comes after the edits that waited for that', async () => {
  const ada = await newUser(world, root);
  await createBoard(ada);
  await save(ada.page, 'secret', 'the password');
  const bo = await newUser(world, root);
  await bo.page.evaluate(() => client.published());
  const board = await ada.page.evaluate(async (user) => {
    provider.disconnect();
    map.delete('secret');
    provider.connect();
    await provider.board.add([user], 'viewer');
    return provider.board.id;
  }, bo.id);
  await bo.page.evaluate((board) => lib.open(board, new lib.Y.Doc({ gc: false })), board);
  await becomes(bo.page, () => provider.synced, true);
  const state = await bo.page.evaluate(() => String.fromCharCode(...lib.Y.encodeStateAsUpdate(provider.doc)));
  assert.doesNotMatch(state, /password/);
});

test("another tab's unedited copy keeps nobody from leaving", async () => {
  const [, bo] = await pair(world, root);
  await save(bo.page, 'first', 'saved');
  const copy = await bo.page.evaluate(() => ({
    board: provider.board.id,
    state: [...lib.Y.encodeStateAsUpdate(provider.doc)],
  }));
  const other = await openTab(bo);
  await other.evaluate(async ({ board, state }) => {
    await lib.start();
    const doc = new lib.Y.Doc();
    lib.Y.applyUpdate(doc, new Uint8Array(state));
    new lib.TessellateProvider(client, board, doc, { connect: false });
    await client.devices();
  }, copy);
  await bo.page.evaluate(() => provider.board.leave());
  await becomes(bo.page, () => provider.access, 'removed');
});

test('a board with refused work is cleared only once that is discarded', async () => {
  const [ada, bo] = await pair(world, root);
  await ada.page.evaluate((user) => provider.board.remove(user), bo.id);
  await becomes(bo.page, () => provider.access, 'removed');
  await bo.page.evaluate(() => void map.set('only', 'copy'));
  await becomes(bo.page, () => provider.saveState, 'refused');
  const clear = () => provider.board.clear().catch((error: unknown) => (error as TessellateError).code);
  assert.equal(await bo.page.evaluate(clear), 'refused-work');
  assert.deepEqual(await bo.page.evaluate(exported), { only: 'copy' });
  await bo.page.evaluate(() => provider.board.discardRefused());
  assert.equal(await bo.page.evaluate(clear), undefined);
});

test("a document is not saved once a subdocument's provider is destroyed with unsent edits", async () => {
  const ada = await newUser(world, root);
  await createBoard(ada);
  const state = await ada.page.evaluate(async () => {
    const page = map.set('page', new lib.Y.Doc());
    const inner = new lib.TessellateProvider(client, `${provider.board.id}/${page.guid}`, page);
    await Promise.all([provider.whenSaved(), inner.whenSaved()]);
    inner.disconnect();
    page.getText().insert(0, 'unsent');
    inner.destroy();
    return provider.saveState;
  });
  assert.equal(state, 'refused');
});

test('whenSaved() ends while edits outrun the disk and uploads overlap', async () => {
  const ada = await newUser(world, root);
  await createBoard(ada);
  await save(ada.page, 'first', 'saved');
  ada.line.delayMs = 150;
  const outcome = await ada.page.evaluate(async () => {
    // No task passes without an edit, so the page is always ahead of the disk.
    const { port1, port2 } = new MessageChannel();
    const type = () => {
      provider.doc.getText().insert(0, '.');
      for (const until = performance.now() + 2; performance.now() < until;);
      port2.postMessage(0);
    };
    port1.onmessage = () => setTimeout(type);
    const upload = () => void provider.board.addAttachment(new Uint8Array(100));
    [type, type, type, upload].forEach((start) => start());
    const uploading = setInterval(upload, 100);
    const wait = provider.whenSaved().then(() => 'ended');
    const outcome = await Promise.race([wait, new Promise((resolve) => setTimeout(resolve, 30_000))]);
    clearInterval(uploading);
    port1.close();
    return outcome;
  });
  assert.equal(outcome, 'ended');
});
