import { ObservableV2 } from 'lib0/observable';

import { check, ownSecret, withOwnKey, withOwnSecret } from './arguments.js';
import { Board } from './board.js';
import { erase } from './erase.js';
import { type ErrorCode, TessellateError, VACANT, errorOf, messageOf } from './errors.js';
import { runJob } from './job.js';
import { platform } from './platform/index.js';
import type { News, Welcome } from './protocol.js';
import { Space } from './space.js';
import { Tab, locate } from './tab.js';
import type {
  BoardId,
  BoardInfo,
  ChangeInfo,
  Connectivity,
  Device,
  DeviceId,
  Finding,
  Options,
  Recovery,
  Revoking,
  SalvageOptions,
  SalvagedBoard,
  SpaceId,
  Standing,
  StoreOptions,
  UserId,
  VaultSecret,
} from './types.js';

/** Only for a host that never answers. A failure ends the wait at once. */
const CLOSE_WAIT_MS = 30_000;

export interface ClientEvents {
  /** The list of boards changed, or the members, title, invites, date or unread mark of one, or whether it has refused work. */
  boards: (boards: BoardInfo[]) => void;
  /** A change was asked for, in any tab, or has ended. */
  changes: (changes: ChangeInfo[]) => void;
  connectivity: (connectivity: Connectivity) => void;
  /** The user's devices have changed, or this one's standing or recovery. */
  devices: () => void;
  /** A board that no tab has open has an edit of another device that the app has not seen. */
  changed: (board: BoardId) => void;
  /** The list of a space that {@link Tessellate.space} has given out changed. */
  space: (space: Space) => void;
  /** The device has read a board that is kept current. The Yjs update is the whole board. */
  refreshed: (board: BoardId, update: Uint8Array) => void;
  /**
   * A relay turned the device away for now, as for a quota, or the `token` function failed. It tries again.
   * Or the app needs a newer release, to be served at all or to read the whole of a board.
   */
  delayed: (reason: string, code: ErrorCode) => void;
  /** The device failed, and starts again from what it had stored unless it has stopped. Or a browser has no room for its writes. */
  error: (error: Error) => void;
  /** The device is gone: it was signed out, or its storage was cleared. Only a new `open` can go on. */
  stopped: (error: TessellateError) => void;
}

/** One device of one user, shared by every tab that opens it. */
export class Tessellate extends ObservableV2<ClientEvents> {
  readonly user: UserId;
  readonly device: DeviceId;
  /** Set if the user was made on this device, until {@link confirmRecoveryKeyKept}. Show it to them. */
  recoveryKey: string | undefined;
  /** Whether the browser has agreed not to clear the device to make room. It may ask the user first. */
  readonly persistent: Promise<boolean> = platform.persist();
  /** Why the device is gone, once it is. Every call then rejects with this. */
  stopped: TessellateError | undefined;
  boards: BoardInfo[];
  /**
   * This device's changes that are waiting, and the latest 64 that succeeded, oldest first. One that was refused, or left
   * a user out, stays until {@link dismissChange}.
   */
  changes: ChangeInfo[];
  connectivity: Connectivity;
  private readonly spaces = new Map<SpaceId, Space>();
  private closing: Promise<void> | undefined;
  private onFailure: ((error: Error) => void) | undefined;

  /** Resumes the device in this browser or folder, or sets one up. It does not wait for the network. */
  static async open(options: Options): Promise<Tessellate> {
    check.options({ options });
    check.text({ federation: options.federation });
    check.token({}, { token: options.token });
    const own = withOwnSecret(withOwnKey(options));
    const start = () =>
      new Promise<Tessellate>((resolve, reject) => {
        let client: Tessellate | undefined;
        const receive = (news: News) => {
          if (client) {
            client.receive(news);
          } else if (news.type === 'welcome') {
            resolve((client = new Tessellate(tab, news)));
          } else if (news.type === 'failed') {
            void tab.close().then(() => reject(errorOf(news)));
          }
        };
        const tab = new Tab(own, receive, (error) => (client ? client.stop(error) : reject(error)));
      });
    return start().catch(async (error: unknown) => {
      if (!(error instanceof TessellateError && error.message === VACANT)) throw error;
      await erase(locate(own));
      return start();
    });
  }

  /** Erases a device, with whatever it has not saved, and stops it in every tab. It need not open. */
  static async erase(options: StoreOptions = {}): Promise<void> {
    await erase(locate(options));
  }

