// @ts-check
// How long an edit has waited in this browser. It counts from when it was made, so too short a wait pays for hours that were
// given back, and too long a wait erases hours that were worked. The device's clock can't be believed by itself, since it may be
// set meanwhile. So the wait is the longer of two measures, neither of which is then too long.
import { get, lastContact, ownContact } from './api.js';
import { PAST_LEVEL } from './level3.js';

const NOTED_MS = 5000; // the replica is told of a longer wait

/** @typedef {{ at: number, skew: number }} Contact when the replica answered by the device's clock, and how far its own clock was ahead */
/** @typedef {{ made: number, contact?: Contact, page?: number, steady?: number }} Making */

const page = Math.random();

/**
 * contactNow allows for a clock that has been set back since this page's last contact, which the steady clock shows.
 * @returns {Contact | undefined}
 */
function contactNow() {
  const setBack = ownContact ? (performance.now() - ownContact.steady) - (Date.now() - ownContact.at) : 0;
  return ownContact && setBack > NOTED_MS ? { at: ownContact.at - setBack, skew: ownContact.skew + setBack } : lastContact();
}

/** @returns {Making} what an entry of the outbox notes when it is made */
export const making = () => ({ made: Date.now(), contact: contactNow(), page, steady: performance.now() });

/**
 * bySteadyClock knows only of this page's own edits, and may leave out the time in which the device slept.
 * @param {Making} making
 */
const bySteadyClock = ({ page: madeBy, steady = 0 }) => (madeBy === page ? performance.now() - steady : 0);

/**
 * byWallClock leaves out whatever the device's clock has gained on the replica's since their last contact before the edit.
 * @type {(making: Making, now?: Contact) => number}
 */
const byWallClock = ({ made, contact: before }, now) => (before && now && made >= before.at ? Date.now() - made - Math.max(0, before.skew - now.skew) : 0);

/**
 * waitedFor returns the parameter `waited` for an edit that is about to be sent, or undefined. It throws if the replica doesn't answer.
 * @type {(making: Making) => Promise<string | undefined>}
 */
export async function waitedFor(making) {
  if (Math.max(bySteadyClock(making), byWallClock(making, making.contact)) <= NOTED_MS) return undefined;
  const { level } = await get('/v1/status'); // which also compares the clocks
  const ms = Math.max(bySteadyClock(making), byWallClock(making, lastContact()));
  return level >= PAST_LEVEL && ms > NOTED_MS ? `${Math.round(ms / 1000)}s` : undefined;
}
