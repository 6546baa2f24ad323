import { Tessellate, TessellateProvider } from 'tessellate-sync';

import type { Backend } from './backend.js';

let client: Tessellate;

export const backend: Backend = {
  async start(linkCode) {
    const federation = await (await fetch('/federation.toml')).text();
    client = await Tessellate.open({ federation, linkCode });
  },
  link: () => client.linkDevice(),
  createSpace: () => client.createSpace('Company'),
  createBoard: (space, title) => client.space(space).createBoard(title),
  list: (id, count) =>
    new Promise((resolve) => {
      const space = client.space(id);
      const look = () => space.boards.length > count && resolve(space.boards.slice(1));
      client.on('space', look);
      look();
    }),
  connect(board, doc) {
    const provider = new TessellateProvider(client, board, doc);
    return { whenSaved: () => provider.whenSaved(), close: () => provider.destroy() };
  },
  readAll: (_space, boards, take) =>
    new Promise((resolve, reject) => {
      const left = new Set(boards);
      client.on('refreshed', (board, update) => {
        if (left.delete(board)) take(update);
        if (left.size === 0) resolve();
      });
      for (const board of boards) client.board(board).keepCurrent().catch(reject);
    }),
};
