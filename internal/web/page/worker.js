// The service worker keeps the page's files, so that the page opens when its replica can't be reached.
// It never touches the API. The replica puts VERSION and FILES above this line.

// Behind a proxy, other pages may share this origin's caches.
const OURS = `${registration.scope} `;
const CACHE = OURS + VERSION;
const PATHS = FILES.map((file) => new URL(file, location).pathname);

// A proxy or a network may answer with a page of its own. The worker then fails to install, and the next visit tries again.
async function fetchOwn(path) {
  const response = await fetch(path, { cache: 'no-cache' });
  if (!response.ok || !['Emberline-Release', 'Emberline-Session'].some((name) => response.headers.has(name))) throw new Error(`${path} has not come from Emberline`);
  return response;
}

async function keep() {
  const cache = await caches.open(CACHE);
  await Promise.all(PATHS.map(async (path) => cache.put(path, await fetchOwn(path))));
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
