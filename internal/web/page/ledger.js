// The bookings made from this browser, kept in localStorage. Each entry has
//
//   needs, crew, incident, note  what was asked for
//   unsent   a write that the replica has yet to acknowledge
//   changing the ids of amends and cancels that are not final
//   now      how it stands: {status, final, version, slots, outOfService, reason, denied, stale}
//   denied   why the last final amend or cancel was not allowed, if it wasn't
//   seen     how it stood when the user last made or acknowledged it
//
// The inbox is wherever now and seen differ, so it needs no event to have been heard.
import { behind, find, listen, load, post, save } from './api.js';
import { every, report } from './dom.js';
import { HOUR_MS } from './words.js';

const RETRY_MS = 2000;
const FOLLOWED_MAX = 1000;
const KEPT_AFTER_END_MS = 24 * HOUR_MS;

const random = () => crypto.getRandomValues(new BigUint64Array(1))[0].toString(36);
const client = `web-${random()}`;
let counter = 0;
let prefix;
let onChange;

export const newID = () => `${client}:${++counter}`;

export const entries = () =>
  Object.keys(localStorage).filter((key) => key.startsWith(prefix)).map((key) => load(key)).sort((a, b) => b.added - a.added);

const entryOf = (id) => load(prefix + id);

// update reads the entry afresh, since another tab may have changed it.
function update(id, changes) {
  const entry = entryOf(id);
  if (entry) save(prefix + id, { ...entry, ...changes });
  onChange();
}

export function forget(id) {
  localStorage.removeItem(prefix + id);
  onChange();
}

const essence = ({ status, slots, outOfService, denied }) =>
  JSON.stringify([status, outOfService, denied, slots.map((s) => [s.resource, s.start, s.end])]);

export const hasChanged = ({ now, seen }) => Boolean(now) && (!seen || essence(now) !== essence(seen));

// acknowledge takes the state that the user was shown, which may no longer be the latest.
export const acknowledge = ({ id, now }) => update(id, { seen: now });

function whyDenied(result) {
  if (result?.cause === 'changed') return 'the booking was no longer as you saw it when you made the change';
  return result?.denied ? result.reason : undefined;
}

async function look(entry) {
  const changing = [];
  let { denied } = entry;
  let change;
  for (const id of entry.changing) {
    change = await find('writes', id);
    if (change?.state === 'committed') denied = whyDenied(change);
    else changing.push(id);
  }
  const result = await find('writes', entry.id);
  const booking = await find('bookings', entry.id);
  const now = { status: 'unknown', final: false, slots: [], outOfService: false, reason: result?.reason };
  now.denied = whyDenied(result) ?? (changing.length ? whyDenied(change) : denied);
  if (booking) {
    now.final = booking.state === 'committed' && changing.length === 0 && !(booking.out_of_service && booking.service_tentative);
    Object.assign(now, { status: booking.status, version: booking.version, slots: booking.slots, outOfService: booking.out_of_service });
  } else if (result) {
    // A booked result without a booking was overtaken between the two reads.
    now.status = result.outcome === 'rejected' ? 'rejected' : 'pending';
    now.final = result.state === 'committed' && now.status === 'rejected';
  }
  now.stale = behind.stale;
  return { now, changing, denied };
}

// Work on the entries goes one job at a time, so that no old answer overwrites a new one.
let queue = Promise.resolve();

function inTurn(job) {
  const done = queue.then(job);
  queue = done.catch(() => {});
  return done;
}

async function deliver({ id, unsent, changing, needs }) {
  const result = await post('/v1/writes', unsent).catch((error) => {
    if (error.storedNothing && unsent.book) forget(id);
    else if (error.storedNothing) update(id, { unsent: null });
    throw error;
  });
  const amended = unsent.amend && result.outcome !== 'rejected';
  update(id, { unsent: null, changing: unsent.book ? [] : [...changing, unsent.id], needs: amended ? unsent.amend.needs : needs });
  return result;
}

