// The replica's HTTP API, with the bearer token and the session kept in the browser.
import { HOME, cache, settings, token } from './user.js';

const SILENCE_MS = 10_000;
const SLOW_MS = 2000;
const SLOWEST_BYTES_PER_MS = 2; // 16 kbit/s
const EVENTS_SILENCE_MS = 30_000;
const PAGE_MAX = 10_000;
const QUERY_BYTES_MAX = 6000; // nginx takes no longer line than 8 KiB
const SESSIONLESS = ['/v1/status', '/v1/replicas'];

// A Problem is a refusal by the replica. Its status is 0 if there was no answer, or none of the replica's own.
export class Problem extends Error {
  constructor(status, { detail = 'Emberline is not answering', remedy, field, missing } = {}) {
    super([detail, remedy].filter(Boolean).join(': '));
    Object.assign(this, { status, detail, field, missing });
  }

  // This speaks for one attempt. After any other problem a write may have been stored, and must be sent again.
  get storedNothing() {
    return (this.status >= 400 && this.status < 500) || this.status === 507;
  }
}

export const tokens = () => settings.get('session', []);

// advance replaces some of the session's tokens with one that covers them.
const advance = (covered, latest) => settings.set('session', [...new Set([...tokens().filter((t) => !covered.includes(t)), latest])]);

// While the replica lacks what this browser has seen or written, it either refuses reads, and
// then `missing` says what it lacks, or gives `stale` answers because the user has allowed them.
export const behind = { missing: null, stale: false };

// allowStale holds until the replica has caught up.
export const allowStale = () => settings.set('staleOK', true);

function noteBehind(missing, stale) {
  if (!missing && !stale) settings.remove('staleOK');
  if (missing === behind.missing && stale === behind.stale) return;
  Object.assign(behind, { missing, stale });
  dispatchEvent(new Event('behind'));
}

// Every answer of a replica has both of these. A proxy may drop one.
const isOwnAnswer = ({ headers }) => headers.has('Emberline-Release') || headers.has('Emberline-Session');

// lastContact compares the device's clock with that of the last answer; see waited.js. ownContact is this page's own, with its steady clock.
export const lastContact = () => cache.get('contact');
/** @type {{ at: number, skew: number, steady: number } | undefined} */
export let ownContact;

// reach returns a replica's answer, with `pieces` to read its text. It gives up only on silence, however long an answer takes.
// A browser doesn't show how far it has sent a request, so a long one gets more time.
async function reach(url, { silence = SILENCE_MS, signal, ...options }) {
  const abort = new AbortController();
  if (signal?.aborted) abort.abort();
  signal?.addEventListener('abort', () => abort.abort());
  const within = (ms, promise) => {
    const timer = setTimeout(() => abort.abort(), ms);
    return promise.catch(() => Promise.reject(new Problem(0))).finally(() => clearTimeout(timer));
  };
  const response = await within(silence + String(options.body ?? '').length / SLOWEST_BYTES_PER_MS, fetch(url, { ...options, signal: abort.signal }));
  const { ok, status, headers, body } = response;
  if (!isOwnAnswer(response)) {
    abort.abort();
    throw new Problem(0, status < 500 ? { detail: `${status} came from something other than Emberline, such as a proxy or a network’s sign-in page` } : {});
  }
  if (Date.parse(headers.get('Date'))) {
    ownContact = { at: Date.now(), skew: Date.parse(headers.get('Date')) - Date.now(), steady: performance.now() };
    cache.set('contact', ownContact);
  }
  async function* pieces() {
    const reader = body.pipeThrough(new TextDecoderStream()).getReader();
    for (let piece; !(piece = await within(silence, reader.read())).done;) yield piece.value;
  }
  return { ok, status, headers, pieces };
}

async function jsonOf(response) {
  let text = '';
  for await (const piece of response.pieces()) text += piece;
  return JSON.parse(text);
}

// shortSession returns tokens that fit a header. Those of overlapping requests may not, and a proxy would then refuse every request for good.
async function shortSession() {
  const all = tokens();
  if (all.join().length <= QUERY_BYTES_MAX) return all;
  const headers = { Authorization: `Bearer ${token}`, 'X-HTTP-Method-Override': 'GET' };
  const response = await reach(`${HOME}v1/session`, { method: 'POST', headers, body: new URLSearchParams({ tokens: all.join() }) });
  if (!response.ok) throw new Problem(response.status === 401 ? 401 : 0); // no other refusal of this speaks for the request that needs it
  const { session } = await jsonOf(response);
  if (!session) throw new Problem(0);
  advance(all, session);
  return [session];
}

