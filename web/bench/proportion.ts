// Each public call in Node.js, at a usual size and at ten times that. Neither its cost nor the memory that it takes
// should grow faster than the work, and typing on another board should go on. `CASES` is a pattern that chooses some.

import { join } from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';

import { type Options, Tessellate, TessellateProvider } from 'tessellate-sync';
import * as Y from 'yjs';

import { Line } from '../tests/support/line.js';
import type { World } from '../tests/support/world.js';
import { CASES, type Case, type Stage } from './proportion-cases.js';

/** Ten times the work may cost so many times as much before it is marked. Smaller costs are mostly noise. */
const MOST_GROWTH = 15;
const LEAST_CPU_MS = 500;
const LEAST_MB = 100;
const KEYSTROKE_EVERY_MS = 100;

export async function measureProportion(world: World): Promise<void> {
  const chosen = new RegExp(process.env.CASES ?? '');
  console.log('| Calls | Sizes | Time, ms | Processor, ms | Memory, MB | Slowest keystroke, ms | |');
  for (const one of CASES.filter(({ name }) => chosen.test(name))) {
    const [usual, large] = [await play(world, one, one.size), await play(world, one, 10 * one.size)];
    const outgrows =
      large.cpuMs > Math.max(MOST_GROWTH * usual.cpuMs, LEAST_CPU_MS) ||
      large.megabytes > Math.max(MOST_GROWTH * usual.megabytes, LEAST_MB);
    const figures = (['size', 'ms', 'cpuMs', 'megabytes', 'slowestMs'] as const).map(
      (field) => `${Math.round(usual[field])}, ${Math.round(large[field])}`,
    );
    console.log(`| ${[one.name, ...figures, outgrows ? 'GROWS FASTER' : ''].join(' | ')} |`);
  }
}

async function play(world: World, { prepare }: Case, size: number) {
  const [line, clients] = [new Line(), [] as Tessellate[]];
  const open = async (options: Partial<Options> = {}) => {
    const name = join(world.folder, crypto.randomUUID());
    const client = await Tessellate.open({ federation: world.cluster.federation, name, ...options });
    clients.push(client);
    return client;
  };
  const client = await open({ federation: await line.reroute(world.cluster.federation) });
  const read: Stage['read'] = async (board, by = client, options = {}) => {
    const provider = new TessellateProvider(by, board, new Y.Doc(), options);
    await new Promise((resolve) => provider.once('synced', resolve));
    return provider;
  };
  const [space, notes] = [client.space(await client.createSpace()), await read(await client.createBoard())];
  const provider = await read(await space.createBoard());
  const work = await prepare({ client, space, provider, board: provider.board, line, open, read }, size);

  const [beganMs, cpu, memory] = [performance.now(), process.cpuUsage(), process.memoryUsage.rss()];
  const seen = { isOver: false, slowestMs: 0, memory };
  const type = async () => {
    for (; !seen.isOver; await sleep(KEYSTROKE_EVERY_MS)) {
      const typedMs = performance.now();
      notes.doc.getText().insert(0, 'x');
      while (notes.saveState === 'saving') await new Promise((resolve) => notes.once('save-state', resolve));
      seen.slowestMs = Math.max(seen.slowestMs, performance.now() - typedMs);
      seen.memory = Math.max(seen.memory, process.memoryUsage.rss());
    }
  };
  const typing = type();
  await work();
  const [ms, { user, system }] = [performance.now() - beganMs, process.cpuUsage(cpu)];
  seen.isOver = true;
  await typing;
  await Promise.all(clients.map((one) => one.close()));
  line.close();
  return { size, ms, cpuMs: (user + system) / 1000, megabytes: (seen.memory - memory) / 1e6, ...seen };
}
