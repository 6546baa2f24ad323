// A subdocument's refused work and cursors, and the list of a device that has just signed in.

import assert from 'node:assert/strict';
import { join } from 'node:path';
import { after, test } from 'node:test';

import { type Options, Tessellate, TessellateProvider } from 'tessellate-sync';
import * as Y from 'yjs';

import { Line } from './support/line.js';
import { World, eventually } from './support/world.js';

const [world, line] = [await World.start(), new Line()];
const federation = await line.reroute(world.cluster.federation);
const open = (name: string, options: Partial<Options> = {}) =>
  Tessellate.open({ federation: world.cluster.federation, name: join(world.folder, name), ...options });
const holds = (check: () => unknown) => eventually(() => Promise.resolve(assert.ok(check(), String(check))));
const pageOf = ({ doc }: TessellateProvider) => doc.getMap().get('page') as Y.Doc;

const [ann, bob] = await Promise.all([open('ann'), open('bob', { federation })]);
after(async () => {
  await Promise.all([ann.close(), bob.close()]);
  line.close();
  await world.stop();
});
const board = await ann.createBoard();
const hers = new TessellateProvider(ann, board, new Y.Doc(), { subdocs: true });
hers.doc.getMap().set('page', new Y.Doc({ autoLoad: true }));
await bob.join(await hers.board.createInvite('editor'));
const his = new TessellateProvider(bob, board, new Y.Doc(), { subdocs: true });
await holds(() => his.doc.subdocs.size > 0 && pageOf(his).isSynced);

test("a subdocument's own awareness has its id, by which an editor knows its user's cursor", async () => {
  const [own, other] = [hers, his].map((provider) => provider.providerOf(pageOf(provider))?.awareness);
  own?.setLocalState({ user: 'Ann' });
  await holds(() => other?.getStates().get(pageOf(hers).clientID)?.user === 'Ann');
});

test('so does the outer awareness', { todo: 'a known issue' }, () => {
  assert.equal(hers.awareness.clientID, pageOf(hers).clientID);
});

test("the outer board gives a subdocument's refused edits, and its discard spares them, as its export lacks them", async () => {
  line.cut();
  pageOf(his).getText().insert(0, 'refused');
  await holds(() => his.saveState === 'local');
  await hers.board.setRole(bob.user, 'viewer');
  line.mend();
  await holds(() => his.saveState === 'refused');
  his.doc.destroy();
  const again = new TessellateProvider(bob, board, new Y.Doc(), { subdocs: true });
  await again.board.discardRefused();
  const copy = new Y.Doc();
  for (const edit of await again.board.refusedEdits()) Y.applyUpdate(copy, edit);
  assert.equal(copy.getText().toJSON(), 'refused');
  await holds(() => again.doc.subdocs.size > 0 && again.providerOf(pageOf(again)));
  await again.providerOf(pageOf(again))?.board.discardRefused();
  await holds(() => again.saveState === 'saved');
});

test('a device that has signed in lists a board by the time that it is published', async () => {
  await ann.published();
  line.delayMs = 100;
  const client = await open('phone', { federation, recoveryKey: ann.recoveryKey });
  await client.published();
  const { boards } = client;
  await client.close();
  assert.deepEqual(
    boards.map(({ id }) => id),
    [board],
  );
});
