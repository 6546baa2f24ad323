// The list and the bulk read are the app's own requests, as they would be its own SQL.

import { HocuspocusProvider, HocuspocusProviderWebsocket } from '@hocuspocus/provider';
import * as decoding from 'lib0/decoding';

import type { Backend } from './backend.js';

const server = new URLSearchParams(location.search).get('hocuspocus') ?? '';
const ask = (path: string) => fetch(`http://${server}/${path}`);
let socket: HocuspocusProviderWebsocket;

export const backend: Backend = {
  start() {
    socket = new HocuspocusProviderWebsocket({ url: `ws://${server}` });
    return Promise.resolve();
  },
  link: () => Promise.resolve(undefined),
  createSpace: async () => (await ask('create')).text(),
  createBoard: async (space, title) => (await ask(`create/${space}/${encodeURIComponent(title)}`)).text(),
  list: async (space) => (await ask(`list/${space}`)).json() as ReturnType<Backend['list']>,
  connect(name, document) {
    const provider = new HocuspocusProvider({ websocketProvider: socket, name, document });
    provider.attach();
    const whenSaved = () =>
      new Promise<void>((resolve) => {
        const look = () => provider.isSynced && !provider.hasUnsyncedChanges && resolve();
        provider.on('unsyncedChanges', look).on('synced', look);
        look();
      });
    return { whenSaved, close: () => provider.destroy() };
  },
  async readAll(space, _boards, take) {
    const all = decoding.createDecoder(new Uint8Array(await (await ask(`read/${space}`)).arrayBuffer()));
    while (decoding.hasContent(all)) take(decoding.readVarUint8Array(all));
  },
};
