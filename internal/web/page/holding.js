// A fallback is for a whole need. So in an amend it can give up a unit that the booking holds, and at once if that is working:
// when any of the need's time is taken, and in a cut-off camp for any unit of its hold. The page lets it do so only if the user agrees.
import { getAll, timeline } from './api.js';
import { isAnswering, status } from './banner.js';
import { ask } from './dialog.js';
import { isOver, overlap, slotsWords, unitsOf } from './words.js';

const hasBegun = (slot) => Date.parse(slot.start) < Date.now();
const heldFor = (need, slots) => slots.find((slot) => slot.resource === need.resource && overlap(slot, need) && !isOver(slot));
const addsTime = (need, slot) => Date.parse(need.end) > Date.parse(slot.end) || Date.parse(need.start) < Date.parse(slot.start);

// prospectOf says whether a need's unit is 'broken' now, 'taken' for some of its time, or 'free'.
async function prospectOf(need, slot, booking) {
  const [{ resource, bookings, service_windows: outages = [], holds: ids = [] }] = await timeline([need.resource], { from: need.start, to: need.end, timeout: '1ms' });
  const toCome = [...bookings.filter(({ id }) => id !== booking), ...outages].filter((other) => !isOver(other));
  if (!resource.in_service || outages.some((outage) => hasBegun(outage) && !isOver(outage))) return 'broken';
  const holds = ids.length && addsTime(need, slot) ? await getAll('/v1/holds', 'holds', { timeout: '1ms' }) : [];
  return toCome.length || holds.some(({ id, site, in_force: inForce }) => ids.includes(id) && inForce && site !== status.site) ? 'taken' : 'free';
}

// sparingHeld returns an amend as it is to be sent, or null if the user thinks again. It is given the booking's slots,
// whether those are final, and the units of those that are out of service.
export async function sparingHeld(amend, { slots, final, broken }) {
  const atRisk = (amend.needs ?? []).map((need) => ({ need, slot: heldFor(need, slots) }))
    .filter(({ need, slot }) => need.else?.length && slot && (hasBegun(slot) || (final && !addsTime(need, slot))));
  await Promise.all(atRisk.map(async (each) => {
    const unknown = broken.includes(each.need.resource) ? 'broken' : 'unknown';
    each.prospect = isAnswering() ? await prospectOf(each.need, each.slot, amend.booking).catch(() => unknown) : unknown;
  }));
  const needsThatAre = (...prospects) => atRisk.filter(({ prospect }) => prospects.includes(prospect)).map(({ need }) => need);
  const losing = atRisk.filter(({ prospect, slot }) => prospect === 'taken' && hasBegun(slot)).map(({ need }) => need);
  const words = `Not all of ${slotsWords(losing)} is free. So this change would take its fallback, and give up ${unitsOf(losing)} now. To keep it, make a new booking for any extra hours.`;
  if (losing.length && !await ask('Give up a unit that is working?', words, 'Give it up')) return null;
  // A booking that is not final may yet lose its unit, and its amend then needs the fallback.
  const [bare, guarded] = final ? [needsThatAre('free', 'unknown'), []] : [needsThatAre('unknown'), needsThatAre('free')];
  return { ...amend, needs: amend.needs?.map((need) => (bare.includes(need) ? { ...need, else: [] } : need)), ...(guarded.length && { hold_first: false }) };
}
