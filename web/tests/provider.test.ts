// These run in Chromium, and through `provider-node.test.ts` in Node.js. Two are about IndexedDB alone.

import assert from 'node:assert/strict';
import { once } from 'node:events';
import { readFileSync, writeFileSync } from 'node:fs';
import { createServer } from 'node:http';
import type { AddressInfo } from 'node:net';
import { join } from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';
import { after, afterEach, test } from 'node:test';

import type { Options, TessellateError } from 'tessellate-sync';
import { signToken } from 'tessellate-sync/tokens';

import {
  type User,
  buildHarness,
  createBoard,
  invite,
  newUser,
  pair,
  resume,
  save,
  shows,
} from './support/harness.js';
import { IN_NODE, World, becomes, eventually, openTab } from './support/world.js';

const world = await World.start();
const root = await buildHarness(world);
afterEach(() => world.closeProfiles());
after(() => world.stop());

const browserTest = (name: string, body: () => Promise<void>) => void (IN_NODE || test(name, body));

test('a provider has the usual events, and sends what its document already held', async () => {
  const ada = await newUser(world, root);
  const events = await ada.page.evaluate(async () => {
    const [events, doc] = [[] as unknown[], new lib.Y.Doc()];
    doc.getMap('board').set('old', 'from another provider');
    lib.open(await client.createBoard(), doc);
    provider.on('status', ({ status }) => status !== 'connecting' && events.push(status));
    provider.on('synced', (synced) => events.push(synced));
    await new Promise((resolve) => provider.once('sync', resolve));
    await provider.whenSaved();
    provider.disconnect();
    map.set('apart', 'while disconnected');
    events.push(provider.saveState);
    provider.connect();
    await new Promise((resolve) => provider.once('sync', resolve));
    await provider.whenSaved();
    return events;
  });
  assert.deepEqual(events, ['connected', true, 'disconnected', false, 'saving', 'connected', true]);
  const bo = await newUser(world, root);
  await invite(ada, bo, 'viewer');
  assert.deepEqual(await bo.page.evaluate(() => map.toJSON()), {
    old: 'from another provider',
    apart: 'while disconnected',
  });
});

test('a loaded document shows undone text in the order of every member, or is reset', async () => {
  const ada = await newUser(world, root);
  const visits = await ada.page.evaluate(async () => {
    const [author, text, board] = [new lib.Y.Doc(), new lib.Y.Text('abc'), await client.createBoard()];
    author.getMap('board').set('text', text);
    const history = new lib.Y.UndoManager(author.getMap('board'), { captureTimeout: 0 });
    // The last undo names `b` as both neighbours of `c`.
    text.delete(1, 2);
    history.undo();
    text.delete(2, 1);
    history.undo();
    author.getMap('board').delete('text');
    history.undo();
    const [stored, visits] = [lib.Y.encodeStateAsUpdate(author), [] as unknown[]];
    for (const filling of ['before', 'after', 'by its author', 'never']) {
      const [doc, events] = [filling === 'by its author' ? author : new lib.Y.Doc(), [] as string[]];
      if (filling === 'before') lib.Y.applyUpdate(doc, stored);
      lib.open(board, doc);
      if (filling === 'after') lib.Y.applyUpdate(doc, stored);
      provider.on('reset', () => events.push('reset'));
      provider.on('error', () => events.push('error'));
      await new Promise((resolve) => provider.once('sync', resolve));
      await provider.whenSaved();
      // Calls are answered in order.
      await client.board(board).members();
      visits.push([map.toJSON().text, ...events]);
      provider.destroy();
    }
    lib.open(board, new lib.Y.Doc());
    return visits;
  });
  // An app that loads the same again is not reset without end.
  assert.deepEqual(visits, [['acb', 'reset'], ['acb', 'error'], ['abc'], ['abc']]);
  const bo = await newUser(world, root);
  await invite(ada, bo, 'viewer');
  assert.deepEqual(await bo.page.evaluate(() => map.toJSON()), { text: 'abc' });
});

