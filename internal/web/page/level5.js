// @ts-check
// The rules check what a write's author saw only from level 6. Until a cluster has been raised to that, the page reads the rows again
// just before it writes, which can't show what a camp has yet to hear. This file goes when no cluster can be at level 5.
/** @import { Booking, Incident, Unfilled } from 'api' */
import { find, getAll } from './api.js';
import { status } from './banner.js';
import { loadIncidents } from './fleet.js';
import { user } from './user.js';

const rulesCheck = () => status?.level >= 6;

/**
 * ifChecked returns a field that says what the user saw, unless the cluster would refuse it.
 * @type {<T>(field: T) => T | undefined}
 */
export const ifChecked = (field) => (rulesCheck() ? field : undefined);

/**
 * stillListed leaves out the requests that have been withdrawn, or have got other hours.
 * @type {<T extends Unfilled>(requests: T[]) => Promise<T[]>}
 */
export async function stillListed(requests) {
  if (rulesCheck()) return requests;
  const essence = (/** @type {Unfilled} */ { owner, incident, request, needs }) => JSON.stringify([owner, incident, request, needs.map(({ start, end }) => [start, end])]);
  const listed = new Set((await getAll('/v1/unfilled', 'requests', { mine: !user.dispatches })).map(essence));
  return requests.filter((request) => listed.has(essence(request)));
}

/** @type {(bookings: Booking[]) => Promise<boolean>} */
export const stillAsShown = async (bookings) => rulesCheck() || (await Promise.all(bookings.map(({ id }) => find('bookings', id, {})))).every((now, i) => now?.version === bookings[i].version);

/** @type {(incident: Incident) => Promise<Incident | undefined>} */
export const latestOf = async (incident) => (rulesCheck() ? incident : (await loadIncidents()).find((/** @type {Incident} */ { name }) => name === incident.name));
