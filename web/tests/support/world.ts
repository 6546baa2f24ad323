// Real relays, a real Chromium, and people who each have a browser profile and a network line.

import assert from 'node:assert/strict';
import { execFile } from 'node:child_process';
import { existsSync, mkdtempSync, readFileSync, rmSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { delimiter, join } from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';
import { promisify } from 'node:util';

import {
  type Browser,
  type BrowserContext,
  type BrowserContextOptions,
  type Page,
  chromium,
} from 'playwright-core';

import { Cluster, tessellate } from '../../scripts/cluster.js';
import { serveSite } from '../../scripts/site.js';
import { Line } from './line.js';
import { Profile } from './processes.js';

/** Only there to end a test that hangs. Speed is the benchmarks' business. */
export const PATIENCE_MS = 60_000;

/** Visitors are then Node.js processes in place of browser profiles. */
export const IN_NODE = process.env.TESSELLATE_TEST_RUNTIME === 'node';

export const run = (program: string, args: string[], cwd?: string) =>
  promisify(execFile)(program, args, { cwd, maxBuffer: 64 << 20 });

const launching = () => ({
  executablePath: findProgram('chromium', 'chromium-browser', 'google-chrome'),
  // No other name resolves, so that not even a faulty app reaches another machine. Passkeys need a name.
  args: [
    '--disable-gpu',
    '--disable-quic',
    '--host-resolver-rules=MAP localhost 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE 127.0.0.1',
  ],
});

export interface Visitor {
  context: BrowserContext;
  line: Line;
  url: string;
}

export class World {
  /** Exceptions that no page caught. */
  readonly pageErrors: Error[] = [];
  private readonly processes: Profile[] = [];
  private readonly cleanups: (() => unknown)[] = [];

  /** `limits` are settings of every node. */
  static start(limits?: Record<string, number>): Promise<World> {
    return World.startWith((relays) =>
      limits ? Cluster.startWith(relays, limits) : Cluster.start(relays, '--temporary'),
    );
  }

  static async startWith(startRelays: (folder: string) => Promise<Cluster>): Promise<World> {
    const folder = mkdtempSync(join(tmpdir(), 'tessellate-web-'));
    const cluster = await startRelays(join(folder, 'relays'));
    return new World(folder, cluster, await chromium.launch(launching()));
  }

  private constructor(
    readonly folder: string,
    readonly cluster: Cluster,
    readonly browser: Browser,
  ) {}

  /** A new browser profile for the site built in `root`, with its own line to the relays. */
  async visitor(root: string, { isOnDisk = false } = {}): Promise<Visitor> {
    const line = new Line();
    const site = await serveSite(root, await line.reroute(this.cluster.federation));
    this.cleanups.push(
      () => line.close(),
      () => site.close(),
    );
    return { context: IN_NODE ? this.nodeProfile(root) : await this.profile(isOnDisk), line, url: site.url };
  }

  nodeProfile(root: string): BrowserContext {
    const profile = new Profile(root, (error) => this.pageErrors.push(error));
    this.processes.push(profile);
    return profile as unknown as BrowserContext;
  }

  async closeProfiles(): Promise<void> {
    await Promise.all([...this.browser.contexts(), ...this.processes.splice(0)].map((one) => one.close()));
  }

  /** It keeps its storage in memory, as a private window does, unless `isOnDisk`. */
  async profile(isOnDisk = false, options: BrowserContextOptions = {}): Promise<BrowserContext> {
    const viewport = { width: 1360, height: 800 };
    const context = isOnDisk
      ? await chromium.launchPersistentContext(mkdtempSync(join(this.folder, 'profile-')), {
          ...launching(),
          viewport,
        })
      : await this.browser.newContext({ viewport, ...options });
    if (isOnDisk) this.cleanups.push(() => context.close());
    context.setDefaultTimeout(PATIENCE_MS);
    context.on('weberror', (error) => this.pageErrors.push(error.error()));
    // tsx wraps the functions that tests pass to a page in this helper.
    await context.addInitScript('globalThis.__name = (value) => value');
    return context;
  }

  /** A new user of the command line. Returns its id, and a way to run commands as it. */
  async nativeUser(name: string) {
    const command = async (...args: string[]) =>
      (
        await run(tessellate(), ['--home', join(this.folder, name), ...args, '--timeout', '60'])
      ).stdout.trim();
    return { user: await command('init', '--federation', this.cluster.federationPath), command };
  }

  signalRelay(name: string, signal: NodeJS.Signals): void {
    process.kill(
      Number(readFileSync(join(this.cluster.folder, 'nodes', `${name}-0`, 'pid'), 'utf8')),
      signal,
    );
  }

  async stop(): Promise<void> {
    await this.closeProfiles();
    await this.browser.close();
    for (const cleanup of this.cleanups) await cleanup();
    await this.cluster.stop();
    rmSync(this.folder, { recursive: true });
    assert.deepEqual(this.pageErrors, []);
  }
}

export async function openTab({ context, url }: Omit<Visitor, 'line'>, hash = ''): Promise<Page> {
  const page = await context.newPage();
  await page.goto(url + hash);
  return page;
}

/** Repeats the check until it passes. */
export async function eventually(check: () => Promise<void>): Promise<void> {
  const deadline = Date.now() + PATIENCE_MS;
  for (;;) {
    try {
      return await check();
    } catch (error) {
      if (Date.now() > deadline) throw error;
      await sleep(50);
    }
  }
}

/** Waits until the page's answer equals `expected`. */
export function becomes<T>(page: Page, ask: () => T | Promise<T>, expected: NoInfer<T>): Promise<void> {
  return eventually(async () => assert.deepEqual(await page.evaluate(ask), expected));
}

/** Takes the path from the variable with the first name in capitals, or else looks on `PATH`. */
export function findProgram(...names: [string, ...string[]]): string {
  const folders = (process.env.PATH ?? '').split(delimiter);
  const paths = names.flatMap((name) => folders.map((folder) => join(folder, name)));
  const variable = names[0].toUpperCase();
  const path = process.env[variable] ?? paths.find((path) => existsSync(path));
  if (!path) throw new Error(`put ${names[0]} on PATH, or its path in ${variable}`);
  return path;
}
