// Carries updates between one document and the host, and holds the evidence for its save state.
//
// All that the document holds is either merged from the board or sent under a sequence number, or else the state is
// not `saved`. The host says up to which number its own verdict reaches.

import * as Y from 'yjs';

import { agreedStateVector, noteAgreement, unvettedIds } from './agreement.js';
import { encodeState } from './codec.js';
import { TessellateError } from './errors.js';
import { HalfPairs } from './half-pairs.js';
import { holdsOnlyOldCopy } from './moved-documents.js';
import { OwnEdits } from './own-edits.js';
import type { Contents, Outermost, ToView, ViewState } from './protocol.js';
import { StrandedEdits } from './stranded-edits.js';
import type { Tab } from './tab.js';
import { onlyTidies } from './tidying.js';
import { hasChanged } from './transactions.js';
import type { BoardId, SaveState } from './types.js';

const HALF_PAIR = 'an edit inserted half of a surrogate pair, which Yjs can only send as U+FFFD';
/** Each check builds the whole board, so it covers all the edits of this long. */
const CHECK_TIDYING_AFTER_MS = 1000;

export interface Recipient {
  outermost: Outermost;
  /** Gets every message of a connected view, after its updates have been merged. */
  receive(message: ToView, before: ViewState | undefined): void;
  /** The client is about to close. */
  leave(): void;
  /** The document holds something that no update can carry. */
  hasStrandedEdits(): boolean;
  handleChange(): void;
  handleError(error: Error): void;
}

export class Courier {
  /** Otherwise the view only follows what becomes of the device's work on the board. */
  isConnected = false;
  /** What the host last said to this view. */
  state: ViewState | undefined;
  view: string | undefined;
  readonly stranded: StrandedEdits;

  private readonly edits: OwnEdits;
  private readonly halfPairs: HalfPairs;
  private hostStateVector: Uint8Array | undefined;
  private sequence = 0;
  /** How often that has started again. */
  private openings = 0;
  /** The last message that may have carried work of the app's, and not only what the board had given. */
  private lastOwn = 0;
  /** The document may hold something that the host was never sent. */
  private hasUnsent: boolean;
  /** It has content from elsewhere, which the board may have only from others' unsaved edits. */
  private mayBorrow: boolean;
  /** How often there has been a new reason to think so. */
  private doubts = 0;
  /** Those whose outcome is not known yet. */
  private handovers = 0;
  /** Yjs cannot encode the document. */
  private hasUnencoded = false;
  /** What the host has been told of {@link hasUnsendable}. */
  private toldUnsendable = false;
  /** The host has dropped the view, as for a malformed id or a board that was cleared. */
  private isDropped = false;
  /** A viewer's document lacks marks of the board that had no effect. Later edits can give them one. */
  private isTidied: boolean | undefined;
  private isTidyingCheckDue = false;
  /** The document has come from this board's old copy, and has had no edit since. Only a writer sends that. */
  private isOldCopy: boolean;
  private hasLeftDocument = false;
  /** Of those since then, the first that has changed the document, or else the last. */
  private laterTransaction: Y.Transaction | undefined;

  constructor(
    private readonly tab: Tab,
    private readonly board: BoardId,
    private readonly doc: Y.Doc,
    origin: unknown,
    private readonly recipient: Recipient,
  ) {
    this.isOldCopy = holdsOnlyOldCopy(doc, board);
    this.mayBorrow = doc.store.clients.size > 0;
    this.hasUnsent = this.mayBorrow && !this.isOldCopy;
    this.halfPairs = new HalfPairs(doc);
    this.stranded = new StrandedEdits(tab, board, doc);
    this.edits = new OwnEdits(doc, origin, {
      handleUpdate: (update, transaction) => this.send(update, transaction),
      handleMissed: () => {
        this.noteUnsent();
        this.catchUp();
      },
      handleRest: () => recipient.handleChange(),
    });
  }

