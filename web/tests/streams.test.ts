// Attachments in pieces. These run in Chromium, and through `streams-node.test.ts` in Node.js.

import assert from 'node:assert/strict';
import { after, afterEach, test } from 'node:test';

import type { Page } from 'playwright-core';
import type { ByteRange } from 'tessellate-sync';

import { buildHarness, createBoard, invite, newUser, resume } from './support/harness.js';
import { World, becomes, openTab } from './support/world.js';

const world = await World.start();
const root = await buildHarness(world);
afterEach(() => world.closeProfiles());
after(() => world.stop());

/** Each byte is its offset modulo 251. */
const SIZE = 3_000_000;

async function pair() {
  const [ada, bo] = await Promise.all([newUser(world, root), newUser(world, root)]);
  const board = await createBoard(ada);
  await invite(ada, bo, 'viewer');
  return { ada, bo, board };
}

/** Resolves to the number of bytes, if all are right. */
function read(page: Page, id: string, range: ByteRange = {}): Promise<number | false> {
  return page.evaluate(
    async ({ id, range }) => {
      const bytes = new Uint8Array(
        await new Response(provider.board.attachmentStream(id, range)).arrayBuffer(),
      );
      return bytes.every((byte, at) => byte === (at + (range.start ?? 0)) % 251) && bytes.length;
    },
    { id, range },
  );
}

test('a stream, a Blob and a buffer go up with progress, and any range of them comes down', async () => {
  const { ada, bo } = await pair();
  const added = await ada.page.evaluate((length) => {
    const bytes = Uint8Array.from({ length }, (_, at) => at % 251);
    const adding = [new Blob([bytes]).stream(), new Blob([bytes]), bytes].map(async (content) => {
      const steps: { stored: number; saved: number }[] = [];
      const id = await provider.board.addAttachment(content, { onProgress: (step) => steps.push(step) });
      while (steps.at(-1)?.saved !== length) await new Promise((resolve) => setTimeout(resolve, 10));
      return { id, stored: [...new Set(steps.map(({ stored }) => stored))] };
    });
    bytes.fill(0);
    return Promise.all(adding);
  }, SIZE);
  for (const { id, stored } of added) {
    assert.deepEqual(stored, [1 << 20, 2 << 20, SIZE]);
    const ranges = [
      { start: SIZE - 5, end: SIZE + 5 },
      { start: 1e6, end: 2e6 },
      { start: SIZE },
      { end: 0 },
    ];
    assert.deepEqual(await Promise.all(ranges.map((range) => read(bo.page, id, range))), [5, 1e6, 0, 0]);
    for (const { page } of [ada, bo]) {
      assert.equal(await page.evaluate(async (id) => (await provider.board.attachment(id)).length, id), SIZE);
      assert.equal(await read(page, id), SIZE);
    }
    await ada.page.evaluate((id) => provider.board.removeAttachment(id), id);
    const first = (id: string) => provider.board.attachmentStream(id).getReader().read();
    await assert.rejects(ada.page.evaluate(first, id), /removed/);
  }
});

test('an add that is aborted, fails or is not allowed leaves nothing unsaved', async () => {
  const { ada, bo } = await pair();
  const outcomes = await ada.page.evaluate((size) => {
    const stalling = (start: (stream: ReadableStreamDefaultController) => void) =>
      new ReadableStream({ start });
    const aborting = new AbortController();
    const options = { signal: aborting.signal, onProgress: () => aborting.abort(new Error('enough')) };
    const adds = [
      provider.board.addAttachment(
        stalling((stream) => stream.enqueue(new Uint8Array(1 << 20))),
        options,
      ),
      provider.board.addAttachment(new Blob([new Uint8Array(size)]), options),
      provider.board.addAttachment(stalling((stream) => stream.error(new Error('unreadable')))),
      provider.board.addAttachment(stalling((stream) => stream.enqueue('text'))),
    ];
    return Promise.all(adds.map((add) => add.catch(String)));
  }, SIZE);
  assert.deepEqual(outcomes, [
    'Error: enough',
    'Error: enough',
    'Error: unreadable',
    'TypeError: the stream of an attachment must give bytes',
  ]);
  await ada.page.evaluate(() =>
    provider
      .whenSaved()
      .then(() => client.published())
      .then(() => client.signOut()),
  );
  await assert.rejects(
    bo.page.evaluate(() => provider.board.addAttachment(new ReadableStream())),
    /not write/,
  );
});

test('an add rejects if it is aborted after its last byte was handed over', async () => {
  const ada = await newUser(world, root);
  await createBoard(ada);
  const outcome = await ada.page.evaluate(() => {
    const aborting = new AbortController();
    const added = provider.board.addAttachment(new Uint8Array(9), { signal: aborting.signal });
    aborting.abort(new Error('enough'));
    return added.catch(String);
  });
  assert.equal(outcome, 'Error: enough');
});

test('a stream that has stalled is unsaved, and does not hold up closing', async () => {
  const ada = await newUser(world, root);
  await createBoard(ada);
  const outcomes = await ada.page.evaluate(() => {
    const adding = provider.board.addAttachment(new ReadableStream());
    const codeOf = (error: unknown) => (error as { code: string }).code;
    return Promise.all([
      Promise.resolve(provider.saveState),
      adding.catch(codeOf),
      client.close().catch(codeOf),
    ]);
  });
  assert.deepEqual(outcomes, ['saving', 'closed', 'unsaved']);
});

test('a Blob is added whole though the tab that ran the device closes in the middle', async () => {
  const { ada, bo, board } = await pair();
  const second = await resume(await openTab(ada), board);
  await becomes(second, () => provider.writable, true);
  const adding = second.evaluate((length) => {
    const blob = new Blob([Uint8Array.from({ length }, (_, at) => at % 251)]);
    const [stream, gate] = [blob.stream.bind(blob), provider.doc.getArray('gate')];
    const opened = new Promise<void>((resolve) => gate.observe(() => resolve()));
    blob.stream = () => stream().pipeThrough(new TransformStream({ flush: () => opened }));
    return provider.board.addAttachment(blob, { onProgress: ({ stored }) => map.set('stored', stored) });
  }, SIZE);
  await becomes(second, () => map.get('stored'), 2 << 20);
  await ada.page.close();
  await second.evaluate(() => provider.doc.getArray('gate').push([1]));
  assert.equal(await read(bo.page, await adding), SIZE);
});

test('a file that ends before its size is refused', async () => {
  const ada = await newUser(world, root);
  await createBoard(ada);
  const adding = ada.page.evaluate((size) => {
    const file = new Blob([new Uint8Array(size)]);
    file.stream = () => file.slice(0, size / 2).stream();
    return provider.board.addAttachment(file);
  }, SIZE);
  await assert.rejects(adding, /the file changed/);
  await becomes(ada.page, () => provider.saveState, 'saved');
});