test('awareness reaches those who come later, names its signer, and ends with its provider', async () => {
  const [ada, bo] = await Promise.all([newUser(world, root), newUser(world, root)]);
  await createBoard(ada);
  await ada.page.evaluate(() => provider.awareness.setLocalState({ cursor: 7 }));
  await invite(ada, bo, 'viewer');
  const others = () =>
    [...provider.awareness.getStates()]
      .filter(([id]) => id !== provider.awareness.clientID)
      .map(([id, state]) => [provider.userOf(id), state]);
  await becomes(bo.page, others, [[ada.id, { cursor: 7 }]]);
  await becomes(ada.page, others, [[bo.id, {}]]);
  await ada.page.evaluate(() => provider.destroy());
  await becomes(bo.page, others, []);
});

test("a viewer cannot speak for another member's awareness client", async () => {
  const [ada, bo, board] = await pair(world, root, 'viewer');
  const cy = await newUser(world, root);
  await invite(ada, cy, 'viewer');
  const id = await ada.page.evaluate(() => {
    provider.awareness.setLocalState({ says: 'yes' });
    return provider.awareness.clientID;
  });
  const seen = (page: User['page']) =>
    page.evaluate((id) => [provider.userOf(id), provider.awareness.getStates().get(id)], id);
  await eventually(async () => assert.deepEqual(await seen(cy.page), [ada.id, { says: 'yes' }]));
  await bo.page.evaluate(
    async ({ board, id }) => {
      const doc = new lib.Y.Doc();
      doc.clientID = id;
      const forger = new lib.TessellateProvider(client, board, doc);
      await new Promise((resolve) => forger.once('synced', resolve));
      forger.awareness.meta.set(id, { clock: 1000, lastUpdated: Date.now() });
      forger.awareness.setLocalState({ says: 'no' });
      // A device's views share one message, so this arrives no sooner.
      provider.awareness.setLocalState({ isDone: true });
    },
    { board, id },
  );
  for (const { page } of [ada, cy]) {
    await becomes(
      page,
      () => [...provider.awareness.getStates().values()].some(({ isDone }) => isDone),
      true,
    );
    assert.deepEqual(await seen(page), [ada.id, { says: 'yes' }]);
  }
  // Whoever is heard second is still shown, or the first could hide the other's cursor from a newcomer.
  const voices = await cy.page.evaluate(() =>
    [...provider.awareness.getStates()].flatMap(([id, { says }]) =>
      says ? [[provider.userOf(id), says as string]] : [],
    ),
  );
  assert.deepEqual(Object.fromEntries(voices), { [ada.id]: 'yes', [bo.id]: 'no' });
});

test('a removed attachment is not handed out by a device that has no provider for the board', async () => {
  const [ada, bo] = await Promise.all([newUser(world, root), newUser(world, root)]);
  const board = await createBoard(ada);
  await ada.page.evaluate((user) => provider.board.add([user], 'viewer'), bo.id);
  await becomes(bo.page, () => client.boards.map(({ access }) => access), ['member']);
  const id = await ada.page.evaluate(async () => {
    const id = await provider.board.addAttachment(new Uint8Array(1000));
    await provider.whenSaved();
    await provider.board.removeAttachment(id);
    await provider.whenSaved();
    return id;
  });
  const read = bo.page.evaluate(({ board, id }) => client.board(board).attachment(id), { board, id });
  await assert.rejects(read, /attachment/);
});

test('awareness holds a selection of 1,000 shapes, and a state past the limit is withdrawn', async () => {
  const [ada, bo] = await pair(world, root, 'viewer');
  const select = (count: number) =>
    ada.page.evaluate((length) => {
      const selected = Object.fromEntries(Array.from({ length }, () => [crypto.randomUUID(), true]));
      provider.awareness.setLocalState({ selected, x: 0 });
    }, count);
  const others = () =>
    [...provider.awareness.getStates()]
      .filter(([id]) => id !== provider.awareness.clientID)
      .map(([, state]) => [Object.keys((state.selected ?? {}) as object).length, state.x as number]);
  await select(1000);
  for (let x = 1; x <= 5; x++) {
    await ada.page.evaluate((x) => provider.awareness.setLocalStateField('x', x), x);
    await becomes(bo.page, others, [[1000, x]]);
  }
  const refusal = await ada.page.evaluate(
    () =>
      new Promise<string>((resolve) => {
        provider.once('error', (error) => resolve(error.message));
        provider.awareness.setLocalStateField('more', 'x'.repeat(30_000));
      }),
  );
  assert.match(refusal, /presence state is larger than the limit/);
  await becomes(bo.page, others, []);
  await select(900);
  await becomes(bo.page, others, [[900, 0]]);
});

