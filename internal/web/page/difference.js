// @ts-check
// Which slots of a booking a change concerns. A booking may have a slot for each of many shifts, and most of them stay.
import { inTimeOrder, isOver, overlap, thisMinute } from './words.js';

/** @typedef {{ resource: string, start: string, end: string, choice?: number }} Slot */
/** @typedef {{ booking: string, owner?: string, kind?: string, told_by?: string, was: Slot[], now: Slot[], cause?: string, out_of_service?: boolean, slots_out_of_service?: number[], broken?: Slot[], request?: string, incident?: string }} Change */

/** @type {(a: { start: string, end: string }, b: { start: string, end: string }) => boolean} */
export const sameTime = (a, b) => Date.parse(a.start) === Date.parse(b.start) && Date.parse(a.end) === Date.parse(b.end);

/** @type {(a: Slot, b: Slot) => boolean} */
export const same = (a, b) => a.resource === b.resource && sameTime(a, b);

/** @type {(slots: Slot[], others: Slot[]) => Slot[]} */
export const without = (slots, others) => slots.filter((slot) => !others.some((other) => same(slot, other)));

/** @type {(slots: Slot[]) => boolean} */
export const atOneTime = (slots) => slots.every((slot) => sameTime(slot, slots[0]));

/**
 * cutFrom returns the ends that a slot has lost, if the rest of it is among some others. Otherwise it returns the slot.
 * @type {(slot: Slot, others: Slot[]) => Slot[]}
 */
const cutFrom = (slot, others) => minus(slot, others.filter((other) => !beyond([other], [slot]).length));

/**
 * concerned returns the slots that have gone and the hours that are out of service, or else the slots that have come, soonest first.
 * It leaves out what is over, unless that is all.
 * @type {(change: Change) => Slot[]}
 */
export function concerned({ was, now, broken = [] }) {
  const choices = [[...was.filter((slot) => beyond([slot], now).length).flatMap((slot) => cutFrom(slot, now)), ...broken], without(now, was), now];
  const slots = [...choices.slice(0, 2).map((some) => some.filter((slot) => !isOver(slot))), ...choices].find((some) => some.length) ?? [];
  return inTimeOrder(slots);
}

/**
 * minus returns the parts of a slot that lie outside some windows.
 * @type {(slot: Slot, windows: { start: string, end: string }[]) => Slot[]}
 */
export const minus = ({ resource, start, end }, windows) => windows.reduce(
  (parts, window) => parts.flatMap((part) => (overlap(part, window) ? [{ ...part, end: window.start }, { ...part, start: window.end }] : [part]))
    .filter((part) => Date.parse(part.start) < Date.parse(part.end)),
  [{ resource, start, end }]);

/**
 * beyond returns the time in which some slots have a unit that some others don't have then.
 * @type {(slots: Slot[], others: Slot[]) => Slot[]}
 */
export const beyond = (slots, others) => slots.flatMap((slot) => minus(slot, others.filter(({ resource }) => resource === slot.resource)));

/** @type {(slots: Slot[]) => Slot[]} */
export const toCome = (slots) => slots.flatMap((slot) => minus(slot, [{ start: new Date(0).toISOString(), end: thisMinute() }]));

/**
 * joined makes one of any slots that follow each other on one unit.
 * @type {(slots: Slot[]) => Slot[]}
 */
export const joined = (slots) => /** @type {Slot[]} */ (inTimeOrder(slots)).reduce((/** @type {Slot[]} */ all, { resource, start, end }) => {
  const before = all.find((slot) => slot.resource === resource && Date.parse(slot.end) === Date.parse(start));
  if (before) before.end = end;
  return before ? all : [...all, { resource, start, end }];
}, []);

// The causes for which a write that was shown a slot does not get it.
const CLASHES = ['held', 'out_of_service', 'on_hold', 'gap', 'same_site', 'released', 'diverted', 'unfounded'];

/**
 * lostTime returns the time still to come that a crew has lost, and in which it has got no other unit. A booking that has gone
 * to other hours has only moved, unless it has fallen back to its old ones: those stand in for nothing that the crew wanted.
 * @type {(change: Pick<Change, 'was' | 'now' | 'cause' | 'request'>) => Slot[]}
 */
export function lostTime({ was, now, cause = '', request }) {
  const [gone, come] = [toCome(beyond(was, now)), toCome(beyond(now, was))];
  const fellBack = request || (CLASHES.includes(cause) && without(now, was).every(({ choice }) => !choice));
  return come.length && !fellBack ? [] : gone.flatMap((slot) => minus(slot, come));
}

/**
 * uncovered returns the time still to come of some windows that some others don't make up for. Each of those counts only once.
 * @type {(wanted: Slot[], others: Slot[]) => Slot[]}
 */
export function uncovered(wanted, others) {
  let spare = others;
  return toCome(wanted).flatMap((slot) => {
    let left = [slot];
    spare = spare.flatMap((other) => {
      const unused = minus(other, left);
      left = left.flatMap((part) => minus(part, [other]));
      return unused;
    });
    return left;
  });
}

/** @type {(slots: { start: string, end: string }[]) => { from: string, to: string }} */
export const spanOf = (slots) => ({ from: inTimeOrder(slots)[0].start, to: slots.reduce((a, b) => (Date.parse(a.end) < Date.parse(b.end) ? b : a)).end });

/**
 * asNews undoes what a call by radio does to a gain. The call counts as an answer, so the replica lists its slots under `was` too.
 * @type {(change: Change) => Change}
 */
export const asNews = (change) => (change.kind === 'gained' && change.told_by && !without(change.was, change.now).length && !without(change.now, change.was).length ? { ...change, was: [] } : change);
