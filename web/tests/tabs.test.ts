// What only a browser does to a device: it freezes tabs, and clears storage.

import assert from 'node:assert/strict';
import { after, afterEach, test } from 'node:test';

import type { CDPSession, Page } from 'playwright-core';

import { buildHarness, createBoard, invite, newUser, resume, save, shows } from './support/harness.js';
import { World, becomes, eventually, openTab } from './support/world.js';

const world = await World.start();
const root = await buildHarness(world);
afterEach(() => Promise.all(world.browser.contexts().map((context) => context.close())));
after(() => world.stop());

/** Ada's first tab runs her device. */
async function twoTabsAndAPeer() {
  const [ada, bo] = await Promise.all([newUser(world, root), newUser(world, root)]);
  const board = await createBoard(ada);
  await invite(ada, bo, 'editor');
  const second = await resume(await openTab(ada), board);
  await becomes(second, () => provider.synced, true);
  return { ada, bo, board, second };
}

/** The page's host then does all that other tabs ask, and answers nothing. */
async function silenceHost(page: Page): Promise<void> {
  await page.workers()[0]?.evaluate(() => {
    const post = Reflect.get(BroadcastChannel.prototype, 'postMessage');
    BroadcastChannel.prototype.postMessage = function (message: { type?: string }) {
      if (message.type !== 'reply') post.call(this, message);
    };
  });
}

const devtools = (page: Page) => page.context().newCDPSession(page);

const clearings: Record<string, (page: Page) => Promise<unknown>> = {
  'the site’s data is cleared': async (page) =>
    (await devtools(page)).send('Storage.clearDataForOrigin', {
      origin: new URL(page.url()).origin,
      storageTypes: 'all',
    }),
  'the database is deleted': (page) => page.evaluate(() => void indexedDB.deleteDatabase('tessellate')),
  'its rows are emptied': async (page) => {
    await (
      await devtools(page)
    ).send('IndexedDB.clearObjectStore', {
      securityOrigin: new URL(page.url()).origin,
      databaseName: 'tessellate',
      objectStoreName: 'rows',
    });
    await page.evaluate(() => void map.set('next', 'write'));
  },
};

for (const [what, clear] of Object.entries(clearings)) {
  test(`every tab stops and says why when ${what}`, async () => {
    const { ada, second } = await twoTabsAndAPeer();
    await clear(second);
    for (const page of [ada.page, second]) {
      await becomes(page, () => [client.stopped?.code, provider.synced], ['storage-cleared', false]);
      await assert.rejects(
        page.evaluate(() => client.createBoard()),
        /cleared/,
      );
    }
    assert.notEqual(await second.evaluate(() => lib.start()), ada.id);
    assert.ok(await second.evaluate(() => client.recoveryKey));
  });
}

test('the package asks for persistent storage and reports the answer', async () => {
  const answers = [];
  for (const setting of ['denied', 'granted'] as const) {
    const visitor = await world.visitor(root);
    const page = await openTab(visitor);
    const session = await devtools(page);
    const { browserContextId } = (await session.send('Target.getTargetInfo')).targetInfo;
    await session.send('Browser.setPermission', {
      permission: { name: 'persistent-storage' },
      setting,
      browserContextId,
    });
    answers.push(await page.evaluate(() => lib.start().then(() => client.persistent)));
  }
  assert.deepEqual(answers, [false, true]);
});

test('another tab takes over from a frozen one under load, which loses nothing when it thaws', async (context) => {
  const { ada, bo, board, second } = await twoTabsAndAPeer();
  const edits = 200;
  const writing = [ada.page, second].map((page, tab) =>
    page.evaluate(
      async ({ tab, edits }) => {
        for (let index = 0; index < edits; index++) {
          map.set(`${tab}/${index}`, index);
          await new Promise((resolve) => setTimeout(resolve, 5));
        }
        await provider.whenSaved();
      },
      { tab, edits },
    ),
  );
  await second.waitForFunction(() => map.size >= 50, 0, { polling: 5 });
  const thaw = await freeze(ada.page);
  const frozenAt = Date.now();
  await writing[1];
  context.diagnostic(`saved ${Date.now() - frozenAt} ms after the freeze`);
  assert.equal(await hostsIn(second), 1);
  await second.evaluate(() => provider.board.rotateKeys());

  await thaw();
  await writing[0];
  await ada.page.evaluate(() => provider.board.rename('Thawed'));
  await eventually(async () => assert.equal(await hostsIn(ada.page), 0));
  await becomes(bo.page, () => [map.size, provider.board.info?.title], [2 * edits, 'Thawed']);

  await Promise.all([ada.page.close(), second.close()]);
  const third = await resume(await openTab(ada), board);
  await save(third, 'after', 'a restart');
  await becomes(bo.page, () => map.size, 2 * edits + 1);
});

