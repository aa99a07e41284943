// @ts-check
// Requests that have two units. The rules let both bookings stand, since either crew may be counting on its own, so a person picks the spare.
/** @import { Booking, Double } from 'api' */
/** @import { Change } from './difference.js' */
import { getAll } from './api.js';
import { badge } from './badge.js';
import { beyond, spanOf, toCome } from './difference.js';
import { busy, button, h } from './dom.js';
import { historyButton } from './history.js';
import { end, endLabel } from './mine.js';
import { user } from './user.js';
import { count, crewOf, dotted, fold, isOver, overlap, slotsWords } from './words.js';

/** @type {(booking: Booking) => string} */
export const heldWords = (booking) => slotsWords(booking.slots.filter((slot) => !isOver(slot)));

/** @type {(request: string) => string} */
const numberOf = (request) => fold(request).replace(/ \(double \d+\)$/, '');

/**
 * withKept adds to each of the user's bookings that has been ended what the user `keeps` for that time under the same number.
 * @type {(changes: (Change & { asked?: Change['was'] })[]) => Promise<Change[]>}
 */
export async function withKept(changes) {
  /** @type {(change: (typeof changes)[number]) => Change['was']} */
  const endedOf = ({ kind, cause, asked, was, now }) => (kind === 'cancelled' || kind === 'amended' || cause === 'cancelled' ? toCome(asked ?? beyond(was, now)) : []);
  const slots = changes.flatMap((change) => (endedOf(change).length ? [...endedOf(change), ...change.now] : []));
  /** @type {Booking[]} */
  const own = slots.length ? await getAll('/v1/bookings', 'bookings', { mine: true, ...spanOf(slots) }).catch(() => []) : []; // a loss must be told even so
  return changes.map((change) => {
    const ended = endedOf(change);
    const number = numberOf(change.request ?? own.find(({ id }) => id === change.booking)?.request ?? change.booking); // one that was released still fills its request
    const others = ended.length ? own.filter(({ id, request = id }) => id !== change.booking && numberOf(request) === number) : [];
    return { ...change, keeps: others.flatMap((booking) => booking.slots).filter((slot) => ended.some((other) => overlap(slot, other))) };
  });
}

/** @type {(booking: Booking, i: number, all: Booking[]) => unknown} */
const bookingLines = (booking, _, all) => [
  h('p', { class: 'row' }, badge(booking), h('strong', {}, heldWords(booking)), h('span', { class: 'quiet' }, dotted(booking.incident, `booked by ${booking.by}`))),
  h('div', { class: 'row' }, button(endLabel(booking), busy(() => end(booking, booking.version, all.filter((other) => other !== booking))), { 'data-key': `${booking.id} spare` }), user.dispatches && historyButton(booking.id)),
];

/** @param {Double} double */
const card = ({ request, bookings }) => h('li', { class: 'card alarm' },
  h('p', {}, h('strong', {}, dotted(crewOf(bookings[0]), !request.includes(':') && request))), bookings.map(bookingLines));

/** @type {(doubles: Double[], more: number) => unknown} */
export const doublesList = (doubles, more) => doubles.length + more > 0 && h('section', { id: 'doubles' },
  h('p', { class: 'story' }, `${count(doubles.length, 'request')} may have more than one unit. Find out which the crew goes by, and end the spare.`),
  h('ul', { class: 'cards' }, doubles.map(card)),
  more > 0 && h('p', {}, `Later requests with more than one unit, which are not shown yet: ${more.toLocaleString()}.`));
