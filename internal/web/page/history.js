// @ts-check
// A booking's history: who asked for what, when, and what came of it. Only an office server has that.
/** @import { Entry, LoggedWrite, Result, Shown } from 'api' */
import { getAll } from './api.js';
import { show } from './dialog.js';
import { button, h } from './dom.js';
import { needWords, why } from './story.js';
import { dotted, moment, slotsWords } from './words.js';

/** @type {Record<number, string>} */
const EXCUSES = {
  404: 'This booking is not final yet, so it has no history.',
  410: 'Only the offices keep a booking’s history. Open the page of an office server, or ask dispatch.',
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

/** @param {{ write?: LoggedWrite, result: Result, shown?: Shown }} part */
function partLines({ write, result, shown }) {
  const [got, told] = [slotsWords(result.slots, Infinity), slotsWords(shown?.slots ?? [], Infinity)];
  return [
    h('p', {}, asked(write)),
    h('p', { class: result.outcome === 'rejected' && 'problem' }, result.outcome === 'rejected' ? `It did not work. ${why(result) ?? ''}` : got ? `It got ${got}.` : 'It went through.'),
    told && told !== got && h('p', {}, `The first answer was ${told}.`),
  ];
}

/**
 * partsOf returns an entry itself, or those steps of its plan that are about a booking.
 * @type {(entry: Entry, id: string) => Parameters<typeof partLines>[0][]}
 */
const partsOf = (entry, id) => entry.write?.plan?.flatMap((alternative) => alternative.do).map((step, i) => ({
  write: /** @type {LoggedWrite} */ (step),
  shown: entry.shown?.steps?.[i],
  result: entry.result.steps?.find((result) => result.id === step.id) ?? { reason: 'its plan went another way', ...entry.result, outcome: /** @type {const} */ ('rejected') },
})).filter(({ write }) => [write.id, (write.amend ?? write.cancel ?? write.release)?.booking, ...write.book?.divert ?? []].includes(id)) ?? [entry];

/** @type {(entry: Entry, id: string) => HTMLElement} */
const card = (entry, id) => h('li', { class: 'card' },
  h('p', {}, h('strong', {}, dotted(entry.by?.name, entry.site)), ' ',
    h('span', { class: 'quiet' }, dotted(entry.accepted_at && `sent ${moment(entry.accepted_at)}`, entry.committed_at && `final ${moment(entry.committed_at)}`))),
  partsOf(entry, id).map(partLines),
  entry.write?.note && h('p', {}, `“${entry.write.note}”`));

/** @param {{ id: string }} booking */
export async function showHistory({ id }) {
  const content = await getAll(`/v1/bookings/${encodeURIComponent(id)}/history`, 'entries', {}).then((entries) => h('ol', { class: 'cards' }, entries.map((entry) => card(entry, id))), (error) => {
    if (!EXCUSES[error.status]) throw error;
    return h('p', {}, EXCUSES[error.status]);
  });
  show('History', (/** @type {() => void} */ close) => [content, button('Close', close, {})]);
}
