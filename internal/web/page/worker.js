// The service worker keeps the page's files, so that the page opens when its replica can't be reached.
// It never touches the API. The replica puts VERSION and FILES above this line.

// Behind a proxy, other pages may share this origin's caches.
const OURS = `${registration.scope} `;
const CACHE = OURS + VERSION;
const PATHS = FILES.map((file) => new URL(file, location).pathname);

async function keep() {
  await (await caches.open(CACHE)).addAll(PATHS);
  await skipWaiting();
}

async function dropOlder() {
  for (const name of await caches.keys()) if (name !== CACHE && (name.startsWith(OURS) || /^[0-9a-f]{64}$/.test(name))) await caches.delete(name);
  await clients.claim();
}

// The copy comes first, since a request on a dead network may hang for minutes.
const answer = async (request, path) => await caches.match(path, { cacheName: CACHE }) ?? fetch(request);

addEventListener('install', (event) => event.waitUntil(keep()));
addEventListener('activate', (event) => event.waitUntil(dropOlder()));
addEventListener('fetch', (event) => {
  const { pathname } = new URL(event.request.url);
  if (PATHS.includes(pathname)) event.respondWith(answer(event.request, pathname));
});
