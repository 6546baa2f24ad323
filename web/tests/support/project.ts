// Builds `tests/page` as a project that has the package from its tarball, as a user would.

import { cpSync, writeFileSync } from 'node:fs';
import { join } from 'node:path';

import { build } from 'vite';

import { WEB } from '../../scripts/cluster.js';
import { run } from './world.js';

export async function buildHarnessIn(root: string): Promise<void> {
  cpSync(join(WEB, 'tests/page'), root, { recursive: true });
  writeFileSync(join(root, 'package.json'), '{ "private": true, "type": "module" }');
  const { stdout } = await run('npm', ['pack', '-w', 'client', '--silent', '--pack-destination', root], WEB);
  const packages = [`./${stdout.trim()}`, 'yjs', 'y-protocols'];
  await run('npm', ['install', '--prefer-offline', '--no-audit', ...packages], root);
  const input = ['index.html', 'smoke.html'].map((page) => join(root, page));
  await build({ root, logLevel: 'error', build: { rolldownOptions: { input } } });
  await build({ root, logLevel: 'error', build: { ssr: 'process.ts', outDir: 'node' } });
}
