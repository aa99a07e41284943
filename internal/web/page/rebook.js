// Making good a booking that was lost, or whose unit is out of service, in one step.
import { find } from './api.js';
import { demanding, freeUnits } from './capable.js';
import { fleet } from './fleet.js';
import { perform } from './notices.js';
import { replacedMarks } from './outbox.js';
import { needWords } from './story.js';
import { thisMinute } from './words.js';

export const REBOOK_KM = 100;

// slotsToReplace returns what is left of the slots that the crew counted on. A booking of several
// units that still stands keeps its times, since most of them stay.
export function slotsToReplace({ was, now }) {
  if (now.length > 1) return now.map(({ resource, start, end }) => ({ resource, start, end }));
  const from = thisMinute();
  return (now.length ? now : was)
    .filter((slot) => Date.parse(slot.end) > Date.parse(from))
    .map(({ resource, start, end }) => ({ resource, start: Date.parse(start) < Date.parse(from) ? from : start, end }));
}

function searchLike(id) {
  const { kind, lat, lon, tags } = fleet.get(id);
  return { kind, near: { lat, lon }, within_km: REBOOK_KM, ...demanding(tags ?? []) };
}

// offerFor returns the nearest free unit that is at least as capable as a slot's, or null.
export async function offerFor({ resource, start, end }) {
  const { kind, lat, lon, tags = [] } = fleet.get(resource);
  return (await freeUnits({ kind, lat, lon, within_km: REBOOK_KM, start, end }, tags, 1))[0] ?? null;
}

// rebook asks for the offer, or else for each slot's own unit. Either falls back on the nearest
// that is as capable. A booking that still stands is amended, so that it never holds both.
export async function rebook(change, offer) {
  const needs = slotsToReplace(change).map((slot) => ({ ...slot, resource: offer?.id ?? slot.resource, else: [searchLike(slot.resource)] }));
  const details = { about: `booking ${needWords(needs)}`, replaces: change.mark };
  const booking = change.kind === 'lost' || (change.kind === 'archived' && !change.now.length) ? null : await find('bookings', change.booking);
  if (replacedMarks().has(change.mark)) return null; // by another press meanwhile
  if (!change.now.length) return perform({ book: { needs, keep: true, crew: change.crew, incident: change.incident, note: booking?.note } }, details);
  const essence = (slots) => slots.map(({ resource, start, end }) => [resource, start, end]).join();
  if (essence(booking?.slots ?? []) !== essence(change.now)) throw new Error('That booking has just changed again. Look at it once more.');
  return perform({ amend: { booking: change.booking, if_version: booking.version, needs, keep: true } }, details);
}
