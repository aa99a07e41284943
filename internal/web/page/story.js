// Changes and answers, as sentences.
import { status } from './banner.js';
import { compared } from './capable.js';
import { atOneTime, beyond, concerned, joined, lostTime, minus, sameTime, toCome, uncovered, without } from './difference.js';
import { radioWords } from './reach.js';
import { user } from './user.js';
import { HOUR_MS, count, isOver, list, overlap, slotsWords, span, unitsOf, warningWords } from './words.js';

const SOON_HOURS = 12;
const NAMED_MAX = 4;

// What a cause means to a crew. by is who caused it, if that is known.
const CAUSES = {
  held: (by) => (by === user.name ? 'another booking of your own already had it' : by ? `it was booked first by ${by}` : 'it was already booked'),
  out_of_service: () => 'it is out of service',
  unknown_resource: () => 'it is not in the fleet',
  none_nearby: () => 'nothing suitable is free nearby',
  own_need: () => 'another unit of the same booking took it',
  over_limit: () => 'it would work more hours than a duty limit allows',
  on_hold: () => 'it is held for another camp',
  own_hold: () => 'this camp is cut off, so a unit that is held for it came first',
  better_choice: () => 'one that you preferred came free',
  was_pending: () => 'this is the first answer to your request',
  undone: () => 'what you acknowledged was tentative, and has not stood',
  catching_up: () => 'this machine is catching up, and has yet to learn all that became of it',
  retried: () => 'your request got two different answers',
  foreign_id: () => 'somebody else had taken the id of your request',
  superseded: () => 'another change of yours stands in its place',
  changed: () => 'the booking was no longer as you saw it',
  cancelled: () => 'the booking had been cancelled',
  edited: (by) => `the booking was changed by ${by || 'somebody else'}`,
  diverted: () => 'a dispatcher diverted it from this camp’s hold',
  released: () => 'this camp’s hold had been ended',
  same_site: () => 'somebody else in this camp booked it first',
  gap: () => 'another site booked it before this camp’s hold came into force',
  unfounded: () => 'it counted on an earlier request that has not taken effect',
  token_revoked: () => 'the token that it was made with has been revoked',
  replica_revoked: () => 'the machine that it was made on has been revoked',
  archived: () => 'that time has been archived',
  past: () => 'that time is over, so no other unit can take its place',
  assigned: (by) => `it was booked for you by ${by || 'a dispatcher'}`,
  reassigned: (by) => `it was given to another crew by ${by || 'a dispatcher'}`,
  concurrent: () => 'you have changed it on two machines that could not reach each other',
  revived: () => 'what you first asked for was lost, but your change of it went through',
  ambiguous: () => 'several units have that name, so it must be spelt exactly',
  not_chosen: () => 'it was one of several changes that were to be made together, and those could not all be made',
  id_taken: () => 'somebody else had taken the id of your request',
  filled: () => 'another booking already gives you a unit for this',
  above_level: () => 'this cluster must be upgraded first',
};

const sentence = (text) => text && `${text[0].toUpperCase()}${text.slice(1)}.`;
/** @type {(thing: { cause?: string, by?: string, reason?: string }) => string | undefined} */
export const why = ({ cause, by, reason }) => sentence((cause === 'over_limit' && reason || CAUSES[cause]?.(by)) ?? reason ?? (cause && `the cause is “${cause.replaceAll('_', ' ')}”`));
/**
 * whyNot says which unit a cause is about, where it stands beside another.
 * @type {(unit: string, thing: { cause?: string, by?: string, reason?: string }) => string | undefined}
 */
export const whyNot = (unit, thing) => why(thing)?.replace(/^It /, `${unit} `);
const told = (...sentences) => sentences.filter(Boolean).join(' ');

// replacements names the slots that have come, each beside the one that it replaces. It leaves out a time that goes without saying.
function replacements(slots, before) {
  const [come, gone] = [without(slots, before), without(before, slots)];
  if (come.length > NAMED_MAX) return slotsWords(come);
  return list(come.map((slot, i) => {
    const former = come.length === gone.length ? gone[i] : gone.find((other) => overlap(slot, other));
    return compared(slot.resource, former?.resource) + (former && sameTime(slot, former) && atOneTime(before) ? '' : ` for ${span(slot)}`);
  }));
}

// named gives the times of some of a booking's slots, unless the whole booking is for one time.
const named = (some, all) => (atOneTime(all) ? unitsOf(some) : slotsWords(some));

// outageHours gives a slot's broken hours after some words. It returns '' if those are all of the slot.
export function outageHours(slot, broken = [], lead = ' for ') {
  const parts = broken.filter((part) => part.resource === slot.resource && overlap(part, slot));
  return parts.length && beyond(toCome([slot]), parts).length ? lead + list(parts.map(span)) : '';
}

