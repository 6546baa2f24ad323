// What `proportion.ts` plays. A size is how many calls are outstanding, or how large the thing is that a call works on.

import assert from 'node:assert/strict';
import { randomBytes } from 'node:crypto';
import { setTimeout as sleep } from 'node:timers/promises';

import type { Board, Options, Space, Tessellate, TessellateProvider } from 'tessellate-sync';
import * as Y from 'yjs';

import type { Line } from '../tests/support/line.js';

export interface Stage {
  client: Tessellate;
  space: Space;
  /** Of a further board of the space. */
  provider: TessellateProvider;
  board: Board;
  line: Line;
  open: (options?: Partial<Options>) => Promise<Tessellate>;
  read: (board: string, by?: Tessellate, options?: { subdocs?: boolean }) => Promise<TessellateProvider>;
}

type Work = () => Promise<unknown>;

export interface Case {
  name: string;
  size: number;
  /** Returns the part that is measured. */
  prepare: (stage: Stage, size: number) => Work | Promise<Work>;
}

const times = <T>(count: number, make: (index: number) => T) =>
  Promise.all(Array.from({ length: count }, (_, index) => make(index)));
const each = <T, R>(all: T[], call: (one: T) => R) => Promise.all(all.map(call));

async function until(isTrue: () => boolean): Promise<void> {
  while (!isTrue()) await sleep(20);
}

async function draw(provider: TessellateProvider, shapes: number): Promise<void> {
  const map = provider.doc.getMap();
  provider.doc.transact(() => {
    for (let x = 0; x < shapes; x++) map.set(crypto.randomUUID(), { type: 'rectangle', x, width: 120 });
  });
  await provider.whenSaved();
}

async function addFiles({ board, provider }: Stage, count: number): Promise<string[]> {
  const files = await times(count, () => board.addAttachment(randomBytes(5000)));
  await provider.whenSaved();
  return files;
}

async function addBoards({ space, read }: Stage, count: number): Promise<string[]> {
  const boards = await times(count, (index) => space.createBoard(`Board ${index}`));
  await each(boards, async (board) => {
    const provider = await read(board);
    await draw(provider, 20);
    provider.destroy();
  });
  return boards;
}

async function colleagues({ open }: Stage, count: number): Promise<Tessellate[]> {
  const all = await times(count, () => open());
  await each(all, (one) => one.published());
  return all;
}

async function colleague(stage: Stage): Promise<Tessellate> {
  const [one] = (await colleagues(stage, 1)) as [Tessellate];
  await stage.space.add([one.user], 'editor');
  return one;
}

const atOnce = (name: string, size: number, call: (stage: Stage, index: number) => unknown): Case => ({
  name,
  size,
  prepare: (stage, count) => () => times(count, (index) => call(stage, index)),
});

/** The size is that of the board. */
const onShapes = (name: string, work: (stage: Stage) => Promise<unknown>): Case => ({
  name,
  size: 3000,
  prepare: (stage, shapes) => draw(stage.provider, shapes).then(() => () => work(stage)),
});

