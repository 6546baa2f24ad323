// For an app's server: signs admission tokens. It needs only Web Crypto, and writes what `Grant` in
// `crates/wire/src/admission.rs` encodes to.

import * as buffer from 'lib0/buffer';
import * as encoding from 'lib0/encoding';
import { parse } from 'smol-toml';

import type { UserId } from './types.js';

const PURPOSE = 'tessellate admission';
/** Goes before an optional field that is there. */
const SOME = 1;
/** Web Crypto takes an Ed25519 seed only inside PKCS #8. */
const PKCS8_PREFIX = '302e020100300506032b657004220420';

export interface TokenTerms {
  /** The text of the maker's key file, from `tessellate operator keygen`. It must never reach a browser. */
  keys: string;
  /** The only user whom the token admits. */
  user: UserId;
  validForSeconds: number;
}

function newestSecret(keys: string): string {
  try {
    const newest = (parse(keys.replace(/^\uFEFF/, '')).secrets as unknown[]).at(-1);
    if (typeof newest === 'string' && /^[0-9a-f]{64}$/i.test(newest)) return newest;
  } catch {
    // The parser's message would quote the secrets.
  }
  throw new Error('`keys` is not the text of a key file');
}

export async function signToken({ keys, user, validForSeconds }: TokenTerms): Promise<string> {
  const newest = newestSecret(keys);
  if (typeof user !== 'string' || !/^[0-9a-f]{64}$/i.test(user)) throw new Error("`user` is not a user's id");
  const expiry = Math.ceil(Date.now() / 1000) + validForSeconds;
  if (![validForSeconds, expiry].every(Number.isSafeInteger) || validForSeconds <= 0)
    throw new Error('`validForSeconds` must be a whole number above zero');

  const grant = encoding.encode((encoder) => {
    encoding.writeUint8(encoder, SOME);
    encoding.writeVarUint8Array(encoder, buffer.fromHexString(user));
    encoding.writeUint8(encoder, SOME);
    encoding.writeVarUint(encoder, expiry);
  });
  const statement = encoding.encode((encoder) => {
    encoding.writeVarString(encoder, PURPOSE);
    encoding.writeUint8Array(encoder, grant);
  });
  const { subtle } = crypto;
  const key = await subtle.importKey('pkcs8', buffer.fromHexString(PKCS8_PREFIX + newest), 'Ed25519', false, [
    'sign',
  ]);
  const signature = await subtle.sign('Ed25519', key, await subtle.digest('SHA-256', statement));
  return buffer.toHexString(Uint8Array.of(...grant, signature.byteLength, ...new Uint8Array(signature)));
}
