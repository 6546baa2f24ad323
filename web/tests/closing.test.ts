// A client that has ended holds on to nothing.

import assert from 'node:assert/strict';
import { after, test } from 'node:test';

import { buildHarness } from './support/harness.js';
import { scriptsIn } from './support/scripts.js';
import { World, eventually, openTab } from './support/world.js';

const world = await World.start();
const root = await buildHarness(world);
const { output } = scriptsIn(root, world.cluster.federation);
after(() => world.stop());

for (const ending of ['close', 'signOut'] as const) {
  test(`after ${ending}() a page has no worker, lock or timer of the client, and can free all its objects`, async () => {
    const page = await openTab(await world.visitor(root));
    const leftovers = await page.evaluateHandle(async (ending) => {
      const federation = await lib.federation();
      const clients = [
        await lib.Tessellate.open({ federation }),
        await lib.Tessellate.open({ federation }),
      ] as const;
      const [board, references] = [await clients[0].createBoard(), new Map<string, WeakRef<object>>()];
      const provide = (client: (typeof clients)[number], name: string) => {
        const provider = new lib.TessellateProvider(client, board, new lib.Y.Doc());
        provider.doc.getMap().set('inner', new lib.Y.Doc());
        references.set(`${name} document`, new WeakRef(provider.doc));
        return provider;
      };
      for (const [index, client] of clients.entries()) await provide(client, `client ${index}'s`).whenSaved();
      await Promise.all(
        ending === 'close'
          ? clients.map((client) => client.close())
          : [clients[0].signOut({ discardUnsaved: true })],
      );
      provide(clients[0], 'a late');
      references.set('the second client', new WeakRef(clients[1]));
      // The app still has the first.
      globalThis.client = clients[0];
      return references;
    }, ending);
    const held = () => navigator.locks.query().then(({ held = [], pending = [] }) => [...held, ...pending]);
    const giveUpAt = Date.now() + 5000;
    let alive: string[];
    do {
      await page.requestGC();
      alive = await leftovers.evaluate((all) =>
        [...all].filter(([, one]) => one.deref()).map(([name]) => name),
      );
    } while (alive.length > 0 && Date.now() < giveUpAt);
    assert.deepEqual(alive, []);
    await eventually(async () =>
      assert.deepEqual([page.workers().length, await page.evaluate(held)], [0, []]),
    );
  });

  test(`after ${ending}() nothing keeps Node.js running, whatever the app still does`, async () => {
    const printed = await output(`
      import { Awareness } from 'y-protocols/awareness';
      const before = process.getActiveResourcesInfo();
      const client = await open('${ending}');
      const [board, awareness] = [await client.createBoard(), new Awareness(new Y.Doc())];
      clearInterval(awareness._checkInterval);
      const provider = new TessellateProvider(client, board, awareness.doc, { awareness });
      await provider.whenSaved();
      await client.${ending}({ discardUnsaved: true });
      awareness.emit('update', [{ added: [7], updated: [], removed: [] }]);
      provider.disconnect();
      provider.connect();
      const late = new TessellateProvider(client, board, new Y.Doc());
      const refusal = await late.whenSaved().catch((error) => error.code);
      await new Promise((resolve) => setTimeout(() => setImmediate(resolve), 100));
      const left = process.getActiveResourcesInfo().filter((kind) => !before.includes(kind) && kind !== 'Immediate');
      console.log(refusal, left.join());
      process.exit();`);
    assert.deepEqual(printed, [ending === 'close' ? 'closed ' : 'signed-out ']);
  });
}
