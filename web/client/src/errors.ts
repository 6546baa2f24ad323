/**
 * - `has-device`: `open` was given a link code or recovery key, and there is a device under that name already.
 * - `unsaved`: signing out now would lose edits, attachments or changes, or closing has lost edits.
 * - `signed-out`: the device was erased, from this tab or another.
 * - `storage-cleared`: the browser or the user cleared the device's storage while it was open.
 * - `in-use`: in Node.js, another process or thread has the folder open.
 * - `wrong-key`: the store is encrypted with another `storageKey` than was given, or none was.
 * - `closed`: the client was closed.
 */
export type ErrorCode =
  'has-device' | 'unsaved' | 'signed-out' | 'storage-cleared' | 'in-use' | 'wrong-key' | 'closed';

/** A failure that an app is expected to handle. Others are plain errors. */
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
  return { reason: messageOf(error), code: error instanceof TessellateError ? error.code : undefined };
}

export function errorOf({ reason, code }: Failure): Error {
  return code ? new TessellateError(code, reason) : new Error(reason);
}

export function messageOf(error: unknown): string {
  return error instanceof Error ? error.message || error.name : String(error);
}

export function storageCleared(): TessellateError {
  return new TessellateError('storage-cleared', 'the storage that held this device has been cleared');
}

export function hasDevice(): TessellateError {
  const reason = 'there is a device here already; sign it out before using a link code or recovery key';
  return new TessellateError('has-device', reason);
}

export function wrongKey(
  reason = 'the store is encrypted, and the storage key is missing or wrong',
): TessellateError {
  return new TessellateError('wrong-key', reason);
}