// unlessRefused turns a write that may yet be stored into null.
function unlessRefused(error) {
  if (error.storedNothing) throw error;
  return null;
}

// submit notes a write before sending it. If no answer comes it is sent again under the
// same id, even after the page was closed, and submit returns null.
export const submit = (id, write) => inTurn(async () => {
  if (write.book) save(prefix + id, { id, ...write.book, added: Date.now(), changing: [] });
  update(id, { unsent: write });
  const result = await deliver(entryOf(id)).catch(unlessRefused);
  if (!result) return null;
  // Only what the user asked for counts as seen. A fallback or a refusal goes to the inbox.
  const asked = write.cancel || (result.outcome === 'booked' && result.slots.every((s, i) => s.choice === firstChoice(write, i)));
  const state = { status: write.cancel ? 'cancelled' : 'active', version: write.id, slots: result.slots, outOfService: false, final: false };
  if (asked) update(id, { seen: state, now: state });
  refresh();
  return result;
});

// A need without a resource starts with its first fallback.
const firstChoice = (write, i) => ((write.book ?? write.amend).needs[i].resource ? 0 : 1);

// follow adopts a booking that was made elsewhere.
export function follow({ id, crew, incident, note, slots, status, state, version }) {
  const needs = slots.map(({ resource, start, end }) => ({ resource, start, end }));
  const now = { status, version, slots, outOfService: false, final: state === 'committed' };
  if (!entryOf(id)) save(prefix + id, { id, crew, incident, note, needs, added: Date.now(), changing: [], now, seen: now });
  onChange();
}

function isOver(entry) {
  const ends = [...entry.needs, ...entry.now.slots].map((window) => Date.parse(window.end));
  return entry.now.final && !hasChanged(entry) && Math.max(...ends) + KEPT_AFTER_END_MS < Date.now();
}

async function refreshEntry(id) {
  if (entryOf(id)?.unsent) await deliver(entryOf(id)).catch(unlessRefused).catch(report);
  if (!entryOf(id)) return;
  update(id, await look(entryOf(id)));
  if (entryOf(id) && isOver(entryOf(id))) forget(id);
}

let refreshing = null;

// staleBecause is the error that ended the last refresh, if one did.
export let staleBecause = null;

function refresh() {
  refreshing ??= inTurn(async () => {
    refreshing = null;
    try {
      for (const { id } of entries()) await refreshEntry(id);
      staleBecause = null;
    } catch (error) {
      staleBecause = error;
    }
    onChange();
  });
  return refreshing;
}

// followed names what the event stream is to tell of. An event only says when to look.
function followed() {
  const writes = entries().flatMap(({ id, changing }) => [id, ...changing]);
  const bookings = entries().map(({ id }) => id);
  return { writes: writes.slice(0, FOLLOWED_MAX).join(), bookings: bookings.slice(0, FOLLOWED_MAX).join() };
}

let stream = null; // {ids, stop} while one is open

// keepListening opens a stream if there is none, or if the one that is open names other ids.
function keepListening() {
  const ids = followed();
  if (JSON.stringify(ids) === JSON.stringify(stream?.ids)) return;
  stream?.stop.abort();
  const opened = stream = { ids, stop: new AbortController() };
  if (!ids.writes) return;
  listen(ids, opened.stop.signal, refresh).catch(() => {}).then(() => {
    if (stream === opened) stream = null;
  });
}

// retry does what no event will prompt: it reconnects, and repeats what has failed.
async function retry() {
  const deaf = !stream;
  keepListening();
  if (deaf || staleBecause || entries().some(({ unsent, now }) => unsent || now?.stale !== behind.stale)) await refresh();
}

export function startLedger(cluster, draw) {
  prefix = `booking/${cluster}/`;
  onChange = () => {
    draw();
    if (stream) keepListening();
  };
  addEventListener('storage', onChange);
  addEventListener('behind', draw);
  draw();
  every(RETRY_MS, retry);
}
