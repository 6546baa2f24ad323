// Hands the package to the tests, in a page or in a Node.js process.

import { type Options, Tessellate, TessellateProvider } from 'tessellate-sync';
import * as Y from 'yjs';

/** `tab` gets the variables that tests use. `site` serves the federation file. */
export function makeHarness(tab: typeof globalThis, site: string) {
  const harness = {
    variables: tab,
    Y,
    Tessellate,
    TessellateProvider,
    federation: () => fetch(new URL('/federation.toml', site)).then((response) => response.text()),
    async start(options: Partial<Options> = {}) {
      tab.client = await Tessellate.open({ federation: await harness.federation(), ...options });
      return tab.client.user;
    },
    open(board: string, doc = new Y.Doc()) {
      tab.provider = new TessellateProvider(tab.client, board, doc);
      // Renewals would hide a lost message.
      clearInterval(tab.provider.awareness._checkInterval as number);
      tab.map = doc.getMap('board');
    },
  };
  return harness;
}

declare global {
  var lib: ReturnType<typeof makeHarness>;
  var client: Tessellate;
  var provider: TessellateProvider;
  /** The map that the command line reads and writes. */
  var map: Y.Map<unknown>;
}
