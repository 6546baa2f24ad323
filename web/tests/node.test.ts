// What only Node.js has: a folder, other processes and threads, kills, and an exit.

import assert from 'node:assert/strict';
import { readFileSync, readdirSync, statSync, symlinkSync, writeFileSync } from 'node:fs';
import { join } from 'node:path';
import { after, test } from 'node:test';

import { buildHarness } from './support/harness.js';
import { Line } from './support/line.js';
import { scriptsIn } from './support/scripts.js';
import { World } from './support/world.js';

const world = await World.start();
const root = await buildHarness(world);
const line = new Line();
const federation = await line.reroute(world.cluster.federation);
after(async () => {
  line.close();
  await world.stop();
});

const { start, output } = scriptsIn(root, federation);

test('the process exits after close, with providers left over and no relay in reach', async () => {
  const script = `
    const client = await open('exits');
    const errors = [];
    client.on('error', (error) => errors.push(error.message));
    for (let count = 0; count < 20; count++) {
      const provider = new TessellateProvider(client, await client.createBoard(), new Y.Doc());
      provider.doc.getText().insert(0, 'words');
      await event(provider, 'save-state');
    }
    await client.close();
    console.log(client.boards.length, errors.join());`;
  assert.deepEqual(await output(script), ['20 ']);
  for (const [index, fail] of [() => line.cut(), () => line.hang()].entries()) {
    fail();
    assert.deepEqual(await output(script), [`${40 + 20 * index} `]);
    line.mend();
  }
  assert.equal(statSync(join(root, 'exits')).mode & 0o777, 0o700);
});

test('every edit that was called local or saved survives kills, online and offline', async () => {
  const reader = await world.nativeUser('reader');
  const [board = ''] = await output(`
    const client = await open('killed');
    const board = await client.createBoard();
    await client.board(board).add(['${reader.user}'], 'viewer');
    console.log(board);
    await client.close();`);
  const promised: string[] = [];
  for (let round = 0; round < 12; round++) {
    if (round % 3 === 1) line.cut();
    const { child, exited, lines } = start(`
      const provider = new TessellateProvider(await open('killed'), '${board}', new Y.Doc());
      const [map, unconfirmed] = [provider.doc.getMap('board'), []];
      provider.on('save-state', (state) => {
        if (state === 'local' || state === 'saved') unconfirmed.splice(0).forEach((key) => console.log(key));
      });
      for (let index = 0; ; index++) {
        map.set('${round}/' + index, 'x'.repeat((index * 997) % 20_000));
        unconfirmed.push('${round}/' + index);
        await new Promise((resolve) => setTimeout(resolve, index % 16));
      }`);
    const enough = promised.length + 10 + 7 * round;
    for await (const key of lines) if (promised.push(key) === enough) child.kill('SIGKILL');
    assert.deepEqual(await exited, [null, 'SIGKILL']);
    line.mend();
  }
  await output(`
    const client = await open('killed');
    await new TessellateProvider(client, '${board}', new Y.Doc()).whenSaved();
    await client.close();`);
  const shown = JSON.parse(await reader.command('board', 'show', board, '--json')) as Record<string, string>;
  const isLost = (key: string) => shown[key]?.length !== (Number(key.split('/')[1]) * 997) % 20_000;
  assert.deepEqual(promised.filter(isLost), []);
});

test('one process has a folder at a time, whatever its threads try, until it is killed', async () => {
  const { child, exited, lines } = start(`
    import { Worker, isMainThread, parentPort } from 'node:worker_threads';
    if (isMainThread) {
      await open('shared');
      console.log(await event(new Worker(new URL(import.meta.url)), 'message'));
    } else {
      parentPort.postMessage(await codeOf(open('shared')));
    }`);
  assert.equal((await lines.next()).value, 'in-use');
  symlinkSync('shared', join(root, 'alias'));
  const tries = `
    console.log(await codeOf(open('shared')));
    console.log(await codeOf(open('alias')));
    console.log(await Tessellate.erase({ name: 'shared' }).then(() => 'erased', (error) => error.code));`;
  assert.deepEqual(await output(tries), ['in-use', 'in-use', 'in-use']);
  child.kill('SIGKILL');
  await exited;
  assert.deepEqual(await output(tries), ['opened', 'opened', 'erased']);
  assert.deepEqual(readdirSync(join(root, 'shared')), ['gate']);
});

