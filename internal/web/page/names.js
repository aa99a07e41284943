// The crews and incidents that the page has met, as suggestions and for a search by part of a name.
import { get } from './api.js';
import { $, fill, h } from './dom.js';
import { meetOwners } from './owners.js';
import { fold, thisMinute } from './words.js';

const SAMPLE = 1000;
const NAMES_MAX = 500;
const ALIKE_MAX = 10;

const met = { crew: new Map(), incident: new Map() }; // by the folded name

export function meet(things) {
  meetOwners(things.filter((thing) => !thing.mark)); // a change's `by` is who caused it
  for (const [field, names] of Object.entries(met)) {
    for (const { [field]: name } of things) if (name && names.size < NAMES_MAX && !names.has(fold(name))) names.set(fold(name), name);
    fill($(`#${field}s`), names.size, [...names.values()].sort().map((name) => h('option', { value: name })));
  }
}

let sampled = {};

// The bookings of some time name most of what is going on then, so they are read when a name is first wanted.
export function sample(window = {}) {
  if (!sampled.done || sampled.from !== window.from) {
    const done = get('/v1/bookings', { from: thisMinute(), ...window, limit: SAMPLE }).then(({ bookings }) => meet(bookings), () => { sampled = {}; });
    sampled = { from: window.from, done };
  }
  return sampled.done;
}

// namesLike returns the name that was typed. Unless that is a whole name, it adds those that contain it.
export async function namesLike(field, text, window) {
  const [names, part] = [met[field], fold(text)];
  if (part && !names.has(part)) await sample(window);
  if (!part || names.has(part)) return [names.get(part) ?? ''];
  return [text.trim(), ...[...names].filter(([folded]) => folded.includes(part)).map(([, name]) => name).slice(0, ALIKE_MAX)];
}

addEventListener('focusin', ({ target }) => ['crews', 'incidents'].includes(target.list?.id) && !sampled.done && sample());