test('a tab takes over, and starts again after each freeze, without the app’s server', async () => {
  const { ada, bo, second } = await twoTabsAndAPeer();
  await ada.context.route('**/assets/**', (route) => route.abort());
  await ada.page.close();
  for (let round = 1; round <= 3; round++) {
    await save(second, 'round', String(round));
    const thaw = await freeze(second, { isWarned: true });
    await thaw();
  }
  await save(second, 'round', 'last');
  await shows(bo.page, { round: 'last' });
});

const forbidBlobs = (page: Page) =>
  page.evaluate(() => {
    const policy = { httpEquiv: 'Content-Security-Policy', content: "worker-src 'self'" };
    document.head.append(Object.assign(document.createElement('meta'), policy));
  });

/** A tab that may not run a worker from memory has taken over, and the app's server is gone. */
async function tabWithItsLastWorker() {
  const ada = await newUser(world, root);
  const [board, second] = [await createBoard(ada), await openTab(ada)];
  await forbidBlobs(second);
  await resume(second, board);
  await ada.context.route('**/assets/**', (route) => route.abort());
  await ada.page.close();
  await save(second, 'taken', 'over');
  return second;
}

test('a page that may not run a worker from memory still takes over without the app’s server', async () => {
  const second = await tabWithItsLastWorker();
  for (let round = 1; round <= 3; round++) {
    const thaw = await freeze(second, { isWarned: true });
    await thaw();
    await second.evaluate((round) => void map.set('round', round), round);
    await becomes(second, () => provider.saveState, 'saved');
  }
});

async function failWorker(page: Page): Promise<void> {
  const failed = page.evaluate(() => new Promise((resolve) => client.once('error', resolve)));
  await page.evaluate(() => client.devices());
  await page.workers()[0]?.evaluate(() => void setTimeout(() => reportError(new Error('a fault'))));
  await failed;
}

test('once that worker has failed, it starts another from the server', async () => {
  const second = await tabWithItsLastWorker();
  await second.context().unrouteAll();
  await failWorker(second);
  await save(second, 'started', 'again');
});

test('nor does it need the server for that', { todo: 'a known issue' }, async () => {
  const second = await tabWithItsLastWorker();
  await failWorker(second);
  const outcome = await second.evaluate(() => {
    map.set('started', 'again');
    const pause = new Promise((resolve) => setTimeout(resolve, 5000, 'it waits'));
    return Promise.race([provider.whenSaved().then(() => 'saved'), pause]);
  });
  assert.equal(outcome, 'saved');
});

test('such a page has a worker in reserve', async () => {
  const visitor = await world.visitor(root);
  const page = await openTab(visitor);
  await forbidBlobs(page);
  await createBoard({ ...visitor, page, id: await page.evaluate(() => lib.start()) });
  // A worker replaces its first listener once it has loaded.
  const hasLoaded = () => !!onmessage && !onmessage.toString().includes('is-whole');
  await eventually(async () => assert.equal(await page.workers()[1]?.evaluate(hasLoaded), true));
  await visitor.context.route('**/assets/**', (route) => route.abort());
  await failWorker(page);
  await save(page, 'started', 'again');
});

test('a provider is not refused by a worker that is stopped inside the core', async () => {
  const ada = await newUser(world, root);
  const board = await createBoard(ada);
  // Chromium can pause a worker inside the core, and runs waiting messages on top of that as it ends the worker.
  await ada.page.workers()[0]?.evaluate(() => {
    const [handle, now] = [onmessage as (event: MessageEvent) => void, performance.now.bind(performance)];
    let held: MessageEvent | undefined;
    self.onmessage = (event: MessageEvent<{ type: string }>) =>
      event.data.type === 'open' ? (held = event) : handle(event);
    performance.now = () => {
      const event = new Error().stack?.includes('wasm') && held;
      if (!event) return now();
      held = undefined;
      try {
        handle(event);
      } catch (error) {
        reportError(error);
      }
      return now();
    };
  });
  await ada.page.evaluate(async (board) => {
    const second = new lib.TessellateProvider(client, board, new lib.Y.Doc());
    second.doc.getMap('board').set('late', 'edit');
    map.set('next', 'edit');
    await second.whenSaved();
  }, board);
  await shows(ada.page, { late: 'edit', next: 'edit' });
});

test('a worker that cannot run from memory raises no error in the page', async () => {
  const visitor = await world.visitor(root);
  // So fails a script that a bundler has split.
  const guard = 'if (location.protocol === "blob:") throw new Error("no further file is found");';
  await visitor.context.route('**/assets/*.js', async (route) => {
    const response = await route.fetch();
    await route.fulfill({ response, body: guard + (await response.text()) });
  });
  const page = await openTab(visitor);
  const errors = await page.evaluate(async () => {
    const errors: string[] = [];
    addEventListener('error', ({ message }) => errors.push(message));
    await lib.start();
    await client.devices();
    return errors;
  });
  assert.deepEqual(errors, []);
});

