// The inbox: each booking that is no longer what the user last saw, and why.
import { find, get } from './api.js';
import { $, button, fill, h } from './dom.js';
import { fleet, offset } from './fleet.js';
import { acknowledge, hasChanged } from './ledger.js';
import { badge, wanted } from './mine.js';
import { distance, list, span } from './words.js';

const sameTime = (a, b) => Date.parse(a.start) === Date.parse(b.start) && Date.parse(a.end) === Date.parse(b.end);
const same = (a, b) => b && a.resource === b.resource && sameTime(a, b);

const STATUS_NEWS = {
  cancelled: 'The booking has been cancelled.',
  rejected: 'You have nothing: no choice was free. Book something else.',
  pending: 'Your request is saved, but this machine can’t tell yet what you will get.',
  unknown: 'This machine no longer knows of the booking. Ask the office before you count on it.',
};
const NOT_ALL_FREE = 'You have nothing: it was all or none, and not all were free. Book something else.';

// cause says who or what has taken a slot, as far as the replica can tell now.
async function cause(id, { resource, start, end }) {
  const [row] = (await get('/v1/timeline', { resources: resource, from: start, to: end })).rows;
  if (!row) return `${resource} is not in the fleet.`;
  const hold = row.bookings.find((b) => b.id !== id);
  if (!hold) return row.resource.in_service ? '' : `${resource} is out of service.`;
  const crew = (await find('bookings', hold.id))?.crew || 'Another crew';
  const whose = crew.endsWith('s') ? `${crew}’` : `${crew}’s`;
  return `${whose} booking ${hold.state === 'committed' ? 'was committed first' : 'is ahead of yours'}.`;
}

function replacement(slot, old) {
  const [from, to] = [fleet.get(old?.resource), fleet.get(slot.resource)];
  const away = from && to && from !== to ? `, ${distance(offset(from, to).km)} away` : '';
  return slot.resource + away + (old && sameTime(slot, old) ? '' : ` for ${span(slot)}`);
}

async function outOfService(slots) {
  const units = await Promise.all(slots.map((slot) => find('resources', slot.resource)));
  return list(units.filter((unit) => unit && !unit.in_service).map((unit) => unit.id));
}

async function story({ id, needs, seen, now }) {
  const had = seen?.slots.length > 0;
  const before = had ? seen.slots : needs;
  const lost = before.filter((slot, i) => !same(slot, now.slots[i]));
  const gained = now.slots.flatMap((slot, i) => (had && same(slot, before[i]) ? [] : [replacement(slot, before[i])]));
  const told = [];
  if (seen?.status === 'cancelled' && now.status === 'active') told.push('Your cancellation has not taken effect.');
  if (lost.length) told.push(`You ${had ? 'had' : 'asked for'} ${list(lost.map(wanted))}.`);
  if (now.denied) told.push(`${now.status === 'rejected' ? 'The booking' : 'Your change'} was not allowed: ${now.denied}.`);
  else if (now.status === 'active' || now.status === 'rejected') {
    const causes = lost.filter((slot) => slot.resource).map((slot) => cause(id, slot).catch(() => ''));
    told.push(...new Set(await Promise.all(causes)));
  }
  if (gained.length) told.push(`You now have ${list(gained)}.`);
  if (now.outOfService) {
    told.push(`${await outOfService(now.slots).catch(() => '') || 'A unit that you booked'} went out of service. Change the booking to get another.`);
  } else if (seen?.outOfService && now.status === 'active' && !lost.length) {
    told.push(`Back in service: ${list(now.slots.map(wanted))}.`);
  }
  if (now.denied && now.status === 'rejected') return [...told, 'You have nothing.'].join(' ');
  const news = now.status === 'rejected' && needs.length > 1 ? NOT_ALL_FREE : STATUS_NEWS[now.status];
  return [...told, news].filter(Boolean).join(' ');
}

function card(entry, text) {
  const done = () => {
    acknowledge(entry);
    $('nav [aria-current="page"]').focus();
  };
  return h('article', { class: 'card' },
    h('h2', {}, entry.seen ? 'Your booking changed' : 'Check your booking'),
    h('p', { class: 'story' }, text),
    h('p', { class: 'row' }, badge(entry.now), [entry.crew, span(entry.now.slots[0] ?? entry.needs[0])].filter(Boolean).join(' · ')),
    button('Got it', done, { class: 'primary', 'data-key': entry.id }));
}

let wantedVersion;

export async function drawInbox(entries) {
  const changed = entries.filter(hasChanged);
  const version = JSON.stringify([changed, fleet.size]);
  if (version === wantedVersion) return;
  wantedVersion = version;
  document.title = changed.length ? `(${changed.length}) Booking changed · Emberline` : 'Emberline';
  const stories = await Promise.all(changed.map(story));
  if (version !== wantedVersion) return;
  if (changed.length > $('#inbox').children.length) scrollTo(0, 0); // news must not arrive out of sight
  fill($('#inbox'), version, changed.map((entry, i) => card(entry, stories[i])));
}
