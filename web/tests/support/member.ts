// People who use the app's store without a browser, and hear of each other when a test says so.

import assert from 'node:assert/strict';

import * as Y from 'yjs';

import { ownDeletions } from '../../app/src/deleted-words.js';
import { dropSurplusWords } from '../../app/src/restored.js';
import { ShapeStore } from '../../app/src/whiteboard/store.js';
import { typeInto } from '../../app/src/whiteboard/texts.js';

export const IDS = ['one', 'two'];
export const FIRST = 'ab😀cd';

export class Member {
  readonly doc = new Y.Doc();
  readonly store: ShapeStore;
  /** The board's updates without this page's memory, as a snapshot has them. */
  readonly shared = new Y.Doc();

  constructor(client: number) {
    this.doc.clientID = client;
    this.store = new ShapeStore(this.doc, undefined, String(client));
    this.doc.on('update', (update: Uint8Array) => Y.applyUpdate(this.shared, update));
  }

  words(id = 'one'): string | undefined {
    return this.store.read().get(id)?.originalText as string | undefined;
  }

  step(edit: () => void): void {
    this.store.history.stopCapturing();
    this.doc.transact(edit, this.store);
  }

  delete(id = 'one'): void {
    this.step(() => this.store.delete([id]));
  }

  type(at: number, remove: number, insert: string, id = 'one'): void {
    const text = this.store.openText(id);
    this.step(() => {
      text.delete(at, remove);
      typeInto(text, at, insert);
    });
  }

  link(link: string, id = 'one'): void {
    this.step(() => this.store.write([{ id, before: {}, after: { link } }]));
  }

  undo(): void {
    this.store.history.undo();
    this.tidy();
  }

  redo(): void {
    this.store.history.redo();
    this.tidy();
  }

  hear(other: Member): void {
    Y.applyUpdate(this.doc, Y.encodeStateAsUpdate(other.shared, Y.encodeStateVector(this.doc)));
    this.tidy();
    this.store.settle();
  }

  private tidy(): void {
    this.store.read();
    dropSurplusWords(this.doc, [ownDeletions(this.doc)]);
  }
}

export function meet(members: Member[]): void {
  for (let round = 0; round < 3; round++) for (const from of members) for (const to of members) to.hear(from);
}

/** The texts' maker is none of them, so no Undo takes those back. */
export function newBoard(clients = [1, 2, 3]): [Member, Member, Member] {
  const [maker, members] = [new Member(0), clients.map((client) => new Member(client))];
  maker.store.write(IDS.map((id) => ({ id, after: { type: 'text', originalText: FIRST, link: 'first' } })));
  for (const member of members) member.hear(maker);
  return members as [Member, Member, Member];
}

export function assertGone({ shared }: Member, id: string, message?: string): void {
  const changes = shared.getArray<unknown[]>('changes').toArray();
  const left = [
    [...shared.getMap('shapes').keys()].find((key) => key.endsWith(id)),
    shared.getText(`text/${id}`).toJSON(),
    changes.filter(([shape]) => shape === id),
  ];
  assert.deepEqual(left, [undefined, '', []], message);
}
