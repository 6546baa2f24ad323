// One board's life: browsers and native devices edit it at random, and one side then takes a snapshot.

import assert from 'node:assert/strict';
import { setTimeout as sleep } from 'node:timers/promises';

import { fromHexString } from 'lib0/buffer';
import type { Page } from 'playwright-core';
import * as Y from 'yjs';

import type { Line } from '../support/line.js';
import { PATIENCE_MS, type World, becomes, eventually, openTab } from '../support/world.js';
import { describe } from './describe.js';
import { KEYS, WORDS, rootsOf } from './edits.js';
import type { Native, Natives, Shown } from './natives.js';
import { Random } from './random.js';

/** Relays ask for a snapshot after this many records, or up to half as many again. */
export const SNAPSHOT_AFTER = 16;
const STEPS = 70;

interface Tab {
  name: string;
  user: string;
  page: Page;
  line: Line;
}

/** The people of a run of histories. Ada has two tabs, and Vi may only view. */
export class Cast {
  static async gather(world: World, site: string, natives: Natives): Promise<Cast> {
    const arrive = async (...names: string[]) => {
      const [visitor, tabs] = [await world.visitor(site), [] as Tab[]];
      for (const name of names) {
        const page = await openTab(visitor);
        tabs.push({ name, page, line: visitor.line, user: await page.evaluate(() => tab.start()) });
      }
      return tabs;
    };
    const tabs = await Promise.all([
      arrive('Ada', "Ada's second tab"),
      arrive('Bo'),
      arrive('Vi'),
      arrive('New'),
    ]);
    const [ada, second, bo, viewer, newcomer] = tabs.flat() as [Tab, Tab, Tab, Tab, Tab];
    const writers = await Promise.all([natives.start(), natives.start()]);
    return new Cast([ada, second, bo], viewer, newcomer, writers, natives);
  }

  private constructor(
    readonly editors: [Tab, Tab, Tab],
    readonly viewer: Tab,
    readonly newcomer: Tab,
    readonly nativeEditors: [Native, Native],
    readonly natives: Natives,
  ) {}

  get members(): Tab[] {
    return [...this.editors, this.viewer];
  }

  async leave(): Promise<void> {
    await Promise.all(this.nativeEditors.map(({ call }) => call('close')));
    for (const { page, line } of [...this.members, this.newcomer]) {
      await page.context().close();
      line.close();
    }
  }
}

/** A board that only plain Yjs has touched. In one transaction and with no root in use, it tidies nothing. */
function plain(updates: string[]): Y.Doc {
  const doc = new Y.Doc({ gc: false });
  // Yjs changes some values of a part that it keeps waiting, so that is dropped and its update applied again.
  const isEarly = (update: string) => {
    Y.applyUpdate(doc, fromHexString(update));
    const rest = doc.store.pendingStructs;
    doc.store.pendingStructs = null;
    return rest !== null;
  };
  doc.transact(() => {
    for (let left = updates, passes = 0; left.length && passes <= updates.length; passes++)
      left = left.filter(isEarly);
  });
  return doc;
}

/** Deleting a pair half by half spoils it in plain Yjs's earlier versions too. Merged deletions leave it whole. */
function mendPairs(expected: string, shown = ''): string {
  const mend = (pair: string, at: number) => (shown.startsWith('😀', at) ? '😀' : pair);
  return expected.replace(/\ufffd\ufffd/g, mend);
}

export class History {
  private readonly random: Random;
  private readonly keepsHistory: boolean;
  private board = '';
  private readonly nativeUpdates: string[] = [];
  /** Taken with `Y.snapshot` in a document with `gc: false`. */
  private readonly versions: string[] = [];

  constructor(
    private readonly cast: Cast,
    seed: number,
  ) {
    this.random = new Random(seed);
    this.keepsHistory = this.random.chance(0.4);
  }

