// Streams a large attachment up and down, in Node.js and in Chromium. `FILE_MB` sets its size.

import assert from 'node:assert/strict';

import { createBoard, invite } from '../tests/support/harness.js';
import type { World } from '../tests/support/world.js';
import { timed } from './memory.js';
import { RUNTIMES, userIn } from './runtimes.js';
import { whileTyping } from './typing.js';

const BYTES = Number(process.env.FILE_MB ?? 1000) * 1e6;

export async function measureLargeFile(world: World, root: string): Promise<void> {
  for (const where of RUNTIMES) {
    const [ada, bo] = [await userIn(where, world, root), await userIn(where, world, root)];
    await createBoard(ada);
    await invite(ada, bo, 'editor');
    console.log(`${where}, ${BYTES / 1e6} MB`);
    let id = '';
    await whileTyping(ada.page, bo.page, () =>
      timed('up', async () => void (id = await ada.page.evaluate(upload, BYTES))),
    );
    const read = async (start: number) =>
      assert.equal(await bo.page.evaluate(download, { id, start }), BYTES - start);
    await timed('its last megabyte', () => read(BYTES - 1e6));
    await whileTyping(bo.page, ada.page, () => timed('down', () => read(0)));
    await timed('again, from the disk', () => read(0));
    await world.closeProfiles();
  }
}

async function upload(bytes: number): Promise<string> {
  const source = new ReadableStream<Uint8Array>({
    pull(stream) {
      stream.enqueue(crypto.getRandomValues(new Uint8Array(Math.min(bytes, 1 << 16))));
      if ((bytes -= 1 << 16) <= 0) stream.close();
    },
  });
  const id = await provider.board.addAttachment(source);
  await provider.whenSaved();
  return id;
}

async function download({ id, start }: { id: string; start: number }): Promise<number> {
  let bytes = 0;
  const write = ({ length }: Uint8Array) => void (bytes += length);
  await provider.board.attachmentStream(id, { start }).pipeTo(new WritableStream({ write }));
  return bytes;
}
