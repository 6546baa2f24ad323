// Five local relays, for `npm start`, the tests and the benchmarks.

import { type ChildProcess, execFileSync, spawn } from 'node:child_process';
import { once } from 'node:events';
import { appendFileSync, readFileSync, readdirSync } from 'node:fs';
import { dirname, join } from 'node:path';
import { fileURLToPath } from 'node:url';

export const WEB = fileURLToPath(new URL('..', import.meta.url));

let command = process.env.TESSELLATE_PROGRAM;

/** The path of the `tessellate` command, which is built first unless `TESSELLATE_PROGRAM` names one. */
export function tessellate(): string {
  return (command ??= execFileSync(join(WEB, 'scripts/build-relays'), {
    stdio: ['ignore', 'pipe', 'inherit'],
  })
    .toString()
    .trim());
}

/** The path of one of that command's examples, which is built first on the same terms. */
export function example(name: string): string {
  const build = ['build', '--quiet', '--locked', '--package', 'tessellate', '--example', name];
  if (!process.env.TESSELLATE_PROGRAM)
    execFileSync('cargo', build, { cwd: join(WEB, '..'), stdio: 'inherit' });
  return join(dirname(tessellate()), 'examples', name);
}

export class Cluster {
  /** Makes a cluster in the folder, or starts the one that is there. */
  static async start(folder: string, ...flags: string[]): Promise<Cluster> {
    const child = spawn(tessellate(), ['cluster', 'up', '--dir', folder, ...flags], {
      stdio: ['ignore', 'pipe', 'inherit'],
    });
    process.once('exit', () => child.kill());
    await new Promise((resolve, reject) => {
      child.stdout.once('data', resolve);
      child.once('exit', () => reject(new Error('the relays did not start')));
    });
    return new Cluster(folder, child);
  }

  /** Makes a cluster whose nodes have these `[limits]`. */
  static async startWith(folder: string, limits: Record<string, number>): Promise<Cluster> {
    await (await Cluster.start(folder)).stop();
    const lines = Object.entries(limits).map(([name, value]) => `${name} = ${value}\n`);
    for (const node of readdirSync(join(folder, 'nodes'))) {
      appendFileSync(join(folder, 'nodes', node, 'node.toml'), `\n[limits]\n${lines.join('')}`);
    }
    return Cluster.start(folder);
  }

  private constructor(
    readonly folder: string,
    private readonly process: ChildProcess,
  ) {}

  get federationPath(): string {
    return join(this.folder, 'federation.toml');
  }

  get federation(): string {
    return readFileSync(this.federationPath, 'utf8');
  }

  async stop(): Promise<void> {
    if (this.process.kill()) await once(this.process, 'exit');
  }
}