  /**
   * Reads what is left of the boards and unsent attachments of a device that does not open, as when its store is
   * damaged. It needs no relay and changes nothing. Close the device's clients first.
   */
  static async salvage(options: SalvageOptions = {}): Promise<SalvagedBoard[]> {
    const [location, { storageKey, after, limit }] = [locate(options), withOwnKey(options)];
    check.text({}, { after });
    check.id({}, { limit });
    const job = { job: 'salvage', options: { storageKey, after, limit } } as const;
    return (await runJob(platform, job, location)).salvaged ?? [];
  }

  private constructor(
    /** @internal */
    readonly tab: Tab,
    welcome: Welcome,
  ) {
    super();
    this.user = welcome.user;
    this.device = welcome.device;
    this.recoveryKey = welcome.recoveryKey;
    this.boards = welcome.boards;
    this.changes = welcome.changes;
    this.connectivity = welcome.connectivity;
    this.greetHost();
  }

  /**
   * Makes a board with this user as its admin. It can be edited at once, even offline.
   * With an `owner`, who need not be online, it resolves only once a majority of relays have confirmed the board.
   */
  async createBoard(title = '', options: { owner?: UserId } = {}): Promise<BoardId> {
    check.options({ options });
    const { owner = null } = options;
    check.text({ title }, { owner });
    return owner === null ? this.tab.call('createBoard', title) : this.tab.call('createOwned', title, owner);
  }

  /** Makes a group for many boards, as {@link createBoard} does. */
  createSpace(title = '', options: { owner?: UserId } = {}): Promise<SpaceId> {
    return this.createBoard(title, options);
  }

  /**
   * Removes the user from every group that this user owns, deleted ones too. Where that leaves no admin but the owner,
   * the successor becomes one. It is among the {@link changes}, and goes on after a reload. It resolves with what it
   * could not do for the successor.
   */
  async offboard(
    user: UserId,
    options: { successor?: UserId } = {},
  ): Promise<{ user: UserId; reason: string; code: ErrorCode }[]> {
    check.options({ options });
    check.text({ user }, { successor: options.successor });
    const { leftOut } = await this.tab.call('offboard', user, options.successor);
    return leftOut.map(([user, why]) => ({ user, ...why }));
  }

  /** The groups in which an offboarding, by its id among the {@link changes}, is not yet known to hold. */
  async groupsAwaiting(id: number): Promise<SpaceId[]> {
    check.id({ id });
    return this.tab.call('groupsAwaiting', id);
  }

  /** Any group's handle. The device keeps its list of boards current from now on. */
  space(id: SpaceId): Space {
    ({ id } = this.board(id));
    let space = this.spaces.get(id);
    if (!space) {
      this.spaces.set(id, (space = new Space(this, id)));
      this.followList(id);
    }
    return space;
  }

  /** Joins by an invite from {@link Board.createInvite}. No other member need be online. */
  async join(invite: string): Promise<BoardId> {
    check.text({ invite });
    return this.tab.call('join', invite);
  }

  board(id: BoardId): Board {
    check.text({ id });
    // The core reads an id in this way too, and names the board so in all that it reports. A slash precedes a guid.
    return new Board(this, id.includes('/') ? id : id.trim().toLowerCase());
  }

  /** Drops a change that has ended from {@link changes}, as when the user has seen its refusal. */
  async dismissChange(id: number): Promise<void> {
    check.id({ id });
    return this.tab.call('dismissChange', id);
  }

  /**
   * Resolves once others can add this user by id, the device has read its invitations, and the devices that it links
   * can get into its boards without it.
   */
  published(): Promise<void> {
    return this.tab.call('published');
  }

  /** Why the device is offline or a board is waiting, with the device's own reasons first. Empty if nothing waits. */
  diagnose(): Promise<Finding[]> {
    return this.tab.call('diagnose');
  }

  devices(): Promise<Device[]> {
    return this.tab.call('devices');
  }

  /**
   * A secret for {@link Options.linkCode} on one new device. It works once, for an hour. Keep this device open until
   * {@link published} resolves.
   */
  linkDevice(): Promise<string> {
    return this.tab.call('linkDevice');
  }

  standing(): Promise<Standing> {
    return this.tab.call('standing');
  }

  /** Names this device, in at most 100 bytes. The user's other devices and the relays see the name. */
  async renameDevice(name: string): Promise<void> {
    check.text({ name });
    return this.tab.call('renameDevice', name);
  }

