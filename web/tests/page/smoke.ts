// A page that tests itself, for a browser that Playwright cannot drive. It joins by the invite after the `#`.

import { makeHarness } from './harness.js';

const lib = makeHarness(globalThis, location.href);

async function run(): Promise<void> {
  // The store takes a key at the second start.
  const user = await lib.start({
    storageKey: sessionStorage.length > 0 ? new Uint8Array(32).fill(1) : undefined,
  });
  const isFirstLoad = client.boards.length === 0;
  lib.open(client.boards[0]?.id ?? (await client.join(location.hash.slice(1))));
  await new Promise((resolve) => provider.once('synced', resolve));
  if (isFirstLoad) {
    map.set('user', user);
    map.set('attachment', await provider.board.addAttachment(new TextEncoder().encode('from Firefox')));
    await provider.whenSaved();
    await client.confirmRecoveryKeyKept();
    sessionStorage.setItem('loaded', 'once');
    return location.reload();
  }
  map.set('echo', map.get('native'));
  map.set('resumed', map.get('user') === user);
  await provider.whenSaved();
  console.log('smoke: passed');
}

run().catch((error: unknown) => console.log(`smoke: ${String(error)}`));
