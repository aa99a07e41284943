// @ts-check
// The names for which a dispatcher can book. No replica lists them, and a name must be exact. So the page offers
// those that it has seen make a booking. One that merely owns a booking may be somebody's typing mistake.
import { $, fill, h } from './dom.js';
import { user } from './user.js';
import { fold } from './words.js';

const OWNERS_MAX = 1000;

/** @type {Map<string, string>} each name, and the crew that it last booked as */
const known = new Map();

/** @param {{ by?: string, owner?: string, crew?: string }[]} bookings */
export function meetOwners(bookings) {
  const before = known.size;
  for (const { by, owner, crew } of bookings) {
    if (by && by === owner && by !== user.name && (known.has(by) || known.size < OWNERS_MAX)) known.set(by, crew || known.get(by) || '');
  }
  fill($('#owners'), known.size, [...known].sort(([a], [b]) => a.localeCompare(b)).map(([name, crew]) => h('option', { value: name }, crew)));
  if (known.size > before) dispatchEvent(new Event('owners'));
}

/**
 * reachOf says whom a booking for some name would reach. requester is the owner of the request that it fills, if any.
 * @type {(name: string, crew: string, requester?: string) => { sure: boolean, words: string }}
 */
export function reachOf(name, crew, requester) {
  if (name && name === requester) return { sure: true, words: `${name} owns this request, so it will have the booking, and be told of every change.` };
  if (known.has(name)) return { sure: true, words: `${name} will have it among its bookings, and be told of every change.` };
  const likely = [...known].find(([other, itsCrew]) => (name && fold(other) === fold(name)) || (crew && fold(itsCrew) === fold(crew)));
  const hint = likely ? ` Do you mean ${likely[0]}?` : '';
  if (!name || name === user.name) return { sure: false, words: `This booking will reach no crew. Only you will have it in your list, and be told of changes.${hint}` };
  return { sure: false, words: `This page has seen no booking made by “${name}”. Unless a crew signs in under exactly that name, this one will reach nobody.${hint}` };
}
