// The board: units against time. Only the rows on show are ever fetched.
import { getAll, timeline } from './api.js';
import { LOOKS, lookOf } from './badge.js';
import { brokenParts } from './calendars.js';
import { $, busy, button, excuse, fill, h, latest, say } from './dom.js';
import { fleet, matching, offset, placeNamed } from './fleet.js';
import { editHold, standingOf } from './holds.js';
import { hasPart, meet } from './names.js';
import { outageHours } from './story.js';
import { showBooking, showServiceWindow, showUnit } from './unit.js';
import { settings, user } from './user.js';
import { readWarnings, warningList } from './warnings.js';
import { HOUR_MS, atHour, clock, count, crewOf, day, daysLater, distance, dotted, isOver, nextShift, overlap, span, toInput } from './words.js';

const ROWS = 25;
const TICKS_IN_A_DAY = 8;
const DAWN_HOUR = 6;
const WARNINGS_MS = 20_000;
const TYPING_MS = 200;
const REMEMBERED = ['incident', 'crew', 'kind', 'place', 'km', 'days'];
const DAY_KEY = `${settings.prefix}day`;

const form = $('#board-form');
const fields = form.elements;
let first = 0;

const fits = (booking, labels) => labels.every(([field, text]) => hasPart(booking[field], text));

// chosen returns the units that the filters leave: nearest first if there is a place, else by name.
async function chosen(window) {
  let units = matching(fields.search.value, fields.kind.value);
  if (fields.place.value.trim()) {
    const centre = placeNamed(fields.place.value);
    units = units.map((unit) => ({ ...unit, km: offset(centre, unit).km }))
      .filter((unit) => unit.km <= (fields.km.value || Infinity)).sort((a, b) => a.km - b.km);
  }
  const labels = ['incident', 'crew'].map((field) => [field, fields[field].value.trim()]).filter(([, text]) => text);
  if (!labels.length) return { units, labels };
  const bookings = (await getAll('/v1/bookings', 'bookings', { ...window, steady: true })).filter((booking) => fits(booking, labels));
  const booked = new Set(bookings.flatMap((booking) => booking.slots.map((slot) => slot.resource)));
  return { units: units.filter((unit) => booked.has(unit.id)), labels };
}

let warned = {};

// The warnings take a look at every unit, so they are read less often than the rows.
function warnOf(window) {
  if (!user.dispatches || (JSON.stringify(window) === JSON.stringify(warned.window) && performance.now() < warned.until)) return;
  warned = { window, until: performance.now() + WARNINGS_MS };
  refreshWarnings();
}

addEventListener('wrote', () => { warned.until = 0; });

async function load() {
  if (!fields.day.value) throw new Error('Choose a day.');
  if (!fleet.size) throw new Error('This page has no list of units yet.');
  const days = Number(fields.days.value);
  const from = new Date(`${fields.day.value}T00:00`);
  const to = new Date(atHour(from, 24 * days));
  const window = { from: from.toISOString(), to: to.toISOString(), view: fields.view.value };
  warnOf(window);
  const { units, labels } = await chosen(window);
  if (first >= units.length) first = 0;
  const some = units.slice(first, first + ROWS);
  if (!some.length) throw new Error('No unit matches.');
  const rows = await timeline(some.map((unit) => unit.id), window);
  const holds = rows.some((row) => row.holds) ? await getAll('/v1/holds', 'holds', { view: window.view }) : [];
  const km = Object.fromEntries(some.map((unit) => [unit.id, unit.km]));
  return { rows, holds, km, labels, view: window.view, from: Number(from), to: Number(to), days, first, total: units.length };
}

// A shift on the board's day, for the forms that it opens.
function shiftOn(from) {
  const { start, end } = nextShift();
  const later = start < from ? atHour(from, 8) - start : 0;
  return { start: start + later, end: end + later };
}

let scrolledFor = null;

// A phone shows a few hours at a time. It starts at the present, or else at dawn.
function scrollToDaytime(from, to) {
  const time = from < Date.now() && Date.now() < to ? Date.now() - HOUR_MS : atHour(from, DAWN_HOUR);
  $('#rows').scrollLeft = $('#rows .track').offsetWidth * (time - from) / (to - from);
}

// inLanes spreads some windows out, so that none hides another.
function inLanes(windows) {
  const lanes = [];
  for (const window of windows) {
    const free = lanes.find((lane) => !lane.some((other) => overlap(other, window)));
    if (free) free.push(window);
    else lanes.push([window]);
  }
  return lanes;
}

// initials gives E41 for Engine 41.
const initials = (name) => name.replace(/(\p{L})\p{L}*[\s-]*/gu, (_, letter) => letter.toUpperCase());

