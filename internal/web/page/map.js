// What is free nearby, drawn by distance and bearing from a place. It needs no tiles.
import { freeUnits, knownTags } from './capable.js';
import { $, button, fill, h, latest, svg } from './dom.js';
import { incidentNamed, matching, namesIn, offset, placeNamed } from './fleet.js';
import { book } from './form.js';
import { cache, settings, user } from './user.js';
import { isUntouched, readWindow, setWindow } from './window.js';
import { attributeWords, distance, dotted, moment, nextShift } from './words.js';

const DOTS_MAX = 200;
const LISTED_MAX = 15;
const RADIUS = 90; // of the outer ring, in a picture 200 wide
const DOT = 2;
const LETTER = { width: 3.8, height: 7 };

const form = $('#map-form');
const fields = form.elements;

let placeTyped = false; // a place that was only guessed must not become that of the booking form

// usualPlace is the last that the user gave, or else the incident or the unit that the user works with, or else any unit.
const usualPlace = () => settings.get('place') ?? incidentNamed(settings.get('words')?.incident)?.name ??
  cache.get('bookings')?.bookings[0]?.slots[0].resource ?? matching('', fields.kind.value)[0]?.id ?? '';

async function load() {
  if (document.activeElement !== fields.place) fields.place.value ||= usualPlace();
  if (!form.checkValidity()) throw new Error('Fill in the fields above.');
  const centre = placeNamed(fields.place.value);
  if (placeTyped) settings.set('place', fields.place.value);
  const window = readWindow(fields);
  const km = Number(fields.km.value);
  const search = { kind: fields.kind.value, ...centre, within_km: km, ...window, where: fields.where.value.trim(), view: fields.view.value };
  const free = await freeUnits(search, namesIn(fields.tags.value, knownTags()), DOTS_MAX + 1);
  return { centre, km, window, free: free.slice(0, DOTS_MAX), more: free.length > DOTS_MAX };
}

// marks places the units, nearest first. Those on one spot share a name, and a name
// that would cover another is left out.
function marks({ centre, km, free }) {
  const spots = [];
  for (const unit of free) {
    const { east, north } = offset(centre, unit);
    const [x, y] = [east * RADIUS / km, -north * RADIUS / km];
    const spot = spots.find((s) => Math.hypot(s.x - x, s.y - y) < DOT);
    if (spot) spot.ids.push(unit.id);
    else spots.push({ x, y, ids: [unit.id] });
  }
  const labels = [];
  for (const { x, y, ids } of spots) {
    const text = ids.length > 1 ? `${ids[0]} +${ids.length - 1}` : ids[0];
    const width = text.length * LETTER.width;
    const left = x + width > RADIUS ? x - 2 * DOT - width : x + 2 * DOT;
    const covers = (other) => Math.abs(other.y - y) < LETTER.height && other.left < left + width && left < other.left + other.width;
    if (!labels.some(covers)) labels.push({ text, left, width, y });
  }
  return [
    spots.map(({ x, y, ids }) => svg('circle', { class: 'dot', cx: x, cy: y, r: DOT }, svg('title', {}, ids.join(', ')))),
    labels.map(({ text, left, y }) => svg('text', { class: 'name', x: left, y: y + DOT }, text)),
  ];
}

function chart(answer) {
  const ring = (part) => [
    svg('circle', { class: 'ring', r: RADIUS * part }),
    svg('text', { class: 'scale', y: RADIUS * part + 7, 'text-anchor': 'middle' }, `${answer.km * part} km`),
  ];
  return svg('svg', { viewBox: '-100 -100 200 200', role: 'img', 'aria-label': 'A map of the free units that are listed beside it' },
    [0.5, 1].map(ring),
    svg('text', { class: 'scale', y: -RADIUS - 2, 'text-anchor': 'middle' }, 'North'),
    svg('path', { class: 'centre', d: 'M-4 0H4M0 -4V4' }),
    marks(answer));
}

function draw(answer) {
  const { free, more, window } = answer;
  const version = JSON.stringify(answer);
  const line = (unit) => h('tr', {},
    h('th', { scope: 'row' }, unit.id), h('td', {}, distance(unit.distance_km), unit.seen_at && h('div', { class: 'quiet' }, `seen ${moment(unit.seen_at)}`)), h('td', {}, (unit.tags ?? []).join(', '), unit.attributes && h('div', { class: 'quiet' }, dotted(...attributeWords(unit.attributes)))),
    h('td', {}, user.books && button('Book', () => book([{ resource: unit.id, ...window }]), { 'aria-label': `Book ${unit.id}`, 'data-key': unit.id })));
  fill($('#chart'), version, chart(answer));
  fill($('#free'), version,
    h('h3', {}, free.length ? `${more ? 'Over ' : ''}${free.length} free, nearest first` : 'Nothing is free. Try further away, or fewer hours: a unit is also left out if it would pass a duty limit.'),
    h('table', {}, h('tbody', {}, free.slice(0, LISTED_MAX).map(line))));
}

function fail({ message }) {
  fill($('#chart'), message, h('p', {}, message));
  fill($('#free'), message);
}

export const refreshMap = latest(load, draw, fail);

setWindow(fields, nextShift());
addEventListener('hashchange', () => isUntouched(fields) && setWindow(fields, nextShift()));
form.oninput = ({ target }) => {
  placeTyped ||= target === fields.place;
  refreshMap();
};
form.onsubmit = (event) => event.preventDefault();
