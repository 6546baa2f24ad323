// Who is using this browser.

import { type Options, type SignIn, Tessellate, TessellateError } from 'tessellate-sync';

import { forgetJoins } from './kept-joins';
import { admissionKeyOf, keepThisPage } from './site-files';

const SIGNED_OUT = ' (signed out)';
const FAREWELL_MS = 5000;

export interface Session {
  client: Tessellate;
  name: string;
}

/** `cleared` if the browser has erased the device, and left the user's name. */
export async function resumeSession(federation: string): Promise<Session | 'cleared' | undefined> {
  const name = localStorage.getItem(storeName(federation));
  if (name === null) return undefined;
  return open(federation, name, { create: false }).catch((error: unknown) => {
    if (error instanceof TessellateError && error.code === 'no-device') return 'cleared' as const;
    throw error;
  });
}

/** A text is a link code or a recovery key. Without a secret, a browser with no device gets a new user. */
export function startSession(
  federation: string,
  name: string,
  secret: string | SignIn = '',
): Promise<Session> {
  if (typeof secret !== 'string') return open(federation, name, { signIn: secret });
  return open(
    federation,
    name,
    secret ? { [/recovery/i.test(secret) ? 'recoveryKey' : 'linkCode']: secret } : {},
  );
}

async function open(federation: string, name: string, how: Partial<Options>): Promise<Session> {
  const options = { federation, name: storeName(federation), ...how };
  const client = await Tessellate.open(options);
  localStorage.setItem(options.name, name);
  client.on('stopped', () => localStorage.removeItem(options.name));
  client.on('stopped', () => forgetJoins(client));
  nameDevice(client).catch(console.warn);
  await keepThisPage().catch(console.warn);
  return { client, name };
}

/** Says so in the device's name first. Revoking it would also end links, and the devices that it has added. */
export async function signOut(client: Tessellate, options?: { discardUnsaved: boolean }): Promise<void> {
  if (client.connectivity.state !== 'online') return client.signOut(options);
  const name = await ownName(client);
  const told = client.renameDevice(name + SIGNED_OUT).then(() => client.published());
  await Promise.race([told.catch(console.warn), new Promise((resolve) => setTimeout(resolve, FAREWELL_MS))]);
  await client.signOut(options).catch((error: unknown) => {
    client.renameDevice(name).catch(console.warn);
    throw error;
  });
}

const ownName = async (client: Tessellate) =>
  (await client.devices()).find(({ current }) => current)?.name ?? '';

/** The relays see a device's name, so it says no more than the browser tells them anyway. */
async function nameDevice(client: Tessellate): Promise<void> {
  await client.published();
  const name = await ownName(client);
  // The page has closed in the middle of signing out.
  if (name.endsWith(SIGNED_OUT)) return client.renameDevice(name.slice(0, -SIGNED_OUT.length));
  if (name) return;
  const first = (names: Record<string, string>) =>
    Object.entries(names).find(([mark]) => navigator.userAgent.includes(mark))?.[1];
  const browser = first({ Edg: 'Edge', Firefox: 'Firefox', Chrome: 'Chrome', Safari: 'Safari' }) ?? 'Browser';
  const system = first({
    Android: 'Android',
    iPhone: 'iPhone',
    iPad: 'iPad',
    Mac: 'Mac',
    Windows: 'Windows',
    Linux: 'Linux',
  });
  await client.renameDevice(system ? `${browser} on ${system}` : browser);
}

/** A device belongs to one federation, and each new local cluster is another. */
function storeName(federation: string): string {
  const name = `tessellate-${admissionKeyOf(federation).slice(0, 16).toLowerCase()}`;
  // Release 0.8 kept the key's capitals, and named the device `tessellate-app` if it did not find the key.
  const known = Object.keys(localStorage);
  return (
    known.find((one) => one.toLowerCase() === name) ?? known.find((one) => one === 'tessellate-app') ?? name
  );
}