  get saveState(): SaveState {
    if (this.hasUnencoded || this.isDropped || this.recipient.hasStrandedEdits()) return 'refused';
    if (
      !this.state ||
      this.through < this.sequence ||
      this.hasUnconfirmed ||
      this.edits.areParked ||
      this.handovers > 0 ||
      this.tab.isStoring(this.board)
    )
      return 'saving';
    return this.state.saveState;
  }

  get isAllSent(): boolean {
    return !this.hasUnsent && !this.edits.areUnreported && !this.hasUnsendable;
  }

  /** Whether the document holds something that will never be sent. */
  get hasGivenUp(): boolean {
    return this.hasLeftDocument && this.hasUnsent;
  }

  /** The document has been changed since {@link leaveDocument}. */
  get hasMissedEdits(): boolean {
    return !!this.laterTransaction && hasChanged(this.laterTransaction);
  }

  /** Returns a test of whether the device's disk has all that the document holds now, whatever it gains later. */
  markStored(): () => boolean {
    const areCallsStored = this.tab.markStored(this.board);
    let mark: { opening: number; sequence: number } | undefined;
    return () => {
      if (['local', 'saved'].includes(this.saveState)) return true;
      if (mark?.opening !== this.openings)
        mark =
          this.isAllSent && this.hostStateVector
            ? { opening: this.openings, sequence: this.sequence }
            : undefined;
      return !!mark && this.through >= mark.sequence && areCallsStored();
    };
  }

  /** Starts a new view. Edits of the last one that the host has not confirmed are stored first. */
  attach(isConnected: boolean): void {
    this.detach();
    this.hasUnsent ||= this.isDropped;
    [this.isConnected, this.isDropped] = [isConnected, false];
    const view = (this.view = crypto.randomUUID());
    this.tab.attach(view, {
      board: this.board,
      open: () => this.open(view),
      receive: (message) => this.receive(message),
      leave: () => this.recipient.leave(),
      refresh: () => this.recipient.handleChange(),
      isStored: () => this.isStored,
      store: () => this.store(),
    });
  }

  detach(): void {
    if (!this.view) return;
    // The tab's `flush` waits for it, and reports a failure.
    if (this.isConnected) this.handOver().catch(() => undefined);
    this.stranded.keepDue();
    this.tab.detach(this.view);
    this.view = this.state = this.hostStateVector = undefined;
    [this.isConnected, this.sequence, this.lastOwn] = [false, 0, 0];
  }

  /** Call it once the view is disconnected. Later edits are not followed. */
  leaveDocument(): void {
    this.hasUnsent ||= this.hasUnsendable || this.edits.areUnreported;
    this.hasLeftDocument = true;
    this.edits.destroy();
    const watch = (transaction: Y.Transaction) => {
      if (this.hasMissedEdits) this.doc.off('beforeTransaction', watch);
      else this.laterTransaction = transaction;
    };
    this.doc.on('beforeTransaction', watch);
  }

  /** Call it after any change, so that no other tab signs out or leaves in ignorance of such edits. */
  reportUnsendable(): void {
    const hasUnsendable = this.hasUnsendable && !this.hasLeftDocument;
    if (this.view && hasUnsendable !== this.toldUnsendable)
      this.tab.send({ type: 'unsendable', view: this.view, hasUnsendable });
    this.toldUnsendable = hasUnsendable;
  }

  private get through(): number {
    return this.state?.through ?? 0;
  }

  private get hasUnconfirmed(): boolean {
    return this.hasUnsent || this.edits.areUnreported || this.through < this.lastOwn;
  }

  /** Whether the disk has all that the document holds, or the app has let go of that. */
  private get isStored(): boolean {
    if (this.isDropped || this.hasLeftDocument) return true;
    return !this.hasUnconfirmed && !this.hasUnsendable;
  }

  private get hasUnsendable(): boolean {
    return this.hasUnencoded || this.edits.areParked || this.recipient.hasStrandedEdits();
  }

