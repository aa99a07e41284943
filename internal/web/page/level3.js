// @ts-check
// The rules keep worked time only from level 4. Until a cluster has been raised to that, an amend replaces all of a booking's
// slots, so it must ask again for those that are over. This file goes when no cluster can be at level 3.
/** @import { Need } from 'api' */
import { status } from './banner.js';
import { thisMinute } from './words.js';

export const PAST_LEVEL = 4;

const keepsPast = () => status?.level >= PAST_LEVEL;

/**
 * restating cuts some needs to the present minute, and adds one for each held slot that has begun. Level 4 ignores those,
 * so they are also sent if the level is unknown.
 * @type {(needs: Need[], held: { resource: string, start: string, end: string }[]) => Need[]}
 */
export function restating(needs, held) {
  const now = thisMinute();
  const isPast = (/** @type {string} */ time) => Date.parse(time) < Date.parse(now);
  const over = held.filter(({ resource, start }) => resource && isPast(start)).map(({ resource, start, end }) => ({ resource, start, end: isPast(end) ? end : now }));
  if (keepsPast() || !over.length) return needs;
  const toCome = needs.filter(({ end }) => Date.parse(end) > Date.parse(now)).map((need) => ({ ...need, start: isPast(need.start) ? now : need.start }));
  if (!toCome.length) throw new Error('That time is over. To change it, tick “Correct the record”.');
  return [...over.filter((slot) => {
    const next = toCome.find((need) => need.resource === slot.resource && need.start === slot.end && !need.else?.length);
    return !(next && Object.assign(next, { start: slot.start }));
  }), ...toCome];
}

// A release may wait in this browser for hours, and level 3 can't be told how long.
export const releaseTime = () => (status?.level < PAST_LEVEL ? thisMinute() : undefined);
