// What is free nearby, drawn by distance and bearing from a place. It needs no tiles.
import { get, load as recall, save } from './api.js';
import { $, button, fill, h, latest, svg } from './dom.js';
import { matching, offset, placeNamed } from './fleet.js';
import { book } from './form.js';
import { distance, fromInput, nextShift, toInput } from './words.js';

const DOTS_MAX = 200;
const LISTED_MAX = 15;
const RADIUS = 90; // of the outer ring, in a picture 200 wide
const LABEL = { width: 36, height: 7 };

const form = $('#map-form');
const fields = form.elements;

async function load() {
  if (document.activeElement !== fields.place) fields.place.value ||= recall('place', matching('', fields.kind.value)[0]?.id ?? '');
  if (!form.checkValidity()) throw new Error('Fill in the fields above.');
  const centre = placeNamed(fields.place.value);
  save('place', fields.place.value);
  const window = { start: fromInput(fields.start.value), end: fromInput(fields.end.value) };
  const km = Number(fields.km.value);
  const page = await get('/v1/availability', {
    kind: fields.kind.value, ...centre, within_km: km, ...window, view: fields.view.value, limit: DOTS_MAX,
  });
  return { centre, km, window, free: page.resources, more: Boolean(page.next) };
}

// marks places the units, nearest first. One that would cover a name is counted under that name.
function marks({ centre, km, free }) {
  const dots = [];
  const labels = [];
  for (const unit of free) {
    const { east, north } = offset(centre, unit);
    const [x, y] = [east * RADIUS / km, -north * RADIUS / km];
    dots.push(svg('circle', { class: 'dot', cx: x, cy: y, r: 2 }, svg('title', {}, unit.id)));
    const near = labels.find((label) => Math.abs(label.x - x) < LABEL.width && Math.abs(label.y - y) < LABEL.height);
    if (!near) labels.push({ x, y, id: unit.id, others: 0 });
    else if (Math.hypot(near.x - x, near.y - y) < 2) near.others++;
  }
  return [dots, labels.map(({ x, y, id, others }) =>
    svg('text', { class: 'name', x: x > RADIUS / 2 ? x - 4 : x + 4, y: y + 2, 'text-anchor': x > RADIUS / 2 ? 'end' : 'start' },
      id, others > 0 && ` +${others}`))];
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
    h('th', { scope: 'row' }, unit.id), h('td', {}, distance(unit.distance_km)), h('td', {}, (unit.tags ?? []).join(', ')),
    h('td', {}, button('Book', () => book({ resource: unit.id, ...window }), { 'aria-label': `Book ${unit.id}`, 'data-key': unit.id })));
  fill($('#chart'), version, chart(answer));
  fill($('#free'), version,
    h('h2', {}, free.length ? `${more ? 'Over ' : ''}${free.length} free, nearest first` : 'Nothing is free. Try further away.'),
    h('table', {}, h('tbody', {}, free.slice(0, LISTED_MAX).map(line))));
}

function fail({ message }) {
  fill($('#chart'), message, h('p', {}, message));
  fill($('#free'), message);
}

export const refreshMap = latest(load, draw, fail);

fields.start.value = toInput(nextShift().start);
fields.end.value = toInput(nextShift().end);
form.oninput = refreshMap;
form.onsubmit = (event) => event.preventDefault();