test('a browser and a native device share a board and its attachments', async () => {
  const [ada, native] = await Promise.all([newUser(world, root), world.nativeUser('native')]);
  const board = await createBoard(ada);
  await save(ada.page, 'browser', 'Yjs');
  assert.deepEqual(await ada.page.evaluate((user) => provider.board.add([user], 'editor'), native.user), []);
  await native.command('board', 'set', board, 'native', 'yrs');
  await shows(ada.page, { browser: 'Yjs', native: 'yrs' });
  assert.deepEqual(JSON.parse(await native.command('board', 'show', board, '--json')), {
    browser: 'Yjs',
    native: 'yrs',
  });
  const status = JSON.parse(await native.command('group', 'status', board, '--json')) as {
    fingerprint: string;
  };
  await becomes(ada.page, () => provider.board.info?.fingerprint, status.fingerprint);

  const [file, content] = [join(world.folder, 'file'), 'abcdefg'.repeat(200_000)];
  writeFileSync(file, content);
  const fromNative = await native.command('attachment', 'add', board, file);
  const fromBrowser = await ada.page.evaluate(async (id) => {
    const reversed = await provider.board.addAttachment((await provider.board.attachment(id)).reverse());
    await provider.whenSaved();
    return reversed;
  }, fromNative);
  await ada.context.close();
  await native.command('attachment', 'get', board, fromBrowser, '--output', `${file}.back`);
  assert.ok(readFileSync(`${file}.back`).reverse().equals(Buffer.from(content)));
});

test('tabs are one device, and lose nothing when the tab that runs it closes under load', async () => {
  const [ada, bo, board] = await pair(world, root);
  const tabs = [ada.page];
  for (let count = 0; count < 3; count++) tabs.push(await resume(await openTab(ada), board));
  const devices = await Promise.all(tabs.map((tab) => tab.evaluate(() => client.device)));
  assert.equal(new Set(devices).size, 1);

  const [last, edits] = [tabs.pop(), 300];
  assert.ok(last);
  const writing = last.evaluate(async (edits) => {
    for (let index = 0; index < edits; index++) {
      map.set(String(index), index);
      await new Promise((resolve) => setTimeout(resolve, 5));
    }
    await provider.whenSaved();
  }, edits);
  for (const [index, host] of tabs.entries()) {
    await host.waitForFunction((size) => map.size >= size, 50 * (index + 1), { polling: 5 });
    await host.close();
  }
  await writing;
  await ada.context.close();
  await shows(bo.page, Object.fromEntries(Array.from({ length: edits }, (_, index) => [index, index])));
});

test('two tabs that start at once make one user, and both get the recovery key', async () => {
  const visitor = await world.visitor(root);
  const tabs = await Promise.all([openTab(visitor), openTab(visitor)]);
  const users = await Promise.all(tabs.map((tab) => tab.evaluate(() => lib.start())));
  const keys = await Promise.all(tabs.map((tab) => tab.evaluate(() => client.recoveryKey)));
  assert.equal(users[0], users[1]);
  assert.match(keys[0] ?? '', /recovery/);
  assert.equal(keys[0], keys[1]);
});

test('the recovery key is offered at every start until the user has kept it', async () => {
  const ada = await newUser(world, root);
  const key = await ada.page.evaluate(() => client.recoveryKey);
  await ada.page.reload();
  const second = await openTab(ada);
  for (const page of [ada.page, second])
    assert.equal(await page.evaluate(() => lib.start().then(() => client.recoveryKey)), key);
  await second.evaluate(() => client.confirmRecoveryKeyKept());
  await becomes(ada.page, () => client.recoveryKey, undefined);
  await second.close();
  await ada.page.reload();
  assert.equal(await ada.page.evaluate(() => lib.start().then(() => client.recoveryKey)), undefined);
  assert.equal((await newUser(world, root, { recoveryKey: key })).id, ada.id);
});

