// A booking that is not final may turn out otherwise before an amend of it commits. A relief should not be lost with the unit
// that it relieves, and must not cost the booking any other. So such an amend is sent as a plan, with these alternatives:
//
//   1. All its needs.
//   2. If the booking stands on other units, the same with fallbacks for what it was to keep.
//   3. If the booking is lost, or has lost just the relieved unit's hours, the needs without those that are not final.
//   4. If the booking is lost, only the reliefs.
//
// If none fits, the booking stays as it is.
import { lastAsked } from './asked.js';
import { demanding, shunning } from './capable.js';
import { same } from './difference.js';
import { fleet } from './fleet.js';
import { restating } from './level3.js';
import { NEARBY_KM } from './need.js';
import { newID } from './outbox.js';
import { isOver, overlap } from './words.js';

export const heldFor = (need, slots) => slots.find((slot) => slot.resource === need.resource && overlap(slot, need) && !isOver(slot));

// spareFor returns the fallbacks by which the booking may have got another unit than a need's. If they are unknown, it takes the form's usual one.
function spareFor(need, booking, slots) {
  const [asked, unit] = [lastAsked(booking) ?? [], fleet.get(need.resource)];
  const source = heldFor(need, asked) ?? asked.find((other) => overlap(other, need) && !heldFor(other, slots));
  const fallbacks = source?.spare ?? source?.else ?? (unit ? [{ kind: unit.kind, within_km: NEARBY_KM, ...demanding(unit.tags ?? []) }] : []);
  return shunning(fallbacks.filter((each) => !each.shift_minutes), slots.filter((slot) => slot.resource && slot.resource !== need.resource && overlap(slot, need)).map((slot) => slot.resource));
}

// beginPlan returns a plan with the first alternative, and what finishPlan needs for the others.
// The first has the highest id, so a later edit can name that whichever takes effect.
export function beginPlan(edit, { reliefs, relieved, others }, slots) {
  const [id, ...ids] = Array.from({ length: 5 }, newID);
  const hedge = {
    ids,
    relieved,
    spares: [...relieved, ...others].filter((need) => need.resource && !need.else?.length).map((need) => ({ ...need, else: spareFor(need, edit.booking, slots) })),
    lasting: restating([...reliefs, ...others], slots),
    least: others.length ? restating(reliefs, slots) : undefined,
  };
  return { write: { id, keep: true, plan: [{ do: [{ id: ids.pop(), amend: edit }] }] }, hedge };
}

// withSpares returns needs as the browser is to remember them.
export const withSpares = (needs, hedge) => needs.map((need) => ({ ...need, spare: heldFor(need, hedge?.spares ?? [])?.else }));

// withFinalParts returns some of an amend's needs, with as much of its others as the booking holds for good.
function withFinalParts(all, some, finals) {
  const isAmong = (need, others) => others.find((other) => same(other, need));
  const parts = all.filter((need) => !isAmong(need, some) && heldFor(need, finals)).map((need) => {
    const slot = heldFor(need, finals);
    const start = some.find((other) => other.resource === need.resource && overlap(other, need))?.end ?? need.start; // at level 3, a need of its own restates the time that is over
    return { resource: need.resource, start: Date.parse(slot.start) > Date.parse(start) ? slot.start : start, end: Date.parse(slot.end) < Date.parse(need.end) ? slot.end : need.end, else: [] };
  });
  return [...some.map((need) => (need.resource && isAmong(need, all)) || need), ...parts];
}

// finishPlan returns the other alternatives. `finals` is null if the booking's final slots can't be read.
export function finishPlan(amend, { hedge: { ids, relieved, spares, lasting, least }, slots, unedited }, finals) {
  const stands = `stands(${JSON.stringify(amend.booking)})`;
  const holdsAll = (units) => units.map(({ resource }) => `holds(${JSON.stringify(amend.booking)}, ${JSON.stringify(resource)})`).join(' && ');
  const unsure = spares.filter((need) => need.else.length && !heldFor(need, finals ?? []));
  const spared = amend.needs.map((need) => (!isOver(need) && heldFor(need, unsure) ? { ...need, else: heldFor(need, unsure).else } : need));
  // No other unit stands in for a relieved one if the booking still has its final part, or has got its relief by an earlier edit.
  const reliefOf = (need) => !unedited && slots.find((slot) => slot.resource !== need.resource && Date.parse(slot.start) === Date.parse(need.end));
  const signs = relieved.map((need) => finals && (heldFor(need, finals) ?? (!finals.some((slot) => overlap(slot, need) && !heldFor(slot, slots)) && reliefOf(need))));
  return [
    unsure.length && [`${stands} && !(${holdsAll(unsure)})`, spared],
    relieved.length && [`!${stands}${signs.every(Boolean) ? ` || ${holdsAll(signs)}` : ''}`, withFinalParts(amend.needs, lasting, finals ?? [])],
    least && [`!${stands}`, least],
  ].filter(Boolean).map(([condition, needs], i) => ({ if: condition, do: [{ id: ids.at(-1 - i), amend: { ...amend, needs } }] }));
}
