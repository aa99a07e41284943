// @ts-check
// A booking's history: who asked for what, when, and what came of it. Only an office server has that.
/** @import { Entry, LoggedWrite, Result, Shown } from 'api' */
import { find, getAll } from './api.js';
import { show } from './dialog.js';
import { beyond } from './difference.js';
import { busy, button, h } from './dom.js';
import { needWords, why } from './story.js';
import { crewOf, dotted, list, moment, slotsWords } from './words.js';

/** @type {Record<number, string>} */
const EXCUSES = {
  404: 'This booking is not final yet, so it has no history.',
  410: 'Only the offices keep a booking’s whole history. Open the page of an office server, or ask dispatch.',
};

/** @param {LoggedWrite} [write] */
function asked(write) {
  const { book, amend, cancel, release } = write ?? {};
  const owner = (book ?? amend)?.for;
  const labels = /** @type {const} */ (['crew', 'incident', 'note']).map((label) => typeof amend?.[label] === 'string' && `${label} “${amend[label]}”`);
  if (book) return dotted(`${book.divert?.length ? 'Divert' : 'Book'} ${needWords(book.needs)}`, owner && `for ${owner}`, book.note);
  if (amend) return `Change: ${dotted(amend.needs && needWords(amend.needs), owner && `for ${owner}`, ...labels)}`;
  return cancel ? 'Cancel' : release ? 'Release' : 'A request that is no longer kept';
}

/** @typedef {{ write?: LoggedWrite, result: Result, shown?: Shown }} Part */

/** @type {(part: Part, id: string) => boolean} */
const isAbout = ({ write }, id) => !write || [write.id, (write.amend ?? write.cancel ?? write.release)?.booking, ...write.book?.divert ?? []].includes(id);

/** @type {(part: Part, id: string, lost: string, losers: string) => unknown} */
function partLines({ write, result, shown }, id, lost, losers) {
  if (!isAbout({ write, result }, id)) return h('p', { class: 'quiet' }, `Together with another booking’s: ${asked(write)}`);
  const [got, told] = [slotsWords(result.slots, Infinity), slotsWords(shown?.slots ?? [], Infinity)];
  const gain = write?.book?.divert?.includes(id) ? `This booking lost ${lost || 'no time'} to ${write.book.crew || write.book.for || 'another booking'}, which got ${got}.` : `It got ${got}.`;
  return [
    h('p', {}, asked(write)),
    (write?.book ?? write?.amend)?.override && h('p', { class: 'problem' }, `It overrides the duty limits: “${(write?.book ?? write?.amend)?.override}”`),
    h('p', { class: result.outcome === 'rejected' && 'problem' }, result.outcome === 'rejected' ? `It did not work. ${why(result.cause === 'held' && result.reason ? { reason: result.reason } : result) ?? ''}` : got ? gain : 'It went through.'),
    result.id === id && losers && h('p', {}, `It was taken from ${losers}.`),
    result.outcome === 'booked' && result.cause && h('p', {}, `That was not its first choice. ${why({ reason: result.reason ?? result.cause })}`),
    told && told !== got && h('p', {}, `The first answer was ${told}.`),
  ];
}

/**
 * partsOf returns an entry itself, or the steps of its plan that are about a booking. Of a swap it returns both.
 * It takes only the first alternative that is about the booking, and the one that has taken effect.
 * @type {(entry: Entry, id: string) => Part[]}
 */
function partsOf(entry, id) {
  const plan = entry.write?.plan;
  if (!plan) return [entry];
  const all = plan.flatMap((alternative, n) => alternative.do.map((step) => ({ step, n }))).map(({ step, n }, i) => ({
    n,
    write: /** @type {LoggedWrite} */ (step),
    shown: entry.shown?.steps?.[i],
    result: entry.result.steps?.find((result) => result.id === step.id) ?? { reason: 'its plan went another way', ...entry.result, outcome: /** @type {const} */ ('rejected') },
  }));
  const about = all.filter((part) => isAbout(part, id));
  const told = [about[0]?.n, entry.result.alternative];
  return all.filter((part) => told.includes(part.n) && (plan[part.n].do.length === 2 || about.includes(part)));
}

const HELD_BY = /is held by ([^\s,]+)/;

/**
 * withRivals puts the crew in place of the id, wherever a reason says which booking has a unit.
 * @type {(entries: Entry[]) => Promise<Entry[]>}
 */
async function withRivals(entries) {
  await Promise.all(entries.flatMap(({ result }) => [result, ...result.steps ?? []]).map(async (result) => {
    const [, id] = result.reason?.match(HELD_BY) ?? [];
    const rival = id && await find('bookings', id, {});
    if (id) result.reason = result.reason?.replace(HELD_BY, () => `is booked by ${crewOf(rival ?? {})}`);
  }));
  return entries;
}

/**
 * lostBy names the time that the last of some entries has taken from a booking.
 * @type {(entries: Entry[], id: string) => string}
 */
function lostBy(entries, id) {
  const states = entries.map(({ bookings }) => bookings?.find((booking) => booking.id === id)?.slots);
  const [after, before] = [states.pop(), states.findLast(Boolean)];
  return after && before ? slotsWords(beyond(before, after), Infinity) : '';
}

/** @type {(entry: Entry, id: string, lost: string) => HTMLElement} */
const card = (entry, id, lost) => h('li', { class: 'card' },
  h('p', {}, h('strong', {}, dotted(entry.by?.name, entry.site)), ' ',
    h('span', { class: 'quiet' }, dotted(entry.accepted_at && `sent ${moment(entry.accepted_at)}`, entry.committed_at && `final ${moment(entry.committed_at)}`))),
  partsOf(entry, id).map((part) => partLines(part, id, lost, list((entry.bookings ?? []).filter(({ status }) => status === 'diverted').map(crewOf)))),
  entry.write?.note && h('p', {}, `“${entry.write.note}”`));

/** @param {{ id: string }} booking */
export async function showHistory({ id }) {
  const content = await getAll(`/v1/bookings/${encodeURIComponent(id)}/history`, 'entries', {}).then(withRivals).then((entries) => h('ol', { class: 'cards' }, entries.map((entry, i) => card(entry, id, lostBy(entries.slice(0, i + 1), id)))), (error) => {
    if (!EXCUSES[error.status]) throw error;
    return h('p', {}, EXCUSES[error.status]);
  });
  const waiting = (await find('bookings', id, {}))?.state === 'tentative' && h('p', { class: 'problem' }, 'Its latest change is not final yet, and so is not listed.');
  show('History', (/** @type {() => void} */ close) => [content, waiting, button('Close', close, {})]);
}

/** @param {string} id of a booking, which need not hold anything any more */
export const historyButton = (id) => button('History', busy(() => showHistory({ id })), { 'data-key': `${id} history` });
