// Who is using this browser.

import { type Options, Tessellate } from 'tessellate-sync';

import { forgetJoins } from './kept-joins';

const SIGNED_OUT = ' (signed out)';
const FAREWELL_MS = 5000;

export interface Session {
  client: Tessellate;
  name: string;
}

export async function resumeSession(federation: string): Promise<Session | undefined> {
  const name = localStorage.getItem(storeName(federation));
  return name === null ? undefined : startSession(federation, name);
}

/** `secret` is a link code or a recovery key. Without one, a browser with no device gets a new user. */
export async function startSession(federation: string, name: string, secret = ''): Promise<Session> {
  const options: Options = { federation, name: storeName(federation) };
  if (secret) options[secret.includes('recovery') ? 'recoveryKey' : 'linkCode'] = secret;
  const client = await Tessellate.open(options);
  localStorage.setItem(storeName(federation), name);
  client.on('stopped', () => localStorage.removeItem(storeName(federation)));
  client.on('stopped', () => forgetJoins(client));
  nameDevice(client).catch(console.warn);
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
  return `tessellate-${/admission_key = "(\w{16})/.exec(federation)?.[1] ?? 'app'}`;
}
