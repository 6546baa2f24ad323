// A cached document whose device has some of it only from another member's unsaved edit.

import assert from 'node:assert/strict';
import { join } from 'node:path';
import { after, test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';

import { Tessellate, TessellateProvider } from 'tessellate-sync';
import * as Y from 'yjs';

import { Line } from './support/line.js';
import { World, eventually } from './support/world.js';

const [world, line] = [await World.start(), new Line()];
const federation = await line.reroute(world.cluster.federation);
const open = (name: string) => Tessellate.open({ federation, name: join(world.folder, name) });
const holds = (check: () => unknown) => eventually(() => Promise.resolve(assert.ok(check(), String(check))));
const pageOf = (doc: Y.Doc) => doc.getMap().get('page') as Y.Doc;

const [ann, first] = await Promise.all([open('ann'), open('bob')]);
const board = await ann.createBoard();
const author = new TessellateProvider(ann, board, new Y.Doc(), { subdocs: true });
author.doc.getMap().set('page', new Y.Doc({ autoLoad: true }));
await first.join(await author.board.createInvite('editor'));
const reader = new TessellateProvider(first, board, new Y.Doc(), { subdocs: true });
await holds(() => reader.synced && reader.doc.subdocs.size > 0 && pageOf(reader.doc).isSynced);

const others = first.connectivity.relays.filter(({ current }) => !current).map(({ name }) => name);
const signalOthers = (signal: NodeJS.Signals) => others.forEach((name) => world.signalRelay(name, signal));
signalOthers('SIGSTOP');
for (const doc of [author.doc, pageOf(author.doc)]) doc.getText('text').insert(0, 'unsaved');
const read = [reader.doc, pageOf(reader.doc)];
await holds(() => read.every((doc) => doc.getText('text').length > 0));
const [outerCopy, innerCopy] = read.map((doc) => Y.encodeStateAsUpdate(doc)) as [Uint8Array, Uint8Array];
await Promise.all([ann.close(), first.close()]);
line.cut();
signalOthers('SIGCONT');

const bob = await open('bob');
after(async () => {
  await bob.close();
  line.close();
  await world.stop();
});

function cached(): TessellateProvider {
  const doc = new Y.Doc();
  Y.applyUpdate(doc, outerCopy);
  return new TessellateProvider(bob, board, doc);
}

/** Each of these waits has begun while Bob is offline. */
const waits: Promise<unknown>[] = [];

async function assertWaits(provider: TessellateProvider): Promise<void> {
  const saved = provider.whenSaved();
  waits.push(saved);
  await holds(() => provider.saveState !== 'saving');
  assert.equal(await Promise.race([saved, sleep(300, 'it waits')]), 'it waits');
  assert.equal(provider.saveState, 'local');
}

const steps: Record<string, (provider: TessellateProvider) => unknown> = {
  disconnected: (provider) => provider.disconnect(),
  'connected again': (provider) => (provider.disconnect(), provider.connect()),
  destroyed: (provider) => provider.destroy(),
  replaced: (provider) => (provider.destroy(), new TessellateProvider(bob, board, provider.doc)),
};
for (const [name, step] of Object.entries(steps))
  test(`borrowed content is not saved once its provider is ${name}`, async () => {
    for (const isAtOnce of [false, true]) {
      const provider = cached();
      if (!isAtOnce) await holds(() => provider.saveState === 'local');
      const next = step(provider);
      await assertWaits(next instanceof TessellateProvider ? next : provider);
    }
  });

test('nor if it is in a subdocument', async () => {
  const provider = new TessellateProvider(bob, board, new Y.Doc(), { subdocs: true });
  provider.doc.once('subdocs', () => Y.applyUpdate(pageOf(provider.doc), innerCopy));
  await holds(() => provider.doc.subdocs.size > 0);
  await assertWaits(provider);
});

test('a reader that waits for it has no work of its own, and each wait ends once it is online', async () => {
  await assertWaits(cached());
  const plain = new TessellateProvider(bob, board, new Y.Doc());
  await holds(() => plain.saveState !== 'saving');
  assert.equal(plain.saveState, 'saved');
  line.mend();
  await Promise.all(waits);
});
