// The crews and incidents that the page has met, as suggestions: a filter must match a name exactly.
import { get } from './api.js';
import { $, fill, h } from './dom.js';
import { thisMinute } from './words.js';

const SAMPLE = 1000;
const NAMES_MAX = 500;

const met = { crew: new Set(), incident: new Set() };

export function meet(things) {
  for (const [field, names] of Object.entries(met)) {
    for (const thing of things) if (thing[field] && names.size < NAMES_MAX) names.add(thing[field]);
    fill($(`#${field}s`), names.size, [...names].sort().map((name) => h('option', { value: name })));
  }
}

// spelt forgives the case of a name that the page has met.
export function spelt(field, text) {
  const name = text.trim();
  return met[field].has(name) ? name : [...met[field]].find((known) => known.toLowerCase() === name.toLowerCase()) ?? name;
}

let sampled = false;

// The next bookings name most of what is going on, so they are read when a name is first wanted.
addEventListener('focusin', ({ target }) => {
  if (sampled || !['crews', 'incidents'].includes(target.list?.id)) return;
  sampled = true;
  get('/v1/bookings', { from: thisMinute(), limit: SAMPLE }).then(({ bookings }) => meet(bookings), () => { sampled = false; });
});
