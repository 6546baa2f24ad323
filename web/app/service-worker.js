// Lets the app load when the network is down, or takes requests and never answers.
/* global FILES, self, caches, fetch, setTimeout */

const CACHE = 'tessellate-app';
/** These change under the same name, so the server's copy wins if it comes in time. */
const CHANGING = ['/', '/federation.toml'];
const PATIENCE_MS = 1000;

self.addEventListener('install', (event) => {
  const refill = async () => {
    const cache = await caches.open(CACHE);
    const wanted = [...CHANGING, ...FILES];
    await cache.addAll(wanted);
    for (const request of await cache.keys()) {
      if (!wanted.some((path) => request.url === self.origin + path)) await cache.delete(request);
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
  const answer = async () => {
    const cache = await caches.open(CACHE);
    const kept = await cache.match(path, { ignoreVary: true });
    if (kept && !CHANGING.includes(path)) return kept;
    const fetched = fetch(request).then(async (response) => {
      // The kept page stays that of the kept scripts. Either way this waits for the whole body.
      if (response.ok) await (path === '/' ? response.clone().blob() : cache.put(path, response.clone()));
      return response;
    });
    if (!kept) return fetched;
    const fresh = fetched.then((response) => (response.status < 400 ? response : kept)).catch(() => kept);
    return Promise.race([fresh, new Promise((resolve) => setTimeout(resolve, PATIENCE_MS, kept))]);
  };
  event.respondWith(answer());
});
