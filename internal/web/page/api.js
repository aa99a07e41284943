// The replica's HTTP API, with the bearer token and the session kept in the browser.
import { HOME, settings, token } from './user.js';

const ANSWER_MS = 10_000;
const EVENTS_SILENCE_MS = 30_000;
const PAGE_MAX = 10_000;
const QUERY_BYTES_MAX = 6000; // nginx takes no longer line than 8 KiB
const SESSIONLESS = ['/v1/status', '/v1/replicas'];

// A Problem is a refusal by the replica. Its status is 0 if there was no answer.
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

const proxyProblem = ({ status }) => (status < 500 ? { detail: `A proxy before Emberline has answered ${status}` } : {});

const reach = (url, options) => fetch(url, { signal: AbortSignal.timeout(ANSWER_MS), ...options }).catch(() => {
  throw new Problem(0);
});

// shortSession returns tokens that fit a header. Those of overlapping requests may not, and a proxy would then refuse every request for good.
async function shortSession() {
  const all = tokens();
  if (all.join().length <= QUERY_BYTES_MAX) return all;
  const headers = { Authorization: `Bearer ${token}`, 'X-HTTP-Method-Override': 'GET' };
  const response = await reach(`${HOME}v1/session`, { method: 'POST', headers, body: new URLSearchParams({ tokens: all.join() }) });
  if (!response.ok) throw new Problem(response.status === 401 ? 401 : 0); // no other refusal of this speaks for the request that needs it
  const { session } = await response.json();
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
  const problem = !response.ok && new Problem(response.status, await response.json().catch(() => proxyProblem(response)));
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

async function request(path, params, options) {
  try {
    return await (await send(path, params, options)).json();
  } catch (error) {
    if (error.field !== 'Emberline-Session') throw error;
    return (await send(path, params, options)).json(); // the refusal kept what it could read of the session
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
  const silence = new AbortController();
  const expect = (promise) => {
    const timer = setTimeout(() => silence.abort(), EVENTS_SILENCE_MS);
    return promise.finally(() => clearTimeout(timer));
  };
  const response = await expect(send('/v1/events', { ...params, ahead: true }, { signal: AbortSignal.any([silence.signal, stop]) }));
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  let rest = '';
  let shown;
  for (;;) {
    const { done, value } = await expect(reader.read());
    if (done) return;
    const texts = (rest + value).split('\n\n');
    rest = texts.pop();
    for (const [, id, kind, data] of texts.map((text) => text.match(/^id: (.*)\nevent: (.*)\ndata: (.*)$/s)).filter(Boolean)) {
      if (id !== shown) advance([shown], id); // an event's id is a session token, which covers those of the events before it
      shown = id;
      onEvent(kind, JSON.parse(data));
    }
  }
}
