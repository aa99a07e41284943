// @ts-check
// Requests that have two units. The rules let both bookings stand, since either crew may be counting on its own, so a person picks the spare.
/** @import { Booking, Double } from 'api' */
import { badge } from './badge.js';
import { busy, button, h } from './dom.js';
import { historyButton } from './history.js';
import { end, endLabel } from './mine.js';
import { user } from './user.js';
import { count, crewOf, dotted, isOver, slotsWords } from './words.js';

/** @type {(booking: Booking) => string} */
export const heldWords = (booking) => slotsWords(booking.slots.filter((slot) => !isOver(slot)));

/** @param {Booking} booking */
const bookingLines = (booking) => [
  h('p', { class: 'row' }, badge(booking), h('strong', {}, heldWords(booking)), h('span', { class: 'quiet' }, dotted(booking.incident, `booked by ${booking.by}`))),
  h('div', { class: 'row' }, button(endLabel(booking), busy(() => end(booking, booking.version)), { 'data-key': `${booking.id} spare` }), user.dispatches && historyButton(booking.id)),
];

/** @param {Double} double */
const card = ({ request, bookings }) => h('li', { class: 'card alarm' },
  h('p', {}, h('strong', {}, dotted(crewOf(bookings[0]), !request.includes(':') && request))), bookings.map(bookingLines));

/** @type {(doubles: Double[], more: number) => unknown} */
export const doublesList = (doubles, more) => doubles.length + more > 0 && h('section', { id: 'doubles' },
  h('p', { class: 'story' }, `${count(doubles.length, 'request')} may have more than one unit. Find out which the crew goes by, and end the spare.`),
  h('ul', { class: 'cards' }, doubles.map(card)),
  more > 0 && h('p', {}, `Later requests with more than one unit, which are not shown yet: ${more.toLocaleString()}.`));
