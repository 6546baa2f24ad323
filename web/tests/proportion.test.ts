// The package's work grows with what it is asked to do, and one slow thing holds up no other. Work is counted, not timed.

import assert from 'node:assert/strict';
import type { LookupAddress } from 'node:dns';
import { test } from 'node:test';
import { setImmediate as tick } from 'node:timers/promises';

import type { Request, SignedState } from '../client/src/protocol.js';
import { SaveWaits } from '../client/src/save-waits.js';
import { Storing } from '../client/src/storing.js';
import { Inbox } from '../client/src/worker/inbox.js';
import { sharedLookup } from '../client/src/worker/names.js';
import { ViewPresence } from '../client/src/worker/view-presence.js';
import { Waits } from '../client/src/worker/waits.js';

const MANY = 2000;
const range = (length: number) => Array.from({ length }, (_, index) => index);

test('a turn asks only the waits that it concerns, and a sweep finds the rest', (t) => {
  t.mock.timers.enable({ apis: ['setTimeout'] });
  const [waits, ended] = [new Waits(() => undefined), new Set<number>()];
  let [asks, upTo] = [0, -1];
  const look = (...subjects: string[]) =>
    waits.look(
      () => subjects,
      () => false,
    );
  for (const index of range(MANY)) {
    const ask = () => (asks++, index <= upTo && !!ended.add(index));
    waits.add(index < MANY / 2 ? { subject: `${index}`, ask } : { subject: 'board', isInOrder: true, ask });
  }
  look();
  for (upTo = 0; upTo < MANY / 4; upTo++) look(`${upTo}`, 'board');
  assert.equal(ended.size, MANY / 4);
  assert.ok(asks < 2 * MANY, `${asks} questions`);
  upTo = MANY;
  t.mock.timers.tick(1000);
  look();
  assert.equal(ended.size, MANY);
});

test('a wait among many is asked in the turn after its rows have been loaded', (t) => {
  t.mock.timers.enable({ apis: ['setTimeout'] });
  const waits = new Waits(() => undefined);
  let asks = 0;
  for (const index of range(MANY)) waits.add({ subject: `${index}`, ask: () => ++asks > MANY });
  waits.look(
    () => [],
    () => true,
  );
  waits.handleLoaded();
  waits.look(
    () => [],
    () => false,
  );
  assert.equal(asks, 2 * MANY);
});

test('a keystroke passes a flood of calls, but not a removal', () => {
  const inbox = new Inbox({ requestTurn: () => undefined, core: { prepareBoard: () => true } }, () => true);
  const handled: string[] = [];
  const add = (name: string, request: object, subject: string) =>
    inbox.add({ tab: 'tab', request: request as Request, subject, handle: () => void handled.push(name) });
  range(MANY).forEach(() =>
    add('file', { type: 'call', method: 'addAttachment', args: ['space-1'] }, 'space-1'),
  );
  add('first', { type: 'edit', view: 'a' }, 'space-2');
  add('removal', { type: 'call', method: 'shutOut', args: ['space'] }, 'space');
  add('second', { type: 'edit', view: 'a' }, 'space-2');
  assert.ok(handled.indexOf('first') <= 32 && handled.at(-1) === 'first');
  range(MANY).forEach(() => inbox.beginTurn());
  assert.deepEqual(handled.slice(MANY + 1), ['removal', 'second']);
});

test('nor does a keystroke wait behind the files of its own board, or a wait for its last one', () => {
  const inbox = new Inbox({ requestTurn: () => undefined, core: { prepareBoard: () => true } }, () => true);
  const add = (request: object, handle: () => void = () => undefined) =>
    inbox.add({ tab: 'tab', request: request as Request, subject: 'board', handle });
  const call = (method: string) => add({ type: 'call', method, args: ['board'] });
  let typed = 0;
  range(MANY).forEach(() => call('addAttachment'));
  call('flushBoard');
  add({ type: 'edit', view: 'a' }, () => typed++);
  call('exportBoard');
  add({ type: 'edit', view: 'a' }, () => typed++);
  assert.equal(typed, 1);
});

test('calls of whenSaved are not all visited for each change, and share a flush', async () => {
  const saving = { state: 'saving', borrows: false, end: undefined } as const;
  let [looks, flushes, isStored] = [0, 0, false];
  const waits: SaveWaits = new SaveWaits(
    () => (flushes++, Promise.resolve()),
    () => waits.review(saving),
  );
  const saved = range(MANY).map(
    () =>
      new Promise<void>((resolve, reject) => {
        waits.add({ isStored: () => (looks++, isStored), resolve, reject });
        waits.review(saving);
      }),
  );
  isStored = true;
  waits.review(saving);
  await Promise.all(saved);
  assert.ok(looks <= 4 * MANY && flushes === 1, `${looks} looks and ${flushes} flushes`);
});

test('work that is stored refreshes only its own board, and a mark waits for no later work', () => {
  const told: string[] = [];
  const storing = new Storing((board) => told.push(board));
  const [first, second, isStored] = [storing.begin('a'), storing.begin('a'), storing.mark('a')];
  storing.begin('a');
  storing.begin('b');
  second();
  assert.ok(!isStored() && told.length === 0);
  first();
  assert.ok(isStored() && storing.has('a'));
  assert.deepEqual(told, ['a']);
});

test('a page that is slow to draw gets only the latest cursor of each client', () => {
  const batches: SignedState[][] = [];
  const presence = new ViewPresence(
    (states) => batches.push(states),
    () => undefined,
  );
  const state = (client: number, clock: number) => Uint8Array.of(1, 0x80 + client, 1, clock);
  for (const clock of range(100)) for (const client of range(8)) presence.show('ann', [state(client, clock)]);
  presence.handleTaken();
  presence.handleTaken();
  assert.deepEqual(batches, [
    [['ann', state(0, 0)]],
    range(8).map((client) => ['ann', state((client + 1) % 8, 99)]),
  ]);
});

test('a page whose timers are throttled is asked to renew its state before others drop it', (t) => {
  t.mock.timers.enable({ apis: ['setTimeout'] });
  let prompts = 0;
  const presence = new ViewPresence(
    () => undefined,
    () => prompts++,
  );
  for (const waitMs of [18_000, 18_000, 25_000]) {
    assert.equal(prompts, 0);
    presence.noteOwnState();
    t.mock.timers.tick(waitMs);
  }
  assert.equal(prompts, 1);
});

test('a silent name has one lookup open, and is dialled at its last address', async (t) => {
  t.mock.timers.enable({ apis: ['setTimeout'] });
  const answers: ((found: LookupAddress[]) => void)[] = [];
  const [lookup, found] = [
    sharedLookup(() => new Promise((resolve) => answers.push(resolve))),
    [] as unknown[],
  ];
  const dial = () => range(5).forEach(() => lookup('relay.test', {}, (_, address) => found.push(address)));
  dial();
  answers[0]?.([{ address: '127.0.0.1', family: 4 }]);
  await tick();
  dial();
  t.mock.timers.tick(100);
  await tick();
  assert.equal(answers.length, 2);
  assert.deepEqual(found, Array(10).fill('127.0.0.1'));
});
