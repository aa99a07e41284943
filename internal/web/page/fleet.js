// The fleet and the registered incidents, kept in the page for names, kinds and places. Calendars and attributes never are.
import { get, getAll } from './api.js';
import { $, fill, h } from './dom.js';
import { cache } from './user.js';
import { fold } from './words.js';

const SUGGESTIONS_MAX = 20;
const NAME_WORDS_MAX = 16;
const KM_PER_DEGREE = 6371 * Math.PI / 180;

export let fleet = new Map();
let folded = new Map(); // each unit's name and kind

function take(resources) {
  fleet = new Map(resources.map((r) => [r.id, r]));
  folded = new Map(resources.map((r) => [r, { id: fold(r.id), kind: fold(r.kind) }]));
  offerKinds(document);
  dispatchEvent(new Event('fleet'));
}

export let incidents = cache.get('incidents', []);

export const incidentNamed = (text) => incidents.find(({ name }) => fold(name) === fold(text));

export async function loadIncidents() {
  ({ incidents } = await get('/v1/incidents'));
  cache.set('incidents', incidents);
  dispatchEvent(new Event('incidents'));
  return incidents;
}

export const recallFleet = () => take(cache.get('fleet', []));

export async function loadFleet() {
  const [resources] = await Promise.all([getAll('/v1/resources', 'resources', { bare: true }), loadIncidents()]);
  const { compare } = new Intl.Collator([], { numeric: true }); // T-9 before T-10
  take(resources.sort((a, b) => compare(a.id, b.id)));
  cache.set('fleet', resources);
}

// offerKinds fills the selects that list kinds. Their data-kinds labels the empty choice.
export function offerKinds(within) {
  const sizes = new Map();
  for (const [unit, { kind }] of folded) sizes.set(kind, { spelt: sizes.get(kind)?.spelt ?? unit.kind, n: (sizes.get(kind)?.n ?? 0) + 1 });
  const kinds = [...sizes.values()].sort((a, b) => b.n - a.n).map(({ spelt }) => spelt);
  for (const select of within.querySelectorAll('[data-kinds]')) {
    const { value, dataset } = select;
    fill(select, kinds.join(), dataset.kinds && h('option', { value: '' }, dataset.kinds),
      kinds.map((kind) => h('option', { value: kind, selected: fold(kind) === fold(value) }, dataset.prefix, kind)));
  }
}

export function matching(text, kind) {
  const [part, sought] = [fold(text.trim()), fold(kind)];
  return [...folded].filter(([, r]) => (!sought || r.kind === sought) && r.id.includes(part)).map(([unit]) => unit);
}

// suggest offers a few names for what is being typed: a list of thousands would be slow.
export function suggest({ target }) {
  if (target.list?.id !== 'units') return;
  const some = matching(target.value).slice(0, SUGGESTIONS_MAX);
  fill($('#units'), some.map((r) => r.id).join(), some.map((r) => h('option', { value: r.id }, r.kind)));
}

const alike = (text) => matching(text).filter((r) => folded.get(r).id === fold(text));

// lookUp takes another spelling only if it fits one unit alone.
export const lookUp = (text) => fleet.get(text) ?? fleet.get(text.trim()) ?? (alike(text).length === 1 ? alike(text)[0] : undefined);

// asAsked returns a unit at the place where a crew asked for it, if that is among a request's places, or else at its registered incident.
// It may be at another fire by now.
export function asAsked(name, { places = [], incident = '' }) {
  const unit = lookUp(name);
  const { lat, lon } = places.find(({ resource }) => fold(resource) === fold(name)) ?? incidentNamed(incident) ?? unit ?? {};
  return unit && { ...unit, lat, lon };
}

// kindOf returns the folded kind of what a need or a slot asks for first.
export const kindOf = (need) => fold(need.resource ? fleet.get(need.resource)?.kind : need.else?.[0]?.kind);

// namesIn splits a list that was typed with lines, commas or spaces between its names. A known name may have those too.
export function namesIn(text, known) {
  const whole = new Set(known.map(fold));
  return text.split('\n').flatMap((line) => {
    const [words, names] = [[...line.matchAll(/[^\s,]+/g)], []];
    if (whole.has(fold(line))) return [line.trim()];
    while (words.length) {
      const upTo = (last) => line.slice(words[0].index, last.index + last[0].length);
      const end = Math.max(0, words.slice(0, NAME_WORDS_MAX).findLastIndex((last) => whole.has(fold(upTo(last)))));
      names.push(upTo(words[end]));
      words.splice(0, end + 1);
    }
    return names;
  });
}

// unitNamed forgives the case, but not a name that nobody has.
export function unitNamed(text) {
  const unit = lookUp(text);
  if (!unit && alike(text).length) throw new Error(`Several units have that name: ${alike(text).map(({ id }) => `“${id}”`).join(', ')}. Spell it exactly.`);
  if (!unit) throw new Error(`There is no unit called “${text}”. Pick one from the list.`);
  return unit;
}

export function placeNamed(text) {
  const degrees = text.match(/^\s*(-?\d+\.?\d*)[\s,]+(-?\d+\.?\d*)\s*$/);
  const place = degrees ? { lat: Number(degrees[1]), lon: Number(degrees[2]) } : lookUp(text) ?? incidentNamed(text);
  if (!place || Math.abs(place.lat) > 90 || Math.abs(place.lon) > 180) throw new Error('Give the place as the name of a unit or a registered incident, or as latitude and longitude: 44.06, -121.31');
  return { lat: place.lat, lon: place.lon };
}

// offset returns how far one place is from another along the sphere, and how much of
// that is east and north.
export function offset(from, to) {
  const { sin, cos, atan2, hypot, PI } = Math;
  const [a, b, turn] = [from.lat, to.lat, to.lon - from.lon].map((degrees) => degrees * PI / 180);
  const x = cos(b) * sin(turn);
  const y = cos(a) * sin(b) - sin(a) * cos(b) * cos(turn);
  const km = atan2(hypot(x, y), sin(a) * sin(b) + cos(a) * cos(b) * cos(turn)) * 180 / PI * KM_PER_DEGREE;
  const bearing = atan2(x, y);
  return { km, east: km * sin(bearing), north: km * cos(bearing) };
}
