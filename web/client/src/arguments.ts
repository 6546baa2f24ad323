// Checks what plain JavaScript passes to the public calls. WebAssembly would make something of almost any value:
// the id 0 of `NaN`, or a lifetime of one second of `true`. The core checks what the values mean.

import { bytesOf, inOwnRealm } from './bytes.js';
import type { Options, VaultSecret } from './types.js';

function expect(isRight: boolean, name: string, kind: string): void {
  // The value is left out, since it may be a secret.
  if (!isRight) throw new TypeError(`expected ${kind} for \`${name}\``);
}

/** Each takes the arguments by their names. */
type Named = Record<string, unknown>;

function checker(kind: string, isRight: (value: unknown) => boolean) {
  return (required: Named, optional: Named = {}): void => {
    for (const [name, value] of Object.entries(required)) expect(isRight(value), name, kind);
    // `localStorage` and `URLSearchParams` give `null` for what is missing.
    for (const [name, value] of Object.entries(optional))
      expect(value === undefined || value === null || isRight(value), name, kind);
  };
}

const isText = (value: unknown) => typeof value === 'string';
const isObject = (value: unknown): value is Named =>
  typeof value === 'object' && value !== null && !Array.isArray(value);

export const check = {
  text: checker('a string', isText),
  texts: checker(
    'an array of strings',
    (value) => Array.isArray(value) && [...(value as unknown[])].every(isText),
  ),
  bytes: checker('a Uint8Array', (value) => value instanceof Uint8Array),
  flag: checker('true or false', (value) => typeof value === 'boolean'),
  id: checker('a whole number', (value) => Number.isSafeInteger(value) && (value as number) >= 0),
  seconds: checker(
    'a finite number of at least 1',
    (value) => Number.isFinite(value) && (value as number) >= 1,
  ),
  url: checker('a string or a URL', (value) => isText(value) || value instanceof URL),
  options: checker('an object', isObject),
  callback: checker('a function', (value) => typeof value === 'function'),
  signal: checker('an AbortSignal', (value) => value instanceof AbortSignal),
  token: checker('a string or a function', (value) => isText(value) || typeof value === 'function'),
  // Not by their classes, since an app may have two copies of Yjs.
  doc: checker('a Y.Doc', (value) => isObject(value) && 'clientID' in value && 'store' in value),
  awareness: checker('an Awareness', (value) => isObject(value) && 'setLocalState' in value),
};

/** Checks the storage key and copies it, since the app may wipe its own while later workers still need one. */
export function withOwnKey<T extends { storageKey?: Uint8Array }>(options: T): T {
  const { storageKey: key } = options;
  checker('32 bytes', (value) => ArrayBuffer.isView(value) && value.byteLength === 32)(
    {},
    { storageKey: key },
  );
  return { ...options, storageKey: key ? new Uint8Array(key.buffer, key.byteOffset, 32).slice() : undefined };
}

/** A copy, since the app may wipe its own. The core checks the length. */
export function ownSecret(given: VaultSecret): Uint8Array {
  const secret = inOwnRealm(given);
  expect(ArrayBuffer.isView(secret) || secret instanceof ArrayBuffer, 'secret', '32 random bytes');
  return new Uint8Array(bytesOf(secret as VaultSecret));
}

/** Checks how `open` may set a device up. */
export function withOwnSecret(options: Options): Options {
  const { signIn, create, linkCode, recoveryKey } = options;
  check.text({}, { linkCode, recoveryKey });
  check.flag({}, { create });
  check.options({}, { signIn });
  if (!signIn) return options;
  check.text({ vault: signIn.vault });
  expect(!linkCode && !recoveryKey, 'signIn', 'no `linkCode` or `recoveryKey`');
  return { ...options, signIn: { vault: signIn.vault, secret: ownSecret(signIn.secret) } };
}