  /** Every member and two newcomers must end with what plain Yjs makes of the writers' updates. */
  async checkEquality(): Promise<void> {
    await this.begin();
    await this.play();
    await this.reconnect();
    await this.assertMembersMatch();
    const nativeNewcomer = await this.takeSnapshot(this.random.pick(['browsers', 'natives']));
    const expected = await this.assertMembersMatch();
    await this.assertNativeMatches(nativeNewcomer, expected, 'the native newcomer');
    await nativeNewcomer.call('close');

    const { newcomer } = this.cast;
    await this.add([newcomer.user], 'editor');
    await this.open(newcomer, !this.keepsHistory);
    await this.assertTabMatches(newcomer, expected);
    for (const version of this.versions) {
      const then = Y.createDocFromSnapshot(expected, Y.decodeSnapshot(fromHexString(version)));
      const shown = await newcomer.page.evaluate((version) => tab.describeVersion(version), version);
      assert.deepEqual(
        shown,
        describe(then).map((line, at) => mendPairs(line, shown[at])),
        "the newcomer's earlier version",
      );
    }
    await this.end([newcomer]);
  }

  /** Each writer is cut off for good as soon as it has been told that its edits are saved, or refused. */
  async checkSaved(): Promise<void> {
    const { editors, nativeEditors, newcomer, natives } = this.cast;
    await this.begin();
    const nativeNewcomer = await natives.start();
    await this.add([newcomer.user, nativeNewcomer.user], 'viewer');
    await this.play();
    if (this.random.chance(0.3)) await this.random.pick(editors).page.evaluate(() => tab.editPastTheLimit());
    await this.play(10);
    const covered: string[] = [];
    for (const tabs of [editors.slice(0, 2), editors.slice(2)]) {
      if (this.random.chance(0.8)) {
        tabs.forEach(({ line }) => line.mend());
        for (const { page } of tabs) covered.push(...(await page.evaluate(() => tab.save())));
      }
      tabs.forEach(({ line }) => line.cut());
    }
    for (const { call } of nativeEditors) await call({ setOnline: false });

    await this.open(newcomer, true);
    await nativeNewcomer.call({ open: { board: this.board } });
    await nativeNewcomer.call('sync');
    const inBrowser = Y.decodeSnapshot(fromHexString(await newcomer.page.evaluate(() => tab.version())));
    const natively = Y.snapshot(plain([(await nativeNewcomer.call<Shown>('show')).update]));
    for (const update of covered.map(fromHexString)) {
      assert.ok(Y.snapshotContainsUpdate(inBrowser, update), 'the newcomer lacks a saved edit');
      assert.ok(Y.snapshotContainsUpdate(natively, update), 'the native newcomer lacks a saved edit');
    }
    await nativeNewcomer.call('close');
    await this.reconnect();
    await this.end([newcomer]);
  }

  private async begin(): Promise<void> {
    const { editors, viewer, nativeEditors, members } = this.cast;
    const [ada, , bo] = editors;
    this.board = await ada.page.evaluate(() => tab.client.createBoard());
    const editorIds = [bo, ...nativeEditors].map(({ user }) => user);
    await Promise.all([this.add(editorIds, 'editor'), this.add([viewer.user], 'viewer')]);
    await Promise.all([
      ...members.map((member) => this.open(member, !(this.keepsHistory && member === bo))),
      ...nativeEditors.map(({ call }) => call({ open: { board: this.board } }).then(() => call('sync'))),
    ]);
    await bo.page.evaluate(() => tab.provider.whenSaved());
  }

  private async play(steps = STEPS): Promise<void> {
    const [{ editors, nativeEditors, members }, { random }] = [this.cast, this];
    for (let step = 0; step < steps; step++) {
      const [editor, native, roll] = [random.pick(editors), random.pick(nativeEditors), random.below(100)];
      if (roll < 60) await editor.page.evaluate((seed) => tab.edit(seed), random.seed());
      else if (roll < 75) await this.editNatively(native, this.nativeEdit());
      else if (roll < 78) random.pick(members).line.cut();
      else if (roll < 84) random.pick(members).line.mend();
      else if (roll < 88) await native.call({ setOnline: random.chance(0.6) });
      else if (roll < 97 || !this.keepsHistory) await sleep(random.below(40));
      else this.versions.push(await editors[2].page.evaluate(() => tab.version()));
    }
  }

  private nativeEdit(): string | object {
    const key = this.random.pick(KEYS);
    return this.random.pick([
      { set: key },
      { unset: key },
      'prepend',
      'append',
      'appendBold',
      'push',
      'shift',
    ]);
  }

