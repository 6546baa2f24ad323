// The folder of a device in Node.js: damage, kills, a full disk, and what erasing removes.

import assert from 'node:assert/strict';
import { cpSync, readFileSync, readdirSync, rmSync, writeFileSync } from 'node:fs';
import { join } from 'node:path';
import { after, test } from 'node:test';

import { signToken } from 'tessellate-sync/tokens';

import { buildHarness } from './support/harness.js';
import { Line } from './support/line.js';
import { scriptsIn } from './support/scripts.js';
import { World, openTab, run } from './support/world.js';

const world = await World.start();
const root = await buildHarness(world);
const line = new Line();
const { start, output } = scriptsIn(root, await line.reroute(world.cluster.federation));
after(async () => {
  line.close();
  await world.stop();
});

const filesOf = (name: string) =>
  readdirSync(join(root, name, 'store')).map((file) => join(root, name, 'store', file));
const tryOpen = async (name: string) => (await output(`console.log(await codeOf(open('${name}')))`)).join();

async function offline<T>(work: () => Promise<T>): Promise<T> {
  line.cut();
  return work().finally(() => line.mend());
}

test('damage at the end of the log is reported', async () => {
  await offline(() =>
    output(`
      const client = await open('tail');
      const provider = new TessellateProvider(client, await client.createBoard(), new Y.Doc());
      provider.doc.getText().insert(0, 'the last words');
      await client.close();`),
  );
  const log = filesOf('tail').find((file) => file.endsWith('.log')) ?? '';
  const bytes = readFileSync(log);
  bytes.write('T', bytes.lastIndexOf('the last words'));
  writeFileSync(log, bytes);
  for (let tries = 0; tries < 2; tries++) assert.match(await tryOpen('tail'), /is damaged/);
});

test('the unsent edits of a damaged store can be salvaged', async () => {
  const script = `
    import { writeFileSync } from 'node:fs';
    const client = await open('left');
    const provider = new TessellateProvider(client, await client.createBoard(), new Y.Doc());
    provider.doc.getText().insert(0, 'unsent');
    await client.close();
    writeFileSync('left/store/last-commit', Buffer.alloc(6, 1));
    console.log(/is damaged/.test(await codeOf(open('left'))));
    for (const { update, whole } of await Tessellate.salvage({ name: 'left' })) {
      const copy = new Y.Doc();
      Y.applyUpdate(copy, update);
      console.log(copy.getText().toString(), whole);
    }`;
  assert.deepEqual(await offline(() => output(script)), ['true', 'unsent true']);
});

test('a store without its CURRENT file is left alone, and any damaged store can be erased', async () => {
  await tryOpen('pointer');
  await tryOpen('pointer');
  rmSync(join(root, 'pointer/store/CURRENT'));
  const before = filesOf('pointer');
  assert.match(await tryOpen('pointer'), /is damaged/);
  assert.deepEqual(filesOf('pointer'), before);
  for (const database of ['store', 'gate']) writeFileSync(join(root, 'pointer', database, 'CURRENT'), '');
  await output(`await Tessellate.erase({ name: 'pointer' })`);
  assert.deepEqual(readdirSync(join(root, 'pointer')), ['gate']);
});

test('no file holds the recovery key once the user has kept it', async () => {
  for (const restarts of [0, 2]) {
    const name = `key-${restarts}`;
    const [key = ''] = await output(`
      for (let count = 0; count < ${restarts}; count++) await codeOf(open('${name}'));
      const client = await open('${name}');
      console.log(client.recoveryKey);
      await client.confirmRecoveryKeyKept();
      await client.close();`);
    // Tables are compressed, so the key may be in pieces.
    const pieces = key.slice('tsl1-recovery-'.length).match(/.{12}/g) ?? [];
    assert.ok(pieces.length > 4);
    const holds = (file: string) => pieces.some((piece) => readFileSync(file).includes(piece));
    assert.deepEqual(filesOf(name).filter(holds), []);
  }
});

