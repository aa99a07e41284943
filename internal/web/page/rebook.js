// Making good a booking that was lost, or whose unit is out of service, in one step.
import { find } from './api.js';
import { demanding, freeUnits } from './capable.js';
import { lostTime, minus, toCome } from './difference.js';
import { asAsked } from './fleet.js';
import { restating } from './level3.js';
import { perform } from './notices.js';
import { readFor, replacedMarks } from './outbox.js';
import { needWords, sortOf } from './story.js';
import { hashOf, overlap } from './words.js';

export const REBOOK_KM = 100;

// A booking that has only a broken unit still stands, and is amended so that it never holds both.
export const stillStands = (change) => sortOf(change) === 'out of service';

// slotsToReplace returns the time still to come that the crew has lost, or in which its unit is out of service.
export const slotsToReplace = (change) => (stillStands(change) ? toCome(change.broken ?? []) : lostTime(change));

// requestOf is the same on every device, so two that rebook get one unit. A booking that has lost only part of its time
// still fills its own request, so that part gets another. The change names it, unless a primary of 0.3.1 has decided the loss.
export const requestOf = (change) => change.request ?? `part:${hashOf(`${change.booking} ${Date.parse(slotsToReplace(change)[0]?.end)}`)}`;

function searchLike(id, change) {
  const { kind, lat, lon, tags } = asAsked(id, change);
  return { kind, near: { lat, lon }, within_km: REBOOK_KM, ...demanding(tags ?? []) };
}

// offerFor returns the nearest free unit that is at least as capable as a slot's, or null.
export async function offerFor({ resource, start, end }, change) {
  const { kind, lat, lon, tags = [] } = asAsked(resource, change);
  return (await freeUnits({ kind, lat, lon, within_km: REBOOK_KM, start, end }, tags, 1))[0] ?? null;
}

export const keepTheRest = ({ keeping, mark }) => perform({ book: keeping.book }, { about: `booking ${needWords(keeping.units)}`, replaces: mark });

// rebook asks for the offer, or else for each lost slot's own unit. Either falls back on the nearest that is as capable.
// A broken unit is not asked for, since an amend always gets what it holds. The time that it has worked stays.
export async function rebook(change, offer) {
  const slots = slotsToReplace(change);
  if (!slots.length) throw new Error('That time is over.');
  const needs = slots.map((slot) => ({ ...slot, resource: offer?.id ?? (stillStands(change) ? undefined : slot.resource), else: [searchLike(slot.resource, change)] }));
  const details = { about: `booking ${needWords(needs)}`, replaces: change.mark };
  const booking = change.kind === 'lost' || (change.kind === 'archived' && !change.now.length) ? null : await readFor(details.about, ['rebook', change, offer], () => find('bookings', change.booking));
  if (replacedMarks().has(change.mark)) return null; // by another press meanwhile
  const anew = { book: { needs, keep: true, crew: change.crew, incident: change.incident, request: requestOf(change), note: booking?.note } };
  if (!stillStands(change)) return perform(anew, details);
  const essence = (some) => some.map(({ resource, start, end }) => [resource, start, end]).join();
  if (essence(booking?.slots ?? []) !== essence(change.now)) throw new Error('That booking has just changed again. Look at it once more.');
  const all = restating(change.now.flatMap((slot) => {
    const reliefs = needs.filter((_, i) => slots[i].resource === slot.resource && overlap(slots[i], slot))
      .map((need) => (Date.parse(need.start) <= Date.now() ? { ...need, start: slot.start } : need)); // the replica's clock says when it takes over
    return [...reliefs, ...minus(slot, reliefs)];
  }), change.now);
  return perform({ amend: { booking: change.booking, if_version: booking.version, needs: all, keep: true } }, details);
}
