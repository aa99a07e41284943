// @ts-check
// Replace means "for these hours, another unit". The booking keeps every other hour that it has, and no fallback leads back to the old unit.
/** @import { Need } from 'api' */
import { minus } from './difference.js';
import { fleet } from './fleet.js';
import { isOver, overlap, thisMinute } from './words.js';

/** @typedef {{ resource: string, start: string, end: string }} Slot */
/** @typedef {{ need: Need, slot?: Slot }} Row a need of the form, and the slot that it was opened with unless the user has added it */

/** @type {(row: Row) => boolean} */
function isAltered({ need, slot }) {
  const from = (/** @type {{ start: string }} */ { start }) => Math.max(Date.parse(start), Date.now());
  return !slot || need.resource !== slot.resource || from(need) !== from(slot) || Date.parse(need.end) !== Date.parse(slot.end);
}

/**
 * chosen returns the rows that are to be replaced: those that the user has altered, or else those of the only unit, or of the broken ones.
 * @type {(rows: Row[], broken: string[]) => Row[]}
 */
function chosen(rows, broken) {
  const oneUnit = new Set(rows.map(({ slot }) => slot?.resource)).size === 1;
  const some = rows.some(isAltered) ? rows.filter(isAltered) : rows.filter(({ slot }) => oneUnit || broken.includes(slot?.resource ?? ''));
  if (!some.length) throw new Error('Say which unit is to be replaced: give it another name or other hours, or keep the others as they are.');
  return some;
}

/**
 * relief returns a need that can get none of some units. If it names the old unit, its fallbacks choose.
 * @type {(row: Row, shunned: string[]) => Need}
 */
function relief({ need, slot }, shunned) {
  if (isOver(need)) throw new Error('That time is over. To correct the record, choose “Change”.');
  const start = Date.parse(need.start) < Date.parse(thisMinute()) ? thisMinute() : need.start;
  const isOther = `!(id in ${JSON.stringify(shunned)})`;
  const fallbacks = (need.else ?? []).filter(({ resource }) => !shunned.includes(resource ?? ''))
    .map((fallback) => (fallback.kind ? { ...fallback, where: [fallback.where, isOther].filter(Boolean).join(' && ') } : fallback));
  if (!slot || need.resource !== slot.resource) return { ...need, start, else: fallbacks };
  const { lat, lon } = fleet.get(slot.resource);
  const others = fallbacks.filter(({ kind, resource }) => kind || resource).map((fallback) => (fallback.kind ? { ...fallback, near: { lat, lon } } : fallback));
  const resource = others[0]?.resource;
  if (!others.length) throw new Error(`Name the unit that is to replace ${slot.resource}, or add a fallback that finds one.`);
  return { resource, start, end: need.end, else: others.slice(resource ? 1 : 0) };
}

/**
 * replacement returns the needs of the amend: those that the form asks for, and what else the booking is to keep.
 * @type {(rows: Row[], held: Slot[], broken: string[]) => { asked: Need[], kept: Need[] }}
 */
export function replacement(rows, held, broken) {
  const replaced = chosen(rows, broken);
  // An amend may take its own slots again, so a search could also find another unit of the booking.
  const shunned = (/** @type {Row} */ { need, slot }) => [...new Set(held.filter((each) => each === slot || overlap(each, need)).map(({ resource }) => resource))];
  const asked = rows.map((row) => (replaced.includes(row) ? relief(row, shunned(row)) : { ...row.need, start: row.slot?.start ?? row.need.start }));
  const kept = held.flatMap((slot) => minus(slot, asked.filter((_, i) => rows[i].slot === slot))).filter((part) => !isOver(part));
  return { asked, kept: kept.map((part) => ({ ...part, else: [] })) };
}