  private async store(): Promise<void> {
    if (this.isStored) return;
    const stored = this.isConnected ? this.handOver() : undefined;
    this.stranded.keepDue();
    const isWhole = !this.hasUnsendable && (this.isConnected || !this.hasUnsent || (await this.compare()));
    await stored;
    if (!isWhole)
      throw new TessellateError('unsaved', 'a document holds edits that its provider cannot store');
  }

  /** Without sending anything to the board, finds out whether the device has all that the document holds now. */
  private async compare(): Promise<boolean> {
    const [contents, { doubts }] = [this.encode(undefined), this];
    if (!contents || !(await this.tab.call('holdsDocument', this.board, contents))) return false;
    if (this.doubts === doubts && this.view && !this.isConnected) {
      this.hasUnsent = false;
      this.tab.send({ type: 'unsent', view: this.view, hasUnsent: false });
      this.recipient.handleChange();
    }
    return true;
  }

  private async tellIfUnsent(view: string): Promise<void> {
    if (!this.hasLeftDocument) await this.compare().catch(() => undefined);
    this.tab.send({ type: 'unsent', view, hasUnsent: this.hasUnsent });
  }

  /** Gives the whole document to the tab, which gets it to whichever host comes, with or without a view. */
  private async handOver(): Promise<void> {
    const contents = this.hasUnconfirmed && !this.isDropped && this.encodeAsAdopted();
    if (!contents) return this.keepIfUnencoded();
    this.hasUnsent = false;
    this.edits.noteAllSent();
    this.handovers++;
    try {
      await this.tab.call('storeDocument', this.board, contents, this.recipient.outermost);
    } catch (error) {
      this.noteUnsent();
      throw error;
    } finally {
      this.handovers--;
      this.recipient.handleChange();
    }
  }

  private open(view: string): void {
    this.hasUnsent ||= this.through < this.lastOwn;
    this.sequence = this.lastOwn = 0;
    this.openings++;
    this.state = this.hostStateVector = undefined;
    const stateVector = this.isConnected ? Y.encodeStateVector(this.doc) : undefined;
    this.tab.send({
      type: 'open',
      view,
      board: this.board,
      stateVector,
      // A connected view tells with its catch-up, and one with unsent edits is not saved anyway.
      brought: this.isConnected || this.hasUnsent ? undefined : this.brought(),
      outermost: this.recipient.outermost,
    });
    this.toldUnsendable = false;
    this.reportUnsendable();
    if (this.hasUnsent && !this.hasLeftDocument) this.tab.send({ type: 'unsent', view, hasUnsent: true });
    queueMicrotask(() => this.recipient.handleChange());
  }

  private receive(message: ToView): void {
    const before = this.state;
    if ('state' in message) this.state = message.state;
    if (message.type === 'dropped') this.isDropped = true;
    if (message.type === 'discarded' && !this.hasLeftDocument) {
      this.noteUnsent();
      this.compare().catch(() => undefined);
    }
    if (message.type === 'compare') void this.tellIfUnsent(message.view);
    if (message.type === 'opened') {
      this.hostStateVector = message.stateVector;
      this.catchUp(message.copy);
    }
    try {
      if (message.type === 'opened' || message.type === 'progress' || message.type === 'updates')
        this.merge(message.updates);
      if (['local', 'saved'].includes(this.saveState)) {
        this.mayBorrow = !!this.state?.borrows;
        if (this.isConnected) noteAgreement(this.doc, this.board, this.mayBorrow);
      }
    } finally {
      if (this.isConnected) this.recipient.receive(message, before);
      this.recipient.handleChange();
    }
  }

  private merge(updates: Uint8Array[]): void {
    this.edits.merge(updates);
    if (!this.isTidied || this.isTidyingCheckDue || updates.length === 0) return;
    this.isTidyingCheckDue = true;
    // It fails only if the view is at its end.
    setTimeout(() => void this.checkTidying().catch(() => undefined), CHECK_TIDYING_AFTER_MS);
  }

