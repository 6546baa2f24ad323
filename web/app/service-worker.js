// Lets the app load when the network is down, or takes requests and never answers.
/* global FILES, self, caches, fetch, setTimeout */

const CACHE = 'tessellate-app';
/** The page itself keeps this, since only it can tell whether an answer is that file. */
const FEDERATION = '/federation.toml';
/** The last page that came from the server. It makes itself the kept one once its scripts are kept too. */
const SERVED_PAGE = '/?served';
const PATIENCE_MS = 1000;

self.addEventListener('install', (event) => {
  const refill = async () => {
    const cache = await caches.open(CACHE);
    const wanted = ['/', ...FILES];
    await cache.addAll(wanted);
    for (const request of await cache.keys()) {
      if (![...wanted, FEDERATION].some((path) => request.url === self.origin + path))
        await cache.delete(request);
    }
    await self.skipWaiting();
  };
  event.waitUntil(refill());
});

self.addEventListener('activate', (event) => event.waitUntil(self.clients.claim()));

self.addEventListener('fetch', (event) => {
  const { request } = event;
  if (request.method !== 'GET' || !request.url.startsWith(`${self.origin}/`)) return;
  // An invite is in the fragment, which must not be stored.
  const path = request.mode === 'navigate' ? '/' : request.url.slice(self.origin.length);
  if (path === FEDERATION) return;
  const answer = async () => {
    const cache = await caches.open(CACHE);
    const kept = await cache.match(path, { ignoreVary: true });
    // The page changes under the same name, so the server's copy wins if it comes in time.
    if (kept && path !== '/') return kept;
    const fetched = fetch(request).then(async (response) => {
      if (!response.ok) return response;
      await response.clone().blob();
      // With storage full, the answer is good all the same.
      await cache.put(path === '/' ? SERVED_PAGE : path, response.clone()).catch(() => undefined);
      return response;
    });
    if (!kept) return fetched;
    const fresh = fetched.then((response) => (response.status < 400 ? response : kept)).catch(() => kept);
    return Promise.race([fresh, new Promise((resolve) => setTimeout(resolve, PATIENCE_MS, kept))]);
  };
  event.respondWith(answer());
});
