// A board that tabs have open: passes edits and presence between their views and the core.

import * as decoding from 'lib0/decoding';
import * as encoding from 'lib0/encoding';

import { type Failure, TessellateError, failureOf } from '../errors.js';
import type { Contents, FromView, Outermost, StrandedContents, ToView, ViewState } from '../protocol.js';
import type { BoardId, SaveState, UserId } from '../types.js';
import { type BoardEvent, type BoardStatus, rethrowTrap } from './core.js';
import type { Driver } from './driver.js';
import { isOffline, readBoard } from './reading.js';
import { ViewPresence } from './view-presence.js';

/** Pages get updates at the end of a turn, or once this much has gathered. */
const FORWARD_BYTES = 128 << 10;
const EMPTY_UPDATE_BYTES = 2;
/** A smaller copy of a board costs little to send again, so it is stored at once. */
const LARGE_COPY_BYTES = 64 << 10;
const LONGEST_HOLD_MS = 30_000;
/** How often a page whose edits outrun the disk hears how far that has come. */
const TELL_EVERY_MS = 250;
const REUSED_IDS =
  'the board has other content under the ids of an edit, since two documents have shared a clientID';

type Send = (message: ToView) => void;

type Edit = FromView & { type: 'edit' | 'catch-up' };

/** What the core made of an update. It holds all but one that builds on something that the board lacks. */
type Verdict = 'taken' | 'unsupported' | 'not-allowed' | { pastLimit: Failure };

interface View {
  id: string;
  send: Send;
  /** Otherwise it only follows the save state. */
  isLive: boolean;
  unsent: Uint8Array[];
  unsentBytes: number;
  /** The view's last edit that the core has taken, and the last that is on disk. */
  taken: number;
  stored: number;
  /** The page has been asked for all that it has. */
  owesCatchUp?: boolean;
  /** A viewer's catch-up, until the board is synced. What it adds may be other members' edits. */
  held?: Edit;
  /** What is held is a writer's, and may be a copy of the board. It waits only while the board is being read. */
  holdsCopy?: boolean;
  /** Its document holds an edit that is past a limit, or was discarded. */
  isRefused?: boolean;
  /** Its next catch-up only shows whether its document holds edits that were discarded. */
  isSuspect?: boolean;
  /** Its document came with content that the board has from others, and that too few relays are known to hold. */
  borrowed?: Uint8Array;
  /** Its document holds an edit that the user was not allowed to make. */
  holdsForbidden?: boolean;
  wasReset?: boolean;
  /** Its document has edits that the core has yet to get. */
  hasUnsent?: boolean;
  /** It has been asked whether that is still so. */
  isComparing?: boolean;
  hasUnsendable?: boolean;
  coversSubdocuments?: boolean;
  presence?: Uint8Array;
  readonly others: ViewPresence;
  /** Its awareness state is past the limit, and the page has been told. */
  isPresenceRefused?: boolean;
  told?: ViewState;
  /** When it last heard that more of its edits are stored. */
  toldAtMs: number;
}

export class OpenBoard {
  readonly views = new Map<string, View>();
  /** An edit has come or gone since its views were last told. */
  isActive = true;
  isLoaded = false;
  closing: ReturnType<typeof setTimeout> | undefined;
  /** How much of any tab's work has yet to reach the disk. */
  private storing = 0;
  private reads = 0;
  private freshReads = 0;
  /** The driver's count when the last of those began. Any later change may have been an outage. */
  private syncedAtChanges = 0;
  /** The view whose edit is going into the board. */
  private author: View | undefined;

  constructor(
    private readonly driver: Driver,
    readonly id: BoardId,
  ) {}

  get hasLiveViews(): boolean {
    return this.liveViews().length > 0;
  }

  get awaitsEdits(): boolean {
    return [...this.views.values()].some((view) => view.hasUnsent || view.hasUnsendable || view.holdsCopy);
  }