export const CASES: Case[] = [
  {
    name: 'edits offline, each with whenSaved',
    size: 1000,
    prepare:
      ({ provider, line }, edits) =>
      async () => {
        const saved = [];
        line.cut();
        for (let edit = 0; edit < edits; edit++) {
          provider.doc.getText().insert(0, 'x');
          saved.push(provider.whenSaved());
          await new Promise((resolve) => provider.once('save-state', resolve));
        }
        line.mend();
        await Promise.all(saved);
      },
  },
  {
    name: 'edits that a second provider repeats, one for each 100 shapes',
    size: 3000,
    async prepare(stage, shapes) {
      await draw(stage.provider, shapes);
      const other = await stage.read(stage.board.id, await colleague(stage));
      other.doc.on('update', (update) => Y.applyUpdate(stage.provider.doc, update));
      return async () => {
        for (let edit = 0; edit < shapes / 100; edit++) await draw(other, 1);
        await stage.provider.whenSaved();
      };
    },
  },
  atOnce(
    'awareness states',
    1000,
    ({ provider }, x) => (provider.awareness.setLocalState({ x }), provider.whenSaved()),
  ),
  { name: 'addAttachment', size: 200, prepare: (stage, files) => () => addFiles(stage, files) },
  atOnce(
    'addAttachment of a stream, with onProgress',
    100,
    ({ board }) =>
      new Promise((resolve) => {
        const onProgress = ({ saved }: { saved: number }) => saved === 5000 && resolve(saved);
        void board.addAttachment(new Blob([randomBytes(5000)]).stream(), { onProgress });
      }),
  ),
  {
    name: 'attachment, attachmentStream',
    size: 100,
    async prepare(stage, count) {
      const [files, reader] = [await addFiles(stage, 2 * count), await colleague(stage)];
      const { board } = await stage.read(stage.board.id, reader);
      const streamed = (id: string) => new Response(board.attachmentStream(id)).arrayBuffer();
      return () =>
        Promise.all([each(files.splice(count), streamed), each(files, (id) => board.attachment(id))]);
    },
  },
  {
    name: 'removeAttachment',
    size: 200,
    async prepare(stage, count) {
      const files = await addFiles(stage, count);
      return () =>
        each(files, (id) => stage.board.removeAttachment(id)).then(() => stage.provider.whenSaved());
    },
  },
  {
    name: 'createBoard in a space, one by one, and flush',
    size: 200,
    prepare:
      ({ space }, boards) =>
      async () => {
        for (let board = 0; board < boards; board++) await space.createBoard(`Board ${board}`);
        await space.flush();
      },
  },
  {
    name: 'providers that open, write and close',
    size: 100,
    prepare: (stage, boards) => () => addBoards(stage, boards),
  },
  {
    name: 'rename, trash, untrash, purge',
    size: 100,
    async prepare({ client, space }, count) {
      const boards = await times(count, () => space.createBoard());
      return async () => {
        for (const call of ['rename', 'trash', 'untrash'] as const)
          await each(boards, (id) => client.board(id)[call]('Renamed'));
        await space.purge(boards);
      };
    },
  },
  {
    name: 'sync and keepCurrent on a new device',
    size: 100,
    async prepare(stage, count) {
      const [boards, reader] = [await addBoards(stage, count), await colleague(stage)];
      const left = new Set(boards);
      reader.on('refreshed', (board) => left.delete(board));
      return async () => {
        await reader.space(stage.space.id).sync();
        await each(boards, (id) => reader.board(id).keepCurrent());
        await until(() => left.size === 0);
      };
    },
  },
  {
    name: 'export of many boards',
    size: 100,
    async prepare(stage, count) {
      const [boards, reader] = [await addBoards(stage, count), await colleague(stage)];
      await reader.space(stage.space.id).sync();
      return () => each(boards, (id) => reader.board(id).export());
    },
  },
  {
    name: 'subdocuments',
    size: 100,
    async prepare({ space, client, read }, pages) {
      const outer = await read(await space.createBoard(), client, { subdocs: true });
      return async () => {
        await times(pages, (page) =>
          outer.doc.getMap<Y.Doc>().set(`${page}`, new Y.Doc()).getText().insert(0, 'x'),
        );
        await outer.whenSaved();
      };
    },
  },
  onShapes('a new provider, disconnect, connect', async ({ board, read }) => {
    const provider = await read(board.id);
    provider.disconnect();
    provider.doc.getText().insert(0, 'x');
    provider.connect();
    await provider.whenSaved();
  }),
  onShapes('export, refusedEdits, discardRefused, recover', async ({ board }) => {
    await board.export();
    assert.deepEqual(await board.refusedEdits(), []);
    await board.discardRefused();
    await board.recover();
  }),
  onShapes('the calls for versions', async ({ board, provider }) => {
    const version = await board.saveVersion('First');
    await board.extendVersion(version, await board.version(version), 'Second');
    provider.doc.getMap().clear();
    await board.restoreVersion(version);
    await board.openVersion(version);
    await board.deleteVersion(version);
    assert.equal((await board.versions()).length, 1);
  }),
  {
    name: 'createBoard with a group of its own, rename, delete, clear',
    size: 20,
    prepare:
      ({ client }, count) =>
      async () => {
        const boards = (await times(count, () => client.createBoard())).map((id) => client.board(id));
        await each(boards, (board) => board.rename('Renamed'));
        await each(boards, (board) => board.delete());
        await boards[0]?.clear();
      },
  },
  {
    name: 'add, members, setRole, remove, join, leave',
    size: 3,
    async prepare(stage, count) {
      const [people, { space }] = [await colleagues(stage, count), stage];
      const users = people.map(({ user }) => user);
      return async () => {
        await space.add(users, 'editor');
        assert.equal((await space.members()).length, count + 1);
        await each(users, (user) => space.setRole(user, 'viewer'));
        await each(users, (user) => space.remove(user));
        const invite = await space.createInvite('editor');
        await each(people, async (one) => one.space(await one.join(invite)).leave());
      };
    },
  },
  atOnce('createInvite, invites, revokeInvite', 3, async ({ space }, index) => {
    await space.createInvite('viewer');
    const invite = (await space.invites())[index];
    if (invite) await space.revokeInvite(invite.id).catch(() => undefined);
  }),
  atOnce('setName, rotateKeys', 3, ({ space }, index) =>
    Promise.all([space.setName(`${index}`), space.rotateKeys()]),
  ),
  atOnce('devices, standing, diagnose, published, renameDevice', 100, ({ client }, index) =>
    Promise.all([
      client.devices(),
      client.standing(),
      client.diagnose(),
      client.published(),
      index || client.renameDevice('Desk'),
    ]),
  ),
  atOnce('linkDevice, revokeDevice, signOut', 1, async ({ client, open }) => {
    const linked = await open({ linkCode: await client.linkDevice() });
    await linked.published();
    await client.revokeDevice(linked.device);
    await linked.signOut({ discardUnsaved: true });
  }),
];
