// @ts-check
// Which slots of a booking a change concerns. A booking may have a slot for each of many shifts, and most of them stay.
/** @import { Booking, Outage } from 'api' */
import { getAll } from './api.js';
import { fold, isOver, overlap, thisMinute } from './words.js';

/** @typedef {{ resource: string, start: string, end: string }} Slot */
/** @typedef {{ booking: string, was: Slot[], now: Slot[], out_of_service?: boolean, slots_out_of_service?: number[], broken?: Slot[], request?: string, incident?: string, filledWith?: Slot[] }} Change */

/** @type {(a: Slot, b: Slot) => boolean} */
export const sameTime = (a, b) => Date.parse(a.start) === Date.parse(b.start) && Date.parse(a.end) === Date.parse(b.end);

/** @type {(a: Slot, b: Slot) => boolean} */
export const same = (a, b) => a.resource === b.resource && sameTime(a, b);

/** @type {(slots: Slot[], others: Slot[]) => Slot[]} */
export const without = (slots, others) => slots.filter((slot) => !others.some((other) => same(slot, other)));

/** @type {(slots: Slot[]) => boolean} */
export const atOneTime = (slots) => slots.every((slot) => sameTime(slot, slots[0]));

/**
 * cutFrom returns the end that a slot has lost, if the rest of it is among some others. Otherwise it returns the slot.
 * @type {(slot: Slot, others: Slot[]) => Slot}
 */
function cutFrom(slot, others) {
  const left = others.find((other) => other.resource === slot.resource && other.start === slot.start && Date.parse(other.end) < Date.parse(slot.end));
  return left ? { ...slot, start: left.end } : slot;
}

/**
 * concerned returns the slots that have gone or broken down, or else those that have come, soonest first.
 * It leaves out what is over, unless that is all.
 * @param {Change} change
 */
export function concerned({ was, now, broken = [] }) {
  const choices = [[...without(was, now).map((slot) => cutFrom(slot, now)), ...broken], without(now, was), now];
  const slots = [...choices.slice(0, 2).map((some) => some.filter((slot) => !isOver(slot))), ...choices].find((some) => some.length) ?? [];
  return slots.toSorted((a, b) => Date.parse(a.start) - Date.parse(b.start));
}

/**
 * lostTime returns the time still to come that a crew has lost, if it has got nothing in its place.
 * @type {(change: Pick<Change, 'was' | 'now'>) => Slot[]}
 */
export function lostTime({ was, now }) {
  const isLeftOf = (/** @type {Slot} */ slot, /** @type {Slot} */ whole) =>
    slot.resource === whole.resource && slot.start === whole.start && Date.parse(slot.end) <= Date.parse(whole.end);
  if (now.some((slot) => !isOver(slot) && !was.some((whole) => isLeftOf(slot, whole)))) return [];
  return without(was, now).map((whole) => {
    const starts = [thisMinute(), now.find((slot) => isLeftOf(slot, whole))?.end ?? whole.start];
    return { resource: whole.resource, start: new Date(Math.max(...starts.map(Date.parse))).toISOString(), end: whole.end };
  }).filter(({ start, end }) => Date.parse(start) < Date.parse(end));
}

/** @type {(window?: { from: string, to?: string }) => Promise<Outage[]>} */
export const readOutages = (window = { from: thisMinute() }) => getAll('/v1/outages', 'outages', window);

/** @type {(outages: Outage[], booking: string, slot: Slot) => boolean} */
export const isHit = (outages, booking, slot) => outages.some((each) => each.id === booking && each.resource === slot.resource && overlap(each, slot));

/**
 * withBroken adds to each change the slots that are out of service. A unit whose hours have all been worked does not count.
 * @type {(changes: Change[]) => Change[]}
 */
export const withBroken = (changes) => changes.map((change) => {
  const broken = change.now.filter((_, i) => change.slots_out_of_service?.includes(i));
  return { ...change, broken, out_of_service: broken.length > 0 };
});

/**
 * withFills adds to each of the user's changes the slots of another booking of theirs that now fills its request.
 * @type {(changes: Change[]) => Promise<Change[]>}
 */
export async function withFills(changes) {
  if (!changes.some((change) => change.request)) return changes;
  /** @type {(request?: string, incident?: string) => string} */
  const key = (request = '', incident = '') => JSON.stringify([fold(request), fold(incident)]);
  /** @type {Booking[]} */
  const own = await getAll('/v1/bookings', 'bookings', { mine: true, from: thisMinute() }).catch(() => []); // a loss must be told even so
  const fills = new Map(own.filter(({ status }) => status === 'active').map((booking) => [key(booking.request ?? booking.id, booking.incident), booking.slots]));
  return changes.map((change) => ({ ...change, filledWith: fills.get(key(change.request, change.incident)) }));
}
