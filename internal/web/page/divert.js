// Diverting: who would lose what, shown before anything is done.
import { find, get, getAll, timeline } from './api.js';
import { badge } from './badge.js';
import { status } from './banner.js';
import { ask } from './dialog.js';
import { toCome } from './difference.js';
import { h } from './dom.js';
import { ifChecked } from './level5.js';
import { unreached } from './reach.js';
import { restOf } from './swap.js';
import { user } from './user.js';
import { crewOf, dotted, isOver, list, overlap, slotWords } from './words.js';

const LOSERS_MAX = 16;

// versionsOf returns the `if_versions` of a write that counts on some bookings being as they were shown.
export const versionsOf = (bookings) => ifChecked(bookings.length ? Object.fromEntries(bookings.map(({ id, version }) => [id, version])) : undefined);

// A divert takes only time that is still to come.
async function bookingsInTheWay(needs) {
  const rows = (await Promise.all(needs.filter((need) => !isOver(need)).map(restOf).map(({ resource, start, end }) => timeline([resource], { from: start, to: end })))).flat();
  const broken = rows.find((row) => !row.resource.in_service || row.service_windows);
  if (broken) throw new Error(`${broken.resource.id} is out of service then, and diverting does not change that.`);
  return [...new Set(rows.flatMap((row) => row.bookings.map((claim) => claim.id)))];
}

// A dormant hold is named too, since it may be in force by the time of the commit.
async function holdsInTheWay(needs) {
  const holds = await getAll('/v1/holds', 'holds');
  return holds.filter((hold) => hold.site !== status?.site && needs.some((need) => hold.resources.includes(need.resource) && overlap(hold, need)));
}

// A diverted booking loses all its time from now on, however little of that the divert needs.
const bookingLoser = (booking) => h('li', { class: 'card alarm' },
  h('p', { class: 'row' }, h('strong', {}, dotted(crewOf(booking), booking.incident)), badge(booking)),
  h('p', {}, `Loses ${booking.slots.length > 1 ? 'its whole booking: ' : ''}${list(toCome(booking.slots).map(slotWords))}.`,
    booking.slots.some(({ start }) => Date.parse(start) < Date.now()) && [h('strong', {}, ' It loses that from now on,'), ' whatever hours you divert. The time that has been worked stays.']),
  h('p', { class: booking.owner === user.name ? 'problem' : 'quiet' }, booking.owner === user.name ? 'It is in your own name, so no crew is told.' : `${booking.owner} is told.`),
  booking.note && h('p', { class: 'quiet' }, booking.note));

const holdLoser = (hold) => h('li', { class: 'card alarm' },
  h('p', {}, h('strong', {}, `The hold “${hold.id}” for ${hold.site}`), ' yields this slot.'),
  hold.in_force && h('p', {}, `${hold.site} may have booked it while cut off, and may not hear of this. Tell them by radio.`));

async function losersOf(needs) {
  const [ids, holds] = await Promise.all([bookingsInTheWay(needs), holdsInTheWay(needs)]);
  if (ids.length + holds.length > LOSERS_MAX) throw new Error(`More than ${LOSERS_MAX} bookings and holds are in the way. Divert a shorter time.`);
  const bookings = (await Promise.all(ids.map((id) => find('bookings', id)))).filter((booking) => booking?.status === 'active');
  return { bookings, holds };
}

// agreeOnLosers returns the fields with which a book diverts, or null if the dispatcher thinks again. Nothing that it
// has not shown can be displaced. If a booking changes during the question, it asks again; after that, the rules refuse the book.
export async function agreeOnLosers(needs, again = false) {
  if (needs.some((need) => !need.resource)) throw new Error('To divert, name the unit.');
  const { bookings, holds } = await losersOf(needs);
  if (!bookings.length && !holds.length) return { divert: undefined, if_versions: undefined };
  const apart = unreached(await get('/v1/status'));
  const content = [again && h('p', { class: 'problem' }, 'That has changed since you were asked, and nothing has been diverted.'),
    h('ul', { class: 'cards' }, bookings.map(bookingLoser), holds.map(holdLoser)),
    apart && h('p', { class: 'problem' }, `${apart}. A crew that is cut off will not hear of this, so tell it by radio.`),
    bookings.length > 0 && h('p', {}, 'Each crew is listed under “Not seen” until it has acknowledged this.')];
  if (!await ask('Who loses by this', content, 'Divert')) return null;
  const now = await Promise.all(bookings.map(({ id }) => find('bookings', id, { timeout: '1ms' }))).catch(() => bookings);
  if (bookings.some(({ version }, i) => now[i]?.version !== version)) return agreeOnLosers(needs, true);
  return { divert: [...bookings, ...holds].map(({ id }) => id), if_versions: versionsOf(bookings) };
}
