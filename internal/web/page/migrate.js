// @ts-check
// Takes over the ledger that the pages of rules level 1 left in the browser. It has an entry for each booking, with a write
// that may be unsent, and with what the crew last saw of the booking. No replica knows either.
/** @import { Booking, Need, Slot } from 'api' */
import { behind, find, tokens } from './api.js';
import { without } from './difference.js';
import { enter } from './outbox.js';
import { needWords } from './story.js';
import { outboxShelf, settings, shelf, user } from './user.js';
import { slotsWords } from './words.js';

/** @typedef {{ id: string, book?: object, amend?: { needs: Need[] } }} Write */

/**
 * @typedef {object} LedgerEntry
 * @property {string} id
 * @property {Need[]} needs
 * @property {string} [owner] absent if the page did not keep crews apart
 * @property {Write | null} [unsent]
 * @property {{ slots: Slot[] }} [seen]
 * @property {boolean} [retired] all of it has been told
 * @property {boolean} [stranded] it is only a note of a write in an outbox
 */

const all = shelf('');
const LEDGER = `booking/${user.cluster}/`;

/** @returns {[string, LedgerEntry][]} */
const ownLedger = () => all.keys()
  .filter((key) => key.startsWith(LEDGER) || key.startsWith(`aside/${user.name}/${LEDGER}`))
  .map((key) => /** @type {[string, LedgerEntry]} */ ([key, all.get(key)]))
  .filter(([, entry]) => entry && (entry.owner ?? user.name) === user.name);

// After a rollback, the older page may have told the crew to make an unsent write again. Sending it now could book twice.
function stopWhatWasGivenUp() {
  const keys = all.keys();
  const olderPageHasRun = !all.get('session', ['00']).includes('00'); // the newer one kept that token there
  for (const key of keys.filter((each) => each.startsWith('outbox/'))) {
    const { lent, noted, held, ...entry } = all.get(key);
    if (!lent && !noted && !held) continue;
    const stillLent = keys.some((each) => each.includes('booking/') && all.get(each).unsent?.id === entry.write.id);
    const givenUp = held || (!entry.result && !entry.refused && ((lent && !stillLent) || (noted && olderPageHasRun)));
    const news = `This was left to an older release’s page, and is not being sent: ${entry.about}. Check whether you have it.`;
    all.set(key, givenUp ? { ...entry, refused: true, news } : entry);
  }
}

/** @type {(write: Write, needs: Need[]) => string} */
const about = ({ book, amend }, needs) =>
  (amend ? `changing a booking to ${needWords(amend.needs)}` : `${book ? 'booking' : 'cancelling'} ${needWords(needs)}`);

// importLedger moves the session and the unsent writes to where this page keeps them.
export function importLedger() {
  stopWhatWasGivenUp();
  /** @type {string[] | undefined} */
  const session = all.get('session');
  if (session) settings.set('session', [...new Set([...tokens(), ...session.filter((token) => token !== '00')])]);
  all.remove('session');
  for (const [key, { unsent, needs, retired, stranded }] of ownLedger()) {
    if (unsent && !outboxShelf.get(unsent.id)) enter(unsent, { about: about(unsent, needs), unanswered: 1 });
    if (unsent || retired || stranded) all.remove(key);
  }
}

// tellOfLedger compares each remaining entry with its booking, once. The list of changes has all that happens later.
export async function tellOfLedger() {
  for (const [key, { id, needs, seen }] of ownLedger()) {
    /** @type {Booking | null} */
    const booking = await find('bookings', id);
    if (behind.stale) return;
    const [had, has] = [seen?.slots ?? [], booking?.status === 'active' ? booking.slots : []];
    const over = [...needs, ...had, ...has].every(({ end }) => Date.parse(end) < Date.now());
    if (!over && (!seen || without(had, has).length || without(has, had).length)) {
      const before = had.length ? `You had ${slotsWords(had)}.` : `You asked for ${needWords(needs)}.`;
      const now = has.length ? `You now have ${slotsWords(has)}.` : booking ? `The booking has been ${booking.status}.` : 'You have nothing in its place.';
      enter({ id: `ledger.${id}` }, { refused: true, news: `${before} ${now}` });
    }
    all.remove(key);
  }
}
