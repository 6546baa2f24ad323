// Lets the app load with no network. The server's copy wins whenever the server answers.
/* global FILES, self, caches, fetch */

const CACHE = 'tessellate-app';

self.addEventListener('install', (event) => {
  const refill = async () => {
    const cache = await caches.open(CACHE);
    const wanted = ['/', '/federation.toml', ...FILES];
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
  const key = request.mode === 'navigate' ? '/' : request;
  const answer = async () => {
    const cache = await caches.open(CACHE);
    try {
      const response = await fetch(request);
      if (response.ok && key !== '/') event.waitUntil(cache.put(key, response.clone()));
      return response;
    } catch (error) {
      const kept = await cache.match(key, { ignoreVary: true });
      if (kept) return kept;
      throw error;
    }
  };
  event.respondWith(answer());
});
