// One unit of the booking form, with its fallbacks: from a need to fields, and back.
import { conditionOf, demanding, shunnedBy, shunning, tagWords, wishesOf } from './capable.js';
import { $, button, fill, h } from './dom.js';
import { lookUp, matching, offerKinds, placeNamed, unitNamed } from './fleet.js';
import { settings } from './user.js';
import { readWindow, windowFields } from './window.js';
import { fold } from './words.js';

export const NEARBY_KM = 20;
const TAGS_OFFERED_MAX = 12;

// The fallbacks on offer. read is given the field's text, a search for what is like the need, and the
// need's own search if it names no unit.
const FALLBACKS = {
  nearby: {
    label: 'any like it within', unit: 'km', field: { type: 'number', min: 1, max: 2000, value: NEARBY_KM },
    read: (km, like) => ({ ...like, within_km: Number(km) }),
  },
  unit: {
    label: 'this unit:', unit: '', field: { list: 'units', autocomplete: 'off' },
    read: (name) => ({ resource: unitNamed(name).id }),
  },
  later: {
    label: 'the same, later by', unit: 'hours', field: { type: 'number', step: 0.25, value: 1 },
    read: (hours, like, search) => ({ ...search, shift_minutes: Math.round(hours * 60) }),
  },
};

function fallbackRow(form, value = FALLBACKS[form].field.value) {
  const { label, unit, field } = FALLBACKS[form];
  const change = ({ target }) => {
    const next = fallbackRow(target.value);
    const fieldset = row.closest('fieldset');
    row.replaceWith(next);
    $('select', next).focus();
    showFields(fieldset);
  };
  const remove = () => {
    const fieldset = row.closest('fieldset');
    fieldset.elements.add.focus();
    row.remove();
    showFields(fieldset);
  };
  const row = h('div', { class: 'row' }, 'else',
    h('select', { 'aria-label': 'Else', onchange: change },
      Object.entries(FALLBACKS).map(([name, f]) => h('option', { value: name, selected: name === form }, f.label))),
    h('span', { class: 'row' }, h('input', { ...field, value, required: true, 'aria-label': `${label} ${unit}` }), unit,
      button('✕', remove, { 'aria-label': 'Remove this fallback' })));
  return row;
}

function commonTags(kind) {
  const counts = new Map();
  for (const tag of matching('', kind).flatMap((unit) => unit.tags ?? [])) counts.set(tag, (counts.get(tag) ?? 0) + 1);
  return [...counts.keys()].sort((a, b) => counts.get(b) - counts.get(a)).slice(0, TAGS_OFFERED_MAX).sort();
}

const wished = new WeakMap(); // by fieldset: the unit that it was opened with, if any, and the tags, the condition and the shunned units that were asked for then

// offerTags ticks all that the unit has, so that a substitute is as capable unless the crew says otherwise.
function offerTags(fieldset, kind, unit) {
  const first = wished.get(fieldset);
  const ticked = (first && first.resource === unit?.id ? first.tags : unit?.tags) ?? [];
  const own = [...ticked, ...unit?.tags ?? []];
  const tags = (kind ? [...own, ...commonTags(kind)] : []).filter((tag, i, all) => all.findIndex((other) => fold(other) === fold(tag)) === i);
  const group = $('.tags', fieldset);
  const searches = !unit || [...fieldset.querySelectorAll('.fallbacks select')].some((select) => select.value === 'nearby');
  group.hidden = !tags.length || !searches;
  fill(group, JSON.stringify([kind, own]), h('legend', {}, unit ? 'A substitute must have' : 'It must have'),
    tags.map((tag) => h('label', { class: 'tick' }, h('input', { type: 'checkbox', value: tag, checked: ticked.includes(tag) }), first?.condition ? tag : tagWords(tag))));
}

export function showFields(fieldset) {
  const { kind, resource } = fieldset.elements;
  for (const label of fieldset.querySelectorAll('[data-for]')) {
    label.hidden = label.control.disabled = (label.dataset.for === 'kind') !== Boolean(kind.value);
  }
  const unit = kind.value ? null : lookUp(resource.value);
  const sought = kind.value || unit?.kind;
  for (const option of fieldset.querySelectorAll('[value=nearby]')) option.textContent = `any ${sought ?? 'like it'} within`;
  offerTags(fieldset, sought, unit);
}

function rowFor({ resource, kind, within_km: km, shift_minutes: minutes }) {
  if (minutes) return fallbackRow('later', minutes / 60);
  return kind ? fallbackRow('nearby', km) : fallbackRow('unit', resource);
}

// needFields starts with the given fallbacks, or else with the usual one. A slot may have a search in place of its unit.
export function needFields(slot, fallbacks) {
  const fieldset = document.importNode($('#need').content.firstElementChild, true);
  const fields = fieldset.elements;
  offerKinds(fieldset);
  fields.resource.value = slot.resource ?? '';
  fields.place.value = settings.get('place', '');
  const { search } = slot;
  if (search) {
    fields.kind.value = [...fields.kind.options].find(({ value }) => fold(value) === fold(search.kind))?.value ?? '';
    fields.km.value = search.within_km;
    if (search.near) [fields.place.value, fields.place.dataset.given] = [`${search.near.lat}, ${search.near.lon}`, ''];
  }
  const demands = search ?? fallbacks?.find(({ kind }) => kind);
  const { units: shunned, where } = shunnedBy(demands);
  const condition = search && conditionOf({ ...search, where });
  if (demands) wished.set(fieldset, { resource: slot.resource, tags: condition ? search.tags ?? [] : wishesOf(demands), condition, shunned });
  if (condition) $('.tags', fieldset).after(h('p', { class: 'quiet' }, `A search keeps the request’s condition: ${condition}`));
  $('.window', fieldset).append(windowFields(slot));
  $('.fallbacks', fieldset).append(...fallbacks?.map(rowFor) ?? (search ? [] : [fallbackRow('nearby')]));

  fields.add.onclick = () => {
    $('select', $('.fallbacks', fieldset).appendChild(fallbackRow('nearby'))).focus();
    showFields(fieldset);
  };
  fields.remove.onclick = () => {
    fieldset.remove();
    $('#add-need').focus();
  };
  fields.kind.onchange = () => $('.fallbacks', fieldset).replaceChildren(); // they were for something else
  fieldset.oninput = fieldset.onchange = () => showFields(fieldset);
  showFields(fieldset);
  return fieldset;
}

export function readNeed(fieldset) {
  const { kind, resource, km, place } = fieldset.elements;
  const window = readWindow(fieldset.elements);
  const unit = kind.value ? null : unitNamed(resource.value);
  showFields(fieldset); // the fleet may have come since the unit was typed
  const tags = [...fieldset.querySelectorAll('.tags :checked')].map((box) => box.value);
  const { condition, shunned = [] } = wished.get(fieldset) ?? {};
  const demands = condition ? { tags, where: condition } : demanding(tags); // beside a condition, the replica's offers also take tags literally
  const [like] = shunning([unit ? { kind: unit.kind, ...demands } : { kind: kind.value, near: placeNamed(place.value), ...demands }], shunned);
  const search = unit ? null : { ...like, within_km: Number(km.value) };
  const fallbacks = [...$('.fallbacks', fieldset).children].map((row) =>
    FALLBACKS[$('select', row).value].read($('input', row).value, like, search));
  return { resource: unit?.id, ...window, else: search ? [search, ...fallbacks] : fallbacks };
}
