// @ts-check
// Whose bookings this machine may not know of, and who may not hear of what is done here.
/** @import { Site, Status } from 'api' */
import { user } from './user.js';
import { duration, list, moment } from './words.js';

// A heartbeat and two rounds of the voters' reports fit in this.
const QUIET_S = 10;

/** @type {(site: Site) => boolean} */
export const isDark = ({ heard, silent_s: silent }) => !heard || silent > QUIET_S;

/** @type {(status: Status) => string} */
export const cutOffSince = (status) => moment(Date.now() - status.out_of_touch_s * 1000);

/**
 * radioWords is for a crew whose requests can't reach dispatch. It is '' for anybody else.
 * @type {(status: Status | null) => string}
 */
export const radioWords = (status) => (status?.out_of_touch_s && !user.dispatches ? 'Dispatch can’t see what you ask for while this machine is cut off, so use the radio.' : '');

/**
 * darkSites names the sites that are out of touch, or returns ''. Only an office server knows of any.
 * @param {Status} status
 */
export function darkSites({ sites, lone }) {
  const dark = (sites ?? []).filter(isDark);
  const words = dark.map(({ site, heard, silent_s: silent }) => `${site} ${heard ? `for ${duration(silent)}` : 'yet'}`);
  const named = lone?.first_silent ?? [];
  words.push(...(lone && lone.silent > named.length ? [`${lone.silent} of the ${lone.count} lone replicas`] : named));
  return words.length ? `There has been no word from ${list(words)}` : '';
}

/**
 * unreached says which sites are not known to be in touch with this machine, or returns '' if all are.
 * A booking doesn't say where its crew is, so any of them may be that crew's.
 * @param {Status} status
 */
export function unreached(status) {
  const cutOff = status.out_of_touch_s > 0;
  if (status.role === 'voter') return [cutOff && 'No primary is in reach', darkSites(status)].filter(Boolean).join('. ');
  return cutOff ? 'Every other site is out of this machine’s reach' : 'Other camps may be out of touch, which only an office server can tell';
}
