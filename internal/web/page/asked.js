// @ts-check
// What this browser last asked for, booking by booking. A replica keeps only the slots that a booking got, and not its
// fallbacks, and it knows nothing of a write that has yet to be sent.
/** @import { Booking, Need, Result } from 'api' */
import { getAll } from './api.js';
import { isAnswering } from './banner.js';
import { sameTime, spanOf } from './difference.js';
import { kindOf } from './fleet.js';
import { entries, isUnsaved } from './outbox.js';
import { cache, user } from './user.js';
import { fold, overlap } from './words.js';

const KEPT_MAX = 200;
const WISHED_MAX = 20; // only those of unanswered amends are read

/** @typedef {{ resource: string, start: string, end: string }} Slot */
/** @typedef {{ id: string, book?: { needs: Need[], crew?: string, for?: string }, amend?: { booking: string, needs?: Need[] }, cancel?: { booking: string }, release?: { booking: string }, plan?: { do: Write[] }[] }} Write */

/** @type {(write: Write) => string | undefined} */
export const bookingOf = (write) => (write.book ? write.id : (write.amend ?? write.cancel ?? write.release)?.booking);

/**
 * stepsOf returns those of a plan, or else the write itself. Of several alternatives, the first is what the user wants.
 * @type {(write: Write) => Write[]}
 */
export const stepsOf = (write) => write.plan?.[0]?.do ?? [write];

/** @returns {[string, Need[]][]} */
const kept = () => cache.get('needs', []);

/** @returns {[string, Need[]][]} */
const wished = () => cache.get('wished', []);

/**
 * noteWished keeps the needs of an amend as they were entered, since it may be sent without some fallbacks.
 * @type {(id: string, needs: Need[]) => void}
 */
export const noteWished = (id, needs) => cache.set('wished', [...wished(), [id, needs]].slice(-WISHED_MAX));

/** @type {(write: Write) => Need[] | undefined} */
const needsOf = ({ id, book, amend }) => book?.needs ?? (amend && (wished().find(([other]) => other === id)?.[1] ?? amend.needs));

/** @param {Write[]} writes of different bookings */
export function noteNeeds(...writes) {
  const asked = new Map(writes.flatMap((write) => write.plan?.[0]?.do ?? [write]).filter(needsOf).map((write) => [bookingOf(write), needsOf(write)]));
  if (asked.size) cache.set('needs', [...kept().filter(([id]) => !asked.has(id)), ...asked].slice(-KEPT_MAX));
}

/** @returns {Write[]} */
const unsent = (outbox = entries()) => outbox.filter(isUnsaved).flatMap((entry) => stepsOf(entry.write));

/**
 * unsentNeeds returns what the last unsent book or amend of a booking asks for. Reading a long outbox is slow, so one may be given.
 * @type {(booking: string, outbox?: ReturnType<typeof entries>) => Need[] | undefined}
 */
export const unsentNeeds = (booking, outbox) => unsent(outbox).filter((write) => bookingOf(write) === booking).map(needsOf).findLast(Boolean);

/**
 * unshownEdits returns the edits of a booking that the replica can't show yet, in order.
 * @type {(booking: string, outbox?: ReturnType<typeof entries>) => Write[]}
 */
export const unshownEdits = (booking, outbox = entries()) => outbox.filter((entry) => isUnsaved(entry) || entry.result?.outcome === 'pending')
  .flatMap((entry) => stepsOf(entry.write)).filter((write) => !write.book && bookingOf(write) === booking);

/**
 * ownEditsFrom returns this browser's edits that follow on from a version that was read, each with its result if it has one.
 * @type {(booking: string, version: string) => { write: Write, result?: Result }[]}
 */
const ownEditsFrom = (booking, version) => entries()
  .flatMap((entry) => stepsOf(entry.write).map((write) => ({ ...entry, write })))
  .filter(({ write, refused, result }) => (write.amend ?? write.release)?.booking === booking && !refused && result?.outcome !== 'rejected')
  .reduce((chain, edit) => ([undefined, chain.at(-1)?.write.id ?? version].includes((edit.write.amend ?? edit.write.release).if_version) ? [...chain, edit] : chain), []);

