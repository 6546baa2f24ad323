// Documents that differ from their own updates.

import assert from 'node:assert/strict';
import { after, test } from 'node:test';

import { TessellateProvider } from 'tessellate-sync';
import * as Y from 'yjs';

import { startLoneClient } from './support/lone-client.js';

const { client, stop } = await startLoneClient();
after(stop);

test(
  'a root whose name has half an emoji looks the same to its author',
  { todo: 'a known issue' },
  async () => {
    const [provider, copy] = [
      new TessellateProvider(client, await client.createBoard(), new Y.Doc()),
      new Y.Doc(),
    ];
    provider.doc.getMap('😀'.slice(1)).set('key', 'value');
    await provider.whenSaved();
    Y.applyUpdate(copy, await provider.board.export());
    assert.deepEqual([...copy.share.keys()], [...provider.doc.share.keys()]);
  },
);

test(
  'a copy of a document with a value that was altered in place is saved',
  { todo: 'a known issue' },
  async () => {
    const [first, copy] = [
      new TessellateProvider(client, await client.createBoard(), new Y.Doc()),
      new Y.Doc(),
    ];
    const point = { x: 1 };
    first.doc.getMap().set('point', point);
    await first.whenSaved();
    first.destroy();
    point.x = 2;
    Y.applyUpdate(copy, Y.encodeStateAsUpdate(first.doc));
    copy.getMap().set('later', 'edit');
    await assert.doesNotReject(new TessellateProvider(client, first.board.id, copy).whenSaved());
  },
);
