// The replica's HTTP API, with the bearer token and the session kept in the browser.

const ANSWER_MS = 10_000;
const EVENTS_SILENCE_MS = 30_000;

export const load = (key, absent) => JSON.parse(localStorage.getItem(key)) ?? absent;
export const save = (key, value) => localStorage.setItem(key, JSON.stringify(value));

// A Problem is a refusal by the replica. Its status is 0 if there was no answer.
export class Problem extends Error {
  constructor(status, { detail = 'Emberline is not answering', remedy, field } = {}) {
    super([detail, remedy].filter(Boolean).join(': '));
    Object.assign(this, { status, field });
  }

  // After any other problem a write may have been stored, and must be sent again.
  get storedNothing() {
    return (this.status >= 400 && this.status < 500) || this.status === 507;
  }
}

async function send(path, options) {
  const sent = load('session', []);
  const headers = { Authorization: `Bearer ${load('token', '')}`, 'Emberline-Session': sent.join(',') };
  const response = await fetch(path, { signal: AbortSignal.timeout(ANSWER_MS), ...options, headers }).catch(() => {
    throw new Problem(0);
  });
  // The answer's token covers those that were sent, but not those of overlapping requests.
  const token = response.headers.get('Emberline-Session');
  if (token) save('session', [...new Set([...load('session', []).filter((t) => !sent.includes(t)), token])]);
  if (!response.ok) throw new Problem(response.status, await response.json().catch(() => ({})));
  return response;
}

async function request(path, options) {
  try {
    return await (await send(path, options)).json();
  } catch (error) {
    if (error.field !== 'Emberline-Session') throw error;
    return (await send(path, options)).json(); // the refusal brought a fresh session
  }
}

export const get = (path, params = {}) => request(`${path}?${new URLSearchParams(params)}`);
export const post = (path, body) => request(path, { method: 'POST', body: JSON.stringify(body) });

// find reads one thing by its id, or returns null if the replica doesn't know it.
export const find = (collection, id, params) =>
  get(`/v1/${collection}/${encodeURIComponent(id)}`, params).catch((error) => {
    if (error.status !== 404) throw error;
    return null;
  });

// listen calls back whenever the event stream for these ids says anything, until it ends.
// EventSource would not send the bearer token.
export async function listen(client, onEvent) {
  const silence = new AbortController();
  const response = await send(`/v1/events?client=${client}`, { signal: silence.signal });
  const reader = response.body.getReader();
  for (;;) {
    const timer = setTimeout(() => silence.abort(), EVENTS_SILENCE_MS);
    const { done } = await reader.read();
    clearTimeout(timer);
    if (done) return;
    onEvent();
  }
}
