// One tab of a history. It records what its document writes, apart from the provider.

import { fromHexString, toHexString } from 'lib0/buffer';
import { Tessellate, TessellateProvider } from 'tessellate-sync';
import * as Y from 'yjs';

import { describe } from '../describe.js';
import { editAtRandom, nest, rootsOf } from '../edits.js';
import { Random } from '../random.js';

const USER = 'user';

class Tab {
  client!: Tessellate;
  provider!: TessellateProvider;
  /** Every update that began in this document, the tidying of formats included. */
  written: string[] = [];
  /** Those that the user made. */
  private made: string[] = [];
  private undoer!: Y.UndoManager;

  async start(): Promise<string> {
    const federation = await (await fetch('/federation.toml')).text();
    this.client = await Tessellate.open({ federation });
    await this.client.published();
    return this.client.user;
  }

  open(board: string, gc: boolean): void {
    const doc = new Y.Doc({ gc });
    const provider = (this.provider = new TessellateProvider(this.client, board, doc));
    const [written, made] = [(this.written = [] as string[]), (this.made = [] as string[])];
    this.undoer = new Y.UndoManager(Object.values(rootsOf(doc)), {
      captureTimeout: 0,
      trackedOrigins: new Set([USER]),
    });
    doc.on('update', (update, origin) => {
      if (origin !== provider) written.push(toHexString(update));
      if (origin === USER || origin === this.undoer) made.push(toHexString(update));
    });
  }

  close(): void {
    this.provider.doc.destroy();
  }

  edit(seed: number): void {
    const [{ doc }, random] = [this.provider, new Random(seed)];
    if (random.chance(0.12)) this.undoer.undo();
    else if (random.chance(0.05)) this.undoer.redo();
    else
      doc.transact(() => [0, ...random.several(2, () => 0)].forEach(() => editAtRandom(doc, random)), USER);
  }

  editPastTheLimit(): void {
    this.provider.doc.transact((change) => rootsOf(change.doc).map.set('deep', nest(600)), USER);
  }

  /** An edit that only lengthens the board's log. */
  pad(): Promise<void> {
    this.provider.doc.getArray('padding').push([0]);
    return this.provider.whenSaved();
  }

  /** The updates that `whenSaved()` speaks for, or none if it rejects. */
  async save(): Promise<string[]> {
    const made = [...this.made];
    return this.provider.whenSaved().then(
      () => made,
      () => [],
    );
  }

  describe(): string[] {
    return describe(this.provider.doc);
  }

  version(): string {
    return toHexString(Y.encodeSnapshot(Y.snapshot(this.provider.doc)));
  }

  describeVersion(version: string): string[] {
    return describe(Y.createDocFromSnapshot(this.provider.doc, Y.decodeSnapshot(fromHexString(version))));
  }

  async export(): Promise<string> {
    return toHexString(await this.provider.board.export());
  }
}

declare global {
  var tab: Tab;
}

window.tab = new Tab();