  /** Whether the view is about to send edits with its catch-up. */
  expectsEditsOf(id: string): boolean {
    const view = this.views.get(id);
    return !!view?.owesCatchUp && !!view.hasUnsent && !view.held && !view.hasUnsendable;
  }

  /** A document that was filled before it had a provider may hold only what the device has. */
  askAboutUnsent(): void {
    for (const view of this.views.values()) {
      view.isComparing = view.hasUnsent;
      if (view.hasUnsent && !view.isLive) view.send({ type: 'compare', view: view.id });
    }
  }

  /** A live view answers with its catch-up. */
  get awaitsAnswers(): boolean {
    return [...this.views.values()].some((view) => view.isComparing && view.hasUnsent && !view.held);
  }

  /** Only an open board finds out whether relays hold that content. */
  get hasBorrowers(): boolean {
    return [...this.views.values()].some((view) => view.borrowed);
  }

  get isBusy(): boolean {
    return this.storing + this.reads > 0;
  }

  addView({ view: id, stateVector, outermost, brought }: FromView & { type: 'open' }, send: Send): void {
    const view: View = {
      id,
      send,
      isLive: !!stateVector,
      unsent: [],
      unsentBytes: 0,
      taken: 0,
      stored: 0,
      toldAtMs: 0,
      others: new ViewPresence(
        (states) => send({ type: 'presence', view: id, states }),
        () => send({ type: 'renew-presence', view: id }),
      ),
    };
    view.coversSubdocuments = this.placeUnder(outermost);
    this.views.set(id, view);
    this.isActive = true;
    this.noteBrought(view, brought);
    if (!stateVector) return this.driver.requestTurn();
    // The first view gets the stored updates as they are loaded.
    if (this.isLoaded) view.unsent.push(this.driver.core.encodeSince(this.id, stateVector));
    this.load();
    this.noteSeen();
    this.askToCatchUp(view);
  }

  receive(message: FromView): void {
    const view = this.views.get(message.view);
    if (!view) return;
    if (message.type === 'presence-taken') return view.others.handleTaken();
    this.isActive = true;
    if (message.type === 'presence') {
      this.setPresence(view, message.update);
    } else if (message.type === 'unsent') {
      [view.hasUnsent, view.isComparing] = [message.hasUnsent, false];
    } else if (message.type === 'unsendable') {
      view.hasUnsendable = message.hasUnsendable;
    } else if (message.type === 'catch-up' && this.mayBeOthers(message)) {
      view.held = message;
    } else if (message.type === 'edit' || message.type === 'catch-up') {
      if (this.mayBeCopy(view, message)) return this.holdCopy(view, message);
      if (view.held) this.take(view, view.held);
      this.take(view, message);
    }
  }

  removeView(id: string): void {
    const view = this.views.get(id);
    this.takeCopy(view);
    view?.others.stop();
    this.views.delete(id);
    if (view?.isLive) this.noteSeen();
  }

  noteActivity(): void {
    this.isActive = true;
  }

  handleEvent(event: BoardEvent): void {
    if (event.type === 'rebuilt') for (const view of this.liveViews()) this.reset(view);
    else if (event.user) this.showPresence(event.user, splitPresence(event.state));
  }

  /** Tells each view what the turn has changed. */
  endTurn(): void {
    this.isActive = this.isBusy;
    let status = this.status();
    for (const view of this.views.values()) {
      if (!view.held || (!status.synced && (status.standing === 'viewer' || view.holdsCopy))) continue;
      this.take(view, view.held);
      status = this.status();
    }
    // A sync shows that most borrowed content is saved, but none comes without a majority, and own work should not wait for one.
    const mayYetSync = !status.synced && (!status.caughtUp || (this.driver.isInReach && !status.saving));
    if (!(mayYetSync && status.standing === 'writer') && this.relyOnBorrowed()) status = this.status();
    for (const [id, view] of this.views) {
      // Later edits build on any that were refused, so those have to go again.
      if (view.isLive && status.standing === 'writer' && !view.told?.writable) this.askToCatchUp(view);
      if (view.holdsForbidden) this.resetIfViewer(view);
      const updates = takeUnsent(view);
      const state = this.stateOf(view, status);
      if (updates.length > 0 || JSON.stringify(state) !== JSON.stringify(view.told))
        view.send({ type: 'progress', view: id, updates, state });
      if (state.through !== view.told?.through) view.toldAtMs = performance.now();
      view.told = state;
    }
  }

