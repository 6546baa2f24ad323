// The host's verdict on a view's edits, beside a core whose relays are quicker than its disk.

import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setImmediate } from 'node:timers/promises';

import type { ViewState } from '../client/src/protocol.js';
import type { Driver } from '../client/src/worker/driver.js';
import { OpenBoard } from '../client/src/worker/open-board.js';

test("an edit is not called saved before the device's disk has it", async () => {
  const answers: Record<string | symbol, unknown> = {
    boardStatus: { synced: true, caughtUp: true, standing: 'writer', saving: false },
    takesEdits: true,
    supports: true,
  };
  const core = new Proxy({}, { get: (_, call) => () => answers[call] });
  const writes: (() => void)[] = [];
  const driver = {
    core,
    disk: {},
    act: (call: (core: object) => unknown) => call(core),
    durable: () => new Promise<void>((resolve) => writes.push(resolve)),
    requestTurn: () => undefined,
  };
  const [board, update] = [new OpenBoard(driver as unknown as Driver, 'board'), new Uint8Array(2)];
  let told: ViewState | undefined;
  const savedThrough = async () => {
    await setImmediate();
    board.endTurn();
    return told?.saveState === 'saved' ? told.through : 0;
  };
  board.addView(
    { type: 'open', view: 'view', board: 'board', stateVector: update, outermost: undefined },
    (message) => {
      if ('state' in message) told = message.state;
    },
  );
  board.receive({
    type: 'catch-up',
    view: 'view',
    sequence: 1,
    update,
    unchecked: update,
    keepsHistory: false,
  });
  board.receive({ type: 'edit', view: 'view', sequence: 2, update, isApplied: false });
  assert.equal(await savedThrough(), 0);
  writes.forEach((end) => end());
  assert.equal(await savedThrough(), 2);
});
