// Playwright drives only its own build of Firefox, so the page tests itself and reports on the console.

import assert from 'node:assert/strict';
import { spawn } from 'node:child_process';
import { once } from 'node:events';
import { mkdirSync, writeFileSync } from 'node:fs';
import { join } from 'node:path';
import { createInterface } from 'node:readline';
import { after, test } from 'node:test';

import { serveSite } from '../scripts/site.js';
import { buildHarness } from './support/harness.js';
import { World, findProgram } from './support/world.js';

const PREFERENCES = {
  'devtools.console.stdout.content': true,
  // Firefox then reaches nothing but the addresses that the test gives it.
  'network.dns.disabled': true,
  'network.trr.mode': 5,
  'network.proxy.type': 0,
};

const world = await World.start();
const site = await serveSite(await buildHarness(world), world.cluster.federation);
after(() => site.close().then(() => world.stop()));

test('Firefox joins, reads, saves, and resumes after a reload', { timeout: 120_000 }, async (context) => {
  const { command } = await world.nativeUser('native');
  const board = await command('group', 'create');
  await command('board', 'set', board, 'native', 'hello');
  const url = `${site.url}smoke.html#${await command('invite', 'create', board)}`;

  const profile = join(world.folder, 'firefox');
  mkdirSync(profile);
  const lines = Object.entries(PREFERENCES).map(
    ([name, value]) => `user_pref("${name}", ${String(value)});\n`,
  );
  writeFileSync(join(profile, 'user.js'), lines.join(''));
  const firefox = spawn(
    findProgram('firefox', 'firefox-esr'),
    ['--headless', '--no-remote', '--profile', profile, url],
    {
      env: { ...process.env, HOME: profile },
      stdio: ['ignore', 'pipe', 'ignore'],
    },
  );
  context.after(async () => firefox.kill() && (await once(firefox, 'exit')));
  let verdict: string | undefined;
  for await (const line of createInterface(firefox.stdout))
    if ((verdict = /smoke: ([^"]*)/.exec(line)?.[1])) break;
  assert.equal(verdict, 'passed');

  const shown = JSON.parse(await command('board', 'show', board, '--json')) as Record<string, unknown>;
  assert.deepEqual([shown.echo, shown.resumed], ['hello', true]);
  assert.equal(await command('attachment', 'get', board, String(shown.attachment)), 'from Firefox');
});