  /** Resolves once the work, which ends in a call of the core, is on disk and the views have been told so. */
  async store<T>(work: T | Promise<T>): Promise<T> {
    const result = await this.whileStoring(work);
    await this.driver.until(() => true);
    return result;
  }

  /** Takes whatever the board lacks of a document whose view has ended. */
  async storeDocument(contents: Contents, outermost: Outermost): Promise<void> {
    this.placeUnder(outermost);
    this.load();
    if (this.submit(contents.update, contents) === 'unsupported') this.keepRefused(contents.update);
    const stored = this.store(undefined);
    if (!(await this.isSavedWithoutRoom())) await stored;
  }

  /** While the disk is full, it waits until relays have saved the board's work, or there is room. */
  private async isSavedWithoutRoom(): Promise<boolean> {
    const outcome = () => {
      const { saving, refused } = this.status();
      return this.driver.disk.lackOfRoom ? !(saving || refused) || undefined : false;
    };
    return (
      !!(await this.driver.durableOrFull()) && this.driver.until(outcome, { subject: this.id, isTimed: true })
    );
  }

  /** Keeps as refused what a document cannot send, in place of what it has kept before. */
  async keepStranded(key: string, contents: StrandedContents | undefined): Promise<void> {
    this.load();
    const update = contents?.isSubdocument ? contents.update : contents && this.newsOrAll(contents.update);
    this.driver.act((core) =>
      update
        ? core.keepStranded(this.id, key, update, !!contents?.isSubdocument)
        : core.forgetStranded(this.id, key),
    );
    await this.store(undefined);
  }

  /** Whether the disk has all of a document already. */
  async holdsDocument(contents: Contents): Promise<boolean> {
    this.load();
    const isHeld = !this.isNews(contents);
    await this.driver.durable();
    return isHeld;
  }

  async discardRefused(): Promise<void> {
    if (!this.status().refused) return;
    for (const view of this.views.values()) this.takeCopy(view);
    this.driver.act((core) => core.discardRefused(this.id));
    for (const view of this.views.values()) if (!view.isLive) view.send({ type: 'discarded', view: view.id });
    for (const view of this.liveViews().filter(({ owesCatchUp, held }) => !owesCatchUp || held)) {
      view.held = undefined;
      view.isSuspect = true;
      this.askToCatchUp(view);
    }
    await this.store(undefined);
  }

  /** Syncs first, since the device may never have read the board, or not lately. Refused edits that the core cannot read follow it. */
  async export(acceptsOwnCopy: boolean): Promise<[board: Uint8Array, ...unreadable: Uint8Array[]]> {
    const isSynced = await this.readNow(!acceptsOwnCopy);
    const { claimed, creating, standing, purged } = this.status();
    const mayRead = (standing === 'writer' || standing === 'viewer') && !creating && !isOffline(this.driver);
    if (mayRead && !acceptsOwnCopy && (!isSynced || claimed))
      throw new TessellateError(
        'unavailable',
        'the relays have not confirmed that this copy has every saved edit; pass { ownCopy: true } to export it anyway',
      );
    const update = this.driver.core.exportBoard(this.id);
    const unreadable = this.driver.core.refusedEdits(this.id).filter((edit) => !this.isReadable(edit));
    this.noteSeen();
    if (update.length <= EMPTY_UPDATE_BYTES && unreadable.length === 0 && !isSynced && !creating)
      throw new TessellateError(
        purged ? 'purged' : standing === 'outsider' ? 'not-member' : 'unavailable',
        'this device has no copy of the board, and cannot read it now',
      );
    return [update, ...unreadable];
  }

