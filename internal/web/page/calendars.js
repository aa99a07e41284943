// @ts-check
// What a booking or a change leaves unsaid, and its units' calendars tell: the hours of an outage, and who has a lost slot.
/** @import { Outage, TimelineRow } from 'api' */
/** @import { Change, Slot } from './difference.js' */
import { getAll, timeline } from './api.js';
import { asNews, beyond, minus, spanOf, toCome } from './difference.js';
import { isOver, overlap, thisMinute } from './words.js';

const UNITS_MAX = 50; // in one request

// These causes say how a plan or an amend came out, and not what stood in its way.
const INDIRECT = ['revived', 'not_chosen'];

/**
 * calendarsOf lacks those that can't be read, since a loss must be told even so.
 * @type {(slots: Slot[]) => Promise<Map<string, TimelineRow>>}
 */
async function calendarsOf(slots) {
  const units = [...new Set(slots.map(({ resource }) => resource))];
  /** @type {TimelineRow[]} */
  const rows = [];
  while (units.length) {
    const some = units.splice(0, UNITS_MAX);
    rows.push(...await timeline(some, spanOf(slots.filter(({ resource }) => some.includes(resource)))).catch(() => []));
  }
  return new Map(rows.map((row) => [row.resource.id, row]));
}

/**
 * brokenParts returns the hours in which a slot is out of service. That is all of it, unless the calendar says otherwise.
 * @type {(slot: Slot, calendar?: TimelineRow) => Slot[]}
 */
export function brokenParts(slot, calendar) {
  const outages = calendar?.resource.in_service && calendar.service_windows?.filter((window) => !isOver(window) && overlap(window, slot)) || [];
  return outages.length ? beyond([slot], minus(slot, outages)) : [slot];
}

/** @type {(thing: { slots?: Slot[], now?: Slot[], slots_out_of_service?: number[] }) => Slot[]} */
const slotsHit = ({ slots, now, slots_out_of_service: hit }) => (slots ?? now ?? []).filter((_, i) => hit?.includes(i));

/**
 * withBroken gives bookings, changes or outages their `broken` hours.
 * @type {<T>(things: T[], hitOf?: (thing: any) => Slot[]) => Promise<(T & { broken: Slot[] })[]>}
 */
export async function withBroken(things, hitOf = slotsHit) {
  const calendars = await calendarsOf(things.flatMap(hitOf));
  return things.map((thing) => ({ ...thing, broken: hitOf(thing).flatMap((slot) => brokenParts(slot, calendars.get(slot.resource))) }));
}

/** @type {(window?: { from: string, to?: string }) => Promise<(Outage & { broken: Slot[] })[]>} */
export const readOutages = async (window = { from: thisMinute() }) =>
  withBroken(await getAll('/v1/outages', 'outages', window), ({ resource, start, end }) => [{ resource, start, end }]);

/**
 * asTold returns changes as the page tells them. A unit whose hours have all been worked is not out of service.
 * @type {(changes: Change[]) => Promise<Change[]>}
 */
export const asTold = async (changes) => (await withBroken(changes)).map((change) => ({ ...asNews(change), out_of_service: change.broken.length > 0 }));

/**
 * withTakers says of a change with an indirect cause which of its units another booking has `taken`, and whose that is.
 * @type {(changes: Change[]) => Promise<Change[]>}
 */
export async function withTakers(changes) {
  /** @type {(change: Change) => Slot[]} */
  const goneOf = ({ was, now, cause = '' }) => (INDIRECT.includes(cause) ? toCome(beyond(was, now)) : []);
  const calendars = await calendarsOf(changes.flatMap(goneOf));
  return changes.map((change) => {
    const [taken] = goneOf(change).flatMap((slot) => calendars.get(slot.resource)?.bookings
      .filter((claim) => claim.owner !== change.owner && overlap(claim, slot)).map(({ owner }) => ({ unit: slot.resource, by: owner })) ?? []);
    return { ...change, taken };
  });
}
