// The list of the user's bookings.
import { allowStale, behind, post } from './api.js';
import { $, button, fill, h, report } from './dom.js';
import { amend } from './form.js';
import { forget, hasChanged, newID, staleBecause, submit } from './ledger.js';
import { fallbackWords } from './need.js';
import { list, span } from './words.js';

// For each status, the badge once it is final and until then.
const BADGES = {
  active: ['✓ Final', '? Tentative: may still change'],
  cancelled: ['✕ Cancelled', '? Cancelled, not final yet'],
  rejected: ['✕ Not booked', '? Not booked, not final yet'],
  pending: ['', '? Saved, no answer yet'],
  unknown: ['', '? Unknown to this machine'],
};

const lookOf = (now) => (!now?.final ? 'tentative' : now.status === 'active' ? 'final' : 'over');

export const badge = (now) => h('span', { class: `badge ${lookOf(now)}` },
  BADGES[now?.status ?? 'pending'][now?.final ? 0 : 1], now?.stale && ' (stale)');

export const wanted = (need) => need.resource || `any ${need.else[0].kind}`;

const asked = (need) => [need.resource, ...(need.else ?? []).map(fallbackWords)].filter(Boolean).join(', else ');

function cancel(entry) {
  if (!confirm(`Cancel the booking of ${list((entry.now.slots.length ? entry.now.slots : entry.needs).map(wanted))}?`)) return;
  submit(entry.id, { id: newID(), cancel: { booking: entry.id } }).catch(report);
}

function actions(entry) {
  const { id, now } = entry;
  if (!now || entry.unsent) return [];
  const key = (action) => ({ 'data-key': `${id} ${action}` });
  const over = lookOf(now) === 'over' || now.status === 'unknown';
  return [
    now.status === 'active' && button('Change', () => amend(entry), key('change')),
    !over && now.status !== 'cancelled' && button('Cancel booking', () => cancel(entry), key('cancel')),
    over && !hasChanged(entry) && button('Remove from list', () => forget(id), key('remove')),
  ];
}

function card(entry) {
  const { now, needs, unsent } = entry;
  const holds = now?.slots.length > 0;
  return h('article', { class: `card ${unsent ? 'tentative' : lookOf(now)}` },
    unsent ? h('span', { class: 'badge tentative' }, '? Sending: not saved yet') : badge(now),
    holds && now.slots.map((slot) => h('p', {}, h('strong', { class: 'unit' }, slot.resource), ' ', span(slot))),
    now?.outOfService && h('p', { class: 'problem' }, 'A unit in this booking is out of service.'),
    h('p', {}, [entry.crew, entry.incident, entry.note].filter(Boolean).join(' · ')),
    needs.map((need) => h('p', { class: 'quiet' }, `Asked for ${asked(need)}`, !holds && `; ${span(need)}`)),
    h('div', { class: 'row' }, actions(entry)));
}

function giveUp() {
  if (confirm('Only if this machine has lost its data: go on without the bookings that it lacks?')) post('/v1/session/reset').then(() => location.reload(), report);
}

function showStale() {
  allowStale();
  location.reload();
}

const notice = (title, text, ...buttons) =>
  h('div', { class: 'card' }, h('p', {}, h('strong', {}, title), ` ${text}`), h('div', { class: 'row' }, buttons));

// A replica that answers can still refuse reads, while it lacks what this browser has seen.
function staleNotice() {
  if (behind.missing) {
    return notice('This machine is behind you.',
      `It lacks ${behind.missing}. It won’t show you less than you already know, and in a cut-off camp that lasts until the link is back. ` +
      'Your bookings may be out of date. You can still book.',
      button('Show what it has', showStale, { class: 'primary' }), button('Stop waiting', giveUp));
  }
  if (behind.stale) {
    return notice('Everything here is stale.', 'It may lack what you have seen or booked before. This ends by itself when this machine has caught up.',
      button('Stop waiting', giveUp));
  }
  return Boolean(staleBecause?.status) && notice('Your bookings may be out of date.', staleBecause.message);
}

function drawStale() {
  const shown = staleNotice();
  fill($('#stale'), shown.textContent, shown);
}

export function drawMine(entries) {
  drawStale();
  fill($('#mine'), JSON.stringify(entries),
    entries.length ? entries.map(card) : h('p', { class: 'quiet' }, 'None yet. What you book in this browser appears here.'));
}
