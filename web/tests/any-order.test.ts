// One user calls the package in a seeded order, while its line, its role and its process come and go. Whatever was
// called `saved` must reach a newcomer, whatever was `local` must survive a kill, and whatever was `refused` must be in
// the export. `SEEDS=first-last` runs other seeds. `any-order-node.test.ts` runs them in Node.js.

import assert from 'node:assert/strict';
import { after, afterEach, test } from 'node:test';

import type { SaveState } from 'tessellate-sync';

import { Random } from './differential/random.js';
import { type User, buildHarness, createBoard, newUser } from './support/harness.js';
import { World, becomes } from './support/world.js';

const [FIRST = 1, LAST = FIRST] = (process.env.SEEDS ?? '1-4').split('-').map(Number);
const [LIVES, MOST_STEPS] = [4, 14];

const world = await World.start();
const root = await buildHarness(world);
afterEach(() => world.closeProfiles());
after(() => world.stop());

const CALLS = [
  ...['set', 'set', 'delete', 'set in an observer', 'throw in a listener', 'apply an update', 'attach'],
  ...['disconnect', 'connect', 'reopen', 'reopen with content', 'wait', 'wait'],
] as const;
const FAULTS = ['cut', 'mend', 'mend', 'viewer', 'editor', 'editor', 'removed'] as const;

interface Work {
  kind: 'set' | 'delete' | 'attach';
  /** A key of the map, or an attachment's id. */
  name: string;
}

interface Claim extends Work {
  state: SaveState;
}

declare global {
  /** The work that the present provider's state speaks of, and what has been said since the last step. */
  var ledger: { work: Work[]; claims: Claim[]; base: Uint8Array };
}

/** Runs in the page. The provider is made in the same task as the first call, so before the board has loaded. */
async function step({ call, key, board }: { call: (typeof CALLS)[number]; key: string; board: string }) {
  const note = (state: SaveState, work = ledger.work) =>
    ledger.claims.push(...work.map((one) => ({ ...one, state })));
  const ask = () => {
    const work = [...ledger.work];
    note(provider.saveState);
    provider.whenSaved().then(
      () => note('saved', work),
      () => undefined,
    );
  };
  const set = (target = map) => {
    ledger.work.push({ kind: 'set', name: key });
    target.set(key, true);
  };
  const remove = () => {
    const [name] = [...map.keys()].filter((name) => name !== 'base');
    if (!name) return;
    ledger.work.push({ kind: 'delete', name });
    // So that the checks do not look for it, whether or not this deletion is ever confirmed.
    ledger.claims.push({ kind: 'delete', name, state: 'saving' });
    map.delete(name);
  };
  const open = (doc: InstanceType<typeof lib.Y.Doc>) => {
    lib.open(board, doc);
    const opened = provider;
    opened.on('save-state', (state) => opened === provider && note(state));
  };

  if (typeof provider === 'undefined') open(new lib.Y.Doc());
  if (call === 'set') {
    set();
  } else if (call === 'delete') {
    remove();
  } else if (call === 'set in an observer') {
    const trigger = provider.doc.getArray(key);
    trigger.observe(() => {
      set();
      ask();
    });
    trigger.push([0]);
  } else if (call === 'throw in a listener') {
    const fail = () => JSON.parse('full') as never;
    provider.doc.on('updateV2', fail);
    try {
      remove();
    } catch {
      // The app carries on.
    }
    provider.doc.off('updateV2', fail);
    set();
  } else if (call === 'apply an update') {
    const elsewhere = new lib.Y.Doc();
    lib.Y.applyUpdate(elsewhere, ledger.base);
    const before = lib.Y.encodeStateVector(elsewhere);
    elsewhere.getText('base').insert(1, 'x');
    set(elsewhere.getMap('board'));
    lib.Y.applyUpdate(provider.doc, lib.Y.encodeStateAsUpdate(elsewhere, before));
  } else if (call === 'attach') {
    const name = await provider.board.addAttachment(new Uint8Array(30_000)).catch(() => undefined);
    if (name) ledger.work.push({ kind: 'attach', name });
  } else if (call === 'disconnect' || call === 'connect') {
    provider[call]();
  } else if (call === 'wait') {
    await new Promise((resolve) => setTimeout(resolve, 250));
  } else {
    provider.destroy();
    ledger.work = [];
    const doc = new lib.Y.Doc();
    if (call === 'reopen with content') set(doc.getMap('board'));
    open(doc);
  }
  ask();
  await Promise.resolve();
  return ledger.claims.splice(0);
}

