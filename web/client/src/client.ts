import { ObservableV2 } from 'lib0/observable';

import { Board } from './board.js';
import type { News, Welcome } from './protocol.js';
import { Tab } from './tab.js';
import type { BoardId, BoardInfo, Connectivity, Device, DeviceId, Options, UserId } from './types.js';

const CLOSE_WAIT_MS = 2000;

export interface ClientEvents {
  /** The list of boards changed, or the members, title or invites of one. */
  boards: (boards: BoardInfo[]) => void;
  connectivity: (connectivity: Connectivity) => void;
  /** A board that no tab has open has new edits. */
  changed: (board: BoardId) => void;
  /** A relay turned the device away for now, as for a quota or an expired token. It tries again. */
  delayed: (reason: string) => void;
  /** The device stopped, as on a full disk. It starts again from what it had stored. */
  error: (error: Error) => void;
}

/** One device of one user, shared by every tab that opens it. */
export class Tessellate extends ObservableV2<ClientEvents> {
  readonly user: UserId;
  readonly device: DeviceId;
  /** Set only if `open` has just made the user. Show it to them: the device does not keep it. */
  readonly recoveryKey: string | undefined;
  boards: BoardInfo[];
  connectivity: Connectivity;

  /** Resumes this browser's device, or sets one up. It does not wait for the network. */
  static open(options: Options): Promise<Tessellate> {
    return new Promise((resolve, reject) => {
      if (!isSecureContext) throw new Error('the page must be served over HTTPS or from localhost');
      let client: Tessellate | undefined;
      const tab = new Tab(options, (news) => {
        if (client) {
          client.receive(news);
        } else if (news.type === 'welcome') {
          resolve((client = new Tessellate(tab, news)));
        } else if (news.type === 'failed') {
          tab.close();
          reject(new Error(news.reason));
        }
      });
    });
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
    this.connectivity = welcome.connectivity;
  }

  /** Makes a board with this user as its admin. It can be edited at once, even offline. */
  createBoard(title = ''): Promise<BoardId> {
    return this.tab.call('createBoard', title);
  }

  /** Joins by an invite from {@link Board.createInvite}. No other member need be online. */
  join(invite: string): Promise<BoardId> {
    return this.tab.call('join', invite);
  }

  board(id: BoardId): Board {
    return new Board(this, id);
  }

  /** Resolves once others can add this user by id, and the device has read its invitations. */
  published(): Promise<void> {
    return this.tab.call('published');
  }

  devices(): Promise<Device[]> {
    return this.tab.call('devices');
  }

  /** A secret for {@link Options.linkCode} on one new device. */
  linkDevice(): Promise<string> {
    return this.tab.call('linkDevice');
  }

  /** Removes another of the user's devices from every board, for good. */
  revokeDevice(device: DeviceId): Promise<void> {
    return this.tab.call('revokeDevice', device);
  }

  /** Waits briefly for this tab's edits to reach the disk. Other tabs carry on. */
  async close(): Promise<void> {
    const timeout = new Promise((resolve) => setTimeout(resolve, CLOSE_WAIT_MS));
    await Promise.race([this.tab.call('flush'), timeout]).catch(() => undefined);
    this.tab.close();
    this.goOffline();
    this.destroy();
  }

  private receive(news: News): void {
    if ('boards' in news) this.emit('boards', [(this.boards = news.boards)]);
    if ('connectivity' in news) this.emit('connectivity', [(this.connectivity = news.connectivity)]);
    if (news.type === 'changed') this.emit('changed', [news.board]);
    if (news.type === 'delayed') this.emit('delayed', [news.reason]);
    if (news.type === 'failed') {
      this.goOffline();
      this.emit('error', [new Error(news.reason)]);
    }
  }

  private goOffline(): void {
    const relays = this.connectivity.relays.map(({ name }) => ({ name, reachable: false, current: false }));
    this.receive({ type: 'connectivity', connectivity: { state: 'offline', relays } });
  }
}