// shiftsOf counts the different times that a change concerns.
export const shiftsOf = (change) => new Set(concerned(change).map(span)).size;

// The sorts of change, most pressing first. After the first three, a crew has nothing that it can use.
export const SORTS = ['lost', 'out of service', 'cancelled', 'in doubt', 'replaced', 'moved', 'gained', 'to check'];

// gapsOf returns the time still to come for which a loss that was refilled has left a crew without any unit.
const gapsOf = ({ was, now }) => toCome(was).flatMap((slot) => minus(slot, now));

export function sortOf(change) {
  const { kind, now, was, out_of_service: broken } = change;
  if (kind === 'refilled') return gapsOf(change).length ? 'lost' : broken ? 'out of service' : 'replaced';
  if (kind === 'cancelled') return 'cancelled';
  if (kind === 'pending' || (kind === 'archived' && !broken)) return 'in doubt';
  if (!now.length || hasEnded(kind) || lostTime(change).length) return 'lost';
  if (broken) return 'out of service';
  if (!was.length) return kind === 'gained' ? 'gained' : 'to check';
  return without(was, now).length || without(now, was).length ? 'moved' : 'to check';
}

// isSpare reports whether another booking under the same number makes up for all that a crew has lost; see doubles.js.
export const isSpare = ({ was, now, asked, keeps }) => keeps?.length > 0 && !uncovered(asked ?? was, [...now, ...keeps]).length;

export const isDire = (change) => !change.past && !isSpare(change) && (!change.now.length || SORTS.indexOf(sortOf(change)) < 3);

// A change that moves a booking to another time concerns both.
export function startOf(change) {
  const come = without(change.now, change.was).filter((slot) => !isOver(slot));
  return Math.min(...[...concerned(change), ...come, ...change.asked ?? []].map((slot) => Date.parse(slot.start)));
}

export const isSoon = (change) => !change.past && startOf(change) < Date.now() + SOON_HOURS * HOUR_MS;

// inOrder puts first what has left a crew with nothing, and last what is over. Within those it goes by priority, and then by start.
export function inOrder(changes) {
  const rank = (change) => (change.past ? 2 : isDire(change) ? 0 : 1);
  return changes.map((change) => ({ change, rank: rank(change), start: startOf(change) }))
    .sort((a, b) => a.rank - b.rank || (a.change.priority ?? Infinity) - (b.change.priority ?? Infinity) || a.start - b.start).map(({ change }) => change);
}

// summary gives "3 lost, 41 moved, 5 start within 12 hours".
export function summary(changes) {
  const live = changes.filter((change) => !change.past);
  const soon = live.filter(isSoon).length;
  const tally = (sort) => {
    const some = live.filter((change) => sortOf(change) === sort);
    const shifts = some.reduce((sum, change) => sum + Math.max(1, shiftsOf(change)), 0);
    return [some.length, shifts > some.length ? `${sort} (${count(shifts, 'shift')})` : sort];
  };
  return [
    ...SORTS.map(tally),
    [soon, `${soon === 1 ? 'starts' : 'start'} within ${SOON_HOURS} hours`],
    [changes.length - live.length, 'already over'],
  ].filter(([n]) => n).map(([n, what]) => `${n.toLocaleString()} ${what}`).join(', ');
}

const FORGOTTEN = 'Part of its history has been archived, so this machine can’t say what has changed. Ask the office.';
const UNDECIDED = 'This machine is catching up, and can’t say yet what has become of it. Don’t count on it until this says more.';
const hasEnded = (kind) => kind === 'cancelled' || kind === 'diverted';

export const STALE_FILL = 'The request had been withdrawn or changed meanwhile.';
export const STALE_DOUBLE = 'One of the request’s bookings had been changed or ended meanwhile. Look at them again.';

// wasStale reports whether a change is the loss of a fill, whose request was no longer as its author saw it.
export const wasStale = ({ kind, cause }) => kind === 'lost' && cause === 'changed';

const WORKED_OUTAGE = 'A unit was taken out of service, but that concerns none of the time that you have left.';

// A change that has no slots says what was asked for.
export const askedWords = (asked) => list(asked.map((need) => `${need.resource || `any ${need.kind}`} for ${span(need)}`));

// wasWithdrawn reports whether a dispatcher has taken a change's request off the list of unfilled ones.
export const wasWithdrawn = ({ kind, cause, by }) => hasEnded(kind) && cause === 'cancelled' && Boolean(by);

// refillOf returns what a crew has in place of a loss. That may be the very unit again.
const refillOf = ({ was, now }) => [toCome(beyond(now, was)), toCome(now), now].find((slots) => slots.length);

