// @ts-check
// What dispatch should know of bookings that stand all the same: time beyond a duty limit, and slots that are too far apart.
/** @import { Warning, Warnings } from 'api' */
import { get } from './api.js';
import { busy, button, h } from './dom.js';
import { showBooking } from './unit.js';
import { warningWords } from './words.js';

const LISTED_MAX = 50;
const BOOKINGS_MAX = 6; // for one warning

/** @type {(params: object) => Promise<Warnings>} */
export const readWarnings = (params) => get('/v1/warnings', { limit: LISTED_MAX, ...params });

/** @param {Warning} warning */
const card = (warning) => h('li', { class: 'card notice' }, h('p', {}, warningWords(warning)),
  h('div', { class: 'row' }, warning.bookings.slice(-BOOKINGS_MAX).map((id, i, all) =>
    button(all.length > 1 ? `Booking ${i + 1}` : 'The booking', busy(() => showBooking({ id: warning.resource }, { id })), { 'data-key': `${id} ${warning.limit} ${warning.start}` }))));

/** @type {(title: string | false, found: Warnings) => unknown} */
export const warningList = (title, { warnings, more }) => warnings.length > 0 && [
  title && h('h3', {}, title), h('ul', { class: 'cards' }, warnings.map(card)), more && h('p', {}, `And ${more.toLocaleString()} later ones.`)];