  /** Syncs first in the same way, and keeps the board open for the work. */
  afterReading<T>(work: () => T | Promise<T>): Promise<T> {
    return this.whileOpen(async () => {
      await this.readNow();
      return work();
    });
  }

  /** The same, for work that the core does only while it is synced. That also waits for syncs that others have begun since. */
  afterAllSyncs<T>(work: () => T | Promise<T>): Promise<T> {
    return this.whileOpen(async () => {
      let hasEnded = await this.readNow();
      while (hasEnded && !this.status().synced) hasEnded = await this.read();
      return work();
    });
  }

  /** Keeps the board open for the work, as far as it has been read. */
  async whileOpen<T>(work: () => Promise<T>): Promise<T> {
    this.load();
    this.reads++;
    try {
      return await work();
    } finally {
      this.reads--;
    }
  }

  async recover(): Promise<void> {
    await this.read();
    this.reads++;
    try {
      this.driver.act((core) => core.recoverBoard(this.id));
      await this.driver.until((core) => !core.isRecovering(this.id) || undefined, { subject: this.id });
    } finally {
      this.reads--;
    }
  }

  /** Only the board knows which attachments have been removed. A provider has it read already, or is about to. */
  async learnOfRemovals(isReadAlready = false): Promise<void> {
    if (this.hasLiveViews || isReadAlready) this.load();
    else await this.read();
  }

  private readNow(needsSync = false): Promise<boolean> {
    return this.isLoaded && (this.isSyncingAgain || this.status().synced)
      ? this.readAfresh(needsSync)
      : this.read(needsSync);
  }

  /** Views stay synced meanwhile. An app that exports at each `sync` event would otherwise never stop. */
  private async readAfresh(needsSync: boolean): Promise<boolean> {
    this.freshReads++;
    this.syncedAtChanges = this.driver.connectivityChanges;
    this.driver.act((core) => core.syncBoard(this.id));
    const isSynced = await this.read(needsSync);
    this.freshReads--;
    this.driver.requestTurn();
    return isSynced;
  }

  private get isSyncingAgain(): boolean {
    const { isInReach, connectivityChanges } = this.driver;
    return this.freshReads > 0 && isInReach && connectivityChanges === this.syncedAtChanges;
  }

  /** Resolves to true once the board is synced, and to false if it cannot be for now. */
  private async read(needsSync = false): Promise<boolean> {
    this.load();
    this.reads++;
    const isSynced = await readBoard(this.driver, this.id, needsSync);
    this.reads--;
    return isSynced;
  }

  /** A restore must undo the edits that the device could have read. Offline, the others are concurrent with it. */
  expectCaughtUp(): void {
    const { caughtUp, standing } = this.status();
    if (!caughtUp && !this.isSyncingAgain && standing === 'writer' && !isOffline(this.driver))
      throw new TessellateError('unavailable', 'the board cannot be read now, so nothing was changed');
  }

  /** The board counts as unsaved until all that it holds now is saved, whoever wrote that. */
  relyOnContent(): void {
    this.driver.act((core) => core.applyDifference(this.id, new Uint8Array(EMPTY_UPDATE_BYTES)));
  }

  close(): void {
    if (this.isLoaded) this.driver.act((core) => core.closeBoard(this.id));
    this.isLoaded = false;
  }

  /** Returns whether this is the outermost board itself. */
  private placeUnder(outermost: Outermost): boolean {
    if (outermost === undefined) return false;
    if (this.driver.core.boardId(outermost) === this.id) return true;
    this.driver.act((core) => core.noteSubdocument(outermost, this.id));
    return false;
  }

  private load(): void {
    if (this.isLoaded) return;
    this.driver.act((core) => core.openBoard(this.id, (update) => this.forward(update)));
    this.isLoaded = true;
  }

  /** The app sees all that the board holds now, and what comes later only if a view is live. */
  private noteSeen(): void {
    for (const isWatched of [true, this.hasLiveViews])
      this.driver.act((core) => core.setWatched(this.id, isWatched));
  }

