// What tabs and the host say to each other. The host is the one worker that runs the device.

import { toHexString } from 'lib0/buffer';
import { digest } from 'lib0/hash/sha256';

import type { ErrorCode, Failure } from './errors.js';
import type {
  BoardId,
  BoardInfo,
  ChangeInfo,
  Connectivity,
  DeviceId,
  ListedBoard,
  Options,
  SalvageOptions,
  SalvagedBoard,
  SaveState,
  SignIn,
  SpaceId,
  UserId,
} from './types.js';
import type { Calls } from './worker/calls.js';

/** Tabs of different releases can be open at once. */
export const PROTOCOL_VERSION = 9;
export const OTHER_RELEASE = 'another tab runs a different release; reload that tab';

/** Names of broadcast channels and locks. A lock is held for as long as its owner lives. */
export const names = {
  host: (device: string) => `tessellate/${device}/host`,
  everyone: (device: string) => `tessellate/${device}/everyone`,
  pulse: (device: string) => `tessellate/${device}/pulse`,
  tab: (device: string, tab: string) => `tessellate/${device}/tab/${tab}`,
  /** A key of `localStorage`. */
  commits: (store: string) => `tessellate/${store}/commits`,
  /** The database that holds the rows while the store's own is made anew. */
  spare: (store: string) => `tessellate/${store}/spare`,
  /** Shared by all who have either database open. The rows change databases only under it alone. */
  connected: (store: string) => `tessellate/${store}/connected`,
  /** Held by whoever may fill or delete the database that is not in use. */
  shredding: (store: string) => `tessellate/${store}/shredding`,
  /** A database that is only made to be deleted. */
  scratch: (store: string, number: number) => `tessellate/${store}/scratch/${String(number)}`,
  /** Where Node.js, which has no locks that a worker can wait for, says that one has come free. */
  freed: (lock: string) => `${lock}/freed`,
};

/** Names a host. Each host of a device has a higher term than all before it. */
export type Term = number;

/** The worker's script and WebAssembly, which a page keeps so that it can start more workers without its server. */
export interface WorkerFiles {
  script: Blob | undefined;
  wasm: Blob;
}

/** Where the app serves those files, if it has said so. They are absolute. */
export interface Urls {
  worker: string | undefined;
  wasm: string | undefined;
}

/** What a tab's worker is started with. */
export type Start = {
  store: string;
  device: string;
  tab: string;
  /** In a browser, the most commits that a tab has heard of. */
  knownCommits?: number;
  /** In Node.js, the locks that are held. */
  locks?: string[];
  /** In Node.js too. A browser's worker has loaded before it is started. */
  urls?: Urls;
} & (
  | {
      job: 'host';
      options: Options & { token?: string };
      /** The device that the tab has open already. The worker must find it, and may not set one up. */
      expected: DeviceId | undefined;
    }
  | Job
);

export type Job = { job: 'erase' } | { job: 'salvage'; options: SalvageOptions };

/** What a page's document holds, as far as the host may lack it. */
export interface Contents {
  update: Uint8Array;
  /** The part that is not known to agree with the board, even if the board has its ids. */
  unchecked: Uint8Array;
  keepsHistory: boolean;
}

/** The ids of what a document has from elsewhere, and the board may have only from others' unsaved edits. */
export interface Brought {
  brought?: Uint8Array | undefined;
}

/** Among synced subdocuments, the board of the document around them all. That one's save state covers theirs. */
export type Outermost = BoardId | undefined;

/** A view is one provider's connection to a board, until it disconnects or the host changes. */
export type FromView = { view: string } &
  /** Without a state vector the view only follows the save state. */
  (
    | ({ type: 'open'; board: BoardId; stateVector: Uint8Array | undefined; outermost: Outermost } & Brought)
    // `isApplied` says that the app applied an update, which is how refused edits are made again.
    | { type: 'edit'; update: Uint8Array; isApplied: boolean; sequence: number }
    /** All that the page has and the host may lack. It becomes an edit only if it adds something. */
    | ({ type: 'catch-up'; sequence: number; onlyTidies?: boolean } & Contents & Brought)
    /** Whether the document holds edits that will come only with the next catch-up. */
    | { type: 'unsent'; hasUnsent: boolean }
    /** Whether it holds edits that no catch-up can carry. */
    | { type: 'unsendable'; hasUnsendable: boolean }
    | { type: 'presence'; update: Uint8Array }
    | { type: 'presence-taken' }
    | { type: 'close' }
  );

