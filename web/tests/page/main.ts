// A blank page that hands the package to the tests.

import { type Options, Tessellate, TessellateProvider } from 'tessellate-sync';
import * as Y from 'yjs';

const harness = {
  Y,
  Tessellate,
  TessellateProvider,
  federation: () => fetch('/federation.toml').then((response) => response.text()),
  async start(options: Partial<Options> = {}) {
    window.client = await Tessellate.open({ federation: await harness.federation(), ...options });
    return client.user;
  },
  open(board: string, doc = new Y.Doc()) {
    window.provider = new TessellateProvider(client, board, doc);
    // Renewals would hide a lost message.
    clearInterval(provider.awareness._checkInterval as number);
    window.map = doc.getMap('board');
  },
};

declare global {
  var lib: typeof harness;
  var client: Tessellate;
  var provider: TessellateProvider;
  /** The map that the command line reads and writes. */
  var map: Y.Map<unknown>;
}

window.lib = harness;