  /** No view is `local` until the work is on disk. */
  private async whileStoring<T>(work: T | Promise<T>): Promise<T> {
    this.storing++;
    this.isActive = true;
    try {
      const result = await work;
      await this.driver.durable();
      return result;
    } finally {
      this.storing--;
      this.driver.requestTurn();
    }
  }

  private noteBrought(view: View, ids: Uint8Array | undefined): void {
    if (!ids || ids.length <= EMPTY_UPDATE_BYTES) return;
    this.load();
    if (this.driver.core.hasUnheld(this.id, ids)) view.borrowed = ids;
  }

  /** Returns whether any content that documents have borrowed has become this device's work. */
  private relyOnBorrowed(): boolean {
    let isUnheld = false;
    for (const view of this.views.values()) {
      isUnheld ||=
        !!view.borrowed &&
        this.status().standing === 'writer' &&
        this.driver.core.hasUnheld(this.id, view.borrowed);
      view.borrowed = undefined;
    }
    if (isUnheld) this.relyOnContent();
    return isUnheld;
  }

  private liveViews(): View[] {
    return [...this.views.values()].filter(({ isLive }) => isLive);
  }

  private askToCatchUp(view: View, copy?: Uint8Array): void {
    view.owesCatchUp = true;
    const state = (view.told = this.stateOf(view, this.status()));
    const stateVector = this.driver.core.stateVector(this.id);
    view.send({ type: 'opened', view: view.id, updates: takeUnsent(view), stateVector, state, copy });
  }

  private reset(view: View): void {
    view.wasReset = true;
    view.send({ type: 'reset', view: view.id });
  }

  /** A former member's document stays as it is, since it could not be filled again. */
  private resetIfViewer(view: View): void {
    if (!view.wasReset && this.status().standing === 'viewer') this.reset(view);
  }

  private forward(update: Uint8Array): void {
    // What follows the author's own update has waited for it, and is news to the author too.
    const { author } = this;
    this.author = undefined;
    this.isActive = true;
    for (const [id, view] of this.views) {
      if (view === author || !view.isLive) continue;
      view.unsent.push(update);
      view.unsentBytes += update.length;
      if (view.unsentBytes > FORWARD_BYTES)
        view.send({ type: 'updates', view: id, updates: takeUnsent(view) });
    }
  }

  /** Whether a viewer's document has something that the board lacks and may yet read. */
  private mayBeOthers(contents: Contents): boolean {
    const { standing, synced } = this.status();
    return standing === 'viewer' && !synced && this.isNews(contents);
  }

  /** Whether the app has loaded much into a document whose board this device has never read. */
  private mayBeCopy({ held, holdsCopy }: View, edit: Edit): boolean {
    // A catch-up includes whatever came before it.
    if (held) return !!holdsCopy && edit.type === 'catch-up';
    if (edit.update.length < LARGE_COPY_BYTES || (edit.type === 'edit' && !edit.isApplied)) return false;
    const { caughtUp, creating, standing } = this.status();
    const isEmpty = this.driver.core.stateVector(this.id).length <= 1;
    return isEmpty && !caughtUp && !creating && (standing === 'writer' || standing === 'joining');
  }

  private holdCopy(view: View, edit: Edit): void {
    [view.held, view.holdsCopy] = [edit, true];
    const timer = setTimeout(() => this.takeCopy(view), LONGEST_HOLD_MS);
    void this.read().then(() => {
      clearTimeout(timer);
      this.takeCopy(view);
    });
  }

  private takeCopy(view: View | undefined): void {
    if (view?.held && view.holdsCopy && this.views.has(view.id)) this.take(view, view.held);
  }

  private isNews({ update, unchecked }: Contents): boolean {
    try {
      if (this.driver.core.reusesIds(this.id, unchecked)) return true;
      return this.driver.core.newsIn(this.id, update) !== undefined;
    } catch (error) {
      rethrowTrap(error);
      return true;
    }
  }

