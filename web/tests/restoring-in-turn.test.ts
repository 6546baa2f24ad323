// Restores that several devices make at once.

import assert from 'node:assert/strict';
import { after, test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';

import { TessellateProvider } from 'tessellate-sync';
import * as Y from 'yjs';

import { startLoneClient } from './support/lone-client.js';

const ROUNDS = 8;

const { client, openAnother, stop } = await startLoneClient();
const others = [await openAnother(), await openAnother()];
after(async () => {
  for (const other of others) await other.close();
  await stop();
});

async function shareBoard() {
  const own = new TessellateProvider(client, await client.createBoard(), new Y.Doc());
  await new Promise((resolve) => own.once('synced', resolve));
  const [invite, all] = [await own.board.createInvite('editor'), [own]];
  for (const other of others) {
    const provider = new TessellateProvider(other, await other.join(invite), new Y.Doc());
    while (!provider.synced || !provider.writable) await sleep(20);
    all.push(provider);
  }
  const meet = async () => {
    await Promise.all(all.map((provider) => provider.whenSaved()));
    await Promise.all(all.map((provider) => provider.board.versions()));
  };
  const shown = () => JSON.stringify([own.doc.getText('text'), own.doc.getArray('list')]);
  /** Keeps a version with these words in a text and in a nested one, and deletes them. */
  const keep = async (words: string) => {
    const [text, list] = [own.doc.getText('text'), own.doc.getArray('list')];
    const clear = () => [text, list].forEach((type) => type.delete(0, type.length));
    clear();
    text.insert(0, words);
    list.push([new Y.Text(words)]);
    await meet();
    const id = await own.board.saveVersion(words);
    clear();
    await meet();
    return id;
  };
  await meet();
  return { own, all, meet, shown, keep };
}

test('three restores at once bring text and nested types back once', async () => {
  const { all, meet, shown, keep } = await shareBoard();
  for (let round = 0; round < ROUNDS; round++) {
    const id = await keep('Plan');
    const restorers = all.map((provider, index) => ((round >> index) & 1 ? provider : provider.board));
    await Promise.all(restorers.map((restorer) => restorer.restoreVersion(id)));
    await meet();
    assert.equal(shown(), '["Plan",["Plan"]]', `round ${round}`);
  }
});

test('of different versions that are restored at once one is shown, if each restore first keeps the board', async () => {
  const { all, meet, shown, keep } = await shareBoard();
  const restores: (() => Promise<void>)[] = [];
  for (const [index, provider] of all.entries()) {
    const id = await keep(String(index));
    restores.push(() => provider.restoreVersion(id, null, () => provider.board.saveVersion('Before')));
  }
  await Promise.all(restores.map((restore) => restore()));
  await meet();
  assert.match(shown(), /^\["(\d)",\["\1"]]$/);
});

test('a restore that fails holds up no other', async () => {
  const { own, all, meet, shown, keep } = await shareBoard();
  const [id, began] = [await keep('Plan'), performance.now()];
  await assert.rejects(
    own.restoreVersion(id, null, () => Promise.reject(new Error('no room'))),
    /no room/,
  );
  await all[1]?.restoreVersion(id);
  await meet();
  assert.equal(shown(), '["Plan",["Plan"]]');
  assert.ok(performance.now() - began < 25_000, 'its bid had to lapse');
});
