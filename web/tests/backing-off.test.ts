// A device that gets in nowhere dials ever more rarely.

import assert from 'node:assert/strict';
import { once } from 'node:events';
import { type AddressInfo, type Socket, createServer } from 'node:net';
import { after, test } from 'node:test';

import { buildHarness } from './support/harness.js';
import { scriptsIn } from './support/scripts.js';
import { World } from './support/world.js';

const world = await World.start();
const root = await buildHarness(world);
after(() => world.stop());

/** When a device that types dialled, in seconds from its first dial, if every node answers in this way. */
async function dialsOf(name: string, seconds: number, answer: (socket: Socket) => void): Promise<number[]> {
  const dials: number[] = [];
  const server = createServer((socket) => {
    dials.push(performance.now() / 1000);
    socket.on('error', () => undefined).once('data', () => answer(socket));
  });
  await once(server.listen(0, '127.0.0.1'), 'listening');
  const { port } = server.address() as AddressInfo;
  const federation = world.cluster.federation.replaceAll(/(?<=\w+:\/\/127\.0\.0\.1:)\d+(?=\/)/g, `${port}`);
  await scriptsIn(root, federation).output(`
    const client = await open('${name}');
    const provider = new TessellateProvider(client, await client.createBoard(), new Y.Doc());
    const typing = setInterval(() => provider.doc.getText().insert(0, 'x'), 500);
    await new Promise((resolve) => setTimeout(resolve, ${seconds * 1000}));
    clearInterval(typing);
    await client.close();`);
  server.close();
  return dials.map((at) => at - (dials[0] ?? 0));
}

test('a device in Node.js comes back no sooner than a 503 has said', async () => {
  const answer = 'HTTP/1.1 503 Service Unavailable\r\nRetry-After: 30\r\nContent-Length: 0\r\n\r\n';
  const dials = await dialsOf('turned-away', 10, (socket) => socket.end(answer));
  // Each node is asked for each need: by an idle device, with a board open, and with edits.
  assert.ok(dials.length >= 5 && dials.length <= 15, `it dialled at ${dials.join()}`);
});

// Firefox delays each dial to an address by half as long again for each that has failed, up to a minute.
test('dials that fail without a reason become rare', async () => {
  const dials = await dialsOf('reset', 25, (socket) => socket.resetAndDestroy());
  const late = dials.filter((at) => at > 15);
  assert.ok(late.length >= 1 && late.length <= 6, `it dialled at ${dials.join()}`);
});