  private isReadable(update: Uint8Array): boolean {
    try {
      this.driver.core.supports(this.id, update);
      return true;
    } catch (error) {
      rethrowTrap(error);
      return false;
    }
  }

  private isViewersDeletion({ update }: Contents): boolean {
    try {
      // An update begins with the number of clients that insert anything.
      return this.status().standing === 'viewer' && this.driver.core.newsIn(this.id, update)?.[0] === 0;
    } catch (error) {
      rethrowTrap(error);
      return false;
    }
  }

  private take(view: View, edit: Edit): void {
    const isCatchUp = edit.type === 'catch-up';
    view.held = view.holdsCopy = undefined;
    // Only Yjs can tell whether a viewer's deletions alter any text.
    const mayOnlyTidy = isCatchUp && !view.isSuspect && !view.holdsForbidden && this.isViewersDeletion(edit);
    if (mayOnlyTidy && edit.onlyTidies === undefined)
      return this.askToCatchUp(view, this.driver.core.encodeSince(this.id, Uint8Array.of(0)));
    if (isCatchUp) this.noteBrought(view, edit.brought);
    view.owesCatchUp &&= !isCatchUp;
    view.hasUnsent &&= !isCatchUp;
    if (isCatchUp && view.isSuspect) {
      view.isSuspect = false;
      view.isRefused = this.isNews(edit);
      if (view.isRefused) this.reset(view);
    } else {
      this.author = view;
      const update = mayOnlyTidy && edit.onlyTidies ? new Uint8Array(EMPTY_UPDATE_BYTES) : edit.update;
      // The edits that make up a refused view's catch-up have been kept one by one.
      const verdict = this.submit(update, isCatchUp ? edit : undefined, isCatchUp && view.isRefused);
      this.author = undefined;
      if (verdict === 'taken') {
        view.isRefused &&= !isCatchUp;
        view.holdsForbidden &&= !isCatchUp;
        if (!isCatchUp && edit.isApplied) this.driver.act((core) => core.reviewRefused(this.id));
      } else if (verdict === 'not-allowed') {
        view.holdsForbidden = true;
        this.resetIfViewer(view);
      } else if (verdict === 'unsupported') {
        // A catch-up succeeds unless the document still holds what was refused.
        if (view.isRefused) this.keepRefused(edit.update);
        if (!view.owesCatchUp) this.askToCatchUp(view);
      } else if (!(isCatchUp && view.isRefused)) {
        view.isRefused = true;
        view.send({ type: 'error', view: view.id, ...verdict.pastLimit });
      }
    }
    if (view.owesCatchUp && !view.isRefused) return;
    view.taken = edit.sequence;
    void this.whileStoring(undefined).then(() => (view.stored = edit.sequence));
  }

  /** Gives an update to the core, as an edit or else as refused. Of a `whole` document only what is new counts. */
  private submit(update: Uint8Array, whole?: Contents, isKept = false): Verdict {
    const { core } = this.driver;
    if (whole && core.reusesIds(this.id, whole.unchecked)) {
      if (!isKept) this.keepRefused(whole.unchecked);
      return { pastLimit: { code: 'invalid', reason: REUSED_IDS } };
    }
    const takesEdits = core.takesEdits(this.id);
    try {
      if (whole?.keepsHistory && takesEdits) this.driver.act((core) => core.keepHistory(this.id));
      const news = whole || !takesEdits ? core.newsIn(this.id, update) : update;
      if (news && !takesEdits) {
        this.keepRefused(news);
        return 'not-allowed';
      }
      if (news && !core.supports(this.id, news)) return 'unsupported';
      if (news) this.driver.act((core) => core.applyEdit(this.id, news));
      if (whole) this.driver.act((core) => core.reviewRefused(this.id));
      return 'taken';
    } catch (error) {
      rethrowTrap(error);
      if (!isKept) this.keepRefused(update);
      return { pastLimit: failureOf(error) };
    }
  }

