// Devices of the Rust SDK, all in one process of `crates/tessellate/examples/peer.rs`.

import { spawn } from 'node:child_process';
import { createInterface } from 'node:readline';

import { example } from '../../scripts/cluster.js';

export interface Shown {
  view: { text: string; keys: string[]; length: number };
  update: string;
  /** How many snapshots and single edits the device has merged since it started. */
  snapshots: number;
  edits: number;
}

export interface Native {
  user: string;
  call: <T = void>(call: string | object) => Promise<T>;
}

interface Answer {
  id: number;
  value?: unknown;
  error?: string;
}

export class Natives {
  private readonly process;
  private readonly waiting = new Map<number, (answer: Answer) => void>();
  private lastId = 0;

  constructor(private readonly federation: string) {
    this.process = spawn(example('peer'), {
      stdio: ['pipe', 'pipe', 'inherit'],
    });
    createInterface(this.process.stdout).on('line', (line) => {
      const answer = JSON.parse(line) as Answer;
      this.waiting.get(answer.id)?.(answer);
      this.waiting.delete(answer.id);
    });
  }

  /** A new user with one device. */
  async start(): Promise<Native> {
    const device = String(++this.lastId);
    const call = async <T>(call: string | object) => {
      const id = ++this.lastId;
      this.process.stdin.write(`${JSON.stringify({ id, device, call })}\n`);
      const { value, error } = await new Promise<Answer>((resolve) => this.waiting.set(id, resolve));
      if (error) throw new Error(`a native device failed at ${JSON.stringify(call)}: ${error}`);
      return value as T;
    };
    return { user: await call<string>({ start: { federation: this.federation } }), call };
  }

  stop(): void {
    this.process.kill();
  }
}
