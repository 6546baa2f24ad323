// Seeded orders of requests, of their waits and of the store's loads, against the inbox alone.

import assert from 'node:assert/strict';
import { test } from 'node:test';

import { ruleOf } from '../client/src/call-rules.js';
import type { Request } from '../client/src/protocol.js';
import type { Calls } from '../client/src/worker/calls.js';
import { Inbox } from '../client/src/worker/inbox.js';
import { Random } from './differential/random.js';

const [SEEDS, STEPS] = [300, 200];
const [TABS, GROUPS] = [
  ['left', 'right'],
  ['a', 'b'],
];
const CHANGES = ['change', 'createInvite', 'stopWriting', 'shutOut', 'offboard'] as const;
const LISTING = ['renameBoard', 'setTrashed', 'purgeBoards'] as const;
const CONTENT = ['exportBoard', 'discardRefused', 'saveVersion', 'deleteVersion'] as const;
const KINDS = [...CHANGES, ...LISTING, ...CONTENT, 'members', 'edit', 'edit', 'edit'] as const;

interface Sent {
  kind: (typeof KINDS)[number];
  tab: string;
  group: string;
  board: string;
}

const isIn = (kinds: readonly string[], ...all: Sent[]) => all.every(({ kind }) => kinds.includes(kind));

/** What the manual promises, in other terms than the inbox's. */
function mustFollow(later: Sent, earlier: Sent): boolean {
  const isSameGroup = later.group === earlier.group || [later.kind, earlier.kind].includes('offboard');
  if (later.kind === 'edit' && earlier.kind === 'edit')
    return later.tab + later.board === earlier.tab + earlier.board;
  if (later.kind === 'edit') return isSameGroup && isIn(['shutOut', 'offboard'], earlier);
  if (earlier.kind === 'edit') return true;
  if (isIn(CHANGES, later, earlier)) return isSameGroup;
  if (isIn(LISTING, later, earlier)) return later.board === earlier.board;
  return isIn(CONTENT, later, earlier) && later.tab === earlier.tab;
}

function requestOf({ kind, tab, group, board }: Sent): { request: Request; subject?: string } {
  if (kind === 'edit') return { request: { type: kind, view: tab + board } as Request, subject: board };
  const args =
    kind === 'purgeBoards'
      ? [group, [board]]
      : isIn(CHANGES, { kind, tab, group, board })
        ? [group]
        : [board, group];
  const request = { type: 'call', id: 0, method: kind, args, mayStart: true } as const;
  return kind === 'offboard' ? { request } : { request, subject: args[0] as string };
}

async function play(seed: number): Promise<void> {
  const [random, loaded, waits] = [new Random(seed), new Set<string>(), [] as (() => void)[]];
  const core = { prepareBoard: (board: string) => loaded.has(board) };
  const inbox = new Inbox({ requestTurn: () => undefined, core }, () => false);
  const unhandled: Sent[] = [];
  const send = () => {
    const group = random.pick(GROUPS);
    const sent = {
      kind: random.pick(KINDS),
      tab: random.pick(TABS),
      group,
      board: group + String(random.below(2)),
    };
    const rule = sent.kind === 'edit' ? {} : ruleOf(sent.kind satisfies keyof Calls);
    const mustWait = !!(rule.after ?? rule.lists) && random.chance(0.5);
    const handle = () => {
      const at = unhandled.indexOf(sent);
      assert.ok(at >= 0, `seed ${seed}: a request was handled twice`);
      const passed = unhandled.slice(0, at).filter((earlier) => mustFollow(sent, earlier));
      assert.deepEqual(passed, [], `seed ${seed}: ${JSON.stringify(sent)} has passed these`);
      assert.ok(!rule.opens || loaded.has(sent.board), `seed ${seed}: a board was opened without its rows`);
      unhandled.splice(at, 1);
    };
    const prepare = () => (mustWait ? new Promise<void>((resolve) => waits.push(resolve)) : undefined);
    unhandled.push(sent);
    inbox.add({ ...requestOf(sent), tab: sent.tab, prepare, handle });
  };
  const load = (board: string) => (loaded.add(board), inbox.advance());
  const steps = [
    ...[send, send, send],
    () => waits.splice(random.below(waits.length), 1)[0]?.(),
    () => load(random.pick(GROUPS) + String(random.below(2))),
    () => (inbox.beginTurn(), random.chance(0.3) && loaded.clear()),
  ];
  for (let step = 0; step < STEPS; step++) await Promise.resolve(random.pick(steps)());

  for (const group of GROUPS) for (const number of [0, 1]) load(group + String(number));
  for (let turn = 0; turn < STEPS; turn++) inbox.beginTurn();
  const mayWait = ({ kind }: Sent) => !['edit', 'shutOut', 'offboard', 'members'].includes(kind);
  assert.ok(unhandled.every(mayWait), `seed ${seed}: an edit or a removal waits for a parked call`);
  for (let turn = 0; turn < 2 * STEPS && unhandled.length > 0; turn++) {
    await Promise.resolve(waits.pop()?.());
    inbox.beginTurn();
  }
  assert.deepEqual(unhandled, [], `seed ${seed}: these never began`);
}

test('no request passes one that it must follow, and every one begins once', async () => {
  for (let seed = 1; seed <= SEEDS; seed++) await play(seed);
});
