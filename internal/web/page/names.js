// The crews and incidents that the page has met, as suggestions, and the search by part of a name.
import { get } from './api.js';
import { $, fill, h } from './dom.js';
import { incidents } from './fleet.js';
import { meetOwners } from './owners.js';
import { fold, thisMinute } from './words.js';

const SAMPLE = 1000;
const NAMES_MAX = 500;

const met = { crew: new Map(), incident: new Map() }; // by the folded name

export function meet(things) {
  meetOwners(things.filter((thing) => !thing.mark)); // a change's `by` is who caused it
  for (const [field, names] of Object.entries(met)) {
    for (const { [field]: name } of things) if (name && names.size < NAMES_MAX && !names.has(fold(name))) names.set(fold(name), name);
    fill($(`#${field}s`), names.size, [...names.values()].sort().map((name) => h('option', { value: name })));
  }
}

let sampled = null;

// The coming bookings name most of what is going on, so they are read when a suggestion is first wanted.
export const sample = () => (sampled ??= get('/v1/bookings', { from: thisMinute(), limit: SAMPLE }).then(({ bookings }) => meet(bookings), () => { sampled = null; }));

// hasPart reports whether a filter's text selects a name. A replica matches only whole names, and no list of the names
// is complete. So a view that is given such a text reads everybody's rows, and selects among them itself.
export const hasPart = (name, text) => fold(name).includes(fold(text));

addEventListener('focusin', ({ target }) => ['crews', 'incidents'].includes(target.list?.id) && sample());
addEventListener('incidents', () => meet(incidents.map(({ name }) => ({ incident: name }))));
