// What each call waits for, and which calls keep their order. Every call has a row, so none is forgotten.

import type { BoardId, SpaceId } from './types.js';
import type { Calls } from './worker/calls.js';

export interface Rule<Arguments = never> {
  /**
   * A call never passes an earlier one of its lane, however long that waits. A tab has one lane for changes of members
   * and one for boards' content.
   */
  lane?: 'members' | 'content';
  /** It changes these entries of a space's list. Each entry is a lane, and the list is synced if it lacks one. */
  lists?(args: Arguments): [SpaceId, BoardId[]];
  /**
   * - `edits`: those that a connecting provider of its tab has yet to send.
   * - `answers`: those, the titles, and every tab's word on whether its documents hold edits that the device lacks.
   * - `calls`: its tab's earlier calls, and the titles.
   * - `titles`: the calls that wait for the list of the space that it names first, even offline.
   */
  after?: 'edits' | 'answers' | 'calls' | 'titles';
  /** What the user writes after it must not reach those whom it shuts out, so it waits for nothing. */
  shutsOut?: true;
  /** It concerns every group, and not the one that it names first. */
  isEverywhere?: true;
  /** It opens the board that it names first. It must do so at once, since the rows stay for one turn. */
  opens?: true;
  /** It hands the device work for the board that it names first, or for a list. */
  stores?: true;
  downloads?: true;
  /** It may begin while the disk is full. */
  freesRoom?: true;
}

const AT_ONCE = {} as const;
const CHANGES = { lane: 'members', after: 'edits' } as const;
const SHUTS_OUT_EVERYWHERE = { lane: 'members', shutsOut: true, isEverywhere: true } as const;
const OPENS = { lane: 'content', opens: true } as const;
const OPENS_AFTER_EDITS = { ...OPENS, after: 'edits' } as const;
const ERASES = { lane: 'content', freesRoom: true } as const;
const DOWNLOADS = { opens: true, downloads: true } as const;
const entry = ([board, space]: [BoardId, SpaceId, ...unknown[]]): [SpaceId, BoardId[]] => [space, [board]];

const RULES: { [M in keyof Calls]: Rule<Parameters<Calls[M]>> } = {
  flush: { after: 'calls' },
  hasUnsaved: { after: 'answers' },
  offerToken: AT_ONCE,
  diagnose: AT_ONCE,

  published: AT_ONCE,
  devices: AT_ONCE,
  linkDevice: AT_ONCE,
  standing: AT_ONCE,
  renameDevice: AT_ONCE,
  revokedWith: AT_ONCE,
  revokeDevice: SHUTS_OUT_EVERYWHERE,
  recovery: AT_ONCE,
  forgetRecoveryKey: AT_ONCE,
  nextRecoveryKey: AT_ONCE,
  replaceRecoveryKey: AT_ONCE,
  wrapRecoveryKey: AT_ONCE,
  resumeSignIn: AT_ONCE,
  resumeRecovery: AT_ONCE,
  deleteAccount: { lane: 'members', after: 'answers', isEverywhere: true },

  createBoard: AT_ONCE,
  createOwned: AT_ONCE,
  join: { lane: 'members' },
  members: AT_ONCE,
  invites: AT_ONCE,
  inviteSecret: AT_ONCE,
  change: CHANGES,
  createInvite: CHANGES,
  shutOut: { lane: 'members', shutsOut: true },
  stopWriting: { lane: 'members', after: 'answers' },
  offboard: SHUTS_OUT_EVERYWHERE,
  groupsAwaiting: AT_ONCE,
  dismissChange: AT_ONCE,
  clearBoard: ERASES,

  followList: AT_ONCE,
  syncList: AT_ONCE,
  flushSpace: { after: 'titles' },
  createBoards: { lists: ([space]) => [space, [space]], stores: true },
  renameBoard: { lists: entry, stores: true },
  setTrashed: { lists: entry, stores: true },
  detachBoard: { lists: entry },
  purgeBoards: { lists: ([space, boards]) => [space, boards] },
  followedSpace: AT_ONCE,
  keepCurrent: AT_ONCE,

  flushBoard: AT_ONCE,
  storeDocument: { opens: true, stores: true },
  keepStranded: { opens: true, stores: true },
  holdsDocument: { opens: true },
  mendDocument: AT_ONCE,
  exportBoard: OPENS_AFTER_EDITS,
  recoverBoard: OPENS,
  refusedEdits: { lane: 'content', after: 'edits' },
  discardRefused: ERASES,
  discardRefusedInSpace: ERASES,

  versions: OPENS,
  version: OPENS,
  saveVersion: OPENS_AFTER_EDITS,
  extendVersion: OPENS,
  takeTurn: OPENS,
  prepareRestore: OPENS_AFTER_EDITS,
  restoreVersion: OPENS_AFTER_EDITS,
  endRestore: AT_ONCE,
  openVersion: OPENS,
  deleteVersion: OPENS,

  addAttachment: { stores: true },
  beginAttachment: AT_ONCE,
  extendAttachment: AT_ONCE,
  finishAttachment: AT_ONCE,
  savedShare: AT_ONCE,
  removeAttachment: { ...OPENS, stores: true, freesRoom: true },
  attachment: DOWNLOADS,
  readAttachment: DOWNLOADS,
  endTransfer: AT_ONCE,
};

export function ruleOf(method: keyof Calls): Rule<unknown[]> {
  return RULES[method];
}