/**
 * versionAfterOwn returns the last of those. An edit that names it is rejected if somebody else's has come between,
 * and not if one of these has failed for want of a unit.
 * @type {(booking: string, version: string) => string}
 */
export const versionAfterOwn = (booking, version) => ownEditsFrom(booking, version).at(-1)?.write.id ?? version;

/**
 * slotsAfterOwn returns what an edit that names that version must start from, lest it undo one of them. That is undefined if they change no slot.
 * For an edit without an answer it returns the needs, some of which may be searches.
 * @type {(booking: string, version: string) => Need[] | undefined}
 */
export function slotsAfterOwn(booking, version) {
  const { write, result } = ownEditsFrom(booking, version).findLast((edit) => needsOf(edit.write)) ?? {};
  const answer = result?.steps?.[0] ?? result;
  return unsentNeeds(booking) ?? (answer?.outcome === 'booked' ? answer.slots : write && needsOf(write));
}

/**
 * lastAsked returns a booking's needs, if this browser knows them. `spare` has the fallbacks of one that was asked for again without them.
 * @type {(booking: string) => (Need & { spare?: Need['else'] })[] | undefined}
 */
export const lastAsked = (booking) => unsentNeeds(booking) ?? kept().find(([id]) => id === booking)?.[1];

/**
 * fallbacksOf returns each slot's fallbacks, or undefined if this browser doesn't know them.
 * @type {(booking: string, slots: Slot[]) => Need['else'][] | undefined}
 */
export function fallbacksOf(booking, slots) {
  const needs = lastAsked(booking);
  return needs && slots.map((slot, i) => (needs.length === slots.length ? needs[i] : needs.find((need) => overlap(need, slot)))?.else ?? []);
}

/**
 * bookingsOf returns those of a crew and of an owner in some needs' time, by the replica or else by what it last said.
 * @type {(needs: Need[], crew: string, owner?: string) => Promise<Booking[]>}
 */
async function bookingsOf(needs, crew, owner) {
  const lastRead = () => cache.get('bookings', { bookings: [] }).bookings;
  if (!isAnswering()) return lastRead();
  const lists = [crew && { crew }, owner && { owner }].filter(Boolean).map((filter) => getAll('/v1/bookings', 'bookings', { ...filter, ...spanOf(needs), timeout: '1ms' }));
  return Promise.all(lists).then((read) => [...new Map(read.flat().map((booking) => [booking.id, booking])).values()], lastRead);
}

/**
 * repeats reports whether a need asks again for what a crew has: that very unit, or one that the same search or the same need's fallback may have found.
 * @type {(need: Need, other: Need & { id?: string, choice?: number }) => boolean}
 */
function repeats(need, other) {
  if (need.resource && need.resource === other.resource) return overlap(need, other);
  if (!sameTime(need, other) || kindOf(need) !== kindOf(other)) return false;
  return !need.resource || (Boolean(other.choice) && (lastAsked(other.id ?? '')?.some(({ resource }) => resource === need.resource) ?? true));
}

/**
 * ownClashes returns what a crew already has, or has asked for, that a new booking repeats.
 * A dispatcher books for many crews, so its own name does not count.
 * @type {(needs: Need[], crew: string, owner: string | undefined, outbox: ReturnType<typeof entries>) => Promise<Need[]>}
 */
export async function ownClashes(needs, crew, owner, outbox) {
  const name = user.dispatches ? owner : user.name;
  const writes = unsent(outbox);
  const edited = new Set(writes.filter((write) => !write.amend || write.amend.needs).map(bookingOf));
  const asked = [...edited].filter((id) => !writes.some((write) => (write.cancel ?? write.release)?.booking === id)).flatMap((id) =>
    (unsentNeeds(id ?? '', outbox) ?? []).map((need) => ({ ...need, owner: user.dispatches ? undefined : user.name, crew: writes.find((write) => write.id === id)?.book?.crew ?? crew })));
  const held = (await bookingsOf(needs, crew, name)).filter(({ id }) => !edited.has(id)).flatMap((booking) => booking.slots.map((slot) => ({ ...booking, ...slot })));
  const own = [...held, ...asked].filter((other) => (crew && fold(other.crew) === fold(crew)) || (name && other.owner === name));
  return own.filter((other) => needs.some((need) => repeats(need, other)));
}