for (const isWarned of [true, false]) {
  test(`a tab that is frozen in the middle of a write holds up no other, ${isWarned ? 'with' : 'without'} a warning`, async () => {
    const { ada, bo, second } = await twoTabsAndAPeer();
    await ada.page.workers()[0]?.evaluate(async () => {
      const request = indexedDB.open('tessellate');
      await new Promise((resolve) => (request.onsuccess = resolve));
      const hosts = request.result.transaction(['hosts', 'rows'], 'readwrite').objectStore('hosts');
      await new Promise((resolve) => (hosts.count().onsuccess = resolve));
      void (async () => {
        for (;;) await new Promise((resolve) => (hosts.count().onsuccess = resolve));
      })();
    });
    const thaw = await freeze(ada.page, { isWarned });
    await second.evaluate(() => void map.set('second', 'tab'));
    await shows(bo.page, { second: 'tab' });
    await thaw();
    await save(ada.page, 'first', 'tab');
  });
}

test('calls that are in flight when another tab takes over take effect once, and resolve', async () => {
  const { ada, bo, second } = await twoTabsAndAPeer();
  ada.line.cut();
  await silenceHost(ada.page);
  const stored = second.evaluate(() =>
    Promise.all([client.createBoard('Once'), provider.board.createInvite('viewer')]),
  );
  const waiting = () => client.changes.filter(({ state }) => state === 'waiting').length;
  await becomes(second, waiting, 2);
  await freeze(ada.page);
  const unheard = second.evaluate(() => provider.board.rename('Unheard'));
  await becomes(second, waiting, 3);
  ada.line.mend();
  const [[made, link]] = await Promise.all([stored, unheard]);
  const ids = await second.evaluate(() =>
    client.boards.filter(({ title }) => title === 'Once').map(({ id }) => id),
  );
  assert.deepEqual(ids, [made]);
  const invites = await second.evaluate(async () => {
    const viewers = (await provider.board.invites()).filter(({ role }) => role === 'viewer');
    return Promise.all(viewers.map(({ id }) => provider.board.inviteSecret(id)));
  });
  assert.deepEqual(invites, [link]);
  await becomes(bo.page, () => provider.board.info?.title, 'Unheard');
});

test('a restore that a document has shown is not made again by the next host', async () => {
  const { ada, second } = await twoTabsAndAPeer();
  await save(second, 'goal', 'May');
  const version = await second.evaluate(() => provider.board.saveVersion('Draft'));
  await save(second, 'goal', 'June');
  await silenceHost(ada.page);
  const restored = second.evaluate((version) => provider.board.restoreVersion(version), version);
  await shows(second, { goal: 'May' });
  await save(second, 'note', 'later');
  await ada.page.close();
  await restored;
  assert.deepEqual(await second.evaluate(() => map.toJSON()), { goal: 'May', note: 'later' });
});

test('the next host gets the bytes that an attachment had when it was added', async () => {
  const ada = await newUser(world, root);
  await createBoard(ada);
  const contents = await ada.page.evaluate(async () => {
    const buffer = new Uint8Array(1);
    // The tab's worker stops, so that no host hears the calls at first.
    document.dispatchEvent(new Event('freeze'));
    const adding = [1, 2].map((byte) => provider.board.addAttachment(buffer.fill(byte)));
    document.dispatchEvent(new Event('resume'));
    return Promise.all(adding.map(async (id) => [...(await provider.board.attachment(await id))]));
  });
  assert.deepEqual(contents, [[1], [2]]);
});

test('a device opens, shreds and is erased in a browser that cannot list its databases', async () => {
  const ada = await newUser(world, root);
  const board = await createBoard(ada);
  await save(ada.page, 'goal', 'May');
  const fault = "indexedDB.databases = () => Promise.reject(new DOMException('', 'UnknownError'));";
  await ada.context.route('**/assets/*.js', async (route) => {
    const response = await route.fetch();
    await route.fulfill({ response, body: fault + (await response.text()) });
  });
  ada.line.cut();
  await ada.page.reload();
  await shows(await resume(ada.page, board), { goal: 'May' });
  await ada.page.evaluate(() => client.confirmRecoveryKeyKept().then(() => client.close()));
  assert.equal(await ada.page.evaluate(async () => (await lib.Tessellate.salvage())[0]?.id), board);
  await ada.page.evaluate(() => lib.Tessellate.erase());
  await becomes(ada.page, () => IDBFactory.prototype.databases.call(indexedDB), []);
});