/** Runs in the page. Returns the claims that its export and attachments do not bear out. */
async function unmet({ board, claims, deleted }: { board: string; claims: Claim[]; deleted: string[] }) {
  const copy = new lib.Y.Doc();
  lib.Y.applyUpdate(copy, await client.board(board).export());
  const isMet = async ({ kind, name }: Claim) => {
    if (kind === 'delete') return !copy.getMap('board').has(name);
    if (kind === 'set') return copy.getMap('board').has(name) || deleted.includes(name);
    const patience = new Promise<undefined>((resolve) => setTimeout(() => resolve(undefined), 20_000));
    return (await Promise.race([client.board(board).attachment(name), patience]))?.length === 30_000;
  };
  const verdicts = await Promise.all(claims.map(isMet));
  return claims.filter((_, index) => !verdicts[index]);
}

for (let seed = FIRST; seed <= LAST; seed++) {
  test(`every state is true, with the calls of seed ${seed}`, async (context) => {
    const random = new Random(seed);
    const [ada, bo] = await Promise.all([newUser(world, root), newUser(world, root)]);
    const board = await createBoard(ada);
    const base = await ada.page.evaluate(async () => {
      provider.doc.getText('base').insert(0, 'base');
      await provider.whenSaved();
      return [...lib.Y.encodeStateAsUpdate(provider.doc)];
    });
    await bo.page.evaluate(() => client.published());
    let role = 'removed';
    const give = async (next: string) => {
      const change = ({
        user,
        role,
        next,
      }: {
        user: string;
        role: string;
        next: string;
      }): Promise<unknown> => {
        if (next === 'removed') return provider.board.remove(user);
        return role === 'removed'
          ? provider.board.add([user], next as 'editor')
          : provider.board.setRole(user, next as 'editor');
      };
      if (next !== role) await ada.page.evaluate(change, { user: bo.id, role, next });
      role = next;
    };
    await give('editor');
    await becomes(bo.page, () => client.boards[0]?.access, 'member');

    const claims = new Map<string, Claim>();
    const check = async ({ page }: User, states: SaveState[]) => {
      const all = [...claims.values()];
      const deleted = all.filter(({ kind }) => kind === 'delete').map(({ name }) => name);
      assert.deepEqual(
        await page.evaluate(unmet, {
          board,
          claims: all.filter(({ state }) => states.includes(state)),
          deleted,
        }),
        [],
      );
    };
    await check(bo, []);
    for (let life = 0; life < LIVES; life++) {
      await bo.page.evaluate((base) => {
        lib.variables.ledger = { work: [], claims: [], base: new Uint8Array(base) };
      }, base);
      const steps = [];
      for (let count = 3 + random.below(MOST_STEPS); count > 0; count--) {
        if (random.below(4) === 0) {
          const fault = random.pick([...FAULTS]);
          steps.push(fault);
          if (fault === 'cut' || fault === 'mend') bo.line[fault]();
          else await give(fault);
        }
        const call = random.pick([...CALLS]);
        steps.push(call);
        for (const claim of await bo.page.evaluate(step, { call, key: `${life}/${count}`, board }))
          claims.set(JSON.stringify(claim), claim);
      }
      context.diagnostic(steps.join(', '));
      bo.line.cut();
      await bo.page.reload();

      // Its author is gone, so nothing can be made good any more.
      const newcomer = await newUser(world, root);
      await newcomer.page.evaluate(
        (link) => client.join(link),
        await ada.page.evaluate(() => provider.board.createInvite('viewer')),
      );
      await check(newcomer, ['saved']);
      await newcomer.context.close();

      bo.line.mend();
      await bo.page.evaluate(() => lib.start());
      await check(bo, ['local', 'refused']);
    }
    const counts = ['saved', 'local', 'refused'].map(
      (state) => `${[...claims.values()].filter((claim) => claim.state === state).length} ${state}`,
    );
    context.diagnostic(counts.join(', '));
  });
}