test('a secret is refused where there is a device, until that is signed out in every tab', async () => {
  const [ada, bo, board] = await pair(world, root);
  const second = await resume(await openTab(ada), board);
  const secrets = await bo.page.evaluate(async () => [
    { linkCode: await client.linkDevice() },
    { recoveryKey: client.recoveryKey },
  ]);
  const tryOpen = (secret: Partial<Options> | undefined) =>
    lib.start(secret).catch((error: unknown) => (error as TessellateError).code);
  for (const secret of secrets) assert.equal(await second.evaluate(tryOpen, secret), 'has-device');

  ada.line.cut();
  await second.evaluate(() => void map.set('unsaved', 'yes'));
  await becomes(second, () => provider.saveState, 'local');
  await assert.rejects(
    second.evaluate(() => client.signOut()),
    /not saved/,
  );
  ada.line.mend();
  await second.evaluate(() => provider.whenSaved().then(() => client.signOut()));
  for (const page of [ada.page, second]) await becomes(page, () => client.stopped?.code, 'signed-out');

  const users = await Promise.all([ada.page, second].map((page) => page.evaluate(tryOpen, secrets[1])));
  assert.deepEqual(users, [bo.id, bo.id]);
  await second.evaluate((board) => lib.open(board), board);
  await shows(second, { unsaved: 'yes' });

  await bo.page.evaluate((device) => client.revokeDevice(device), await second.evaluate(() => client.device));
  await eventually(async () => assert.equal(await ada.page.evaluate(tryOpen, secrets[1]), 'has-device'));
  await ada.page.evaluate(() => lib.Tessellate.erase());
  assert.equal(await ada.page.evaluate(tryOpen, secrets[1]), bo.id);
});

test('an attachment made offline is not called saved, even after a reload', async () => {
  const [ada, bo, board] = await pair(world, root);
  ada.line.cut();
  const id = await ada.page.evaluate(() => provider.board.addAttachment(new Uint8Array([1, 2, 3])));
  assert.equal(await ada.page.evaluate(() => provider.saveState), 'local');
  await ada.page.reload();
  await resume(ada.page, board);
  await becomes(ada.page, () => provider.saveState, 'local');
  ada.line.mend();
  await ada.page.evaluate(() => provider.whenSaved());
  assert.deepEqual(
    await bo.page.evaluate(async (id) => [...(await provider.board.attachment(id))], id),
    [1, 2, 3],
  );
});

test('attachments that do not stay in memory are uploaded and read from the store after a reload', async () => {
  const [ada, bo, board] = await pair(world, root);
  ada.line.cut();
  const ids = await ada.page.evaluate(() => {
    const content = (nth: number) => Uint8Array.from({ length: 9e6 * nth }, (_, at) => (at * nth) % 251);
    return Promise.all([1, 2].map((nth) => provider.board.addAttachment(content(nth))));
  });
  const areWhole = async (ids: string[]) =>
    (await Promise.all(ids.map((id) => provider.board.attachment(id)))).map(
      (content, index) =>
        content.length === 9e6 * (index + 1) &&
        content.every((byte, at) => byte === (at * (index + 1)) % 251),
    );
  await ada.page.reload();
  await resume(ada.page, board);
  ada.line.mend();
  await becomes(ada.page, () => provider.saveState, 'saved');
  assert.deepEqual(await bo.page.evaluate(areWhole, ids), [true, true]);
  await bo.page.evaluate(() => client.close());
  bo.line.cut();
  await bo.page.reload();
  await resume(bo.page, board);
  for (const { page } of [ada, bo]) assert.deepEqual(await page.evaluate(areWhole, ids), [true, true]);
});

