// The writes made in this browser, from before they are sent until they are final. Each entry has
//
//   write, urgent  what to send
//   about          the same in words
//   replaces       the mark of the change that it makes good, if any; or as after, that it then acknowledges
//   result         the latest one; absent until the replica has the write on its disk
//   refused        true if the replica would not take it
//   news           what the user has yet to be told of it
//
// What becomes of a booking after its first answer is the business of changes.js.
import { post } from './api.js';
import { status } from './banner.js';
import { newsOf } from './story.js';
import { outboxShelf as shelf, settings } from './user.js';

const newClient = () => `web-${crypto.getRandomValues(new BigUint64Array(1))[0].toString(36)}`;
const client = newClient();
let counter = 0;

export const newID = () => `${client}:${++counter}`;

// A copy whose answer was lost is known only by its id, unless it names a version as the page's amends do. So these
// ids go on from one tab or visit to the next. The counter keeps up with the clock, in case the storage is restored.
function sharedID() {
  const last = settings.get('lastID', { client: newClient(), counter: 0 });
  const next = { ...last, counter: Math.max(last.counter + 1, Math.floor(Date.now() / 100)) };
  settings.set('lastID', next);
  return `${next.client}:${next.counter}`;
}

export const entries = () => shelf.keys().map((id) => shelf.get(id)).filter(Boolean).sort((a, b) => a.place - b.place);

export const isUnsent = (entry) => !entry.result && !entry.refused;
const isSettled = (entry) => entry.refused || entry.result?.state === 'committed';

export const unsettledIDs = () => entries().filter((entry) => entry.result && !isSettled(entry)).map((entry) => entry.write.id);

let announcing = false;

// announce tells the page once, however many entries have just changed.
function announce() {
  if (announcing) return;
  announcing = true;
  queueMicrotask(() => {
    announcing = false;
    dispatchEvent(new Event('outbox'));
  });
}

// update reads the entry afresh, since another tab may have changed it.
function update(id, changes) {
  const entry = shelf.get(id) && { ...shelf.get(id), ...changes };
  if (entry && (entry.news || !isSettled(entry))) shelf.set(id, entry);
  else shelf.remove(id);
  announce();
}

function add(write, details) {
  const id = write.move || write.put_hold ? sharedID() : newID();
  shelf.set(id, { ...details, write: { id, ...write }, place: (entries().at(-1)?.place ?? 0) + 1 });
  announce();
  return id;
}

// closeReplaced acknowledges a change once something has been booked in its place.
function closeReplaced({ replaces }, result) {
  if (replaces && result.outcome === 'booked') add({ seen: { marks: [replaces] } }, { about: 'acknowledging a change', after: replaces });
}

const answers = new Map(); // by id, while submit waits

// deliver throws if the write must be sent again. A crew whose token was refused may get another.
async function deliver(entry) {
  const { write, urgent, about } = entry;
  try {
    const result = await post('/v1/writes', write, { urgent });
    closeReplaced(entry, result);
    if (answers.has(write.id)) answers.set(write.id, result);
    update(write.id, { result, news: newsOf(entry, result) });
  } catch (error) {
    if (!error.storedNothing || error.status === 401) throw error;
    if (answers.has(write.id)) answers.set(write.id, { outcome: 'rejected' });
    update(write.id, { refused: true, news: `That was refused, and nothing was saved: ${about}. ${error.message}.` });
  }
  dispatchEvent(new Event('wrote'));
}

async function deliverAll() {
  for (let entry; (entry = entries().find(isUnsent));) await deliver(entry);
}

let flushing = null;

// flush sends what is unsent, in order and under the same ids, until the replica fails to answer.
export const flush = () => (flushing ??= deliverAll().catch(() => {}).finally(() => { flushing = null; }));

// submit notes a write before sending it. It returns null if no answer has come; the write is then
// sent again, even after the page was closed.
export async function submit(write, details) {
  const id = add(write, details);
  answers.set(id, null);
  await flush();
  const result = answers.get(id);
  answers.delete(id);
  return result;
}

// hurry sends a write again as urgent. It takes effect only once.
export function hurry(id) {
  update(id, { urgent: true, result: null });
  return flush();
}

const essence = ({ outcome, slots }) => JSON.stringify([outcome, slots.map((s) => [s.resource, s.start, s.end])]);

// hear takes a later result. The list of changes tells of books and amends, but only from rules level 2 on,
// and it does not say that an amend has failed.
export function hear(result) {
  const entry = shelf.get(result.id);
  if (!entry?.result || isSettled(entry) || result.outcome === 'pending') return;
  const listed = (entry.write.book || (entry.write.amend && result.outcome === 'booked')) && !(status?.level < 2);
  const differs = essence(result) !== essence(entry.result);
  if (entry.result.outcome !== 'booked') closeReplaced(entry, result);
  update(result.id, differs ? { result, news: listed ? '' : newsOf(entry, result) } : { result });
}

export const dismiss = (id) => update(id, { news: '' });

// abandon stops following the writes that a replica has lost.
export const abandon = () => unsettledIDs().forEach((id) => update(id, { refused: true }));

addEventListener('storage', ({ key }) => key?.startsWith(shelf.prefix) && announce());
