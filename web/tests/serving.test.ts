// The package starts wherever an app's files are served from, under the manual's content security policy.

import assert from 'node:assert/strict';
import { once } from 'node:events';
import { existsSync, readFileSync, writeFileSync } from 'node:fs';
import { createServer } from 'node:http';
import type { AddressInfo } from 'node:net';
import { extname, join } from 'node:path';
import { after, afterEach, test } from 'node:test';

import * as esbuild from 'esbuild';
import { build } from 'vite';

import { WEB } from '../scripts/cluster.js';
import { buildHarness } from './support/harness.js';
import { World, becomes, openTab, run } from './support/world.js';

const world = await World.start();
const root = await buildHarness(world);
afterEach(() => world.closeProfiles());
after(() => world.stop());

const TYPES: Record<string, string> = { '.js': 'text/javascript', '.wasm': 'application/wasm' };
const POLICY = /^Content-Security-Policy: (.+)$/m.exec(
  readFileSync(join(WEB, '../docs/web.md'), 'utf8'),
)?.[1];
const ENTRY_POINTS = {
  main: './app.js',
  worker: 'tessellate-sync/worker',
  core: 'tessellate-sync/core.wasm',
};

/** Serves a folder to every origin, and a page that runs its `main.js`, from `files` if that is given. */
async function serve(folder: string, files = ''): Promise<string> {
  assert.ok(POLICY);
  const policy = POLICY.replaceAll('https://cdn.example', files).replace(
    'wss://*.relays.example',
    'ws://127.0.0.1:*',
  );
  const server = createServer(({ url = '' }, response) => {
    const file = join(root, folder, url);
    response.writeHead(url === '/' || existsSync(file) ? 200 : 404, {
      'content-type': TYPES[extname(url)] ?? 'text/html',
      'content-security-policy': policy,
      'access-control-allow-origin': '*',
    });
    if (url === '/') response.end(`<script type="module" src="${files}/main.js"></script>`);
    else response.end(existsSync(file) ? readFileSync(file) : '');
  });
  await once(server.listen(0, '127.0.0.1').unref(), 'listening');
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

function writeApp(options: string): void {
  writeFileSync(
    join(root, 'app.js'),
    `import { Tessellate } from 'tessellate-sync';
    Tessellate.open({ federation: ${JSON.stringify(world.cluster.federation)}, ${options} })
      .then((client) => client.published().then(() => client.signOut()))
      .then(() => 'started', (error) => error.message)
      .then((result) => console.log((globalThis.result = result)));`,
  );
}

async function bundle(folder: string, options: string, more: esbuild.BuildOptions = {}): Promise<void> {
  writeApp(options);
  const settings = { bundle: true, format: 'esm', loader: { '.wasm': 'copy' } } as const;
  await esbuild.build({
    absWorkingDir: root,
    entryPoints: ENTRY_POINTS,
    outdir: folder,
    ...settings,
    ...more,
  });
}

async function resultAt(url: string): Promise<unknown> {
  const page = await openTab({ context: await world.profile(), url });
  await becomes(page, () => 'result' in globalThis, true);
  return page.evaluate('result');
}

const URLS = `workerUrl: new URL('worker.js', import.meta.url), wasmUrl: new URL('core.wasm', import.meta.url)`;

test("esbuild's bundle starts from the page's origin and from another", async () => {
  await bundle('es', URLS);
  const files = await serve('es');
  assert.equal(await resultAt(files), 'started');
  assert.equal(await resultAt(await serve('none', files)), 'started');
});

test('a missing file is reported with the option that says where it is', async () => {
  await bundle('no-worker', '');
  assert.match(String(await resultAt(await serve('no-worker'))), /`workerUrl`/);
  await bundle('no-core', `workerUrl: '/worker.js'`);
  assert.match(String(await resultAt(await serve('no-core'))), /`wasmUrl`/);
});

test("Vite's bundle starts from another origin, with no option", async () => {
  writeApp('');
  const files = await serve('vite');
  const rolldownOptions = { input: join(root, 'app.js'), output: { entryFileNames: 'main.js' } };
  await build({ root, base: files, logLevel: 'error', build: { outDir: 'vite', rolldownOptions } });
  assert.equal(await resultAt(await serve('none', files)), 'started');
});

test("esbuild's bundle starts in Node.js", async () => {
  const options = `workerUrl: import.meta.resolve('tessellate-sync/worker')`;
  await bundle('server', options, { platform: 'node', entryPoints: { main: './app.js' } });
  assert.equal((await run(process.execPath, ['server/main.js'], root)).stdout, 'started\n');
});