test('a viewer’s edit is refused and can be exported, and goes out once it may write', async () => {
  const [ada, bo] = await pair(world, root, 'viewer');
  await assert.rejects(save(bo.page, 'early', 'as a viewer'), /refused/);
  const exported = await bo.page.evaluate(async () => {
    const copy = new lib.Y.Doc();
    lib.Y.applyUpdate(copy, await provider.board.export());
    return copy.getMap('board').toJSON();
  });
  assert.deepEqual(exported, { early: 'as a viewer' });
  await assert.rejects(bo.page.evaluate((user) => provider.board.remove(user), ada.id));
  assert.deepEqual(await ada.page.evaluate(() => map.toJSON()), {});

  await ada.page.evaluate((user) => provider.board.setRole(user, 'editor'), bo.id);
  await becomes(bo.page, () => provider.writable, true);
  await save(bo.page, 'late', 'as an editor');
  await shows(ada.page, { early: 'as a viewer', late: 'as an editor' });
});

test('an editor who was demoted while offline is told to shed its edits', async () => {
  const [ada, bo, board] = await pair(world, root);
  await save(bo.page, 'kept', 'yes');
  bo.line.cut();
  const reset = bo.page.evaluate(() => new Promise<void>((resolve) => provider.once('reset', resolve)));
  await ada.page.evaluate((user) => provider.board.setRole(user, 'viewer'), bo.id);
  await bo.page.evaluate(() => void map.set('refused', 'yes'));
  await becomes(bo.page, () => provider.saveState, 'local');
  bo.line.mend();
  await reset;
  await becomes(bo.page, () => provider.saveState, 'refused');
  await bo.page.evaluate((board) => {
    provider.destroy();
    lib.open(board);
  }, board);
  await save(ada.page, 'after', 'yes');
  for (const { page } of [ada, bo]) await shows(page, { kept: 'yes', after: 'yes' });
});

test('a linked device and a recovered one get the user’s boards', async () => {
  const ada = await newUser(world, root);
  const board = await createBoard(ada);
  await save(ada.page, 'mine', 'yes');
  const secrets = await ada.page.evaluate(async () => [
    { linkCode: await client.linkDevice() },
    { recoveryKey: client.recoveryKey },
  ]);
  for (const secret of secrets) {
    const other = await newUser(world, root, secret);
    assert.equal(other.id, ada.id);
    await becomes(other.page, () => client.boards.map(({ title, role }) => [title, role]), [
      ['Plan', 'admin'],
    ]);
    await other.page.evaluate((board) => lib.open(board), board);
    await shows(other.page, { mine: 'yes' });
    await ada.page.evaluate(
      (device) => client.revokeDevice(device),
      await other.page.evaluate(() => client.device),
    );
    await becomes(other.page, () => provider.writable, false);
  }
});

test('a removal ends the open invites, unless it is told to keep them', async () => {
  const [ada, bo] = await pair(world, root);
  const [cy, di] = await Promise.all([newUser(world, root), newUser(world, root)]);
  const link = await ada.page.evaluate(() => provider.board.createInvite('editor'));
  const open = () => ada.page.evaluate(async () => (await provider.board.invites()).map(({ id }) => id));
  const before = await open();
  const kept = await ada.page.evaluate((user) => provider.board.remove(user, { keepInvites: true }), bo.id);
  // Only the invite that Bo joined by has ended.
  assert.equal(kept.endedInvites.length, 1);
  const left = before.filter((id) => !kept.endedInvites.includes(id));
  assert.equal(left.length, 1);
  assert.deepEqual(await open(), left);
  await becomes(bo.page, () => provider.access, 'removed');
  await cy.page.evaluate((link) => client.join(link), link);

  const unseen = await ada.page.evaluate(() => provider.board.createInvite('editor'));
  const all = await open();
  const { endedInvites } = await ada.page.evaluate((user) => provider.board.remove(user), cy.id);
  assert.deepEqual([endedInvites.sort(), await open()], [all.sort(), []]);
  await assert.rejects(
    di.page.evaluate((link) => client.join(link), unseen),
    /link|invite/,
  );
});

const keys = readFileSync(join(world.cluster.folder, 'maker.keys'), 'utf8');

