// @ts-check
// The replica's offers for unfilled requests: putting one in words, and taking many at once.
/** @import { Diversion, Offer, Result } from 'api' */
import { get, getAll, post } from './api.js';
import { newID, tell } from './outbox.js';
import { DAY_MS, count, crewOf, distance, dotted, fold, list, span, warningWords } from './words.js';

const BATCH_MAX = 100; // books, since nginx takes no more than 1 MiB
const WARNINGS_MAX = 5;

/** @type {(offer: Offer, unit: { resource: string }) => boolean} */
const isOwn = ({ needs }, unit) => needs.some(({ resource }) => fold(resource ?? '') === fold(unit.resource));

/** @type {(units: { resource: string }[]) => string} */
const names = (units) => list([...new Set(units.map((unit) => unit.resource))]);

/** @type {(offer: Offer) => string} */
export function offerWords(offer) {
  const { units, keeps_rest: keeps, gaps = [] } = offer;
  const others = units.filter((unit) => !keeps || !isOwn(offer, unit)).map((unit) => `${unit.resource} (${distance(unit.distance_km)})${keeps ? ` for ${span(unit)}` : ''}`);
  const all = list([...new Set(others), ...gaps.map((gap) => `nothing for ${span(gap)}`)]);
  return keeps ? `Keep ${names(units.filter((unit) => isOwn(offer, unit)))}, with ${all}` : `Free: ${all}`;
}

/** @type {(diversion: Diversion) => string} */
export const diversionWords = ({ units, bookings }) =>
  `Of a lower priority: ${list(units.map((unit) => `${unit.resource} (${distance(unit.distance_km)})`))}, now with ${list(bookings.map((booking) => dotted(crewOf(booking), booking.incident)))}.`;

/** @type {(offer: Offer) => string} */
export const takeLabel = ({ units, keeps_rest: keeps, gaps }) => (gaps ? 'Keep the rest, and leave the gap' : keeps ? 'Keep the rest, and fill the gap' : `Fill with ${names(units)}`);

/**
 * withOffers adds to each of the user's losses where its units were asked for, and the offer if that keeps most of them.
 * @type {(changes: { request?: string, incident?: string, was: { start: string, end: string }[] }[]) => Promise<object[]>}
 */
export async function withOffers(changes) {
  if (!changes.some((change) => change.request)) return changes;
  /** @type {(thing: { request?: string, incident?: string }) => string} */
  const key = ({ request, incident }) => JSON.stringify([fold(request), fold(incident)]);
  // Offers cost a camp's server more than the plain list, and every phone asks during a return.
  const isLong = changes.some(({ request, was }) => request && was.some(({ start, end }) => Date.parse(end) - Date.parse(start) > DAY_MS));
  const reading = isLong ? get('/v1/offers', { mine: true }).then(({ offers }) => offers) : getAll('/v1/unfilled', 'requests', { mine: true });
  /** @type {Offer[]} */
  const offers = await reading.catch(() => []); // a loss must be told even so
  const byRequest = new Map(offers.map((offer) => [key(offer), offer]));
  return changes.map((change) => {
    const offer = byRequest.get(key(change));
    return { ...change, places: offer?.places, keeping: offer?.keeps_rest ? offer : undefined };
  });
}

/** @param {Result[]} results */
function tellWarnings(results) {
  const all = [...new Set(results.flatMap(({ warnings }) => warnings ?? []).map(warningWords))];
  const more = all.length > WARNINGS_MAX ? ` And ${(all.length - WARNINGS_MAX).toLocaleString()} more; see “Incidents” and “Limits”.` : '';
  if (all.length) tell(`What you have filled has ${count(all.length, 'warning')}. ${all.slice(0, WARNINGS_MAX).join(' ')}${more}`);
}

/**
 * takeAll books some offers, urgent ones first. It passes the outbox by, since nothing need be remembered: a request that is not
 * filled stays listed, and one that is refuses a second unit.
 * @type {(offers: Offer[], progress: (done: number) => void) => Promise<Result[]>}
 */
export async function takeAll(offers, progress) {
  /** @type {(offer: Offer) => object} */
  const writeOf = ({ book }) => ({ id: newID(), book });
  /** @type {Result[]} */
  const results = [];
  const routine = offers.filter(({ urgent }) => !urgent);
  try {
    for (const offer of offers.filter(({ urgent }) => urgent)) progress(results.push(await post('/v1/writes', writeOf(offer), { urgent: true })));
    while (routine.length) progress(results.push(...(await post('/v1/writes/batch', { writes: routine.splice(0, BATCH_MAX).map(writeOf) })).results));
  } catch (cause) {
    throw new Error(`${results.length} of ${count(offers.length, 'booking')} are known to be saved. ${/** @type {Error} */ (cause).message}. Apply again: no request gets two units.`, { cause });
  } finally {
    tellWarnings(results);
  }
  return results;
}

/** @type {(results: Result[], passedOver: number) => string} */
export function takenWords(results, passedOver) {
  /** @type {(test: (result: Result) => boolean) => number} */
  const those = (test) => results.filter(test).length;
  const booked = those(({ outcome }) => outcome === 'booked');
  const others = [
    [those(({ outcome, cause }) => outcome === 'booked' && Boolean(cause)), 'got the next nearest unit, since the one on offer had gone'],
    [those(({ cause }) => cause === 'filled'), 'had been filled meanwhile'],
    [those(({ cause }) => cause === 'changed') + passedOver, 'had been withdrawn or changed meanwhile, and got no unit'],
    [those(({ outcome, cause }) => outcome === 'rejected' && cause !== 'filled' && cause !== 'changed'), 'could not be filled after all'],
    [those(({ outcome }) => outcome === 'pending'), 'have no answer yet'],
  ].filter(([n]) => n).map(([n, what]) => ` ${n.toLocaleString()} ${what}.`);
  return `Filled ${count(booked, 'request')}.${others.join('')} Any that is lost before it is final comes back to this list.`;
}
