// Who is using this browser.

import { type Options, Tessellate } from 'tessellate-sync';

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
  nameDevice(client).catch(console.warn);
  return { client, name };
}

/** The relays see a device's name, so it says no more than the browser tells them anyway. */
async function nameDevice(client: Tessellate): Promise<void> {
  await client.published();
  if ((await client.devices()).some(({ current, name }) => current && name)) return;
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
