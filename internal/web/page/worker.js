// The service worker keeps the page's files, so that the page opens when its replica can't be reached.
// It never touches the API. The replica puts VERSION and FILES above this line.

async function keep() {
  await (await caches.open(VERSION)).addAll(FILES);
  await skipWaiting();
}

async function dropOlder() {
  for (const name of await caches.keys()) if (name !== VERSION) await caches.delete(name);
  await clients.claim();
}

// The copy comes first, since a request on a dead network may hang for minutes.
const answer = async (request, path) => await caches.match(path, { cacheName: VERSION }) ?? fetch(request);

addEventListener('install', (event) => event.waitUntil(keep()));
addEventListener('activate', (event) => event.waitUntil(dropOlder()));
addEventListener('fetch', (event) => {
  const { pathname } = new URL(event.request.url);
  if (FILES.includes(pathname)) event.respondWith(answer(event.request, pathname));
});
