// The two files of the site that change under the same name. The service worker keeps all the others.

import { parse } from 'smol-toml';

/** As in `service-worker.js`. */
const [CACHE, SERVED_PAGE] = ['tessellate-app', '/?served'];
const FEDERATION = '/federation.toml';
const PATIENCE_MS = 1000;

/** It is missing in a page that is not secure, and may be refused. */
const openCache = async () => ('caches' in window ? caches.open(CACHE) : undefined);

/** It throws unless the text is a federation file. */
export function admissionKeyOf(federation: string): string {
  const key = parse(federation.replace(/^\ufeff/, '')).admission_key;
  if (typeof key !== 'string') throw new Error('the federation file has no admission key');
  return key.trim();
}

/** The server's copy, if that comes in time and is a federation file, or else the last one that was. */
export async function loadFederation(): Promise<string> {
  const cache = await openCache().catch(() => undefined);
  const fetched = fetch(FEDERATION).then(async (response) => {
    const text = await read(response);
    await cache?.put(FEDERATION, new Response(text)).catch(console.warn);
    return text;
  });
  fetched.catch(() => undefined);
  const kept = await read(await cache?.match(FEDERATION, { ignoreVary: true })).catch(() => undefined);
  if (kept === undefined) return fetched;
  const late = new Promise<string>((resolve) => setTimeout(resolve, PATIENCE_MS, kept));
  return Promise.race([fetched.catch(() => kept), late]);
}

async function read(response: Response | undefined): Promise<string> {
  if (!response?.ok) throw new Error(`the federation file could not be loaded (${response?.status})`);
  const text = await response.text();
  try {
    admissionKeyOf(text);
  } catch (cause) {
    throw new Error('the federation file could not be read', { cause });
  }
  return text;
}

/** Call it once this code has opened the device, which older code may then be unable to. All that it needed is kept by now. */
export async function keepThisPage(): Promise<void> {
  const cache = await openCache();
  const [page, script] = [
    await cache?.match(SERVED_PAGE, { ignoreVary: true }),
    document.querySelector('script[src]'),
  ];
  if (page && script && (await page.clone().text()).includes(script.getAttribute('src') as string))
    await cache?.put('/', page);
}