  /** Removes another of the user's devices and all that it linked from every board, for good, and lists them. */
  async revokeDevice(device: DeviceId, how: Revoking = {}): Promise<DeviceId[]> {
    checkRevoking(device, how);
    return this.tab.call('revokeDevice', device, how);
  }

  /** What {@link revokeDevice} would revoke. */
  async revokedWith(device: DeviceId, how: Revoking = {}): Promise<DeviceId[]> {
    checkRevoking(device, how);
    return this.tab.call('revokedWith', device, how);
  }

  /** A key for {@link replaceRecoveryKey}. Show it to the user first: the device does not keep it. */
  async nextRecoveryKey(current: string): Promise<string> {
    check.text({ current });
    return this.tab.call('nextRecoveryKey', current);
  }

  /** Resolves once `next` works and `current` is of no use. */
  async replaceRecoveryKey(current: string, next: string): Promise<void> {
    check.text({ current, next });
    await this.tab.call('replaceRecoveryKey', current, next);
    // The old key is of no use by now, and a rejection would have the user throw the new one away.
    await this.confirmRecoveryKeyKept().catch(() => undefined);
  }

  /**
   * Ends the user for good, leaves every group, and deletes those that have no other member. It rejects, and changes
   * nothing, with `last-admin` if other members would be left without one, and with `unsaved` while a disconnected
   * provider holds edits. Afterwards every device is revoked.
   */
  async deleteAccount(recoveryKey: string): Promise<void> {
    check.text({ recoveryKey });
    await this.tab.call('deleteAccount', recoveryKey);
  }

  /**
   * The recovery key wrapped under a secret, as text that the app's server can keep for {@link Options.signIn}.
   * Pass the key once {@link recoveryKey} no longer has it. Unless the user is new, it waits until relays have shown
   * that the key has not been replaced.
   */
  async wrapRecoveryKey(secret: VaultSecret, key = this.recoveryKey): Promise<string> {
    const bytes = ownSecret(secret);
    check.text({}, { key });
    if (!key)
      throw new TessellateError('invalid', 'this device no longer has the recovery key, so pass it too');
    return this.tab.call('wrapRecoveryKey', key, bytes);
  }

  /** Nothing, once the key has opened every board that it can. The others wait for a member. */
  recovery(): Promise<Recovery | undefined> {
    return this.tab.call('recovery');
  }

  /** The key of a recovery is never stored. Pass it again, here or to `open`, if the page closed before the boards were joined. */
  async resumeRecovery(key: string): Promise<void> {
    check.text({ key });
    return this.tab.call('resumeRecovery', key);
  }

  /** Says that the user has the recovery key somewhere safe. The device erases its copy. */
  confirmRecoveryKeyKept(): Promise<void> {
    return this.tab.call('forgetRecoveryKey');
  }

  /**
   * Erases this device and stops it in every tab, so that `open` can start afresh. Rejects while an edit or attachment
   * is unsaved or refused, a change is waiting, or a device that this one links still needs it, unless told to
   * discard those. The device stays on the user's list until it is revoked.
   */
  async signOut(options: { discardUnsaved?: boolean } = {}): Promise<void> {
    check.options({ options });
    check.flag({}, { discardUnsaved: options.discardUnsaved });
    if (!options.discardUnsaved) {
      // Work that a full disk has refused may be saved all the same.
      await this.tab.flush().catch(() => undefined);
      if ((await this.tab.call('hasUnsaved')) || !this.tab.isStored)
        throw new TessellateError(
          'unsaved',
          'some edits, attachments or changes on this device are not saved',
        );
    }
    // The name may be another device's by now.
    if (this.tab.closedBy) throw this.tab.closedBy;
    await erase(this.tab.location);
  }

  /**
   * Waits for this tab's edits to reach the disk, but not the relays. Other tabs carry on. If some edits cannot be
   * stored, it closes all the same and rejects with `unsaved`.
   */
  close(): Promise<void> {
    return (this.closing ??= this.storeAndClose());
  }

  private async storeAndClose(): Promise<void> {
    let timer: ReturnType<typeof setTimeout> | undefined;
    const failed = new Promise((_, reject) => {
      timer = setTimeout(() => reject(new Error('the device does not answer')), CLOSE_WAIT_MS);
      this.onFailure = reject;
    });
    this.tab.leave();
    let loss: TessellateError | undefined;
    try {
      await Promise.race([this.tab.flush(), failed]);
      if (this.tab.isReadingStream) throw new Error("an attachment's stream has not ended");
    } catch (error) {
      // A device that is gone has said so, and all its work has gone with it.
      if (!this.stopped && !this.tab.isStored)
        loss = new TessellateError(
          'unsaved',
          `some edits are not on this device's disk: ${messageOf(error)}`,
        );
    }
    clearTimeout(timer);
    await this.tab.close();
    this.goOffline();
    this.destroy();
    if (loss) throw loss;
  }