export function storyOf(change) {
  const { kind, was, now, by, asked, taken, keeps = [], broken = [] } = change;
  const reason = taken ? whyNot(taken.unit, { cause: 'held', by: taken.by }) : wasStale(change) ? STALE_FILL : why(change);
  const outage = change.out_of_service && `${broken.length ? named(broken, [...now, ...broken]) : 'A unit of this booking'} ${broken.length > 1 ? 'are' : 'is'} out of service.`;
  if (kind === 'pending') return told(was.length ? `You had ${slotsWords(was)}.` : now.length && `You may have ${slotsWords(now)}.`, UNDECIDED);
  const gone = without(was, now);
  if (kind === 'refilled') {
    const [lost, gaps] = [toCome(beyond(was, now)), gapsOf(change)];
    return told(lost.length && `You had ${named(lost, [...was, ...now])}.`, (lost.length || change.cause === 'filled') && (change.cause === 'diverted' && by ? `It was diverted by ${by}.` : reason),
      `In its place you have ${slotsWords(refillOf(change))}.`, gaps.length && `You have nothing for ${list([...new Set(gaps.map(span))])}.`, outage);
  }
  const onlyWorked = !change.past && now.length > 0 && now.every(isOver);
  const gained = hasEnded(kind) || onlyWorked ? '' : replacements(now, was);
  const [doer, lost] = [by || 'a dispatcher', lostTime(change)];
  const causes = { cancelled: `It was cancelled by ${doer}.`, diverted: `It was diverted by ${doer}.`, out_of_service: broken.length ? '' : WORKED_OUTAGE, archived: FORGOTTEN };
  return told(
    asked && `You asked for ${askedWords(asked)}.`,
    gone.length && `You had ${named(gone, was)}.`,
    wasWithdrawn(change) ? `${kind === 'diverted' ? 'It was diverted. ' : ''}Your request was withdrawn by ${by}, so no unit will be sent for it.` : causes[kind] ?? reason,
    gained && `You now have ${gained}.`,
    beyond(now, was).length && lost.length && `You have nothing for ${list([...new Set(lost.map(span))])}. If you rebook that, give back what you no longer need.`,
    keeps.length && `You keep ${slotsWords(keeps)}.`,
    onlyWorked && !keeps.length && 'You have nothing from now on. The hours that you have worked stay on the record.',
    !gained && !onlyWorked && now.length && !change.out_of_service && `You still have ${was.length && !gone.length ? named(now, was) : slotsWords(now)}.`,
    gained && gone.length < was.length && 'The rest stays as it was.',
    !now.length && !keeps.length && change.cause !== 'filled' && (kind === 'archived' ? 'It holds nothing since the archived time.' : 'You have nothing in its place.'),
    outage,
    kind === 'archived' && 'Once acknowledged, this stays listed until the office has heard of that.');
}

// inBrief tells a dispatcher of another's change.
export function inBrief({ was, now, asked, kind, cause, out_of_service: isBroken, broken = [] }) {
  const slots = (some) => list(some.map((slot) => `${slot.resource} (${span(slot)})`));
  const what = slots(was) || (asked ? `a request for ${askedWords(asked)}` : 'a request that had no answer');
  if (kind === 'pending') return `in doubt: ${slots(was) || slots(now) || what}; this machine is catching up`;
  if (wasStale({ kind, cause })) return `lost: ${what}. ${STALE_FILL}`;
  if (!now.length) return kind === 'archived' ? `not held: ${what}; the booking is archived, so ask the office whose it is and what it had` : `${kind}: ${what}`;
  const broke = !isBroken ? '' : (now.length > 1 || without(now, broken).length) && broken.length ? `; ${slots(broken)}, out of service` : ', out of service';
  if (kind === 'refilled') return `lost ${slots(toCome(beyond(was, now))) || what}, now has ${slots(refillOf({ was, now }))}${broke}`;
  if (kind === 'archived') return `${slots(now)}${broke}; part of its history is archived, so ask the office what has changed`;
  if (!was.length) return `gained ${slots(now)}${broke}`;
  const [gone, come] = [without(was, now), replacements(now, was)];
  if (hasEnded(kind)) return `${kind}: ${slots(lostTime({ was, now })) || slots(gone)}`;
  if (gone.length) return `${slots(gone)} is now ${come || 'gone'}${broke}`;
  if (come) return `gained ${come}${broke}`;
  if (kind === 'out_of_service' && !isBroken) return `${slots(now)}; an outage concerns only time that is over`;
  return isBroken ? `${slots(broken.length ? broken : now)}, out of service` : `${slots(was)} is now the same`;
}

// A need without a resource starts with its first fallback.
const isFirstChoice = (slot, need) => (need.resource ? slot.choice === 0 && slot.resource === need.resource : slot.choice === 1);

// A book, an amend or a plan that has been refused will not go through later, unless that was for the time.
export const refusalStands = (write, { cause }) => Boolean(write.plan || (write.book ?? write.amend)?.keep) && cause !== 'past';

