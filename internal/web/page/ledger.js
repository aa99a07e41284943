// Below rules level 2 the replica lists no changed bookings, so the browser keeps what its user knows of each one,
// and tells of any difference. The ledger is that of release 0.1.0, under the same keys. So either release's page goes on
// where the other left off, after an upgrade or a rollback. Each entry has
//
//   id, added, changing   the booking, when it was entered, and a list that only 0.1.0 uses
//   needs, crew, incident what was asked for
//   unsent                a write about it that has had no answer
//   now                   how it stands: {status, final, version, slots, outOfService}
//   seen                  how it stood when the user last made or acknowledged it
//   owner                 whose it is; 0.1.0 doesn't say, and takes all to be those of whoever is signed in
//   retired               true if it is kept only for a tab that still runs the page of 0.1.0
import { behind, find, get, withoutKeep } from './api.js';
import { bookingOf } from './stranded.js';
import { knownLevel, ledgerShelf as shelf, user } from './user.js';
import { thisMinute } from './words.js';

const BOOKINGS_MAX = 1000;

const own = () => shelf.keys().map((id) => shelf.get(id)).filter((entry) => entry && !entry.stranded && (entry.owner ?? user.name) === user.name);
const isRetired = ({ retired, unsent }) => retired && !unsent;

export const ledger = () => own().filter((entry) => !isRetired(entry)).sort((a, b) => a.added - b.added);

const fresh = (id, { needs, crew, incident }) => ({ id, needs, crew, incident, changing: [], added: Date.now(), owner: user.name });
const standing = (status, slots = [], final = false, version = undefined) =>
  ({ status, final, version, slots: status === 'active' ? slots : [], outOfService: false });
const standingOf = ({ status, slots, state, version }) => standing(status, slots, state === 'committed', version);
const essence = ({ status, slots }) => JSON.stringify([status, slots.map((s) => [s.resource, Date.parse(s.start), Date.parse(s.end)])]);

export const hasChanged = ({ now, seen }) => Boolean(now) && (!seen || essence(now) !== essence(seen));

function update(id, changes) {
  if (shelf.get(id)) shelf.set(id, { ...shelf.get(id), ...changes });
}

const announce = () => dispatchEvent(new Event('ledger'));

// acknowledge takes the state that the user was shown, which may no longer be the latest.
export function acknowledge({ id, now }) {
  update(id, { seen: now });
  announce();
}

// lend puts an unsent write where the page of 0.1.0 would find it, and reports whether it is there.
export function lend(write) {
  const id = bookingOf(write);
  if (!id || knownLevel() >= 2) return false;
  const entry = shelf.get(id) ?? (write.book && fresh(id, write.book));
  if (!entry || entry.unsent) return isLent(write);
  shelf.set(id, { ...entry, unsent: withoutKeep(write) });
  return true;
}

export const isLent = (write) => shelf.get(bookingOf(write))?.unsent?.id === write.id;

// takeBack is for a write that has been answered, or else refused.
export function takeBack(write, refused) {
  if (!isLent(write)) return;
  if (refused && write.book) shelf.remove(write.id);
  else update(bookingOf(write), { unsent: null });
}

// learn notes that the user has been told a write's result.
export function learn(write, { outcome, slots }) {
  const status = outcome === 'booked' ? 'active' : write.cancel ? outcome === 'applied' && 'cancelled' : write.book && (outcome === 'pending' ? outcome : 'rejected');
  const seen = status && standing(status, slots, false, write.id);
  if (seen) update(bookingOf(write), { seen, now: seen });
}

// follow enters bookings as they are when the page first meets them.
export function follow(bookings) {
  if (!(knownLevel() < 2)) return;
  const entered = new Set(shelf.keys());
  for (const booking of bookings.filter(({ id }) => !entered.has(id)).slice(0, Math.max(0, BOOKINGS_MAX - entered.size))) {
    const [needs, now] = [booking.slots.map(({ resource, start, end }) => ({ resource, start, end })), standingOf(booking)];
    shelf.set(booking.id, { ...fresh(booking.id, { ...booking, needs }), now, seen: now });
  }
}

const isGone = (now) => now?.final && now.status !== 'active';
const isOver = ({ needs, now }) => [...needs, ...now.slots].every(({ end }) => Date.parse(end) < Date.now());

async function look({ id, now }) {
  if (isGone(now)) return now;
  const booking = await find('bookings', id);
  if (booking) return standingOf(booking);
  const result = await find('writes', id);
  if (!result) return standing('unknown');
  // A booked result without a booking was overtaken between the two reads.
  return ['rejected', 'conflict'].includes(result.outcome) ? standing('rejected', [], result.state === 'committed') : standing('pending');
}

// checkLedger finds how each booking stands. Once level 2 is in force, the list of changes has all that happens
// from then on, but can't say what an earlier write was shown. So an entry retires once it is final and all told.
export async function checkLedger() {
  const [level, before] = [knownLevel(), ledger()];
  for (const { id } of own().filter((entry) => isRetired(entry) && isOver(entry))) shelf.remove(id);
  if (!level || (level >= 2 && !before.length)) return;
  const { bookings } = await get('/v1/bookings', { mine: true, from: thisMinute(), limit: BOOKINGS_MAX });
  const ahead = new Map(bookings.map((booking) => [booking.id, standingOf(booking)]));
  follow(bookings.filter(({ id }) => !before.some((entry) => entry.id === id)));
  for (const old of before.filter(({ unsent }) => !unsent?.book)) {
    const entry = { ...old, now: ahead.get(old.id) ?? await look(old) };
    if (JSON.stringify(shelf.get(old.id)) !== JSON.stringify(old)) continue; // a write's answer has overtaken this
    const told = !hasChanged(entry) || (entry.now.status === 'unknown' && isOver(entry)); // it may have been archived
    const done = told && !entry.unsent && !behind.stale;
    if (done && level >= 2 && entry.now.final) entry.retired = true;
    if (done && (isGone(entry.now) || isOver(entry))) shelf.remove(old.id);
    else if (JSON.stringify(entry) !== JSON.stringify(old)) shelf.set(old.id, entry);
  }
  announce();
}

addEventListener('storage', ({ key }) => key?.startsWith(shelf.prefix) && announce());
