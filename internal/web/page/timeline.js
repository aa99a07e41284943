// Resources against time. Only the rows on show are ever fetched.
import { find, get } from './api.js';
import { $, button, fill, h, latest, report, say } from './dom.js';
import { matching } from './fleet.js';
import { book } from './form.js';
import { follow } from './ledger.js';
import { badge } from './mine.js';
import { clock, day, nextShift, span, toInput } from './words.js';

const ROWS = 25;
const TICKS_IN_A_DAY = 8;

const form = $('#timeline-form');
const fields = form.elements;
let first = 0;

async function load() {
  if (!fields.day.value) throw new Error('Choose a day.');
  const days = Number(fields.days.value);
  const from = new Date(`${fields.day.value}T00:00`);
  const to = new Date(from);
  to.setDate(from.getDate() + days);
  const all = matching(fields.search.value, fields.kind.value);
  const resources = all.slice(first, first + ROWS).map((r) => r.id).join();
  if (!resources) throw new Error('No unit matches.');
  const { rows } = await get('/v1/timeline', { resources, from: from.toISOString(), to: to.toISOString(), view: fields.view.value });
  return { rows, from: Number(from), to: Number(to), days, first, total: all.length };
}

async function showHolder(resource, hold) {
  const booking = await find('bookings', hold.id, { view: fields.view.value });
  if (!booking) return;
  const adopt = () => {
    follow(booking);
    location.hash = 'book';
  };
  $('#held-by').replaceChildren(h('div', { class: 'card row' },
    badge({ status: booking.status, final: booking.state === 'committed' }), h('strong', {}, resource),
    [span(hold), booking.crew, booking.incident, booking.note].filter(Boolean).join(' · '),
    booking.status === 'active' && button('Add to my bookings', adopt)));
  $('#held-by').scrollIntoView({ block: 'nearest' });
}

function draw(answer) {
  const { rows, from, to, days, total } = answer;
  const ticks = days === 1 ? TICKS_IN_A_DAY : days;
  const percent = (time) => 100 * (Math.min(Math.max(time, from), to) - from) / (to - from);
  const lane = (name, ...marks) => h('div', { class: 'lane' }, name, h('div', { class: 'track', style: { '--ticks': ticks } }, marks));
  const tick = (_, i) => {
    const time = from + i * (to - from) / ticks;
    const midday = time + (to - from) / ticks / 2; // safe from a change of the clocks
    return h('span', { style: { left: `${percent(time)}%` } }, days === 1 ? clock(time) : day(midday));
  };
  const bar = (resource, hold) => {
    const [left, right] = [hold.start, hold.end].map((time) => percent(Date.parse(time)));
    const final = hold.state === 'committed';
    const label = [final ? '✓' : '?', h('span', {}, ` ${clock(hold.start)}–${clock(hold.end)}`)];
    return button(label, () => showHolder(resource, hold).catch(report), {
      class: `bar ${final ? 'final' : 'tentative'}`, style: { left: `${left}%`, width: `${right - left}%` },
      'aria-label': `${resource}, ${final ? 'final' : 'tentative'}, ${span(hold)}`, 'data-key': `${resource} ${hold.start}`,
    });
  };
  const bookOnThisDay = (resource) => {
    const { start, end } = nextShift();
    const shift = start < from ? new Date(from).setHours(8) - start : 0;
    book({ resource, start: start + shift, end: end + shift });
  };
  fill($('#rows'), JSON.stringify(answer),
    lane(h('span', {}), Array.from({ length: ticks }, tick)),
    rows.map(({ resource: { id, in_service: inService }, bookings, more }) => lane(
      button(id, () => bookOnThisDay(id), { 'aria-label': `Book ${id}`, 'data-key': id }),
      !inService && h('span', { class: 'problem' }, 'Out of service'),
      bookings.map((hold) => bar(id, hold)),
      more && h('span', { class: 'cut-short' }, 'More: show fewer days'))));
  say($('#row-count'), `${answer.first + 1}–${answer.first + rows.length} of ${total.toLocaleString()}`);
  $('#earlier').disabled = answer.first === 0;
  $('#later').disabled = answer.first + ROWS >= total;
}

export const refreshTimeline = latest(load, draw, ({ message }) => fill($('#rows'), message, h('p', {}, message)));

function turnTo(row) {
  first = Math.max(0, row);
  $('#held-by').replaceChildren();
  refreshTimeline();
}

fields.day.value = toInput(nextShift().start).slice(0, 10);
form.oninput = () => turnTo(0);
form.onsubmit = (event) => event.preventDefault();
$('#earlier').onclick = () => turnTo(first - ROWS);
$('#later').onclick = () => turnTo(first + ROWS);