  private receive(news: News): void {
    if ('boards' in news) {
      const isJoining = ({ access }: BoardInfo) => access === 'joining';
      const waiting = new Set(this.boards.filter(isJoining).map(({ id }) => id));
      if (news.boards.some((board) => isJoining(board) && !waiting.has(board.id))) this.offerVault();
      // Both are set first, so that no listener sees a change end without its effect.
      ({ boards: this.boards, changes: this.changes } = news);
      this.emit('boards', [this.boards]);
      this.emit('changes', [this.changes]);
    }
    if ('connectivity' in news) this.emit('connectivity', [(this.connectivity = news.connectivity)]);
    if (news.type === 'welcome') this.greetHost();
    if (news.type === 'token-wanted') void this.offerToken();
    if (news.type === 'changed') this.emit('changed', [news.board]);
    if (news.type === 'refreshed') this.emit('refreshed', [news.board, news.update]);
    if (news.type === 'first-boards' && JSON.stringify(news.list) !== JSON.stringify(this.boards))
      this.emit('boards', [(this.boards = news.list)]);
    const space = news.type === 'space' && this.spaces.get(news.space);
    if (space) {
      space.boards = news.list.filter(({ trashedAt }) => trashedAt === undefined);
      space.trashed = news.list.filter(({ trashedAt }) => trashedAt !== undefined);
      this.emit('space', [space]);
    }
    if (news.type === 'devices') this.emit('devices', []);
    if (news.type === 'delayed') this.emit('delayed', [news.reason, news.code]);
    if (news.type === 'recovery-key-kept' || (news.type === 'welcome' && !news.recoveryKey))
      this.recoveryKey = undefined;
    if (news.type === 'full') this.emit('error', [new TessellateError('store-failed', news.reason)]);
    if (news.type === 'failed') {
      this.onFailure?.(errorOf(news));
      this.goOffline();
      this.emit('error', [errorOf(news)]);
    }
  }

  /** Gives a host what the device does not store. */
  private greetHost(): void {
    void this.offerToken();
    for (const id of this.spaces.keys()) this.followList(id);
    const { linkCode, recoveryKey } = this.tab.options;
    // It fails if the key has been replaced, which the device's standing reports if it matters.
    if (recoveryKey && !linkCode) this.resumeRecovery(recoveryKey).catch(() => undefined);
    this.offerVault();
  }

  /** The key's seat opens a board with nobody else online. */
  private offerVault(): void {
    const { signIn } = this.tab.options;
    if (signIn) this.tab.call('resumeSignIn', signIn).catch(() => undefined);
  }

  /** A malformed id fails each of the space's calls too. */
  private followList(id: SpaceId): void {
    this.tab.call('followList', id).catch(() => undefined);
  }

  /** Every tab answers and the device keeps the best, so a tab with an expired token holds up no other. */
  private async offerToken(): Promise<void> {
    const { token, federation } = this.tab.options;
    const offer = (text?: string) => this.tab.call('offerToken', text, federation);
    try {
      const text: unknown = typeof token === 'function' ? await token(this.user) : token;
      if (token !== undefined && typeof text !== 'string') throw new Error('it is not text');
      await offer(text as string | undefined);
    } catch (error) {
      if (this.tab.closedBy) return;
      await offer().catch(() => undefined);
      this.emit('delayed', [`the app gave no admission token: ${messageOf(error)}`, 'not-admitted']);
    }
  }

  private stop(error: TessellateError): void {
    this.stopped = error;
    this.recoveryKey = undefined;
    this.goOffline();
    this.emit('stopped', [error]);
    if (error.code !== 'signed-out') this.emit('error', [error]);
    this.destroy();
  }

  private goOffline(): void {
    const relays = this.connectivity.relays.map(({ name }) => ({ name, reachable: false, current: false }));
    this.receive({ type: 'connectivity', connectivity: { state: 'offline', relays } });
  }
}

function checkRevoking(device: DeviceId, how: Revoking): void {
  check.options({ how });
  check.text({ device }, { recoveryKey: how.recoveryKey });
  check.texts({}, { keep: how.keep });
}
