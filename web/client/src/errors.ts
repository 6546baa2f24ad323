/** Why something has failed or is waiting. `docs/errors.md` explains each, and later releases may add more. */
export type ErrorCode =
  | 'not-member'
  | 'not-allowed'
  | 'already-member'
  | 'not-found'
  | 'last-admin'
  | 'superseded'
  | 'outcome-unknown'
  | 'bad-keys'
  | 'revoked'
  | 'bad-invite'
  | 'invite-expired'
  | 'invite-used-up'
  | 'turned-down'
  | 'deleted'
  | 'purged'
  | 'moved'
  | 'forked'
  | 'too-large'
  | 'invalid'
  | 'refused-work'
  | 'interrupted'
  | 'needs-upgrade'
  | 'not-admitted'
  | 'blocked'
  | 'quota'
  | 'busy'
  | 'relay-full'
  | 'unavailable'
  | 'store-failed'
  | 'has-device'
  | 'no-device'
  | 'wrong-key'
  | 'other-federation'
  | 'in-use'
  | 'closed'
  | 'offline'
  | 'no-majority'
  | 'cannot-save'
  | 'linking'
  | 'joining'
  | 'awaits-member'
  | 'awaits-restore'
  | 'awaits-removal'
  | 'awaits-key'
  | 'claimed'
  | 'syncing'
  | 'saving'
  | 'unsaved'
  | 'signed-out'
  | 'storage-cleared';

/** A refusal. An argument of the wrong kind is a `TypeError`, and a fault in the surroundings a plain error. */
export class TessellateError extends Error {
  override readonly name = 'TessellateError';

  constructor(
    readonly code: ErrorCode,
    message: string,
  ) {
    super(message);
  }
}

/** An error in a form that can be posted. */
export interface Failure {
  reason: string;
  code?: ErrorCode;
}

export function failureOf(error: unknown): Failure {
  if (isFull(error)) return { reason: messageOf(error), code: 'store-failed' };
  // The core's errors have the name and not the class.
  const hasCode = error instanceof Error && error.name === 'TessellateError';
  return { reason: messageOf(error), code: hasCode ? (error as { code?: ErrorCode }).code : undefined };
}

export function errorOf({ reason, code }: Failure): Error {
  return code ? new TessellateError(code, reason) : new Error(reason);
}

export function isFull(error: unknown): error is DOMException {
  return error instanceof DOMException && error.name === 'QuotaExceededError';
}

export function messageOf(error: unknown): string {
  return error instanceof Error ? error.message || error.name : String(error);
}

export function storageCleared(): TessellateError {
  return new TessellateError('storage-cleared', 'the storage that held this device has been cleared');
}

/** `open` replaces such a device. */
export const VACANT = 'the device here was turned down, and holds nothing';

export function hasDevice(): TessellateError {
  const reason =
    'there is a device here already; sign it out before using a link code, a recovery key or a vault';
  return new TessellateError('has-device', reason);
}

export function wrongKey(
  reason = 'the store is encrypted, and the storage key is missing or wrong',
): TessellateError {
  return new TessellateError('wrong-key', reason);
}
