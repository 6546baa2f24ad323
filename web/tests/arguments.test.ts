// Every public call, with arguments that only plain JavaScript can give it.

import assert from 'node:assert/strict';
import { after, test } from 'node:test';

import { buildHarness } from './support/harness.js';
import { scriptsIn } from './support/scripts.js';
import { World } from './support/world.js';

const world = await World.start();
const { output } = scriptsIn(await buildHarness(world), world.cluster.federation);
after(() => world.stop());

test('a call with a senseless argument rejects, and changes nothing', async () => {
  const printed = await output(`
    import { Board, Space } from 'tessellate-sync';
    const client = await open('tessellate');
    const board = client.board(await client.createBoard('Plan'));
    await Promise.all([board.rotateKeys(), client.published()]);
    client.on('error', (error) => console.log('the device failed:', error.message));

    const id = 'ab'.repeat(32);
    const kinds = {
      text: [id, [null, 7, NaN, true, {}, [id], () => id]],
      texts: [[id], [undefined, null, id, [7], [undefined], new Array(2), new Set([id])]],
      role: ['viewer', [undefined, null, 0, 'owner', 'Viewer', { viewer: null }]],
      seconds: [60, [null, NaN, Infinity, -1, 0, 0.5, '60', true, new Date()]],
      id: [1, [undefined, null, NaN, -1, 1.5, '1', {}]],
      bytes: [new Uint8Array(1), [undefined, null, 7, 'words', [1], {}]],
      name: [{}, [null, 'other', 7, [], { name: 7 }]],
      open: [{}, [undefined, federation, {}, ...['name', 'token', 'linkCode', 'recoveryKey', 'signIn', 'create'].map((key) => ({ federation, [key]: 7 }))]],
      revoking: [{}, [null, id, [id], { keep: id }, { keep: [7] }, { recoveryKey: 7 }]],
      owning: [{}, [null, id, { owner: 7 }]],
      succeeding: [{}, [null, id, { successor: 7 }]],
      removing: [{}, [null, true, { keepInvites: 'false' }]],
      terms: [{}, [null, 5, { maxUses: NaN }, { maxUses: '1' }, { outlastsLeavers: 'no' }]],
      adding: [{}, [null, 5, { signal: {} }, { onProgress: true }]],
      range: [{}, [null, [0, 9], { start: -1 }, { end: '9' }, { end: NaN }]],
      update: [new Uint8Array(2), [undefined, 'text', [0, 0]]],
      flag: [true, [null, 0, 'false']],
      signingOut: [{}, [null, true, { discardUnsaved: 'false' }]],
    };
    const calls = [
      [Tessellate, Tessellate, { open: ['open'], erase: ['name'], salvage: ['name'] }],
      [client, Tessellate.prototype, {
        createBoard: ['text', 'owning'], createSpace: ['text', 'owning'], offboard: ['text', 'succeeding'], groupsAwaiting: ['id'],
        join: ['text'], dismissChange: ['id'], renameDevice: ['text'], revokeDevice: ['text', 'revoking'],
        revokedWith: ['text', 'revoking'], nextRecoveryKey: ['text'], replaceRecoveryKey: ['text', 'text'], resumeRecovery: ['text'],
        signOut: ['signingOut'], wrapRecoveryKey: ['bytes'], deleteAccount: ['text'],
      }],
      [board, Object.getPrototypeOf(Board.prototype), {
        add: ['texts', 'role'], remove: ['text', 'removing'], setRole: ['text', 'role'], rename: ['text'], setName: ['text'],
        createInvite: ['role', 'seconds', 'terms'], inviteSecret: ['text'], revokeInvite: ['text'], setOwner: ['text'],
      }],
      [board, Board.prototype, {
        rename: ['text'], keepCurrent: ['flag'], addAttachment: ['bytes', 'adding'], attachmentStream: ['text', 'range'], attachment: ['text'], removeAttachment: ['text'],
        saveVersion: ['text'], extendVersion: ['text', 'update', 'text'], version: ['text'], restoreVersion: ['text'], openVersion: ['text'], deleteVersion: ['text'],
      }],
      [client.space(board.id), Space.prototype, { createBoard: ['text'], purge: ['texts'] }],
    ];
    const state = () => JSON.stringify([client.boards, client.changes]);
    const before = state();
    for (const [target, methods, table] of calls) {
      // So that a new call is not left out. The others are private, or throw at once.
      for (const [name, { value }] of Object.entries(Object.getOwnPropertyDescriptors(methods)))
        if (typeof value === 'function' && value.length > 0 && !table[name] && !/^(constructor|board|space|followList|receive|stop|change|changeOwn)$/.test(name))
          console.log('not tried:', name);
      for (const [name, parameters] of Object.entries(table))
        for (const [index, kind] of parameters.entries())
          for (const wrong of kinds[kind][1]) {
            const call = () => target[name](...parameters.map((kind) => kinds[kind][0]).with(index, wrong));
            // Only a call that returns no promise may throw.
            const error = await (name === 'attachmentStream' ? Promise.resolve().then(call) : call()).then(() => 'none', (error) => error);
            if (!/^TypeError: (expected .* for|an attachment must be)|unknown variant/.test(error)) console.log(name, index, String(wrong), String(error));
          }
    }
    // These are of the right kinds, and the core turns them down.
    for (const call of [
      () => board.add([], 'viewer'), () => board.add([''], 'viewer'), () => board.remove(''), () => board.setRole('', 'viewer'),
      () => board.createInvite('viewer', 1e30), () => board.createInvite('viewer', 60, { maxUses: 0 }), () => board.revokeInvite(''),
      () => board.removeAttachment(''), () => board.attachment(''), () => client.join(''), () => client.revokeDevice(''),
      () => client.replaceRecoveryKey(client.recoveryKey, client.recoveryKey), () => client.board('').rename('Other'), () => board.clear(),
    ])
      await call().then(() => console.log('done:', String(call)), () => {});
    const doc = new Y.Doc();
    for (const rest of [[7, doc], [board.id], [board.id, doc.getMap()], [board.id, doc, true], [board.id, doc, { connect: 'no' }], [board.id, doc, { subdocs: 1 }], [board.id, doc, { awareness: {} }]])
      try {
        new TessellateProvider(client, ...rest).destroy();
        console.log('a provider took', rest.length, 'arguments');
      } catch (error) {
        if (!/expected .* for/.test(error)) console.log(String(error));
      }
    await client.devices();
    console.log(state() === before);
    await client.close();`);
  assert.deepEqual(printed, ['true']);
});
