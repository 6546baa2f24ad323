// A whole document going in and coming out, through the command line, Node.js and Chromium.

import { readFileSync, writeFileSync } from 'node:fs';
import { join } from 'node:path';

import type { Page } from 'playwright-core';
import { signToken } from 'tessellate-sync/tokens';
import * as Y from 'yjs';

import { tessellate } from '../scripts/cluster.js';
import { serveSite } from '../scripts/site.js';
import { type World, openTab, run } from '../tests/support/world.js';
import { RUNS, report } from './report.js';

const SHAPES = [10, 10_000, 100_000];

/** It runs both in a page and here. */
function fill(map: Y.Map<unknown>, shapes: number): void {
  map.doc?.transact(() => {
    for (let index = 0; index < shapes; index++) {
      const points = Array.from({ length: 8 }, () => [Math.random(), Math.random()]);
      map.set(`shape-${index}`, { type: 'line', x: index, y: -index, stroke: '#1e1e1e', points });
    }
  });
}

async function timed(work: () => Promise<unknown>): Promise<number> {
  const start = performance.now();
  await work();
  return performance.now() - start;
}

/** Reports each step that `measure` names, over several runs. */
async function repeat(what: string, measure: () => Promise<Record<string, number>>): Promise<void> {
  const runs: Record<string, number>[] = [];
  while (runs.length < RUNS) runs.push(await measure());
  for (const step of Object.keys(runs[0] ?? {}))
    report(
      `${what}, ${step}`,
      runs.map((run) => run[step] ?? NaN),
    );
}

async function throughCommands(world: World, shapes: number): Promise<void> {
  const [ada, bo] = [await world.nativeUser(`ada-${shapes}`), await world.nativeUser(`bo-${shapes}`)];
  const [doc, file] = [new Y.Doc(), join(world.folder, 'update')];
  fill(doc.getMap('board'), shapes);
  writeFileSync(file, Y.encodeStateAsUpdate(doc));
  await repeat(`command line, ${shapes} shapes in ${readFileSync(file).length} bytes`, async () => {
    const board = await ada.command('group', 'create');
    await ada.command('group', 'add', board, bo.user);
    const exportIt = () => bo.command('board', 'export', board, '--yjs', '--output', `${file}.out`);
    return {
      'import until saved': await timed(() => ada.command('board', 'import', board, file)),
      'export by a newcomer': await timed(exportIt),
      'export again': await timed(exportIt),
    };
  });
}

async function throughPackage(what: string, newPage: () => Promise<Page>, shapes: number): Promise<void> {
  await repeat(`${what}, ${shapes} shapes`, async () => {
    const [ada, bo] = [await newPage(), await newPage()];
    for (const page of [ada, bo]) await page.evaluate(() => 0);
    const first = await timed(() => ada.evaluate(() => lib.start()));
    const user = await bo.evaluate(() => lib.start().then(() => client.published().then(() => client.user)));
    const board = await ada.evaluate(async (user) => {
      const board = await client.createBoard();
      await client.board(board).add([user], 'viewer');
      return board;
    }, user);
    const save = await ada.evaluate(
      async ({ board, shapes, source }) => {
        const doc = new lib.Y.Doc();
        (eval(source) as typeof fill)(doc.getMap('board'), shapes);
        const start = performance.now();
        lib.open(board, doc);
        await provider.whenSaved();
        return performance.now() - start;
      },
      { board, shapes, source: `(${String(fill)})` },
    );
    const read = async (board: string) => {
      lib.open(board);
      await new Promise((resolve) => provider.once('synced', resolve));
    };
    const times = {
      'open a new device': first,
      'import until saved': save,
      'read by a newcomer': await timed(() => bo.evaluate(read, board)),
      export: await timed(() => bo.evaluate(() => provider.board.export().then(({ length }) => length))),
      close: await timed(() => bo.evaluate(() => client.close())),
      'open again and read': await timed(() =>
        bo.evaluate(() => lib.start()).then(() => bo.evaluate(read, board)),
      ),
    };
    await Promise.all([ada.close(), bo.close()]);
    return times;
  });
}

export async function measureMoving(world: World, root: string): Promise<void> {
  const [path, user] = [join(world.cluster.folder, 'maker.keys'), 'ab'.repeat(32)];
  await repeat('a token', async () => ({
    'from JavaScript': await timed(() =>
      signToken({ keys: readFileSync(path, 'utf8'), user, validForSeconds: 60 }),
    ),
    'from the command line': await timed(() =>
      run(tessellate(), ['operator', 'token', '--keys', path, '--valid-for', '60']),
    ),
  }));
  // Straight to the relays, as the command line goes.
  const site = await serveSite(root, world.cluster.federation);
  const { url } = site;
  for (const shapes of SHAPES) {
    await throughCommands(world, shapes);
    await throughPackage('Node.js', () => openTab({ context: world.nodeProfile(root), url }), shapes);
    await throughPackage('Chromium', async () => openTab({ context: await world.profile(), url }), shapes);
    await world.closeProfiles();
  }
  await site.close();
}