test('a token function is asked again when it fails, and before its token expires', async (context) => {
  const asked: string[] = [];
  let isDown = true;
  const server = createServer((request, response) => {
    const user = request.url?.slice(1) ?? '';
    asked.push(user);
    response.setHeader('Access-Control-Allow-Origin', '*');
    if (isDown) response.end('try later');
    else void signToken({ keys, user, validForSeconds: 3 }).then((token) => response.end(token));
  });
  context.after(() => server.close().closeAllConnections());
  await once(server.listen(0, '127.0.0.1'), 'listening');
  const visitor = await world.visitor(root);
  const page = await openTab(visitor);
  const [user, reason] = await page.evaluate(
    async (port) => {
      await lib.start({
        federation: (await lib.federation()).replace(/^token.*/m, ''),
        token: async (user) => (await fetch(`http://127.0.0.1:${port}/${user}`)).text(),
      });
      const reason = new Promise<string>((resolve) =>
        client.on('delayed', (reason) => /app gave/.test(reason) && resolve(reason)),
      );
      lib.open(await client.createBoard());
      return [client.user, await reason];
    },
    (server.address() as AddressInfo).port,
  );
  assert.match(reason, /not an admission token/);
  await page.evaluate(() => void map.set('early', 'yes'));
  await becomes(page, () => provider.saveState, 'local');
  isDown = false;
  await page.evaluate(() => provider.whenSaved());

  // The first token has expired by now, and no relay has to say so.
  await page.evaluate(() => void client.on('delayed', (reason) => void map.set('delayed', reason)));
  await sleep(5000);
  visitor.line.cut();
  await becomes(page, () => client.connectivity.state, 'offline');
  visitor.line.mend();
  await save(page, 'late', 'yes');
  await shows(page, { early: 'yes', late: 'yes' });
  assert.deepEqual(new Set(asked), new Set([user]));
});

test('an old tab whose token has expired does not keep a new one offline', async () => {
  const ada = await newUser(world, root);
  const board = await createBoard(ada);
  const startWith = async (page: User['page'], validForSeconds: number) => {
    const token = await signToken({ keys, user: ada.id, validForSeconds });
    await page.evaluate((token) => lib.start({ token }), token);
    await page.evaluate((board) => lib.open(board), board);
  };
  await ada.page.reload();
  ada.line.cut();
  await startWith(ada.page, 1);
  await sleep(3000);
  const refusal = ada.page.evaluate(() => new Promise<string>((resolve) => client.once('delayed', resolve)));
  ada.line.mend();
  assert.match(await refusal, /admission token/);
  const second = await openTab(ada);
  await startWith(second, 600);
  await save(second, 'new', 'tab');
  // The old tab's token does not come back, however often it is offered.
  await startWith(await openTab(ada), 1);
  await sleep(3000);
  ada.line.cut();
  await becomes(ada.page, () => client.connectivity.state, 'offline');
  ada.line.mend();
  await save(ada.page, 'old', 'tab');
});

test('closing keeps an edit that was only just made, and ends the wait for it', async () => {
  const [ada, bo, board] = await pair(world, root);
  await ada.page.reload();
  ada.line.cut();
  const code = await ada.page.evaluate(async (board) => {
    await lib.start();
    lib.open(board);
    map.set('last', 'moment');
    const saved = provider.whenSaved().catch((error: unknown) => (error as TessellateError).code);
    await client.close();
    return saved;
  }, board);
  assert.equal(code, 'closed');
  await ada.page.reload();
  ada.line.mend();
  await resume(ada.page, board);
  await shows(bo.page, { last: 'moment' });
});