  private newsOrAll(update: Uint8Array): Uint8Array | undefined {
    try {
      return this.driver.core.newsIn(this.id, update);
    } catch (error) {
      rethrowTrap(error);
      return update;
    }
  }

  private keepRefused(update: Uint8Array): void {
    this.driver.act((core) => core.keepRefused(this.id, update));
  }

  /** A device has one presence state, so it holds the awareness update of every view. */
  private setPresence(from: View, update: Uint8Array): void {
    try {
      this.sendPresence(from, update);
      from.isPresenceRefused = false;
    } catch (error) {
      rethrowTrap(error);
      this.sendPresence(from, withoutState(update));
      if (!from.isPresenceRefused) from.send({ type: 'error', view: from.id, ...failureOf(error) });
      from.isPresenceRefused = true;
    }
  }

  private sendPresence(from: View, update: Uint8Array): void {
    from.presence = update;
    from.others.noteOwnState();
    const state = encoding.encode((encoder) => {
      for (const { presence } of this.views.values())
        if (presence) encoding.writeVarUint8Array(encoder, presence);
    });
    this.driver.act((core) => core.setPresence(this.id, state));
    this.showPresence(this.driver.core.user(), [update], from);
  }

  private showPresence(user: UserId, updates: Uint8Array[], except?: View): void {
    for (const view of this.liveViews()) if (view !== except) view.others.show(user, updates);
  }

  private status(id = this.id): BoardStatus {
    return this.driver.core.boardStatus(id) as BoardStatus;
  }

  private stateOf(view: View, status: BoardStatus): ViewState {
    const { synced, caughtUp, claimed, standing, mayBeSaved } = status;
    const inner = view.coversSubdocuments ? this.driver.core.subdocumentsWithWork(this.id) : [];
    const covered = [status, ...inner.map((id) => this.status(id))];
    const { taken, stored, told } = view;
    const state = (saveState: SaveState, through: number) => ({
      synced: synced || this.isSyncingAgain,
      caughtUp: caughtUp || this.isSyncingAgain,
      claimed,
      writable: standing === 'writer',
      outsider: standing === 'outsider',
      purged: status.purged,
      movedTo: status.movedTo,
      saveState,
      mayBeSaved,
      borrows: !!view.borrowed,
      through,
    });
    if (view.isRefused) return state('refused', stored);
    if (view.owesCatchUp) return state('saving', stored);
    if (covered.some(({ refused }) => refused)) return state('refused', stored);
    const isSaved = !view.borrowed && !covered.some(({ saving }) => saving);
    if (isSaved && this.driver.disk.lackOfRoom) return state('saved', taken);
    // A page that is ahead of the disk knows that it is saving, and every message costs its main thread.
    if (stored < taken && told && told.through < taken && performance.now() < view.toldAtMs + TELL_EVERY_MS)
      return state(told.saveState, told.through);
    if (isSaved) return state('saved', Math.max(stored, told?.through ?? 0));
    return state(this.storing > 0 || covered.some(({ receiving }) => receiving) ? 'saving' : 'local', stored);
  }
}

function takeUnsent(view: View): Uint8Array[] {
  view.unsentBytes = 0;
  return view.unsent.splice(0);
}

/** The awareness update of one client, changed to say that it has no state. Others then drop the last. */
function withoutState(update: Uint8Array): Uint8Array {
  const decoder = decoding.createDecoder(update);
  return encoding.encode((encoder) => {
    // The number of clients, the client and its clock.
    for (let field = 0; field < 3; field++) encoding.writeVarUint(encoder, decoding.readVarUint(decoder));
    encoding.writeVarString(encoder, 'null');
  });
}

/** A native device may use presence for something else, which is ignored. */
function splitPresence(state: Uint8Array): Uint8Array[] {
  const [decoder, updates] = [decoding.createDecoder(state), [] as Uint8Array[]];
  try {
    while (decoding.hasContent(decoder)) updates.push(decoding.readVarUint8Array(decoder));
    return updates;
  } catch {
    return [];
  }
}