// newsOf returns what the user must be told of a result, or '' if it is what they asked for and has no warning.
export function newsOf(entry, result) {
  const warnings = new Set([result, ...result.steps ?? []].flatMap((each) => each.warnings ?? []).map(warningWords));
  return told(outcomeNews(entry, result) || (warnings.size && `Saved: ${entry.about}.`), ...warnings);
}

// whyRefused has words for the causes that depend on the write. It names a unit that is out of service, which may be one that was only to be kept.
function whyRefused(write, result) {
  const { amend, book } = write.plan?.[0].do[0] ?? write;
  if (write.move && result.cause === 'superseded') return 'A later report of where it is stands.';
  if (result.cause === 'changed' && (write.book || write.put_incident)) return write.book ? STALE_FILL : 'It had been taken out of the register.';
  if (result.cause === 'changed' && (write.cancel ?? write.release)?.if_versions) return STALE_DOUBLE;
  if (result.cause === 'held' && write.book?.divert) return 'What is in its way was no longer as you were shown it, so nothing was diverted. The request is under “Unfilled”.';
  if (result.cause !== 'out_of_service' || !((amend ?? book)?.needs?.length > 1) || !result.reason) return why(result);
  return told(sentence(result.reason.replace(/^.*need \d+: /, '')), amend && 'A booking can’t be changed so that it keeps a unit for such hours, so give all of those to another.');
}

function outcomeNews({ write, about, replaces, untold }, result) {
  const needs = (write.book ?? write.amend)?.needs;
  const queued = result.queued && `It is saved, but can’t go ahead of the others: ${result.queued.replace(/booking \S+,/, 'a booking')}.`;
  if (result.outcome === 'rejected' || result.outcome === 'conflict') {
    const perhaps = result.state !== 'committed' && !refusalStands(write, result);
    return told(`That did not work: ${about}.`, whyRefused(write, result),
      (needs?.length > 1 || write.plan) && 'It was all or none.',
      write.plan && 'Everything stays as it was.',
      perhaps && 'If it goes through after all, you will be told.',
      write.book && !['filled', 'changed'].includes(result.cause) && radioWords(status),
      untold && `Before that: ${untold}`);
  }
  if (result.steps) return told(...result.steps.map((step, i) => outcomeNews({ write: write.plan[result.alternative].do[i] }, step)), queued);
  if (result.outcome !== 'booked' || !needs) return told(queued);
  // Where an amended or diverted slot starts depends on what has been worked.
  const fills = (slot, need) => sameTime(write.amend || write.book.divert ? { ...slot, start: need.start } : slot, need) && isFirstChoice(slot, need);
  const got = result.slots.filter((slot) => !needs.some((need) => fills(slot, need)));
  const missed = needs.filter((need) => !result.slots.some((slot) => fills(slot, need)));
  const has = joined(result.slots);
  const overruns = () => beyond(has.filter((slot) => needs.some((need) => need.resource === slot.resource && overlap(need, slot))), needs).some((part) => Date.parse(part.start) < Date.now());
  if (write.amend && (result.cause === 'past' || (!missed.length && needs.every((need) => need.resource) && overruns()))) {
    return told(about && !replaces && `The time that is over stays as it was worked, so the booking has ${slotsWords(has)}. To change that, tick “Correct the record”.`, queued);
  }
  if (!missed.length) return told(queued);
  const instead = replacements([...without(result.slots, got), ...got], [...without(result.slots, got), ...missed]) || slotsWords(got);
  const cut = write.book && missed.some((need) => Date.parse(need.start) < Date.now() && got.some((slot) => overlap(slot, need) && Date.parse(slot.start) > Date.parse(need.start)));
  return told(`You asked for ${named(missed.map(asSlot), needs)}.`, why(result), `You got ${instead}.`, cut && 'A search or a fallback gets only the time that is still to come.', queued);
}

// savedWords says what was asked for, and what the booking holds if that is something else.
export function savedWords(write, about, result) {
  const [wanted, step] = [write.plan?.[0].do ?? [write], result.steps?.[0] ?? result];
  const needs = wanted.length === 1 && (wanted[0].book ?? wanted[0].amend)?.needs;
  const differs = needs && step.outcome === 'booked' && (beyond(needs, step.slots).length || beyond(step.slots, needs).length);
  return differs ? `the booking now has ${slotsWords(joined(step.slots))}` : about;
}

export const asSlot = (need) => ({ ...need, resource: need.resource || `any ${need.else[0].kind}` });

export const needWords = (needs) =>
  (atOneTime(needs) ? `${list(needs.map((need) => asSlot(need).resource))} for ${span(needs[0])}` : slotsWords(needs.map(asSlot)));
