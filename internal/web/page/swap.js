// @ts-check
// Changes to two bookings that must happen together or not at all. Each is a plan with one alternative.
/** @import { Booking, Claim, Need, Step, TimelineRow } from 'api' */
import { find, timeline } from './api.js';
import { versionAfterOwn } from './asked.js';
import { askWhy, showForm } from './dialog.js';
import { field, h } from './dom.js';
import { restating } from './level3.js';
import { perform } from './notices.js';
import { newID, readFor } from './outbox.js';
import { crewOf, isOver, slotsWords, span, thisMinute } from './words.js';

/** @typedef {{ resource: string, start: string, end: string }} Slot */

/**
 * restOf returns what is still to come of a slot.
 * @type {(slot: Slot) => Slot}
 */
export const restOf = ({ resource, start, end }) => ({ resource, start: Date.parse(start) < Date.parse(thisMinute()) ? thisMinute() : start, end });

/** @type {(booking: Booking, unit: string, other: string) => Slot[]} */
const withUnit = ({ slots }, unit, other) => slots.map(({ resource, start, end }) => ({ resource: resource === unit && !isOver({ end }) ? other : resource, start, end }));

/** @type {(booking: Booking, needs: Need[]) => Step} */
const amending = ({ id, version, slots }, needs) => ({ id: newID(), amend: { booking: id, if_version: versionAfterOwn(id, version), needs: restating(needs, slots) } });

/**
 * bookingOn returns the one booking that has a unit during a slot, and the unit's own spelling.
 * @type {(slot: Slot, except: string) => Promise<[Booking, string]>}
 */
async function bookingOn(slot, except) {
  /** @type {TimelineRow[]} */
  const [row] = await timeline([slot.resource], { from: slot.start, to: slot.end });
  if (!row) throw new Error(`There is no unit “${slot.resource}”.`);
  const ids = [...new Set(row.bookings.map(({ id }) => id))].filter((id) => id !== except);
  if (ids.length > 1) throw new Error(`${row.resource.id} has ${ids.length} bookings during ${span(slot)}, and only one can be swapped.`);
  const booking = ids.length && await find('bookings', ids[0]);
  if (!booking) throw new Error(`No other booking has ${row.resource.id} during ${span(slot)}. To take it, choose “Change”.`);
  return [booking, row.resource.id];
}

/**
 * swapWith exchanges a unit of a booking for the one of a slot, if the user agrees. Each crew keeps its hours.
 * @type {(booking: Booking, unit: string, slot: Slot) => Promise<unknown>}
 */
export async function swapWith(booking, unit, slot) {
  if (isOver(slot)) throw new Error('That time is over.');
  const [other, otherUnit] = await readFor(`swapping ${unit} and ${slot.resource}`, ['swapWith', booking, unit, slot], () => bookingOn(restOf(slot), booking.id));
  /** @type {[Booking, Slot[]][]} */
  const sides = [[booking, withUnit(booking, unit, otherUnit)], [other, withUnit(other, otherUnit, unit)]];
  const content = [sides.map(([each, slots]) => h('p', {}, h('strong', {}, crewOf(each)), ` will have ${slotsWords(slots.filter((one) => !isOver(one)))}.`)),
    h('p', { class: 'quiet' }, 'If either can’t, both stay as they are.')];
  const reason = await askWhy('Swap these units?', content, 'Swap them', undefined);
  return reason && perform({ ...reason, plan: [{ do: sides.map(([each, slots]) => amending(each, slots)) }], keep: true }, { about: `swapping ${unit} and ${otherUnit}` });
}

/**
 * swap asks with which unit a booking is to exchange one of its own.
 * @type {(booking: Booking, unit: string, claim: Claim) => void}
 */
export function swap(booking, unit, { start, end }) {
  showForm(`Swap ${unit}`, field('With the crew that has this unit then', { name: 'other', list: 'units', autocomplete: 'off', required: true }), 'Go on',
    (/** @type {{ other: HTMLInputElement }} */ fields) => swapWith(booking, unit, { resource: fields.other.value.trim(), start, end }));
}
