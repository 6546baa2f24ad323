// Node.js processes behind the part of Playwright's interface that the provider's tests use. A profile is a
// folder, and its tabs are clients in one process. That is killed when the last of them closes or reloads.

import { type ChildProcess, fork } from 'node:child_process';
import { once } from 'node:events';
import { mkdtempSync } from 'node:fs';
import { join } from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';

import type { Order } from '../page/process.js';

interface Answer {
  id: number;
  result?: unknown;
  error?: string;
}

export class Profile {
  readonly folder: string;
  private readonly tabs = new Set<number>();
  private readonly waiting = new Map<number, (answer: Answer) => void>();
  private process: ChildProcess | undefined;
  private counter = 0;

  /** `root` is from `buildHarness`. */
  constructor(
    private readonly root: string,
    private readonly onCrash: (error: Error) => void,
  ) {
    this.folder = mkdtempSync(join(root, 'profile-'));
  }

  newPage() {
    let [tab, site] = [this.counter++, ''];
    this.tabs.add(tab);
    const page = {
      goto: (url: string) => Promise.resolve((site = url)),
      evaluate: (code: unknown, argument?: unknown) =>
        this.run({ id: this.counter++, tab, site, source: String(code), argument }),
      waitForTimeout: sleep,
      waitForFunction: async (code: unknown, argument?: unknown) => {
        while (!(await page.evaluate(code, argument))) await sleep(5);
      },
      close: async () => {
        this.tabs.delete(tab);
        await (this.tabs.size > 0 ? page.evaluate(() => client.close()) : this.close());
      },
      reload: async () => {
        await page.close();
        this.tabs.add((tab = this.counter++));
      },
    };
    return Promise.resolve(page);
  }

  async close(): Promise<void> {
    const { process } = this;
    this.process = undefined;
    if (process?.kill('SIGKILL')) await once(process, 'exit');
  }

  private async run(order: Order): Promise<unknown> {
    (this.process ??= this.start()).send(order);
    const { result, error } = await new Promise<Answer>((resolve) => this.waiting.set(order.id, resolve));
    this.waiting.delete(order.id);
    if (error !== undefined) throw new Error(error);
    return result;
  }

  private start(): ChildProcess {
    const options = { cwd: this.folder, execArgv: [], serialization: 'advanced' as const };
    const process = fork(join(this.root, 'node/process.js'), options);
    process.on('message', (answer: Answer) => this.waiting.get(answer.id)?.(answer));
    process.on('exit', (code, signal) => {
      const error = `the process ended with ${String(code ?? signal)}`;
      if (this.process === process) this.onCrash(new Error(error));
      for (const [id, resolve] of this.waiting) resolve({ id, error });
    });
    return process;
  }
}