test('no file holds a board once it is cleared, in a small store or a large one', async () => {
  for (const megabytes of [0, 30]) {
    const printed = await output(`
      import { randomBytes } from 'node:crypto';
      import { readFileSync, readdirSync } from 'node:fs';
      const words = Array.from({ length: 5 }, () => randomBytes(24).toString('base64'));
      // Tables are compressed, so any piece counts. Reading the lock's file would release it.
      const files = () => readdirSync('cleared-${megabytes}/store').filter((file) => file !== 'LOCK');
      const read = (file) => { try { return readFileSync('cleared-${megabytes}/store/' + file) } catch { return '' } };
      const found = () => files().map(read).flatMap((bytes) => words.filter((word) => word.match(/.{8}/g).some((piece) => bytes.includes(piece))));
      const client = await open('cleared-${megabytes}');
      const [kept, board] = [client.board(await client.createBoard()), client.board(await client.createBoard(words[0]))];
      const provider = new TessellateProvider(client, board.id, new Y.Doc());
      for (const word of [words[1], words[2]]) {
        provider.doc.getMap().set('plan', word);
        await provider.whenSaved();
        for (let count = 0; count < ${megabytes} / 2; count++) await kept.addAttachment(randomBytes(1 << 20));
      }
      await board.addAttachment(Buffer.from(words[3]));
      await board.rename(words[4]);
      await provider.whenSaved();
      provider.destroy();
      await board.delete();
      console.log(found().length > 0);
      await board.clear();
      console.log(found().map((word) => words.indexOf(word)).join());
      await client.close();`);
    assert.deepEqual(printed, ['true', '']);
  }
});

test('shredding that a kill has cut short is done by the next start', async () => {
  const secret = 'Qx7Lm2Vr9Kd4Zt8W';
  await tryOpen('cut');
  await output(`
    const { LevelDb } = await import(new URL('worker/level-db.js', import.meta.resolve('tessellate-sync')));
    const store = await LevelDb.claim('cut');
    await store.commit([[Uint8Array.of(1), Buffer.from('${secret}')]]);
    await store.commit([[Uint8Array.of(1), undefined]], true);
    await store.close();`);
  const holders = () => filesOf('cut').filter((file) => readFileSync(file).includes(secret));
  assert.notDeepEqual(holders(), []);
  assert.equal(await tryOpen('cut'), 'opened');
  assert.deepEqual(holders(), []);
});

test('shredding waits for a start at which the disk has room for it', async () => {
  const secret = 'Hp3Nc6Yw1Bf5Js0E';
  await tryOpen('tight');
  const printed = await output(`
    import fs from 'node:fs/promises';
    import { syncBuiltinESMExports } from 'node:module';
    const { LevelDb } = await import(new URL('worker/level-db.js', import.meta.resolve('tessellate-sync')));
    fs.statfs = async () => ({ bsize: 4096, bavail: 1 });
    syncBuiltinESMExports();
    const store = await LevelDb.claim('tight');
    await store.commit([[Uint8Array.of(1), Buffer.from('${secret}')]]);
    await store.commit([[Uint8Array.of(1), undefined]], true);
    console.log(await store.shred().catch(String));
    await store.commit([]);
    await store.close();`);
  assert.match(printed.join(), /too little room/);
  const holders = () => filesOf('tight').filter((file) => readFileSync(file).includes(secret));
  assert.notDeepEqual(holders(), []);
  assert.equal(await tryOpen('tight'), 'opened');
  assert.deepEqual(holders(), []);
});

test('a key that was replaced after its page had closed is no longer offered', async () => {
  await offline(() =>
    output(`
      const client = await open('replaced');
      const next = await client.nextRecoveryKey(client.recoveryKey);
      const waits = new Promise((resolve) => client.on('changes', resolve));
      client.replaceRecoveryKey(client.recoveryKey, next).catch(() => {});
      await waits;
      await client.close();`),
  );
  const printed = await output(`
    for (let count = 0; count < 2; count++) {
      const client = await open('replaced');
      await client.published();
      console.log(client.recoveryKey === undefined);
      await client.close();
    }`);
  assert.deepEqual(printed, ['false', 'true']);
});

