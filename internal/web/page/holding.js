// A fallback is for a whole need. So in an amend it can give up a unit that the booking holds, and at once if that is working:
// when any of the need's time is taken, and in a cut-off camp for any unit of its hold. The page lets it do so only if the user agrees.
import { find, getAll, timeline } from './api.js';
import { noteWished, stepsOf } from './asked.js';
import { isAnswering, status } from './banner.js';
import { ask } from './dialog.js';
import { finishPlan, heldFor, withSpares } from './hedge.js';
import { isOver, slotsWords, unitsOf } from './words.js';

const hasBegun = (slot) => Date.parse(slot.start) < Date.now();
const addsTime = (need, slot) => Date.parse(need.end) > Date.parse(slot.end) || Date.parse(need.start) < Date.parse(slot.start);

// prospectOf says whether a need's unit is 'broken' now, 'taken' for some of its time, or 'free'.
async function prospectOf(need, slot, booking) {
  const [{ resource, bookings, service_windows: outages = [], holds: ids = [] }] = await timeline([need.resource], { from: need.start, to: need.end, timeout: '1ms' });
  const toCome = [...bookings.filter(({ id }) => id !== booking), ...outages].filter((other) => !isOver(other));
  if (!resource.in_service || outages.some((outage) => hasBegun(outage) && !isOver(outage))) return 'broken';
  const holds = ids.length && addsTime(need, slot) ? await getAll('/v1/holds', 'holds', { timeout: '1ms' }) : [];
  return toCome.length || holds.some(({ id, site, in_force: inForce }) => ids.includes(id) && inForce && site !== status.site) ? 'taken' : 'free';
}

// finalSlots returns what a booking holds for good, whatever edits of it are waiting. It returns null if that can't be read.
async function finalSlots(booking, { slots, final, unedited }) {
  if (final || !slots.length) return slots;
  if (unedited) return []; // so its book is what is not final
  if (!isAnswering()) return null;
  return find('bookings', booking, { view: 'committed', timeout: '1ms' }).then((found) => (found?.status === 'active' ? found.slots : []), () => null);
}

async function sparingAmend(amend, { slots, broken }, finals) {
  const atRisk = amend.needs.map((need) => ({ need, slot: heldFor(need, finals) ?? heldFor(need, slots), final: Boolean(heldFor(need, finals)) }))
    .filter(({ need, slot, final }) => need.else?.length && slot && (hasBegun(slot) || (final && !addsTime(need, slot))));
  await Promise.all(atRisk.map(async (each) => {
    const unknown = broken.includes(each.need.resource) ? 'broken' : 'unknown';
    each.prospect = isAnswering() ? await prospectOf(each.need, each.slot, amend.booking).catch(() => unknown) : unknown;
  }));
  const needsWith = (test) => atRisk.filter(test).map(({ need }) => need);
  const losing = needsWith(({ prospect, slot }) => prospect === 'taken' && hasBegun(slot));
  const words = `Not all of ${slotsWords(losing)} is free. So this change would take its fallback, and give up ${unitsOf(losing)} now. To keep it, make a new booking for any extra hours.`;
  if (losing.length && !await ask('Give up a unit that is working?', words, 'Give it up')) return null;
  // A unit that is not final may yet be lost, and the amend then needs its fallback.
  const bare = needsWith(({ prospect, final }) => prospect === 'unknown' || (prospect === 'free' && final));
  const guarded = needsWith(({ prospect, final }) => prospect === 'free' && !final);
  return { ...amend, needs: amend.needs.map((need) => (bare.includes(need) ? { ...need, else: [] } : need)), ...(guarded.length && { hold_first: false }) };
}

// sparingHeld returns a write as it is to be sent, or null if the user thinks again. That is an amend, or a plan that hedge.js has begun.
// `held` has the booking's slots, whether they are final and unedited, the units of those that are out of service, and a plan's hedge.
export async function sparingHeld(write, held) {
  const [first] = stepsOf(write);
  if (!first.amend.needs) return write;
  const finals = await finalSlots(first.amend.booking, held);
  const amend = await sparingAmend(first.amend, held, finals ?? []);
  if (!amend) return null;
  noteWished(first.id, withSpares(first.amend.needs, held.hedge));
  if (!write.plan) return { ...write, amend };
  return { ...write, plan: [{ do: [{ id: first.id, amend }] }, ...held.hedge ? finishPlan(amend, held, finals) : []] };
}
