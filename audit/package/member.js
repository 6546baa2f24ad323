// One device that uses the npm package as an app would. The same code runs in a page and in Node.js.
// Each call answers with the exit code that the command line would give: 0 done, 1 refused, 3 not confirmed in time.

import * as Y from 'yjs';
import { Tessellate, TessellateProvider } from 'tessellate-sync';

const POLL_MS = 10;

export class Member {
  /** `print` gets the board whenever it changes, between `watch` and `unwatch`. */
  constructor(options, seconds, print) {
    Object.assign(this, { options, seconds, print });
  }

  async call(op, ...words) {
    this.deadline = Date.now() + 1000 * this.seconds;
    try {
      const [isDone, out = ''] = await this[op](...words);
      return { exit: isDone ? 0 : 3, out, err: '' };
    } catch (error) {
      return { exit: 1, out: '', err: String(error) };
    }
  }

  async init(linkCode) {
    this.client = await Tessellate.open({ ...this.options, linkCode });
    const [isPublished] = await this.sync();
    return [isPublished, this.client.user];
  }

  async whoami() {
    return [true, this.client.device];
  }

  async sync() {
    return [(await this.inTime(this.client.published())) && (await this.isSent())];
  }

  async set(id, key, value) {
    await this.open(id);
    if (!this.provider.writable && !(await this.until(() => this.isMember() && this.provider.writable)))
      throw new Error('the board did not become writable');
    this.board.set(key, value);
    return [await this.inTime(this.provider.whenSaved())];
  }

  async rotate(id) {
    return [await this.inTime(this.client.board(id).rotateKeys())];
  }

  async show(id) {
    return [await this.restart(id), JSON.stringify(this.board)];
  }

  /** A writer stays connected, and so cannot claim that its members are up to date. */
  async status(id, isFresh) {
    const isSynced = isFresh && (await this.restart(id));
    const board = this.client.board(id);
    const info = board.info;
    if (info?.access !== 'member') return [false];
    const members = (await board.members()).map(({ user }) => user);
    if (board.info.epoch !== info.epoch) return this.status(id, false).then(([, out]) => [isSynced, out]);
    return [isSynced, JSON.stringify({ epoch: info.epoch, fingerprint: info.fingerprint, members })];
  }

  async export(id) {
    const doc = new Y.Doc();
    Y.applyUpdate(doc, await this.client.board(id).export());
    return [true, JSON.stringify(doc.getMap('board'))];
  }

  async watch(id) {
    this.isWatching = true;
    await this.open(id);
    this.print(JSON.stringify(this.board));
    return [true];
  }

  async unwatch() {
    this.isWatching = false;
    return [true];
  }

  async close() {
    this.provider?.destroy();
    this.provider = undefined;
    await this.client.close();
    return [true];
  }

  /** `synced` speaks of the moment when the device connected, so a fresh read starts the device again. */
  async restart(id) {
    await this.close();
    this.client = await Tessellate.open(this.options);
    await this.open(id);
    return this.until(() => this.isMember() && this.provider.synced);
  }

  async open(id) {
    if (this.provider) return;
    const doc = new Y.Doc();
    this.board = doc.getMap('board');
    this.board.observe(() => this.isWatching && this.print(JSON.stringify(this.board)));
    const provider = (this.provider = new TessellateProvider(this.client, id, doc));
    provider.on('reset', () => {
      provider.destroy();
      this.provider = undefined;
      void this.open(id);
    });
    // Until the device's copy has loaded the document is empty, which is not a board that has lost its edits.
    while (this.provider === provider && provider.saveState === 'saving' && Date.now() < this.deadline) await pause();
  }

  isMember() {
    if (['joining', 'member'].includes(this.provider.access)) return this.provider.access === 'member';
    throw new Error(`access is ${this.provider.access}`);
  }

  isSent() {
    const isSaved = () => !this.provider || this.provider.saveState === 'saved';
    return this.until(() => isSaved() && this.client.changes.every(({ state }) => state !== 'waiting'));
  }

  async until(holds) {
    while (!holds()) {
      if (Date.now() > this.deadline) return false;
      await pause();
    }
    return true;
  }

  inTime(promise) {
    return Promise.race([promise.then(() => true), pause(this.deadline - Date.now()).then(() => false)]);
  }
}

function pause(ms = POLL_MS) {
  return new Promise((resolve) => setTimeout(resolve, ms));
}
