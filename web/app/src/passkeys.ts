// Signing in with a passkey. The app has no server to keep the vault, so a link holds it.

import type { SignIn, Tessellate } from 'tessellate-sync';

/** The passkey's secret is its answer to this. Nothing checks a signature, so the challenges mean nothing. */
const extensions = { prf: { eval: { first: new TextEncoder().encode('tessellate sign-in') } } };
const random = () => crypto.getRandomValues(new Uint8Array(32));

/** A passkey belongs to a site's name, and an address has none. */
export const canUsePasskeys = (): boolean =>
  'PublicKeyCredential' in window && !/^[\d.]+$|:/.test(location.hostname);

export async function makeSignInLink(client: Tessellate, name: string, recoveryKey: string): Promise<string> {
  // A wrong key must not leave a passkey behind.
  await client.wrapRecoveryKey(random(), recoveryKey);
  const made = (await navigator.credentials.create({
    publicKey: {
      challenge: random(),
      rp: { name: 'Tessellate' },
      // A passkey with the same id would replace the one that earlier links need.
      user: { id: random(), name, displayName: name },
      pubKeyCredParams: [-7, -257].map((alg) => ({ type: 'public-key', alg })),
      authenticatorSelection: { residentKey: 'required', userVerification: 'required' },
      extensions,
    },
  })) as PublicKeyCredential;
  const secret = made.getClientExtensionResults().prf?.results?.first ?? (await askPasskey(made.id));
  return `${location.origin}/#/sign-in/${made.id}.${await client.wrapRecoveryKey(secret, recoveryKey)}`;
}

/** Takes what follows `#/sign-in/` in such a link. */
export async function openSignInLink(link: string): Promise<SignIn> {
  const [passkey = '', vault = ''] = link.split('.');
  return { vault, secret: await askPasskey(passkey) };
}

async function askPasskey(id: string): Promise<BufferSource> {
  const bytes = Uint8Array.from(atob(id.replaceAll('-', '+').replaceAll('_', '/')), (it) => it.charCodeAt(0));
  const used = (await navigator.credentials.get({
    publicKey: {
      challenge: random(),
      allowCredentials: [{ type: 'public-key', id: bytes }],
      userVerification: 'required',
      extensions,
    },
  })) as PublicKeyCredential;
  const secret = used.getClientExtensionResults().prf?.results?.first;
  if (!secret) throw new Error('this passkey cannot keep a secret; use your recovery key instead');
  return secret;
}
