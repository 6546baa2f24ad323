// Detaching and purging a board, as programs in Node.js see it.

import assert from 'node:assert/strict';
import { after, test } from 'node:test';

import { buildHarness } from './support/harness.js';
import { scriptsIn } from './support/scripts.js';
import { World } from './support/world.js';

const world = await World.start();
const { output } = scriptsIn(await buildHarness(world), world.cluster.federation);
after(() => world.stop());

test('a purged board leaves the store’s files', async () => {
  const printed = await output(`
    import { readFileSync, readdirSync } from 'node:fs';
    const words = ['Zq7SALARYxk29', 'Wv3FILEjj81'];
    const files = () => readdirSync('purger/store').filter((file) => file !== 'LOCK');
    const read = (file) => { try { return readFileSync('purger/store/' + file) } catch { return '' } };
    const found = () => words.filter((word) => files().some((file) => read(file).includes(word)));
    const client = await open('purger');
    const board = client.board(await client.space(await client.createSpace('Team')).createBoard('Plan'));
    const provider = new TessellateProvider(client, board.id, new Y.Doc());
    provider.doc.getText().insert(0, words[0]);
    await board.addAttachment(Buffer.from(words[1]));
    await provider.whenSaved();
    provider.destroy();
    console.log(found().length);
    await board.purge();
    for (let tries = 0; tries < 300 && found().length > 0; tries++) await new Promise((end) => setTimeout(end, 100));
    console.log(found().length);
    await client.close();`);
  assert.deepEqual(printed, ['2', '0']);
});

test('a viewer’s document that has edits which are yet to be moved follows the board, and is not refused', async () => {
  const printed = await output(`
    const [admin, viewer] = await Promise.all([open('admin'), open('viewer')]);
    await viewer.published();
    const space = admin.space(await admin.createSpace('Team'));
    const board = await space.createBoard('Plan');
    await space.flush();
    await space.add([viewer.user], 'viewer');
    const colleague = await open('colleague');
    await colleague.published();
    await space.add([colleague.user], 'editor');
    // The colleague may only view the new board, so its last edits stay on the old one.
    const writing = new TessellateProvider(colleague, board, new Y.Doc());
    await event(writing, 'synced');
    let reading = new TessellateProvider(viewer, board, new Y.Doc());
    await event(reading, 'synced');
    const moved = admin.board(board).detach({ inherit: 'viewer' });
    const typing = setInterval(() => writing.writable && writing.doc.getText().insert(0, 'x'), 5);
    const to = await event(reading, 'moved');
    clearInterval(typing);
    reading.destroy();
    reading = new TessellateProvider(viewer, to, reading.doc);
    reading.on('reset', () => console.log('reset'));
    await Promise.all([moved, event(reading, 'synced')]);
    await new Promise((end) => setTimeout(end, 1000));
    console.log(reading.doc.getText().length > 0, reading.saveState);
    [reading, writing].forEach((provider) => provider.destroy());
    await Promise.allSettled([admin, viewer, colleague].map((client) => client.close()));`);
  assert.deepEqual(printed, ['true saved']);
});
