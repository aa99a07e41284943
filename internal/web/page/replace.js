// @ts-check
// Replace means "for these hours, another unit". The booking keeps every other hour that it has, and no fallback leads back to the old unit.
/** @import { Need } from 'api' */
import { shunning } from './capable.js';
import { minus } from './difference.js';
import { fleet, incidentNamed } from './fleet.js';
import { isOver, overlap, thisMinute } from './words.js';

/** @typedef {{ resource: string, start: string, end: string, else?: Need['else'] }} Slot that of an unanswered edit has fallbacks, and may lack a resource */
/** @typedef {{ need: Need, slot?: Slot }} Row a need of the form, and the slot that it was opened with unless the user has added it */

/** @type {(row: Row, now: number) => boolean} */
function isAltered({ need, slot }, now) {
  const from = (/** @type {{ start: string }} */ { start }) => Math.max(Date.parse(start), now);
  return !slot || need.resource !== slot.resource || from(need) !== from(slot) || Date.parse(need.end) !== Date.parse(slot.end);
}

/**
 * chosen returns the rows that are to be replaced: those that the user has altered, or else those of the only unit, or of the broken ones.
 * @type {(rows: Row[], broken: string[]) => Row[]}
 */
function chosen(rows, broken) {
  const oneUnit = new Set(rows.map(({ slot }) => slot?.resource)).size === 1;
  const now = Date.now();
  const altered = rows.filter((row) => isAltered(row, now));
  const some = altered.length ? altered : rows.filter(({ slot }) => oneUnit || broken.includes(slot?.resource ?? ''));
  if (!some.length) throw new Error('Say which unit is to be replaced: give it another name or other hours, or keep the others as they are.');
  return some;
}

/**
 * relief returns a need that can get none of some units. If it names the old unit, its fallbacks choose.
 * @type {(row: Row, shunned: string[], incident: string) => Need}
 */
function relief({ need, slot }, shunned, incident) {
  if (isOver(need)) throw new Error('That time is over. To correct the record, choose “Change”.');
  const start = Date.parse(need.start) < Date.parse(thisMinute()) ? thisMinute() : need.start;
  const fallbacks = shunning(need.else ?? [], shunned);
  if (!slot?.resource || need.resource !== slot.resource) return { ...need, start, else: fallbacks };
  const { lat, lon } = incidentNamed(incident) ?? fleet.get(slot.resource);
  const others = fallbacks.filter(({ kind, resource }) => kind || resource).map((fallback) => (fallback.kind ? { ...fallback, near: { lat, lon } } : fallback));
  const resource = others[0]?.resource;
  if (!others.length) throw new Error(`Name the unit that is to replace ${slot.resource}, or add a fallback that finds one.`);
  return { resource, start, end: need.end, else: others.slice(resource ? 1 : 0) };
}

/**
 * replacement returns the needs of the amend: the reliefs, the other hours of the units that they relieve, and the rest of the booking.
 * The form was opened with `slots`. Those that are `held` differ if an edit has no answer yet.
 * @type {(rows: Row[], slots: Slot[], holding: { slots: Slot[], broken: string[] }, incident: string) => { reliefs: Need[], relieved: Need[], others: Need[] }}
 */
export function replacement(rows, slots, { slots: held, broken }, incident) {
  const replaced = chosen(rows, broken);
  // An amend may take its own slots again, so a search could also find another unit of the booking.
  /** @type {(need: Need, slot?: Slot) => string[]} */
  const ownUnits = (need, slot) => [...slots, ...held].filter((each) => each.resource && (each === slot || overlap(each, need))).map(({ resource }) => resource);
  /** @type {(need: Need) => Need} */
  const keeping = (need) => ({ ...need, else: shunning(need.else ?? [], ownUnits(need).filter((unit) => unit !== need.resource)) });
  const reliefs = replaced.map((row) => relief(row, ownUnits(row.need, row.slot), incident));
  const [relieved, others] = /** @type {Need[][]} */ ([[], []]);
  for (const slot of slots) {
    const row = rows.find((each) => each.slot === slot);
    const its = reliefs.filter((_, i) => replaced[i] === row);
    const parts = row && !its.length ? [{ ...row.need, start: slot.start }] : minus(slot, its).map((part) => ({ ...part, else: slot.else }));
    (its.length ? relieved : others).push(...parts.filter((part) => !isOver(part)).map(keeping));
  }
  return { reliefs, relieved, others };
}
