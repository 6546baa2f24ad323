// One notes app on this package and on Hocuspocus, in turn. Hocuspocus encrypts nothing, and here keeps its documents
// in memory. `BOARDS` in the environment changes the size of the space.

import assert from 'node:assert/strict';
import { join } from 'node:path';

import { Server } from '@hocuspocus/server';
import * as encoding from 'lib0/encoding';
import type { Page } from 'playwright-core';
import { build } from 'vite';
import * as Y from 'yjs';

import { WEB } from '../scripts/cluster.js';
import { serveSite } from '../scripts/site.js';
import type { World } from '../tests/support/world.js';
import { RUNS, median, report } from './report.js';

const BOARDS = Number(process.env.BOARDS ?? 2000);
const DEVICES = 3;
const FIRST = 'a first visit, until a saved keystroke';
const RETURN = `a return visit, until a list of ${BOARDS} boards`;
const READ = `reading ${BOARDS} boards on a new device`;

export async function measureRival(world: World): Promise<void> {
  const root = join(world.folder, 'rival');
  await build({ root: join(WEB, 'bench/rival'), logLevel: 'error', build: { outDir: join(root, 'dist') } });
  const [site, server] = [await serveSite(root, world.cluster.federation), await startHocuspocus()];
  const sides = [site.url, `${site.url}?hocuspocus=127.0.0.1:${server.address.port}`].map((url) => ({
    url,
    samples: new Map<string, number[]>(),
  }));
  const timed = async <T>({ samples }: (typeof sides)[number], what: string, work: () => Promise<T>) => {
    const beganMs = performance.now();
    const result = await work();
    samples.set(what, [...(samples.get(what) ?? []), performance.now() - beganMs]);
    return result;
  };
  const newPage = async () => (await world.profile(true)).newPage();

  for (let run = 0; run < RUNS; run++) {
    for (const side of sides) {
      const page = await newPage();
      await timed(side, FIRST, async () => {
        await visit(page, side.url);
        await page.evaluate(async () => (await notes).firstNote());
      });
      await page.context().close();
    }
  }
  const companies: { side: (typeof sides)[number]; admin: Page; space: string }[] = [];
  for (const side of sides) {
    const admin = await visit(await newPage(), side.url);
    companies.push({ side, admin, space: await admin.evaluate(async (n) => (await notes).fill(n), BOARDS) });
  }
  for (let run = 0; run < DEVICES; run++) {
    for (const { side, admin, space } of companies) {
      const show = (page: Page) =>
        page.evaluate(async ({ space, BOARDS }) => (await notes).show(space, BOARDS), { space, BOARDS });
      const first = await visit(
        await newPage(),
        side.url,
        await admin.evaluate(async () => (await notes).link()),
      );
      const boards = await show(first);
      await first.waitForTimeout(1500);
      const page = await first.context().newPage();
      await first.close();
      await timed(side, RETURN, async () => show(await visit(page, side.url)));
      const read = () =>
        page.evaluate(async ({ space, boards }) => (await notes).index(space, boards), { space, boards });
      assert.equal(await timed(side, READ, read), BOARDS);
      await page.context().close();
    }
  }
  for (const what of [FIRST, RETURN, READ]) {
    const [ours = [], theirs = []] = sides.map(({ samples }) => samples.get(what));
    console.log(`${what}: ${(median(ours) / median(theirs)).toFixed(2)} times as long`);
    report('  Tessellate', ours);
    report('  Hocuspocus', theirs);
  }
  await world.closeProfiles();
  await Promise.all([site.close(), server.destroy()]);
}

async function visit(page: Page, url: string, linkCode?: string): Promise<Page> {
  await page.goto(url);
  await page.evaluate(async (linkCode) => (await notes).start(linkCode), linkCode);
  return page;
}

async function startHocuspocus(): Promise<Server> {
  const [spaces, states] = [
    new Map<string, { id: string; title: string }[]>(),
    new Map<string, Uint8Array>(),
  ];
  const answer = (path: string) => {
    const [, call, space = '', title = ''] = path.split('/').map(decodeURIComponent);
    const [boards, id] = [spaces.get(space) ?? [], crypto.randomUUID()];
    if (call === 'list') return JSON.stringify(boards);
    if (call === 'read')
      return encoding.encode((all) => {
        for (const { id } of boards) encoding.writeVarUint8Array(all, states.get(id) ?? new Uint8Array(2));
      });
    if (space) boards.push({ id, title });
    else spaces.set(id, []);
    return id;
  };
  const server = new Server({
    address: '127.0.0.1',
    port: 0,
    quiet: true,
    stopOnSignals: false,
    onStoreDocument: ({ documentName, document }) =>
      Promise.resolve(states.set(documentName, Y.encodeStateAsUpdate(document))),
  });
  server.httpServer.removeAllListeners('request').on('request', ({ url = '' }, response) => {
    response.writeHead(200, { 'access-control-allow-origin': '*' }).end(answer(url));
  });
  await server.listen();
  return server;
}
