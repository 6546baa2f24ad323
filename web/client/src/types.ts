import type { ErrorCode } from './errors.js';

/** Ids are hexadecimal text. A user's id is its public key. */
export type BoardId = string;
/** That of a group, which also names its first board. */
export type SpaceId = string;
export type UserId = string;
export type DeviceId = string;
export type AttachmentId = string;
export type VersionId = string;

/** A copy of a board as it once was. */
export interface Version {
  id: VersionId;
  /** `null` if it is automatic. */
  name: string | null;
  /** Who named it, by that user's own word. */
  author: UserId | null;
  /** In milliseconds, as `Date.now()` gives them. */
  time: number;
  bytes: number;
  /** Some of the group's members have joined too late to see it. */
  closedToNewcomers: boolean;
}

/** A viewer reads, an editor also writes, and an admin also manages the members. */
export type Role = 'viewer' | 'editor' | 'admin';

/**
 * - `creating`: made here, and editable, but the relays have yet to confirm it.
 * - `joining`: waiting for the keys, or for the relays to say whether the user is a member.
 * - `none`: the relays know of no such board with this user in it. Only a provider says so, and it joins if added.
 * - `deleted`: its group was deleted, or the board purged.
 * - `forked`: relays certified two histories, so the device has stopped using the board.
 */
export type Access = 'creating' | 'joining' | 'none' | 'member' | 'removed' | 'deleted' | 'forked';

/**
 * - `saving`: some edit or attachment is only in memory.
 * - `local`: all edits are on this device's disk, and some are not yet saved.
 * - `saved`: two relays have every edit and attachment on disk, and the device has checked their receipts.
 * - `refused`: some edits or attachments will not be saved, since the user may not write or they cannot be synced.
 */
export type SaveState = 'saving' | 'local' | 'saved' | 'refused';

export interface Options {
  /** The text of `federation.toml`. It is the root of trust, so ship it with the app. */
  federation: string;
  /**
   * Names the IndexedDB database, or in Node.js the store's folder. Tabs that use one name are one device.
   * The default is `tessellate`.
   */
  name?: string;
  /**
   * Admits the device to the relays, unless the federation file has a token. A function is called at the start,
   * before a token expires, when a relay turns one down, and again after it has failed.
   */
  token?: string | ((user: UserId) => string | Promise<string>);
  /**
   * Makes a new device part of an existing user. Comes from `linkDevice` on one of that user's devices.
   * With this or `recoveryKey`, `open` rejects if it finds a device that was set up in another way.
   */
  linkCode?: string;
  /** Makes a new device part of an existing user who has lost the others. */
  recoveryKey?: string;
  /** The same, with the key in a vault. `open` resumes a device of that user, and rejects if it finds another's. */
  signIn?: SignIn;
  /** With `false`, `open` makes no new user, and rejects with `no-device` instead. */
  create?: boolean;
  /**
   * 32 random bytes that encrypt the store. One that is not encrypted yet is rewritten before `open` resolves.
   * From then on `open` rejects with `wrong-key` for any other key or none, and changes nothing.
   */
  storageKey?: Uint8Array;
  /** Where `tessellate-sync/worker` is served, if the app's bundler does not see to that. In Node.js, its file. */
  workerUrl?: string | URL;
  /** The same for `tessellate-sync/core.wasm`. */
  wasmUrl?: string | URL;
}

/** 32 random bytes that the app's server never sees, such as a passkey's PRF gives. A password will not do. */
export type VaultSecret = ArrayBuffer | ArrayBufferView;

export interface SignIn {
  /** From `wrapRecoveryKey`. */
  vault: string;
  secret: VaultSecret;
}

/** What it takes to reach a device's store. */
export type StoreOptions = Pick<Options, 'name' | 'workerUrl' | 'wasmUrl'>;

/** Boards come in the order of their ids, so a store that does not fit in memory can be read in parts. */
export interface SalvageOptions extends StoreOptions, Pick<Options, 'storageKey'> {
  /** The last board of the part before. */
  after?: BoardId;
  /** The most boards to return. */
  limit?: number;
}

/** What is left of a board in a device's store. */
export interface SalvagedBoard {
  id: BoardId;
  /** The device's copy as one Yjs update, with its unsent and refused edits. */
  update: Uint8Array;
  /** Those that the device added and relays may lack. Adding one again gives it a new id. */
  attachments: { id: AttachmentId; content: Uint8Array }[];
  /** False if a damaged part was found and left out. */
  whole: boolean;
}

interface BoardSummary {
  id: BoardId;
  /** Written by other users: show it as text. */
  title: string;
  /** When it was last edited, by the word of relays. In milliseconds, as for `Date`, or 0 if that is unknown. */
  updatedAt: number;
  /** No tab has it open, and it has another device's edit that the app has not seen. */
  unread: boolean;
}

/** One of a space's boards. */
export interface ListedBoard extends BoardSummary {
  keptCurrent: boolean;
  /** When it was put in the trash, while it is there. In milliseconds, as for `Date`. */
  trashedAt?: number;
  /** When it was made and by whom, by the word of an editor. A first board has neither, and nor has one from before 0.8. */
  createdAt?: number;
  createdBy?: UserId;
  /** The board that it has become, if it has been detached. What is left here is in the trash. */
  movedTo?: BoardId;
}

