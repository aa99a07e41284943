// @ts-check
// Replace means "for these hours, another unit". The booking keeps every other hour that it has, and no fallback leads back to the old unit.
/** @import { Need } from 'api' */
import { shunning } from './capable.js';
import { beyond, minus, toCome } from './difference.js';
import { fleet, incidentNamed, kindOf } from './fleet.js';
import { isOver, overlap, thisMinute } from './words.js';

/** @typedef {{ resource: string, start: string, end: string, else?: Need['else'] }} Slot that of an unanswered edit has fallbacks, and may lack a resource */
/** @typedef {Slot & { slot: Slot, broken: boolean }} Opening what a row of the form starts with: some hours of a slot, which may be out of service */
/** @typedef {{ need: Need, slot?: Slot, opening?: Opening }} Row a need of the form, and the slot that it relieves. One that the user has added has no opening. */

/**
 * openings returns the form's rows: for each slot its broken hours, or else all that is still to come.
 * @type {(slots: Slot[], broken: Slot[]) => Opening[]}
 */
export const openings = (slots, broken) => slots.flatMap((slot) => {
  const out = toCome(beyond([slot], beyond([slot], broken)));
  return (out.length ? out : toCome([slot])).map((part) => ({ ...slot, ...part, slot, broken: out.length > 0 }));
});

/** @type {(row: Row, now: number) => boolean} */
function isAltered({ need, opening }, now) {
  const from = (/** @type {{ start: string }} */ { start }) => Math.max(Date.parse(start), now);
  return !opening || need.resource !== opening.resource || from(need) !== from(opening) || Date.parse(need.end) !== Date.parse(opening.end);
}

/**
 * placed gives an added row the slot that it relieves: that of the last altered row of its kind, or else that of the booking's only such unit.
 * Without one it is a further unit.
 * @type {(added: Row, altered: Row[], slots: Slot[]) => Row}
 */
function placed({ need }, altered, slots) {
  const isAlike = (/** @type {Need} */ other) => kindOf(other) === kindOf(need);
  const during = slots.filter((slot) => overlap(slot, need));
  const row = altered.findLast((other) => other.slot && (isAlike(other.slot) || isAlike(other.need)) && during.some((slot) => slot.resource === other.slot?.resource));
  const candidates = during.filter((slot) => (row ? slot.resource === row.slot?.resource : isAlike(slot)));
  return { need, slot: new Set(candidates.map((slot) => slot.resource)).size === 1 ? candidates[0] : undefined };
}

/**
 * chosen returns the rows that are to be replaced: those that the user has altered or added, or else the broken ones, or else those of the only unit.
 * A slot that is cut can't keep its other broken hours, so those are replaced with it.
 * @type {(rows: Row[], slots: Slot[]) => Row[]}
 */
function chosen(rows, slots) {
  const now = Date.now();
  const altered = rows.filter((row) => isAltered(row, now)).map((row, _, all) => (row.opening ? row : placed(row, all, slots)));
  const broken = rows.filter((row) => row.opening?.broken && !isAltered(row, now));
  if (altered.length) {
    return [...altered, ...broken.flatMap((row) => {
      const reliefs = altered.filter(({ slot }) => slot === row.slot).map(({ need }) => need);
      return reliefs.length ? minus(/** @type {Slot} */ (row.need), reliefs).map((part) => ({ ...row, need: { ...row.need, ...part } })) : [];
    })];
  }
  if (broken.length) return broken;
  if (new Set(rows.map(({ slot }) => slot?.resource)).size === 1) return rows;
  throw new Error('Say which unit is to be replaced: give it another name or other hours, or keep the others as they are.');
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
 * @type {(rows: Row[], slots: Slot[], held: Slot[], incident: string) => { reliefs: Need[], relieved: Need[], others: Need[] }}
 */
export function replacement(rows, slots, held, incident) {
  const replaced = chosen(rows, slots);
  // An amend may take its own slots again, so a search could also find another unit of the booking.
  /** @type {(need: Need, slot?: Slot) => string[]} */
  const ownUnits = (need, slot) => [...slots, ...held].filter((each) => each.resource && (each === slot || overlap(each, need))).map(({ resource }) => resource);
  /** @type {(need: Need) => Need} */
  const keeping = (need) => ({ ...need, else: shunning(need.else ?? [], ownUnits(need).filter((unit) => unit !== need.resource)) });
  const reliefs = replaced.map((row) => relief(row, ownUnits(row.need, row.slot), incident));
  const [relieved, others] = /** @type {Need[][]} */ ([[], []]);
  for (const slot of slots) {
    const row = rows.find((each) => each.slot === slot);
    // An added row may reach over several slots of its unit.
    const its = reliefs.filter((need, i) => replaced[i].slot === slot || (!replaced[i].opening && replaced[i].slot && replaced[i].slot?.resource === slot.resource && overlap(need, slot)));
    const parts = row && !its.length ? [{ ...row.need, start: slot.start, end: slot.end }] : minus(slot, its).map((part) => ({ ...part, else: slot.else }));
    (its.length ? relieved : others).push(...parts.filter((part) => !isOver(part)).map(keeping));
  }
  return { reliefs, relieved, others };
}
