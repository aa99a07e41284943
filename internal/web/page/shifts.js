// @ts-check
// Planning shifts: the same hours on several days, with each day and unit a booking of its own.
/** @import { Book, Need, Result } from 'api' */
import { $, say } from './dom.js';
import { sayUnsaved } from './notices.js';
import { newID, submitSeries } from './outbox.js';
import { needWords } from './story.js';
import { user } from './user.js';
import { DAY_MS, count, fold, fromInput, hashOf, list, toInput } from './words.js';

const SHIFTS_MAX = 1000; // all wait in the browser's storage until they are final
const PLAN_STEPS_MAX = 256;

/** @type {(time: string, days: number) => string} */
const onLaterDay = (time, days) => (days ? fromInput(new Date(Date.parse(`${toInput(time)}Z`) + days * DAY_MS).toISOString().slice(0, 16)) : time);

/**
 * repeated returns some needs for each of several days, at the same hours by the local clocks.
 * @type {(needs: Need[], days: number) => Need[]}
 */
export function repeated(needs, days) {
  if (days > 1 && needs.some(({ start, end }) => Date.parse(onLaterDay(start, 1)) < Date.parse(end))) {
    throw new Error('A shift that is repeated can last a day at most. Give the hours of the first one.');
  }
  if (needs.length * days > SHIFTS_MAX) throw new Error(`That is over ${count(SHIFTS_MAX, 'booking')}. Plan fewer days or units at a time.`);
  return Array.from({ length: days }, (_, day) => needs.map((need) => ({ ...need, start: onLaterDay(need.start, day), end: onLaterDay(need.end, day) }))).flat();
}

/**
 * requestOf names a shift's request as the command line does. So one that is planned on two devices gets one unit.
 * @type {(need: Need, book: Book) => string | undefined}
 */
function requestOf({ resource, start, end }, book) {
  if (!resource) return undefined;
  return `shift:${hashOf(`${fold(resource)} ${Date.parse(start) / 1000} ${Date.parse(end) / 1000} ${fold(book.crew ?? '') || book.for || user.name}\n`)}`;
}

/**
 * shiftWrites returns the writes that make a booking of each of a book's needs, each as [write, details].
 * @type {(book: Book, allOrNone: boolean) => [object, object][]}
 */
export function shiftWrites(book, allOrNone) {
  if (allOrNone && book.needs.length > PLAN_STEPS_MAX) throw new Error(`At most ${PLAN_STEPS_MAX} shifts can be booked all or none, and these are ${book.needs.length}.`);
  const seen = new Map();
  const books = book.needs.map((need) => {
    const request = requestOf(need, book);
    const nth = seen.set(request, (seen.get(request) ?? 0) + 1).get(request); // a unit that is asked for twice stands for two
    return { id: newID(), book: { ...book, needs: [need], request: request && nth > 1 ? `${request}.${nth}` : request } };
  });
  if (allOrNone) return [[{ id: newID(), plan: [{ do: books }] }, { about: `booking ${count(books.length, 'shift')}, all or none` }]];
  return books.map((write) => [write, { about: `booking ${needWords(write.book.needs)}` }]);
}

/**
 * bookShifts submits several such books. Like attempt, it resolves to a rejection if nothing was booked.
 * @type {(books: [object, object][]) => Promise<Result | null>}
 */
export async function bookShifts(books) {
  const all = `booking ${count(books.length, 'shift')}`;
  /** @type {(Result | null)[]} */
  const results = await submitSeries(books);
  const share = (/** @type {string | undefined} */ outcome) => results.filter((result) => result?.outcome === outcome).length;
  const parts = [['booked', 'booked'], ['pending', 'with no answer yet'], ['rejected', 'refused']].filter(([outcome]) => share(outcome));
  if (share(undefined)) sayUnsaved(all);
  else say($('#done'), `Of ${count(books.length, 'shift')}: ${list(parts.map(([outcome, words]) => `${share(outcome)} ${words}`))}.`);
  scrollTo(0, 0);
  return share('rejected') === results.length ? results[0] : null;
}