/** An update of the awareness. */
export type SignedState = [user: UserId, update: Uint8Array];

export type ToView = { view: string } &
  /** The page answers with a catch-up. It comes again whenever the host needs one. Given a `copy`, it says `onlyTidies`. */
  (
    | { type: 'opened'; updates: Uint8Array[]; stateVector: Uint8Array; state: ViewState; copy?: Uint8Array }
    | { type: 'updates'; updates: Uint8Array[] }
    | { type: 'progress'; updates: Uint8Array[]; state: ViewState }
    /** No more come until the page answers with `presence-taken`. */
    | { type: 'presence'; states: SignedState[] }
    | { type: 'renew-presence' }
    | { type: 'reset' }
    /** To a view that only follows the save state: its document may hold refused edits that the device has erased. */
    | { type: 'discarded' }
    /** To such a view too: the page finds out whether the device has all of its document, and answers with `unsent`. */
    | { type: 'compare' }
    /** The host takes nothing more from the view. */
    | { type: 'dropped' }
    | ({ type: 'error' } & Failure)
  );

export interface ViewState {
  synced: boolean;
  caughtUp: boolean;
  claimed: boolean;
  writable: boolean;
  outsider: boolean;
  purged: boolean;
  movedTo: BoardId | undefined;
  saveState: SaveState;
  mayBeSaved: boolean;
  /** Too few relays are known to hold some of what the document brought, and no work of the device's waits for that. */
  borrows: boolean;
  /** The last of the view's edits that `saveState` covers. */
  through: number;
}

export type Request =
  | FromView
  /** A call is sent to each host until one answers. After a failure, which it may have caused, it may only be resumed. */
  | { type: 'call'; id: number; method: keyof Calls; args: unknown[]; mayStart: boolean }
  /** The tab has the reply, and will not send that call again. */
  | { type: 'answered'; id: number }
  /** The tab has opened all its views at this host. */
  | { type: 'reported' };

/** Plain JavaScript may give `null`, as from `localStorage`. */
export function secretOf({ linkCode, recoveryKey, signIn }: Options): Hello['secret'] {
  return (signIn ?? linkCode ?? recoveryKey) || undefined;
}

export interface Hello {
  type: 'hello';
  version: number;
  /** The link code, recovery key or vault of a tab that is still opening. */
  secret: string | SignIn | undefined;
  keyDigest: string | undefined;
}

/** Tabs compare their storage keys by this, so that no key is broadcast. */
export function digestOf(storageKey: Uint8Array | undefined): string | undefined {
  return storageKey && toHexString(digest(storageKey));
}

/** A request names its host, so that none meant for a host that died reaches the next. */
export type ToHost = { tab: string } & (Hello | (Request & { host: Term }));

export interface Welcome {
  type: 'welcome';
  user: UserId;
  device: DeviceId;
  recoveryKey: string | undefined;
  boards: BoardInfo[];
  changes: ChangeInfo[];
  connectivity: Connectivity;
}

export type News =
  | Welcome
  | { type: 'boards'; boards: BoardInfo[]; changes: ChangeInfo[] }
  | { type: 'connectivity'; connectivity: Connectivity }
  | { type: 'changed'; board: BoardId }
  /** Only their dates and unread marks may differ from the last list's. */
  | { type: 'first-boards'; list: BoardInfo[] }
  | { type: 'space'; space: SpaceId; list: ListedBoard[] }
  | { type: 'refreshed'; board: BoardId; update: Uint8Array }
  | { type: 'delayed'; reason: string; code: ErrorCode }
  | { type: 'devices' }
  | { type: 'token-wanted' }
  | { type: 'recovery-key-kept' }
  /** The device goes on, and its writes wait for room. */
  | { type: 'full'; reason: string }
  | ({ type: 'failed' } & Failure);

export type ToTab =
  News | ToView | { type: 'reply'; id: number; result?: unknown; failure?: Failure; isListed: boolean };

/** A host that was frozen may speak again after the next has taken over, and is then ignored. */
export type FromHost = ToTab & { host: Term; commits?: number };

export type FromWorker = FromHost | { type: 'ended'; failure?: Failure; salvaged?: SalvagedBoard[] };

export type ToEveryone = { type: 'host-started' } | { type: 'erasing' } | (FromHost & { type: 'failed' });

/** A whole document that no edit can carry to the board. */
export interface StrandedContents {
  update: Uint8Array;
  isSubdocument: boolean;
}