function draw(answer) {
  const { rows, holds, km, labels, view, from, to, days, total } = answer;
  const ticks = days === 1 ? Array.from({ length: TICKS_IN_A_DAY }, (_, i) => atHour(from, i * 24 / TICKS_IN_A_DAY)) : Array.from({ length: days }, (_, i) => daysLater(from, i));
  const percent = (time) => 100 * (Math.min(Math.max(time, from), to) - from) / (to - from);
  const placed = ({ start, end }) => ({ left: `${percent(Date.parse(start))}%`, width: `${percent(Date.parse(end)) - percent(Date.parse(start))}%` });
  const lane = (name, ...marks) => h('div', { class: 'lane' }, name, h('div', { class: 'track' }, marks));
  const tick = (time) => h('span', { style: { left: `${percent(time)}%` } }, days === 1 ? clock(time) : day(time));
  const hours = (claim) => (day(claim.start) === day(Date.parse(claim.end) - 1) ? `${clock(claim.start)}–${clock(claim.end)}` : span(claim));
  const bar = (row, claim) => {
    const { resource: unit, service_windows: outages = [] } = row;
    const broken = !isOver(claim) && (!unit.in_service || outages.some((window) => !isOver(window) && overlap(window, claim)));
    const slot = { ...claim, resource: unit.id };
    const part = broken ? outageHours(slot, brokenParts(slot, row)) : '';
    const look = lookOf(claim);
    const sign = broken ? '!' : LOOKS[look].sign;
    const other = !fits(claim, labels);
    const words = `${crewOf(claim)}, ${dotted(claim.incident, unit.id)}, ${look}, ${span(claim)}${broken ? `, out of service${part}` : ''}`;
    return button([h('b', { 'data-short': sign + initials(crewOf(claim)) }, `${sign} ${crewOf(claim)}`), ' ', h('span', {}, dotted(broken && `Out of service${part && ' in part'}`, hours(claim), claim.incident))],
      busy(() => showBooking(unit, claim, view)),
      { class: `bar ${broken ? 'broken' : look} ${other ? 'other' : ''}`, style: placed(claim), title: words, 'data-key': `${unit.id} ${claim.start}` });
  };
  const outage = (unit, window) => button(`Out of service${window.note ? `: ${window.note}` : ''}`, () => showServiceWindow(unit, window),
    { class: 'strip outage', style: placed(window), title: dotted(`Out of service for ${span(window)}`, window.note), 'data-key': `${unit.id} ${window.id}` });
  const held = (hold) => h('span', { class: 'strip hold', style: placed(hold) }, `Hold for ${hold.site}${standingOf(hold) === 'In force' ? '' : `, ${standingOf(hold).toLowerCase()}`}`);
  const unitLane = ({ resource: unit, bookings, service_windows: outages = [], holds: ids = [], more }, i) => [
    lane(button([h('b', {}, unit.id), h('span', {}, dotted(km[unit.id] !== undefined && distance(km[unit.id]), unit.kind))],
      () => showUnit(unit, shiftOn(from), from > Date.now() ? new Date(from).toISOString() : undefined), { 'data-key': unit.id }),
    !unit.in_service && h('span', { class: 'problem' }, 'Out of service'),
    bookings.map((claim) => bar(rows[i], claim)),
    more && h('span', { class: 'cut-short' }, 'More: show fewer days')),
    [...inLanes(outages).map((some) => some.map((window) => outage(unit, window))), ...inLanes(holds.filter((hold) => ids.includes(hold.id))).map((some) => some.map(held))]
      .map((strips) => h('div', { class: 'under' }, lane(h('span', {}), strips))),
  ];
  meet(rows.flatMap((row) => row.bookings));
  fill($('#rows'), JSON.stringify(answer), lane(h('span', {}, day(from)), ticks.map(tick)), rows.map(unitLane));
  $('#rows').style.setProperty('--grid', ticks.map((time) => `linear-gradient(var(--grid-line) 0 0) ${percent(time)}% 0 / 1px no-repeat`).join());
  if (scrolledFor !== from) scrollToDaytime(scrolledFor = from, to);
  say($('#row-count'), `${answer.first + 1}–${answer.first + rows.length} of ${total.toLocaleString()}`);
  $('#paging').hidden = false;
  $('#earlier').disabled = answer.first === 0;
  $('#later').disabled = answer.first + ROWS >= total;
  $('#hold-shown').onclick = () => editHold({ resources: rows.map((row) => row.resource.id), start: from > Date.now() ? new Date(from).toISOString() : undefined });
}

// A failure here must not cost the board. The views Limits and Incidents say why they have none.
const refreshWarnings = latest(() => readWarnings(warned.window), (found) => {
  const total = found.warnings.length + (found.more ?? 0);
  $('#board-warnings').hidden = !total;
  say($('#board-warnings summary'), `${count(total, 'warning')} of duty limits or travel, in the whole fleet`);
  fill($('#board-warnings div'), JSON.stringify(found), warningList(false, found));
}, () => { $('#board-warnings').hidden = true; });

export const refreshBoard = latest(load, draw, (error) => {
  $('#paging').hidden = true;
  excuse($('#rows'))(error);
});

function turnTo(row) {
  first = Math.max(0, row);
  refreshBoard();
}

let typing;

// The day outlasts a reload, but not the tab, or tomorrow's board would open on yesterday.
fields.day.value = sessionStorage.getItem(DAY_KEY) ?? toInput(nextShift().start).slice(0, 10);
for (const [name, value] of Object.entries(settings.get('board', {}))) {
  if (name === 'kind' && value) fields.kind.append(h('option', { value }, value)); // until the fleet's kinds are known
  fields[name].value = value;
}
$('#board-filters').open = matchMedia('(min-width: 50rem)').matches;
form.oninput = ({ target }) => {
  settings.set('board', Object.fromEntries(REMEMBERED.map((name) => [name, fields[name].value])));
  if (target === fields.day && target.value) sessionStorage.setItem(DAY_KEY, target.value);
  clearTimeout(typing);
  typing = setTimeout(() => turnTo(0), target.type === 'select-one' ? 0 : TYPING_MS);
};
form.onsubmit = (event) => event.preventDefault();
$('#earlier').onclick = () => turnTo(first - ROWS);
$('#later').onclick = () => turnTo(first + ROWS);