  private async checkTidying(): Promise<void> {
    const [board] = await this.tab
      .call('exportBoard', this.board, true)
      .finally(() => (this.isTidyingCheckDue = false));
    const { view, state } = this;
    if (!view || !this.isConnected || !this.isTidied || onlyTidies(encodeState(this.doc, undefined), board))
      return;
    this.isTidied = false;
    this.recipient.receive({ type: 'reset', view }, state);
  }

  private send(update: Uint8Array, transaction: Y.Transaction): void {
    const [{ view }, isApplied] = [this, !transaction.local];
    this.isOldCopy = false;
    if (view && this.hostStateVector) {
      this.tab.send({ type: 'edit', view, update, isApplied, sequence: (this.lastOwn = ++this.sequence) });
      this.adoptEncoding(update, transaction.beforeState.get(this.doc.clientID), transaction.origin);
    } else {
      this.noteUnsent();
    }
    this.keepIfUnencoded();
    this.recipient.handleChange();
  }

  /** Later edits follow the one that Yjs cannot encode, so the board can take none of them either. */
  private keepIfUnencoded(): void {
    if (this.hasUnencoded && this.isConnected) this.stranded.keepSoon(this.doc);
  }

  private catchUp(board?: Uint8Array): void {
    const { view, hostStateVector } = this;
    const isWithheld = this.isOldCopy && !this.hasUnsent && !this.state?.writable;
    const contents = view && hostStateVector && (isWithheld ? nothing() : this.encode(hostStateVector));
    if (!contents) return this.keepIfUnencoded();
    this.mayBorrow ||= this.hasUnsent;
    this.isTidied = board && onlyTidies(contents.update, board);
    this.tab.send({
      type: 'catch-up',
      view,
      ...contents,
      brought: this.brought(),
      onlyTidies: this.isTidied,
      sequence: ++this.sequence,
    });
    if (this.hasUnsent) this.lastOwn = this.sequence;
    this.hasUnsent = false;
    this.adoptEncoding(contents.update);
  }

  private brought(): Uint8Array | undefined {
    return this.mayBorrow ? unvettedIds(this.doc, this.board) : undefined;
  }

  /** The whole document, with any edit by which it has mended half of a pair. */
  private encodeAsAdopted(): Contents | undefined {
    const clock = () => Y.getState(this.doc.store, this.doc.clientID);
    const [contents, before] = [this.encode(undefined), clock()];
    if (contents) this.adoptEncoding(contents.update);
    return clock() === before ? contents : this.encode(undefined);
  }

  private adoptEncoding(sent: Uint8Array, start?: number, origin?: unknown): void {
    if (this.halfPairs.adopt(sent, start, origin))
      this.recipient.handleError(new TessellateError('invalid', HALF_PAIR));
  }

  /** The host is told, so that no other tab signs out in ignorance of it. */
  private noteUnsent(): void {
    if (this.view && !this.hasUnsent) this.tab.send({ type: 'unsent', view: this.view, hasUnsent: true });
    this.hasUnsent = true;
    this.doubts++;
  }

  private encode(stateVector: Uint8Array | undefined): Contents | undefined {
    try {
      const update = encodeState(this.doc, stateVector);
      const unchecked = encodeState(this.doc, agreedStateVector(this.doc, this.board));
      this.hasUnencoded = false;
      return { update, unchecked, keepsHistory: !this.doc.gc };
    } catch (cause) {
      this.hasUnencoded = true;
      this.recipient.handleError(new Error('Yjs cannot encode this document', { cause }));
      return undefined;
    }
  }
}

function nothing(): Contents {
  const empty = () => Y.encodeStateAsUpdate(new Y.Doc());
  return { update: empty(), unchecked: empty(), keepsHistory: false };
}
