// Follows the quick start in docs/web.md, with the packed package in a new Vite project.

import assert from 'node:assert/strict';
import { mkdirSync, readFileSync, writeFileSync } from 'node:fs';
import { createRequire } from 'node:module';
import { join } from 'node:path';
import { after, before, test } from 'node:test';
import { pathToFileURL } from 'node:url';

import type * as Vite from 'vite';

import { WEB } from '../scripts/cluster.js';
import { World, becomes, run } from './support/world.js';

const world = await World.start();
after(() => world.stop());

const manual = readFileSync(join(WEB, '../docs/web.md'), 'utf8');
const [, commands = '', code = ''] =
  /## Quick start[^]*?```sh\n([^]*?)```[^]*?```js\n([^]*?)```/.exec(manual) ?? [];

const root = join(world.folder, 'project');
let vite: typeof Vite;

// In a hook, since a file that throws before its first test never stops its relays.
before(async () => {
  mkdirSync(join(root, 'src'), { recursive: true });
  writeFileSync(join(root, 'package.json'), '{ "private": true, "type": "module" }');
  writeFileSync(
    join(root, 'index.html'),
    '<!doctype html><body><script type="module" src="/src/main.js"></script>',
  );
  writeFileSync(join(root, 'src/main.js'), code);
  await run('npm', ['pack', '-w', 'client', '--pack-destination', world.folder], WEB);
  await run('npm', ['install', '--save-dev', 'vite@8'], root);
  const localCommands = commands
    .replace('/path/to', world.folder)
    .replace('/tmp/relays', world.cluster.folder);
  await run('bash', ['-ec', localCommands], root);

  vite = (await import(
    pathToFileURL(createRequire(join(root, 'package.json')).resolve('vite')).href
  )) as typeof Vite;
});

const listen = { host: '127.0.0.1', port: 0 };
const servers = {
  development: async () => (await vite.createServer({ root, logLevel: 'error', server: listen })).listen(),
  production: async () => {
    await vite.build({ root, logLevel: 'error' });
    return vite.preview({ root, logLevel: 'error', preview: listen });
  },
};

for (const [mode, start] of Object.entries(servers)) {
  test(`the quick start works in ${mode}`, async (context) => {
    const server = await start();
    context.after(() => server.close());
    const url = server.resolvedUrls?.local[0];
    assert.ok(url);
    const [first, second] = [
      await (await world.profile()).newPage(),
      await (await world.profile()).newPage(),
    ];
    await first.goto(url);
    await first.getByText('0 clicks').click();
    await second.goto(url + String(await first.getByRole('link').getAttribute('href')));
    await second.getByText('1 clicks').click();
    await first.getByText('2 clicks').waitFor();
    await becomes(second, () => document.title, 'saved');
  });
}