test('a recovery goes on in another tab that was given the key', async () => {
  const ada = await newUser(world, root);
  const board = await createBoard(ada);
  await save(ada.page, 'only', 'copy');
  const recoveryKey = await ada.page.evaluate(() => client.recoveryKey);
  await ada.context.close();

  const visitor = await world.visitor(root);
  const [first, second] = [await openTab(visitor), await openTab(visitor)];
  visitor.line.cut();
  for (const page of [first, second])
    await page.evaluate((recoveryKey) => lib.start({ recoveryKey }), recoveryKey);
  await first.close();
  await second.evaluate(() => client.devices());
  visitor.line.mend();
  await second.evaluate((board) => lib.open(board), board);
  await shows(second, { only: 'copy' });
});

test('a host that does not know that it was replaced can write nothing', async () => {
  const { ada, bo, second } = await twoTabsAndAPeer();
  // The page would stop its worker on losing the lock, so this keeps it from that.
  await ada.page.evaluate(() => void (Worker.prototype.terminate = () => undefined));
  const [stale] = ada.page.workers();
  assert.ok(stale);
  const ended = new Promise((resolve) => stale.once('close', resolve));
  await second.evaluate(() =>
    navigator.locks.request('tessellate/tessellate/host', { steal: true }, () => 0),
  );
  await becomes(second, () => provider.board.rename('Second').then(() => true), true);
  await stale.evaluate(() => void dispatchEvent(new Event('online'))).catch(() => undefined);
  await save(bo.page, 'news', 'for both hosts');
  await ended;
  await save(ada.page, 'still', 'one device');
  await shows(second, { news: 'for both hosts', still: 'one device' });
});

test('shredding gives up beside a frozen host, holds up no saving, and is done later', async () => {
  const { ada, board, second } = await twoTabsAndAPeer();
  // What a frozen host's worker holds.
  await ada.page.evaluate(async () => {
    const request = indexedDB.open('tessellate');
    const thawed = new Promise((resolve) => addEventListener('thaw', resolve)).then(() =>
      request.result.close(),
    );
    await new Promise((resolve) => (request.onsuccess = resolve));
    await new Promise<void>((resolve) => {
      void navigator.locks.request('tessellate/tessellate/connected', { mode: 'shared' }, () => {
        resolve();
        return thawed;
      });
    });
  });
  await assert.rejects(
    second.evaluate(() => client.confirmRecoveryKeyKept()),
    /another tab is frozen/,
  );
  await ada.page.evaluate(() => client.close());
  await save(second, 'still', 'saving');
  await ada.page.evaluate(() => dispatchEvent(new Event('thaw')));
  await second.reload();
  await shows(await resume(second, board), { still: 'saving' });
  await second.evaluate(() => client.confirmRecoveryKeyKept());
});

test('a host whose worker is busy for long is left alone', async () => {
  const { ada, second } = await twoTabsAndAPeer();
  await ada.page.workers()[0]?.evaluate(() => {
    for (const until = Date.now() + 6000; Date.now() < until;);
  });
  await save(second, 'same', 'host');
  assert.deepEqual([await hostsIn(ada.page), await hostsIn(second)], [1, 0]);
});

/** A tab has one worker at most. One that runs the device waits for the tabs' locks, and one that stands by does not. */
async function hostsIn(page: Page): Promise<number> {
  assert.ok(page.workers().length <= 1);
  const isHost = await page.workers()[0]?.evaluate(async () => {
    const name = crypto.randomUUID();
    const { held = [], pending = [] } = await navigator.locks.request(name, () => navigator.locks.query());
    return pending.some(({ clientId }) => clientId === held.find((lock) => lock.name === name)?.clientId);
  });
  return Number(isHost ?? 0);
}

interface Driven {
  _connection: { toImpl(page: Page): { delegate: { _mainFrameSession: { _client: CDPSession } } } };
}

/**
 * Stops the tab's page and worker, as a browser does in the background. Returns the call that undoes it.
 * Only some browsers warn the page.
 */
async function freeze(page: Page, { isWarned = false } = {}): Promise<() => Promise<unknown>> {
  if (!isWarned)
    await page.evaluate(() =>
      addEventListener('freeze', (event) => event.stopPropagation(), { capture: true }),
    );
  // Playwright keeps every page in the foreground, and only its own session can undo that.
  const session = (page as unknown as Driven)._connection.toImpl(page).delegate._mainFrameSession._client;
  await session.send('Emulation.setFocusEmulationEnabled', { enabled: false });
  await session.send('Page.setWebLifecycleState', { state: 'frozen' });
  return async () => {
    await session.send('Page.setWebLifecycleState', { state: 'active' });
    await session.send('Emulation.setFocusEmulationEnabled', { enabled: true });
  };
}