async function send(path, params, options) {
  const query = new URLSearchParams(Object.entries({ stale: settings.get('staleOK') && 'ok', ...params }).filter(([, value]) => value || value === 0));
  const sent = await shortSession();
  const headers = { Authorization: `Bearer ${token}`, 'Emberline-Session': sent.join(','), ...options?.headers };
  const asBody = query.toString().length > QUERY_BYTES_MAX && !options?.method && { method: 'POST', body: query, headers: { ...headers, 'X-HTTP-Method-Override': 'GET' } };
  const url = `${HOME}${path.slice(1)}?${asBody ? '' : query}`;
  const response = await reach(url, { ...options, headers, ...asBody });
  // The answer's token covers those that were sent, but not those of overlapping requests.
  const session = response.headers.get('Emberline-Session');
  const problem = !response.ok && new Problem(response.status, await jsonOf(response).catch(() => ({})));
  const showsNothing = !options?.method && (SESSIONLESS.includes(path) || response.status === 503);
  if (session && !showsNothing) advance(sent, session);
  // Only a read of the tentative view needs the whole session, and so shows whether the replica has it.
  const telling = !options?.method && path.startsWith('/v1/') && !SESSIONLESS.includes(path) && params.view !== 'committed' && !params.stale;
  if (telling && (response.ok || response.status === 404 || problem.missing)) {
    noteBehind(problem.missing ?? null, response.headers.has('Emberline-Stale'));
  }
  if (problem) throw problem;
  return response;
}

const slow = new Set(); // the requests that have had no answer for a while

const noteSlow = (change, request) => {
  slow[change](request);
  dispatchEvent(new CustomEvent('slow', { detail: slow.size > 0 }));
};

// answerOf marks a list as `forgotten` if the replica may have left out what it has archived.
const answerOf = async (response) => Object.assign(await jsonOf(response), response.headers.has('Emberline-Forgotten-Before') && { forgotten: true });

async function request(path, params, options) {
  const timer = setTimeout(() => noteSlow('add', timer), SLOW_MS);
  try {
    return await answerOf(await send(path, params, options));
  } catch (error) {
    if (error.field !== 'Emberline-Session') throw error;
    return answerOf(await send(path, params, options)); // the refusal kept what it could read of the session
  } finally {
    clearTimeout(timer);
    if (slow.has(timer)) noteSlow('delete', timer);
  }
}

export const get = (path, params = {}) => request(path, params);
export const post = (path, body, params = {}, headers = {}) => request(path, params, { method: 'POST', body: JSON.stringify(body), headers });

// listOf spells a list for a query. An item may have a comma.
export const listOf = (items) => items.map((item) => item.replace(/[\\,]/g, '\\$&')).join();

export const timeline = async (ids, params) => (await get('/v1/timeline', { ...params, resources: listOf(ids) })).rows;

// getAll reads a list to its end.
export async function getAll(path, field, params) {
  const items = [];
  let after;
  do {
    const page = await get(path, { ...params, after, limit: PAGE_MAX });
    items.push(...page[field]);
    after = page.next;
  } while (after);
  return items;
}

// find reads one thing by its id, or returns null if the replica doesn't know it, or has archived it.
export const find = (collection, id, params) =>
  get(`/v1/${collection}/${encodeURIComponent(id)}`, params).catch((error) => {
    if (error.status !== 404 && error.status !== 410) throw error;
    return null;
  });

// listen calls back with each event's kind and data, until the stream ends or is stopped.
// EventSource would not send the bearer token.
export async function listen(params, stop, onEvent) {
  const response = await send('/v1/events', { ...params, ahead: true }, { signal: stop, silence: EVENTS_SILENCE_MS });
  let rest = '';
  let shown;
  for await (const piece of response.pieces()) {
    const texts = (rest + piece).split('\n\n');
    rest = texts.pop();
    for (const [, id, kind, data] of texts.map((text) => text.match(/^id: (.*)\nevent: (.*)\ndata: (.*)$/s)).filter(Boolean)) {
      if (id !== shown) advance([shown], id); // an event's id is a session token, which covers those of the events before it
      shown = id;
      onEvent(kind, JSON.parse(data));
    }
  }
}