test('bad input is refused with a reason, and the device carries on', async () => {
  const ada = await newUser(world, root);
  await createBoard(ada);
  const refuses = (ask: () => Promise<unknown>, reason: RegExp) =>
    assert.rejects(ada.page.evaluate(ask), reason);
  await refuses(() => lib.Tessellate.open({ name: 'other', federation: 'version = 9' }), /version 9/);
  await refuses(() => lib.start({ name: 'other', linkCode: 'tsl1-device-00' }), /mistyped/);
  await refuses(() => client.join('nonsense'), /not an invite link/);
  await refuses(() => provider.board.rename('x'.repeat(100_000)), /title/);
  await refuses(() => provider.board.createInvite('owner' as 'admin'), /owner/);
  await refuses(async () => {
    const id = await provider.board.addAttachment(new Uint8Array(10));
    await provider.whenSaved();
    await provider.board.removeAttachment(id);
    await provider.whenSaved();
    await provider.board.attachment(id);
  }, /has been removed/);
  await refuses(async () => {
    const link = await provider.board.createInvite('editor');
    for (const { id } of await provider.board.invites()) await provider.board.revokeInvite(id);
    await (await lib.Tessellate.open({ name: 'guest', federation: await lib.federation() })).join(link);
  }, /link|invite/);
  if (!IN_NODE) {
    await refuses(async () => {
      await new Promise((resolve) => (indexedDB.open('future', 3).onsuccess = resolve));
      await lib.start({ name: 'future' });
    }, /newer release/);
  }
  await refuses(() => {
    const lost = new lib.TessellateProvider(client, 'no such id', new lib.Y.Doc());
    return new Promise((_, reject) => lost.on('error', reject));
  }, /hex/);
  await save(ada.page, 'still', 'working');
});

browserTest('a full disk stops the device, which claims nothing and resumes once there is room', async () => {
  // Chromium remembers how much room a database has, so the quota is set before there is one.
  const visitor = await world.visitor(root);
  const [page, { origin }] = [await openTab(visitor), new URL(visitor.url)];
  const session = await visitor.context.newCDPSession(page);
  await session.send('Storage.overrideQuotaForOrigin', { origin, quotaSize: 1 << 20 });
  const [ada, bo] = [
    { ...visitor, page, id: await page.evaluate(() => lib.start()) },
    await newUser(world, root),
  ];
  await createBoard(ada);
  await invite(ada, bo, 'viewer');
  ada.line.cut();
  const state = await ada.page.evaluate(async () => {
    map.set('large', Array.from({ length: 400_000 }, Math.random));
    await new Promise((resolve) => client.once('error', resolve));
    return provider.saveState;
  });
  assert.equal(state, 'saving');
  await session.send('Storage.overrideQuotaForOrigin', { origin });
  await becomes(ada.page, () => provider.saveState, 'local');
  ada.line.mend();
  await becomes(bo.page, () => (map.get('large') as number[] | undefined)?.length, 400_000);
});

test('with three relays paused it is cut off but saves; with four it does not claim to', async () => {
  const [ada, bo] = await pair(world, root);
  const relays = await ada.page.evaluate(() => client.connectivity.relays);
  const others = relays.filter(({ current }) => !current).map(({ name }) => name);
  try {
    for (const name of others.slice(1)) world.signalRelay(name, 'SIGSTOP');
    await becomes(ada.page, () => provider.cutOff, true);
    await save(ada.page, 'two', 'relays');
    for (const name of others) world.signalRelay(name, 'SIGSTOP');
    await ada.page.evaluate(() => void map.set('one', 'relay'));
    await becomes(ada.page, () => client.connectivity.relays.filter(({ reachable }) => reachable).length, 1);
    await becomes(ada.page, () => provider.saveState, 'local');
  } finally {
    for (const name of others) world.signalRelay(name, 'SIGCONT');
  }
  await becomes(ada.page, () => [provider.cutOff, provider.saveState], [false, 'saved']);
  await shows(bo.page, { two: 'relays', one: 'relay' });
});

test("a document that comes with another's unsaved edit is not called saved before that is", async () => {
  const [ada] = await pair(world, root);
  const relays = await ada.page.evaluate(() => client.connectivity.relays);
  const others = relays.filter(({ current }) => !current).map(({ name }) => name);
  const [native, board] = [
    await world.nativeUser('lone-author'),
    await ada.page.evaluate(() => provider.board.id),
  ];
  await ada.page.evaluate((user) => provider.board.add([user], 'editor'), native.user);
  await native.command('board', 'show', board);
  let setting: Promise<string> | undefined;
  try {
    for (const name of others) world.signalRelay(name, 'SIGSTOP');
    const relay = relays.find(({ current }) => current)?.name ?? '';
    setting = native.command('board', 'set', board, 'lone', 'value', '--relay', relay);
    await becomes(ada.page, () => provider.doc.getMap('board').get('lone'), 'value');
    const state = await ada.page.evaluate(async () => {
      const copy = new lib.Y.Doc();
      lib.Y.applyUpdate(copy, lib.Y.encodeStateAsUpdate(provider.doc));
      const second = new lib.TessellateProvider(client, provider.board.id, copy);
      while (second.saveState === 'saving') await new Promise((resolve) => setTimeout(resolve, 20));
      const pause = new Promise((resolve) => setTimeout(resolve, 500, 'it waits'));
      return [second.saveState, await Promise.race([second.whenSaved(), pause])];
    });
    assert.deepEqual(state, ['local', 'it waits']);
  } finally {
    for (const name of others) world.signalRelay(name, 'SIGCONT');
    await setting;
  }
  await becomes(ada.page, () => provider.saveState, 'saved');
});