test('a key that never took over is refused just after open()', async () => {
  const printed = await output(`
    let client = await open('never');
    const next = await client.nextRecoveryKey(client.recoveryKey);
    await client.close();
    client = await open('never');
    console.log(await client.resumeRecovery(next).catch((error) => error.message));
    await client.close();`);
  assert.match(printed.join(), /not the user's current one/);
});

test('such a key gets no successor', async () => {
  const printed = await output(`
    const client = await open('no-successor');
    await client.published();
    const next = await client.nextRecoveryKey(client.recoveryKey);
    console.log(await client.nextRecoveryKey(next).catch((error) => error.message));
    await client.close();`);
  assert.match(printed.join(), /one before has not happened/);
});

test('signOut() erases its own folder, wherever the process has gone', async () => {
  const printed = await output(`
    import { existsSync, mkdirSync } from 'node:fs';
    mkdirSync('elsewhere');
    await codeOf(open('elsewhere/same'));
    const client = await open('same');
    process.chdir('elsewhere');
    await client.signOut();
    console.log(existsSync('../same/store'), existsSync('same/store'));
    await client.close();`);
  assert.deepEqual(printed, ['false true']);
});

test('close() rejects if the disk has refused an edit', async () => {
  const script = `
    import { randomBytes } from 'node:crypto';
    const client = await open('full');
    const provider = new TessellateProvider(client, await client.createBoard(), new Y.Doc());
    provider.doc.getMap().set('report', new Uint8Array(randomBytes(2 << 20)));
    console.log(await client.close().catch((error) => error.code));`;
  assert.deepEqual(await offline(() => output(script, '-f 1024')), ['unsaved']);
});

test('a process that is killed keeps every edit that it has shown', async () => {
  const writer = await world.nativeUser('writer');
  const board = await writer.command('group', 'create');
  const [user = ''] = await output(`
    const client = await open('reader');
    await client.published();
    console.log(client.user);
    await client.close();`);
  await writer.command('group', 'add', board, user, '--role', 'viewer');
  const prelude = `
    const client = await open('reader');
    const provider = new TessellateProvider(client, '${board}', new Y.Doc());
    const map = provider.doc.getMap('board');`;
  for (let round = 1; round <= 10; round++) {
    const { exited, lines } = start(`${prelude}
      await event(provider, 'synced');
      map.observe(() => process.kill(process.pid, 'SIGKILL'));
      console.log('ready');`);
    await lines.next();
    await Promise.all([writer.command('board', 'set', board, String(round), 'x'.repeat(20_000)), exited]);
    const count = `${prelude} await event(provider, 'save-state'); console.log(map.size); await client.close();`;
    assert.deepEqual(await offline(() => output(count)), [String(round)]);
  }
});

test('a removed backup finds out that its original has saved an edit', async () => {
  const admin = await world.nativeUser('admin');
  const board = await admin.command('group', 'create');
  const run = (name: string, code: string) =>
    output(`
      const client = await open('${name}');
      const provider = new TessellateProvider(client, '${board}', new Y.Doc());
      ${code}
      await client.close();`);
  const [user = ''] = await run('original', 'await client.published(); console.log(client.user);');
  await admin.command('group', 'add', board, user);
  await run('original', "await event(provider, 'synced');");
  await offline(() => run('original', "provider.doc.getMap('board').set('key', 'value');"));
  cpSync(join(root, 'original'), join(root, 'backup'), { recursive: true });
  await run('original', 'await provider.whenSaved();');
  await admin.command('group', 'remove', board, user);
  const asking = `
    await provider.whenSaved().catch(String);
    while (provider.mayBeSaved) await new Promise((resolve) => setTimeout(resolve, 50));
    console.log(await provider.whenSaved().then(() => 'saved', String));`;
  assert.deepEqual(await run('backup', asking), ['saved']);
});

test('a backup that is copied over a later state of its folder opens as it was', async () => {
  const addBoard = () =>
    output(`
      const client = await open('restored');
      await client.createBoard();
      console.log(client.boards.length);
      await client.close();`);
  await offline(async () => {
    await addBoard();
    cpSync(join(root, 'restored'), join(root, 'kept'), { recursive: true });
    for (let runs = 0; runs < 3; runs++) await addBoard();
    cpSync(join(root, 'kept'), join(root, 'restored'), { recursive: true });
    assert.equal(await tryOpen('restored'), 'opened');
    assert.deepEqual([await addBoard(), await addBoard()], [['2'], ['3']]);
  });
});

const WITH_STORE = `
  import { randomBytes } from 'node:crypto';
  import { cpSync, readFileSync, readdirSync, writeFileSync, appendFileSync } from 'node:fs';
  const { LevelDb } = await import(new URL('worker/level-db.js', import.meta.resolve('tessellate-sync')));
  const put = (store, row, bytes = 1) => store.commit([[Uint8Array.of(row), randomBytes(bytes)]]);
  const countRows = async (folder) => {
    const store = await LevelDb.claim(folder).catch(({ message }) => console.log(message));
    if (store) console.log((await store.readKeys([Uint8Array.of(0), Uint8Array.of(255)])).length);
    await store?.close();
  };`;

test('so does a backup of a running device that is copied back before the next start', async () => {
  const script = `
    const store = await LevelDb.claim('hot');
    await put(store, 0);
    cpSync('hot', 'hot-backup', { recursive: true });
    // LevelDB begins a new log after 4 MiB.
    for (let row = 1; row < 8; row++) await put(store, row, 1 << 20);
    await store.close();
    cpSync('hot-backup', 'hot', { recursive: true });
    await countRows('hot');`;
  assert.deepEqual(await output(WITH_STORE + script), ['1']);
});

test('a later manifest costs no log that follows an empty one', async () => {
  // A kill leaves this if a compaction ends between the start of a log and the retirement of the last.
  const script = `
    await countRows('stale');
    const store = await LevelDb.claim('stale');
    await put(store, 0);
    await store.close();
    const pathOf = (ending) => 'stale/store/' + readdirSync('stale/store').find((file) => ending.test(file));
    const log = readFileSync(pathOf(/\\.log$/));
    writeFileSync(pathOf(/\\.log$/), '');
    writeFileSync('stale/store/000050.log', log);
    const edit = Uint8Array.of(1, 4, Number(log.readBigUInt64LE(7)) + 1);
    let crc = ~0;
    for (const byte of edit) for (let bit = (crc ^= byte, 0); bit < 8; bit++) crc = (crc >>> 1) ^ (crc & 1 ? 0x82f63b78 : 0);
    const header = Buffer.of(0, 0, 0, 0, 2, 0);
    header.writeUInt32LE((((~crc >>> 15) | (~crc << 17)) + 0xa282ead8) >>> 0);
    appendFileSync(pathOf(/^MANIFEST/), Buffer.concat([header, edit]));
    writeFileSync('stale/store/MANIFEST-000099', '');
    await countRows('stale');
    console.log(readdirSync('stale/store').filter((file) => file.startsWith('MANIFEST')).length);`;
  assert.deepEqual(await output(WITH_STORE + script), ['0', '1', '1']);
});

// It mounts that disk in namespaces of its own, which the system must allow.
test('a store goes on, and opens again, on a disk that has no room for its compactions', async () => {
  const onSmallDisk = (...command: string[]) =>
    run(
      'unshare',
      [
        '-Urm',
        'sh',
        '-c',
        'mkdir -p small && mount -t tmpfs -o size=40m none small && "$@"',
        'sh',
        ...command,
      ],
      root,
    );
  const script = `
    import { randomBytes } from 'node:crypto';
    import { statfsSync, writeFileSync } from 'node:fs';
    import { setTimeout as sleep } from 'node:timers/promises';
    const { LevelDb } = await import(new URL('worker/level-db.js', import.meta.resolve('tessellate-sync')));
    const free = () => statfsSync('small').bavail * statfsSync('small').bsize;
    const filled = async () => { while (free() > 0) await sleep(10) };
    // Each start makes a table of the last one's log, and the fourth table starts a compaction.
    for (let start = 0; start < 4; start++) {
      const store = await LevelDb.claim('small/device');
      await store.commit(Array.from({ length: 30 }, (_, row) => [Uint8Array.of(row, start), randomBytes(100_000)]));
      await store.close();
    }
    writeFileSync('small/other', Buffer.alloc(free() - 9_000_000));
    for (let start = 0; start < 3; start++) {
      const store = await LevelDb.claim('small/device');
      for (let row = 0; row < 3; row++) {
        await filled();
        await store.commit([[Uint8Array.of(100 + row, start), randomBytes(10_000)]]);
      }
      console.log((await store.readRows([[Uint8Array.of(0), Uint8Array.of(255)]])).length);
      await filled();
      await store.close();
    }`;
  const { stdout } = await onSmallDisk(process.execPath, '--input-type=module', '--eval', script);
  assert.equal(stdout, '123\n126\n129\n');
});

test('signToken reads the key file as TOML, comments and all', async (context) => {
  context.mock.method(Date, 'now', () => 1e12);
  const [key, other] = ['11'.repeat(32), '22'.repeat(32)];
  const sign = (keys: string) => signToken({ keys, user: other, validForSeconds: 60 });
  const commented = `\uFEFFsecrets = [\r\n"${other}", # [old]\r\n"${key}", # public key ${other}\r\n]`;
  assert.equal(await sign(commented), await sign(`secrets = ["${key}"]`));
  await assert.rejects(sign(`secrets = ["${key}"`), (error: Error) => !error.message.includes(key));
});

test("on macOS an edit is stored only once the drive's cache has been flushed", async () => {
  const printed = await output(`
    import { open as openFile } from 'node:fs/promises';
    const { LevelDb } = await import(new URL('worker/level-db.js', import.meta.resolve('tessellate-sync')));
    const [store, file] = [await LevelDb.claim('mac'), await openFile('mac/store/last-commit')];
    Object.defineProperty(process, 'platform', { value: 'darwin' });
    Object.getPrototypeOf(file).sync = async () => console.log('flushed', (await store.readKeys([Uint8Array.of(0), Uint8Array.of(255)])).length);
    await store.commit([[Uint8Array.of(1), Uint8Array.of(2)]]);
    console.log('stored');
    await Promise.all([store.close(), file.close()]);`);
  assert.deepEqual(printed, ['flushed 1', 'stored']);
});

test('LevelDB stays loaded once its worker has ended', async () => {
  const page = await openTab({ ...(await world.visitor(root)), context: world.nodeProfile(root) });
  const libraries = await page.evaluate(async () => {
    await lib.start();
    await client.close();
    return (process.report.getReport() as { sharedObjects: string[] }).sharedObjects;
  });
  // Its thread for compactions outlives the worker.
  assert.ok(libraries.some((path) => path.includes('classic-level')));
});

test('it also stays loaded if the client was opened in a worker, which has ended too', async () => {
  const options = { federation: world.cluster.federation, name: join(world.folder, 'in-a-worker') };
  const inWorker = `import('tessellate-sync')
    .then(({ Tessellate }) => Tessellate.open(${JSON.stringify(options)}))
    .then((client) => client.close())`;
  const main = `new worker_threads.Worker(${JSON.stringify(inWorker)}, { eval: true })
    .on('exit', () => console.log(process.report.getReport().sharedObjects.join()))`;
  assert.match((await run(process.execPath, ['--eval', main], root)).stdout, /classic-level/);
});
