// After a rollback, a browser without a service worker opens the page of release 0.1.0. That has room for one unsent
// write for each booking, and sends all that it finds as whoever is signed in. So it can't be left a second write, nor
// those of a crew that has signed out. For each of these it is left a note, which it shows as a booking to be checked.
import { olderPageHasRun } from './api.js';
import { commonShelf as all, knownLevel } from './user.js';

const UNKNOWN = { status: 'unknown', final: false, slots: [], outOfService: false };

export const bookingOf = (write) => (write.book ? write.id : (write.amend ?? write.cancel)?.booking);

// waiting yields the unsent writes of every crew that has used this browser.
function* waiting() {
  for (const key of all.keys().filter((each) => each.startsWith('outbox/'))) {
    const entry = all.get(key);
    if (!entry || entry.result || entry.refused) continue;
    const [, cluster, name] = key.slice(0, -entry.write.id.length - 1).match(/^outbox\/([^/]*)\/(.*)$/s);
    const id = `unsent.${entry.write.id}`;
    yield { key, entry, name, id, noteKey: `booking/${cluster}/${id}`, bookingKey: `booking/${cluster}/${bookingOf(entry.write)}` };
  }
}

// That page puts a need's resource after "You asked for".
function noteOf({ entry: { write, about }, name, id, bookingKey }) {
  const now = new Date().toISOString();
  const { start = now, end = now } = (write.book ?? write.amend ?? all.get(bookingKey))?.needs[0] ?? {};
  const resource = `something that may not have been saved, and will not be sent: ${about}. If it is still wanted, ${name} must check it and make it again`;
  return { id, stranded: true, crew: name, needs: [{ resource, start, end }], changing: [], added: Date.now(), now: UNKNOWN };
}

// noteStranded brings the notes up to date.
export function noteStranded() {
  const wanted = new Set();
  for (const each of waiting()) {
    const { key, entry, name, noteKey, bookingKey } = each;
    const isIn = (place) => all.get(place)?.unsent?.id === entry.write.id;
    const stranded = !(entry.level >= 2 || knownLevel() >= 2) && !isIn(bookingKey) && (!entry.lent || isIn(`aside/${name}/${bookingKey}`));
    if (stranded) wanted.add(noteKey);
    if (stranded === Boolean(entry.noted)) continue;
    if (stranded) all.set(noteKey, noteOf(each));
    all.set(key, { ...entry, noted: stranded });
  }
  for (const key of all.keys()) if (key.startsWith('booking/') && key.includes('/unsent.') && all.get(key)?.stranded && !wanted.has(key)) all.remove(key);
}

export const leftToOlderPage = (about) => `This was left to an older release’s page, and is no longer being sent: ${about}. Check whether you have it.`;

// holdShown stops sending the writes whose notes that page may have shown, since the crew may have made them again.
// Only the crew knows whether it has, so it is asked. That page changes each entry that it has looked up.
export function holdShown() {
  for (const { key, entry, noteKey } of waiting()) {
    const note = all.get(noteKey);
    if (!entry.noted || !(olderPageHasRun() || !note || note.seen || 'stale' in note.now)) continue;
    all.set(key, { ...entry, refused: true, held: true, news: `${leftToOlderPage(entry.about)} Send it now, unless you have made it again.` });
  }
}