test('everything called saved outlives its authors, though two relays die under load', async () => {
  const [ada, bo] = await pair(world, root);
  const link = await ada.page.evaluate(() => provider.board.createInvite('viewer'));
  const edits = 400;
  const writing = [ada, bo].map(({ page }) =>
    page.evaluate(async (edits) => {
      for (let index = 0; index < edits; index++) {
        map.set(`${client.user}/${index}`, index);
        await new Promise((resolve) => setTimeout(resolve, 10));
      }
      await provider.whenSaved();
    }, edits),
  );
  const killed = new Set<string>();
  for (const { page } of [ada, bo]) {
    await page.waitForFunction((size) => map.size >= size, 150 * (killed.size + 1), { polling: 5 });
    await eventually(async () => {
      const relay = await page.evaluate(
        () => client.connectivity.relays.find(({ current }) => current)?.name,
      );
      assert.ok(relay && !killed.has(relay), 'it has not moved');
      killed.add(relay);
      world.signalRelay(relay, 'SIGKILL');
    });
  }
  await Promise.all(writing);
  await Promise.all([ada.context.close(), bo.context.close()]);

  const cy = await newUser(world, root);
  const size = await cy.page.evaluate(async (link) => {
    lib.open(await client.join(link));
    await new Promise((resolve) => provider.once('synced', resolve));
    return map.size;
  }, link);
  assert.equal(size, 2 * edits);
});

test('an attachment is waited for when the edit that names it arrives first', async () => {
  const [ada, bo] = await pair(world, root);
  ada.line.cut();
  const id = await ada.page.evaluate(() => provider.board.addAttachment(new Uint8Array(200_000).fill(7)));
  const bytes = bo.page.evaluate((id) => provider.board.attachment(id).then(({ length }) => length), id);
  // Longer than a download of anything else is tried.
  await bo.page.waitForTimeout(20_000);
  ada.line.mend();
  assert.equal(await bytes, 200_000);
});

browserTest('a board whose stored bytes have changed is fetched again', async () => {
  const [ada, bo, board] = await pair(world, root);
  await save(ada.page, 'amount', 'one thousand');
  await shows(bo.page, { amount: 'one thousand' });
  await save(bo.page, 'own', 'edit');
  await bo.page.evaluate(() => client.close());
  await bo.page.reload();
  const changed = await bo.page.evaluate(async () => {
    const request = indexedDB.open('tessellate');
    await new Promise((resolve) => (request.onsuccess = resolve));
    const transaction = request.result.transaction('rows', 'readwrite');
    const rows = transaction.objectStore('rows').openCursor();
    let changed = 0;
    rows.onsuccess = () => {
      const value = rows.result?.value as Uint8Array | undefined;
      const at = value ? String.fromCharCode(...value).indexOf('thousand') : -1;
      if (value && at >= 0) {
        rows.result?.update(value.fill(88, at, at + 1));
        changed++;
      }
      rows.result?.continue();
    };
    await new Promise((resolve) => (transaction.oncomplete = resolve));
    request.result.close();
    return changed;
  });
  assert.ok(changed > 0);
  await becomes(await resume(bo.page, board), () => provider.synced, true);
  assert.deepEqual(await bo.page.evaluate(() => map.toJSON()), { amount: 'one thousand', own: 'edit' });
});
