// A call may come again after a change of host. So it gets the whole core only from `once`, and otherwise this part.

import type { Core } from './core.js';
import type { Driver } from './driver.js';
import type { Concern } from './waits.js';

/** These only read, do the same when repeated, or work on a draft, which ends with its host. */
export type Repeatable = Pick<
  Core,
  | 'abandonAttachment'
  | 'attachment'
  | 'beginAttachment'
  | 'boardsWithWork'
  | 'checkpoint'
  | 'detachBoard'
  | 'detachedTo'
  | 'devices'
  | 'diagnose'
  | 'dismissChange'
  | 'endRestore'
  | 'extendAttachment'
  | 'followedSpace'
  | 'forgetRecoveryKey'
  | 'groupsAwaiting'
  | 'hasUnsaved'
  | 'inviteSecret'
  | 'invites'
  | 'isAccountSettled'
  | 'isMovingIn'
  | 'isVersionSaved'
  | 'knowsRecoveryKey'
  | 'lookUpOwner'
  | 'mayRestore'
  | 'members'
  | 'mendDocument'
  | 'nextRecoveryKey'
  | 'offerToken'
  | 'openVersion'
  | 'prepareRestore'
  | 'queueRestore'
  | 'readAttachment'
  | 'recovery'
  | 'refusedEdits'
  | 'resumeRecovery'
  | 'resumeSignIn'
  | 'revokedWith'
  | 'savedShare'
  | 'standing'
  | 'stopReading'
  | 'subdocumentsWithWork'
  | 'user'
  | 'version'
  | 'versions'
  | 'wrapRecoveryKey'
>;

export interface CallDriver extends Pick<
  Driver,
  'disk' | 'durable' | 'durableOrFull' | 'outcome' | 'requestTurn'
> {
  readonly core: Repeatable;
  act<T>(call: (core: Repeatable) => T): T;
  until<T>(ask: (core: Repeatable) => T | undefined, concern?: Concern): Promise<T>;
}
