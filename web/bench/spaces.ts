// A company's space in Node.js: a hire, a dismissal, a second device, and one page of a workspace.
// `PEOPLE` and `BOARDS` in the environment change its size.

import { join } from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';

import { type Options, type Space, Tessellate, TessellateProvider } from 'tessellate-sync';
import * as Y from 'yjs';

import { Line } from '../tests/support/line.js';
import type { World } from '../tests/support/world.js';

const PEOPLE = Number(process.env.PEOPLE ?? 200);
const BOARDS = Number(process.env.BOARDS ?? 2000);
const PAGES = 1000;
const RUNS = 3;
const TEXT = 'A line of a page. '.repeat(250);

async function until(isTrue: () => unknown): Promise<void> {
  while (!isTrue()) await sleep(2);
}

async function inBatches<T>(count: number, size: number, make: (index: number) => Promise<T>): Promise<T[]> {
  const made: T[] = [];
  for (let from = 0; from < count; from += size) {
    const length = Math.min(size, count - from);
    made.push(...(await Promise.all(Array.from({ length }, (_, index) => make(from + index)))));
  }
  return made;
}

async function timed<T>(what: string, line: Line, work: () => Promise<T>): Promise<T> {
  const [beganMs, before] = [performance.now(), line.bytes.received];
  const result = await work();
  const kilobytes = Math.round((line.bytes.received - before) / 1000);
  console.log(`${what}: ${Math.round(performance.now() - beganMs)} ms, ${kilobytes} kB received`);
  return result;
}

async function read(client: Tessellate, board: string, options = {}): Promise<TessellateProvider> {
  const provider = new TessellateProvider(client, board, new Y.Doc(), options);
  await until(() => provider.synced);
  return provider;
}

function expectText(doc: Y.Doc): void {
  if (doc.getText().toJSON() !== TEXT) throw new Error('a board has the wrong content');
}

async function listAndRead(client: Tessellate, { id }: Space, board: string): Promise<TessellateProvider> {
  const [reading, space] = [read(client, board), client.space(id)];
  await until(() => space.boards.filter(({ title, unread }) => title && unread).length === BOARDS - 1);
  expectText((await reading).doc);
  return reading;
}

export async function measureSpaces(world: World): Promise<void> {
  const opened: { client: Tessellate; line: Line }[] = [];
  const open = async (options: Partial<Options> = {}) => {
    const [line, name] = [new Line(), join(world.folder, `device-${opened.length}`)];
    const client = await Tessellate.open({
      federation: await line.reroute(world.cluster.federation),
      name,
      ...options,
    });
    opened.push({ client, line });
    return { client, line };
  };
  const admin = await open();
  const space = admin.client.space(await admin.client.createSpace('Company'));
  const people = await inBatches(
    PEOPLE - 1,
    10,
    async (index) => (await world.nativeUser(`person-${index}`)).user,
  );
  await timed(`Adding ${people.length} people`, admin.line, () => space.add(people, 'editor'));
  const boards = await timed(`Making and saving ${BOARDS} boards`, admin.line, () =>
    inBatches(BOARDS, 50, async (index) => {
      const board = await space.createBoard(`The title of board ${index}`);
      const provider = new TessellateProvider(admin.client, board, new Y.Doc());
      provider.doc.getText().insert(0, TEXT);
      await provider.whenSaved();
      provider.destroy();
      return board;
    }).finally(() => space.flush()),
  );

  const workspace = await read(admin.client, await admin.client.createBoard('Workspace'), { subdocs: true });
  const pages = workspace.doc.getMap<Y.Doc>();
  await timed(`Making and saving ${PAGES} pages`, admin.line, () => {
    for (let page = 0; page < PAGES; page++) pages.set(`${page}`, new Y.Doc()).getText().insert(0, TEXT);
    return workspace.whenSaved();
  });
  workspace.destroy();

  for (const [run, board] of boards.slice(-RUNS).entries()) {
    const hire = await open();
    await hire.client.published();
    const provider = await timed('A hire lists every board and reads one', hire.line, async () => {
      await timed('  the add alone', admin.line, () => space.add([hire.client.user], 'editor'));
      return listAndRead(hire.client, space, board);
    });
    await timed(`One page of ${PAGES}, with the join`, hire.line, async () => {
      await workspace.board.add([hire.client.user], 'viewer');
      const { doc } = await read(hire.client, workspace.board.id, { subdocs: true });
      const page = doc.getMap<Y.Doc>().get(`${run}`) as Y.Doc;
      page.load();
      await page.whenSynced;
      expectText(page);
    });
    await timed('A dismissal', admin.line, async () => {
      await space.remove(hire.client.user);
      await until(() => provider.access === 'removed');
    });
    await hire.client.close();

    const [beganMs, linkCode] = [performance.now(), await admin.client.linkDevice()];
    const second = await open({ linkCode });
    await listAndRead(second.client, space, board);
    console.log(
      `A second device lists every board and reads one: ${Math.round(performance.now() - beganMs)} ms`,
    );
    await second.client.close();
  }
  for (const { client, line } of opened) await client.close().finally(() => line.close());
}
