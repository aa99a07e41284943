// Changes and answers, as sentences.
import { compared } from './capable.js';
import { HOUR_MS, list, span, unitsOf } from './words.js';

const SOON_HOURS = 12;

// What a cause means to a crew. by is who caused it, if that is known.
const CAUSES = {
  held: (by) => `it was booked first by ${by || 'another crew'}`,
  out_of_service: () => 'it is out of service',
  unknown_resource: () => 'it is not in the fleet',
  none_nearby: () => 'nothing suitable is free nearby',
  own_need: () => 'another unit of the same booking took it',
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
  above_level: () => 'this cluster must be upgraded first',
};

const sentence = (text) => text && `${text[0].toUpperCase()}${text.slice(1)}.`;
const why = ({ cause, by, reason }) => sentence(CAUSES[cause]?.(by) ?? reason ?? (cause && `the cause is “${cause.replaceAll('_', ' ')}”`));
const told = (...sentences) => sentences.filter(Boolean).join(' ');

const sameTime = (a, b) => Date.parse(a.start) === Date.parse(b.start) && Date.parse(a.end) === Date.parse(b.end);
const same = (a, b) => b && a.resource === b.resource && sameTime(a, b);

// replacements names the slots that differ from those before, with their times if those do.
const replacements = (slots, before) => list(slots.flatMap((slot, i) => (same(slot, before[i]) ? []
  : [compared(slot.resource, before[i]?.resource) + (before[i] && sameTime(slot, before[i]) ? '' : ` for ${span(slot)}`)])));

// The sorts of change, most pressing first. After the first three, a crew has nothing that it can use.
export const SORTS = ['lost', 'out of service', 'cancelled', 'in doubt', 'moved', 'gained'];

export function sortOf({ kind, now, was, out_of_service: broken }) {
  if (kind === 'cancelled') return 'cancelled';
  if (kind === 'archived' && !broken) return 'in doubt';
  if (!now.length) return 'lost';
  if (broken) return 'out of service';
  return was.length ? 'moved' : 'gained';
}

export const isDire = (change) => !change.past && (!change.now.length || SORTS.indexOf(sortOf(change)) < 3);

// A change that moves a booking to another time concerns both.
export const startOf = ({ was, now, asked = [] }) => Math.min(...[...was, ...now, ...asked].map((slot) => Date.parse(slot.start)));

export const isSoon = (change) => !change.past && startOf(change) < Date.now() + SOON_HOURS * HOUR_MS;

// inOrder puts first what has left a crew with nothing, and last what is over. It keeps soonest first within those.
export function inOrder(changes) {
  const rank = (change) => (change.past ? 2 : isDire(change) ? 0 : 1);
  return changes.toSorted((a, b) => rank(a) - rank(b));
}

// summary gives "3 lost, 41 moved, 5 start within 12 hours".
export function summary(changes) {
  const live = changes.filter((change) => !change.past);
  const soon = live.filter(isSoon).length;
  return [
    ...SORTS.map((sort) => [live.filter((change) => sortOf(change) === sort).length, sort]),
    [soon, `${soon === 1 ? 'starts' : 'start'} within ${SOON_HOURS} hours`],
    [changes.length - live.length, 'already over'],
  ].filter(([n]) => n).map(([n, what]) => `${n.toLocaleString()} ${what}`).join(', ');
}

const FORGOTTEN = 'Part of its history has been archived, so this machine can’t say what has changed. Ask the office.';

// A change that has no slots says what was asked for.
const askedWords = (asked) => list(asked.map((need) => `${need.resource || `any ${need.kind}`} for ${span(need)}`));

export function storyOf(change) {
  const { kind, was, now, by, asked } = change;
  const gone = was.filter((slot, i) => !same(slot, now[i]));
  const gained = replacements(now, was);
  const doer = by || 'a dispatcher';
  const causes = { cancelled: `It was cancelled by ${doer}.`, diverted: `It was diverted by ${doer}.`, out_of_service: '', archived: FORGOTTEN };
  return told(
    asked && `You asked for ${askedWords(asked)}.`,
    gone.length && `You had ${unitsOf(gone)}.`,
    causes[kind] ?? why(change),
    gained && `You now have ${gained}.`,
    !gained && now.length && !change.out_of_service && `You still have ${unitsOf(now)}.`,
    !now.length && (kind === 'archived' ? 'It holds nothing since the archived time.' : 'You have nothing in its place.'),
    change.out_of_service && `${now.length > 1 ? `One of ${unitsOf(now)}` : unitsOf(now)} is out of service.`,
    kind === 'archived' && 'Once acknowledged, this stays listed until the office has heard of that.');
}

// inBrief tells a dispatcher of another's change.
export function inBrief({ was, now, asked, kind, out_of_service: broken }) {
  const slots = (some) => list(some.map((slot) => `${slot.resource} (${span(slot)})`));
  const what = slots(was) || (asked ? `a request for ${askedWords(asked)}` : 'a request that had no answer');
  if (!now.length) return kind === 'archived' ? `not held: ${what}; the booking is archived, so ask the office whose it is and what it had` : `${kind}: ${what}`;
  const broke = broken ? ', out of service' : '';
  if (kind === 'archived') return `${slots(now)}${broke}; part of its history is archived, so ask the office what has changed`;
  if (!was.length) return `gained ${slots(now)}${broke}`;
  return kind === 'out_of_service' ? `${slots(now)}${broke}` : `${slots(was)} is now ${replacements(now, was) || 'the same'}${broke}`;
}

// A need without a resource starts with its first fallback.
const isFirstChoice = (slot, need) => slot.choice === (need.resource ? 0 : 1);

// newsOf returns what the user must be told of a result, or '' if it is what they asked for.
export function newsOf({ write, about }, result) {
  const needs = (write.book ?? write.amend)?.needs;
  const queued = result.queued && `It is saved, but can’t go ahead of the others: ${result.queued}.`;
  if (result.outcome === 'rejected' || result.outcome === 'conflict') {
    const perhaps = result.state !== 'committed';
    return told(`That did not work: ${about}.`, why(result),
      needs?.length > 1 && 'It was all or none.',
      perhaps && 'If it goes through after all, you will be told.');
  }
  if (result.outcome !== 'booked' || result.slots.every((slot, i) => isFirstChoice(slot, needs[i]))) return told(queued);
  return told(`You asked for ${list(needs.map(wanted))}.`, why(result), `You got ${replacements(result.slots, needs)}.`, queued);
}

export const wanted = (need) => need.resource || `any ${need.else[0].kind}`;

export const needWords = (needs) => `${list(needs.map(wanted))} for ${span(needs[0])}`;