  private async editNatively({ call }: Native, edit: string | object): Promise<void> {
    this.nativeUpdates.push(await call<string>({ edit: { edit, value: this.random.pick(WORDS) } }));
  }

  private async reconnect(): Promise<void> {
    this.cast.members.forEach(({ line }) => line.mend());
    for (const { call } of this.cast.nativeEditors) await call({ setOnline: true });
  }

  /** Only one side is online while it lengthens the log. Returns a newcomer that started from its snapshot. */
  private async takeSnapshot(side: 'browsers' | 'natives'): Promise<Native> {
    const { editors, nativeEditors, natives } = this.cast;
    // A relay that has asked a device on the side that is cut off waits some seconds before it asks another.
    for (let padded = 0, began = Date.now(); ;) {
      assert.ok(Date.now() - began < PATIENCE_MS, `the ${side} never got the board trimmed`);
      const newcomer = await natives.start();
      editors[0].line.mend();
      await this.add([newcomer.user], 'viewer');
      if (side === 'natives') editors.forEach(({ line }) => line.cut());
      for (const { call } of nativeEditors) await call({ setOnline: side === 'natives' });
      for (
        const end = padded + Math.min(padded, 20 * SNAPSHOT_AFTER) + 3 * SNAPSHOT_AFTER;
        padded < end;
        padded++
      ) {
        if (side === 'browsers') await editors[padded % 3]?.page.evaluate(() => tab.pad());
        else
          await this.editNatively(nativeEditors[0], { set: 'pad' }).then(() =>
            nativeEditors[0].call('flush'),
          );
      }
      await sleep(700);
      await newcomer.call({ open: { board: this.board } });
      await newcomer.call('sync');
      const { snapshots, edits } = await newcomer.call<Shown>('show');
      if (snapshots > 0 && edits < padded) return this.reconnect().then(() => newcomer);
      await newcomer.call('close');
    }
  }

  private async assertMembersMatch(): Promise<Y.Doc> {
    const { editors, nativeEditors, members } = this.cast;
    let expected = new Y.Doc();
    await eventually(async () => {
      for (const { call } of nativeEditors) await call('flush');
      const written = await Promise.all(editors.map(({ page }) => page.evaluate(() => tab.written)));
      expected = plain([...written.flat(), ...this.nativeUpdates]);
      for (const member of members) await this.assertTabMatches(member, expected);
      for (const native of nativeEditors) await this.assertNativeMatches(native, expected, 'a native editor');
    });
    return expected;
  }

  private async assertTabMatches({ name, page }: Tab, expected: Y.Doc): Promise<void> {
    const [state, shown, exported] = await page.evaluate(
      async () => [tab.provider.saveState, tab.describe(), await tab.export()] as const,
    );
    assert.deepEqual({ name, state, shown }, { name, state: 'saved', shown: describe(expected) });
    assert.deepEqual({ name, exported: describe(plain([exported])) }, { name, exported: shown });
  }

  private async assertNativeMatches({ call }: Native, expected: Y.Doc, name: string): Promise<void> {
    const [{ update, view }, { text, map, array }] = [await call<Shown>('show'), rootsOf(expected)];
    assert.deepEqual({ name, exported: describe(plain([update])) }, { name, exported: describe(expected) });
    const keys = [...map.keys()].sort((one, other) => Buffer.compare(Buffer.from(one), Buffer.from(other)));
    assert.deepEqual({ name, ...view }, { name, text: text.toJSON(), keys, length: array.length });
  }

  private async add(users: string[], role: 'viewer' | 'editor'): Promise<void> {
    const leftOut = await this.cast.editors[0].page.evaluate(
      ({ board, users, role }) => tab.client.board(board).add(users, role),
      { board: this.board, users, role },
    );
    assert.deepEqual(leftOut, []);
  }

  private async open({ page }: Tab, gc: boolean): Promise<void> {
    await page.evaluate(({ board, gc }) => tab.open(board, gc), { board: this.board, gc });
    await becomes(page, () => tab.provider.synced, true);
  }

  private async end(others: Tab[]): Promise<void> {
    for (const { page } of [...this.cast.members, ...others]) await page.evaluate(() => tab.close());
  }
}
