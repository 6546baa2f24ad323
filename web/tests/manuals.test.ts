// Runs the manuals' examples as they are written, with this test's relays for those in /tmp/relays.

import assert from 'node:assert/strict';
import { cpSync, mkdirSync, readFileSync, symlinkSync, writeFileSync } from 'node:fs';
import { join } from 'node:path';
import { after, test } from 'node:test';

import * as Y from 'yjs';

import { WEB, tessellate } from '../scripts/cluster.js';
import { World, run } from './support/world.js';

const world = await World.start();
after(() => world.stop());

await run('npm', ['pack', '-w', 'client', '--pack-destination', world.folder], WEB);
cpSync(join(WEB, 'examples'), join(world.folder, 'examples'), { recursive: true });
symlinkSync(tessellate(), join(world.folder, 'tessellate'));

function examples(manual: string, language: string): string[] {
  const text = readFileSync(join(WEB, '../docs', manual), 'utf8')
    .replaceAll('/path/to', world.folder)
    .replaceAll('/tmp/relays', world.cluster.folder);
  return [...text.matchAll(new RegExp(`\`\`\`${language}\n([^]*?)\`\`\``, 'g'))].map(([, code = '']) => code);
}

async function shell(folder: string, commands: string[]): Promise<string> {
  mkdirSync(join(world.folder, folder), { recursive: true });
  const script = [`PATH='${world.folder}':$PATH`, ...commands].join('\n');
  return (await run('bash', ['-e', '-o', 'pipefail', '-c', script], join(world.folder, folder))).stdout;
}

test('the command line’s manual', async () => {
  const printed = await shell('cli', examples('cli.md', 'sh'));
  assert.equal(printed.match(/^{"goal":"ship in May"}$/gm)?.length, 2);
  assert.match(printed, /\tthis\t.*\tLaptop$/m);
});

test('the guide to moving in, and the package’s examples for Node.js', async () => {
  const printed = await shell('project', examples('moving-in.md', 'sh'));
  assert.equal(printed.match(/^(plan|notes|budget)\t/gm)?.length, 3);
  const exported = new Y.Doc();
  Y.applyUpdate(exported, readFileSync(join(world.folder, 'project/plan.yjs')));
  assert.equal(exported.getText('body').toJSON(), 'The plan');

  for (const code of examples('web.md', 'js')) {
    const name = /^\/\/ (\w+\.js)/.exec(code)?.[1];
    if (name) writeFileSync(join(world.folder, 'project', name), code);
  }
  assert.equal(
    await shell('project', ['node bot.js', 'node bot.js', 'node admitted.js']),
    'This is run 1\nThis is run 2\nThe relays have admitted this device\n',
  );
});