/** A group, and its first board. */
export interface BoardInfo extends BoardSummary {
  access: Exclude<Access, 'none'>;
  /** The board has taken up rules that this release cannot follow. The device keeps its work until it is upgraded. */
  needsUpgrade: boolean;
  /** The user has asked to leave, which takes effect once another member is online. */
  leaving: boolean;
  /** This user's role, while it is a member. The owner's is `admin` here. */
  role?: Role;
  /** An admin whom no other can remove or demote. */
  owner?: UserId;
  /** The group is deleted, and its owner can take that back until then. In milliseconds, as for `Date`. */
  keptUntil?: number;
  /** Set once a further board of the group has been purged. */
  hasPurgedBoards?: boolean;
  /** For a deleted group, whether this device has any of its boards. */
  hasCopy?: boolean;
  /** Rises with every change to the members or their keys. */
  epoch: number;
  /** Equal on two devices exactly when they agree on every epoch so far. */
  fingerprint: string;
}

export interface Member {
  user: UserId;
  role: Role | 'owner';
  devices: DeviceId[];
  /** From {@link Board.setName}, or empty. Show it as text. */
  name: string;
}

export interface Invite {
  id: string;
  role: Role;
  /** In milliseconds, as for `Date`. */
  expiresAt: number;
  /** How many more users may join by it, if that is limited. */
  usesLeft?: number;
  outlastsLeavers?: boolean;
}

export interface InviteTerms {
  /** How many users may join by it. The default is any number. */
  maxUses?: number;
  /**
   * Keeps it open when a viewer or an editor leaves or revokes a device. One that has seen the link can then derive the
   * board's keys for as long as the link is open.
   */
  outlastsLeavers?: boolean;
}

/** The call that started a change. `unknown` was asked of a release that kept no description. */
export type Asked =
  | { type: 'createBoard' | 'join' | 'rotateKeys' | 'replaceRecoveryKey' | 'leave' | 'delete' | 'unknown' }
  | { type: 'undelete' | 'deleteAccount' }
  | { type: 'setOwner'; user: UserId }
  | { type: 'offboard'; user: UserId; successor?: UserId }
  | { type: 'add'; users: UserId[]; role: Role }
  | { type: 'remove'; user: UserId }
  | { type: 'setRole'; user: UserId; role: Role }
  | { type: 'rename'; title: string }
  | { type: 'setName'; name: string }
  | { type: 'createInvite'; invite: string; role: Role; validForSeconds: number }
  | { type: 'purge'; count: number }
  | { type: 'detach'; to: BoardId }
  | { type: 'detachBoard'; board: BoardId }
  | { type: 'untrash' }
  | { type: 'revokeInvite'; invite: string }
  | { type: 'revokeDevice'; device: DeviceId };

export interface ChangeInfo {
  /** Stays the same across reloads. Later changes have higher ids. */
  id: number;
  /** Missing for an offboarding, or a change to the user's devices. */
  board?: BoardId;
  asked: Asked;
  /** In milliseconds, as for `Date`. */
  askedAt: number;
  state: 'waiting' | 'committed' | 'refused';
  refusal?: string;
  code?: ErrorCode;
  /** The invites that stopped working because of it. */
  endedInvites: string[];
}

export interface Device {
  id: DeviceId;
  current: boolean;
  revoked: boolean;
  /** The last two are link codes that no device has used. */
  state: 'active' | 'revoked' | 'unused' | 'expired';
  /** Chosen by that device, and empty if it has none: show it as text. */
  name: string;
  /** In milliseconds, as for `Date`. Devices from before release 0.4.0 have none. */
  addedAt?: number;
  /** For a link code. */
  expiresAt?: number;
  linkedBy?: DeviceId;
}

/**
 * Whether this device is one of its user's. `linking` waits for relays to accept its link code or recovery key.
 * `key-unconfirmed` is a new recovery key that has not taken the place of the one before it.
 */
export type Standing =
  | 'active'
  | 'linking'
  | 'revoked'
  | 'code-used'
  | 'code-expired'
  | 'code-cancelled'
  | 'key-replaced'
  | 'key-unconfirmed';

/** A recovery whose key may yet open a board. It `needs-key` if the device was closed meanwhile. */
export type Recovery = 'under-way' | 'needs-key';

export interface Revoking {
  /** Devices that stay, as this one always does. With the recovery key, they get back seats that the revoked one took. */
  keep?: DeviceId[];
  /** Also undoes the revoked device's revocations of this one and of those in `keep`. */
  recoveryKey?: string;
}

export interface Connectivity {
  /** `cut-off`: no relay in reach has a majority. Edits go on, but a removal could go unheard. */
  state: 'online' | 'cut-off' | 'offline';
  /** `current` is the relay that the device talks to, and `reachable` are those that it hears from. */
  relays: { name: string; reachable: boolean; current: boolean }[];
}

export type AttachmentContent = ArrayBufferView | ArrayBuffer | Blob | ReadableStream<ArrayBufferView>;

export interface Adding {
  /** Until the call has resolved, this makes it reject and add nothing. Afterwards, remove the attachment. */
  signal?: AbortSignal;
  /** Gets the bytes that are on this device's disk, and those that are saved. It goes on after the call has resolved. */
  onProgress?: (bytes: { stored: number; saved: number }) => void;
}

/** It does not include its end, and may reach past the attachment's. */
export interface ByteRange {
  start?: number;
  end?: number;
}

/** One reason why something waits. */
export interface Finding {
  code: ErrorCode;
  /** For people. It may quote a relay, so show it as text. */
  message: string;
  /** None if it concerns the whole device. A group's id also stands for the group. */
  board?: BoardId;
  /** The name of the relay on whose word alone it rests, if the device knows of one. */
  relay?: string;
}