test('of processes that start at once on a new folder, one makes the device', async () => {
  const script = `open('raced').then(({ user }) => console.log(user), ({ code }) => console.log(code));`;
  const racers = Array.from({ length: 6 }, () => start(script));
  const answers = await Promise.all(racers.map(async ({ lines }) => String((await lines.next()).value)));
  for (const { child } of racers) child.kill('SIGKILL');
  await Promise.all(racers.map(({ exited }) => exited));
  const resumed = await output(
    `const client = await open('raced'); console.log(client.user); await client.close();`,
  );
  assert.deepEqual(
    answers.filter((answer) => answer !== 'in-use'),
    resumed,
  );
});

test('a client whose folder is deleted stops, and claims nothing', async () => {
  const printed = await output(`
    import { rmSync } from 'node:fs';
    const client = await open('deleted');
    const provider = new TessellateProvider(client, await client.createBoard(), new Y.Doc());
    await provider.whenSaved();
    rmSync('deleted', { recursive: true });
    provider.doc.getText().insert(0, 'lost');
    console.log((await event(client, 'stopped')).code);`);
  assert.deepEqual(printed, ['storage-cleared']);
});

test('a store that has lost writes from its middle is refused, and can be erased', async () => {
  await output(`
    const client = await open('damaged');
    const board = client.board(await client.createBoard());
    for (let count = 0; count < 20; count++) await board.addAttachment(new Uint8Array(20_000));
    await client.close();`);
  const store = join(root, 'damaged/store');
  const log = join(store, readdirSync(store).find((name) => name.endsWith('.log')) ?? '');
  const bytes = readFileSync(log);
  writeFileSync(log, bytes.fill(1, bytes.length >> 1, (bytes.length >> 1) + 100));
  assert.match((await output(`console.log(await codeOf(open('damaged')))`)).join(), /is damaged/);
  assert.deepEqual(
    await output(`await Tessellate.erase({ name: 'damaged' }); console.log(await codeOf(open('damaged')))`),
    ['opened'],
  );
});

test('a folder’s second client can add a Blob, and closing waits for it', async () => {
  const script = `
    const [first, second] = [await open('blob'), await open('blob')];
    const id = await second.createBoard();
    const added = second.board(id).addAttachment(new Blob(['hello']));
    await second.close();
    console.log(new TextDecoder().decode(await first.board(id).attachment(await added)));
    await first.close();`;
  assert.deepEqual(await output(script), ['hello']);
});

test('WebAssembly folds updates to the bytes that native writers do', async () => {
  const vectors = readFileSync(new URL('../../crates/document/src/folds.txt', import.meta.url), 'utf8');
  const lines = vectors.split('\n').filter((text) => /^[0-9a-f]/.test(text));
  const script = `
    const client = await open('folds');
    for (const updates of ${JSON.stringify(lines.map((text) => text.split(' ').slice(0, -1)))}) {
      const board = await client.createBoard();
      const provider = new TessellateProvider(client, board, new Y.Doc());
      if (!provider.synced) await event(provider, 'synced');
      for (const update of updates) Y.applyUpdate(provider.doc, Buffer.from(update, 'hex'));
      await provider.whenSaved();
      console.log(Buffer.from(await client.board(board).export()).toString('hex'));
    }
    await client.close();`;
  assert.deepEqual(
    await output(script),
    lines.map((text) => text.split(' ').at(-1)),
  );
});
