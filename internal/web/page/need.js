// One unit of the booking form, with its fallbacks: from a need to fields, and back.
import { $, button, h } from './dom.js';
import { offerKinds, placeNamed, unitNamed } from './fleet.js';
import { count, fromInput, toInput } from './words.js';

const NEARBY_KM = 20;

// The fallbacks on offer. read is given the field's text, and the kind and place of the need.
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

export function fallbackWords({ resource, kind, within_km: km, shift_minutes: shift }) {
  const what = resource || (kind && `any ${kind} within ${km} km`);
  const when = shift && `${count(Math.abs(shift) / 60, 'hour')} ${shift > 0 ? 'later' : 'earlier'}`;
  return [what, when].filter(Boolean).join(' ');
}

function formOf(fallback) {
  if (fallback.shift_minutes) return ['later', fallback.shift_minutes / 60];
  return fallback.resource ? ['unit', fallback.resource] : ['nearby', fallback.within_km];
}

function fallbackRow(form, value) {
  const { label, unit, field } = FALLBACKS[form];
  const change = ({ target }) => {
    const next = fallbackRow(target.value);
    row.replaceWith(next);
    $('select', next).focus();
  };
  const remove = () => {
    $('[name=add]', row.closest('fieldset')).focus();
    row.remove();
  };
  const row = h('div', { class: 'row' }, 'else',
    h('select', { 'aria-label': 'Else', onchange: change },
      Object.entries(FALLBACKS).map(([name, f]) => h('option', { value: name, selected: name === form }, f.label))),
    h('input', { ...field, ...(value && { value }), required: true, 'aria-label': `${label} ${unit}` }), unit,
    button('✕', remove, { 'aria-label': 'Remove this fallback' }));
  return row;
}

// nameKind puts the real kind into "any like it within", once that is known.
function nameKind(fieldset) {
  let kind;
  try {
    kind = fieldset.elements.kind.value || unitNamed(fieldset.elements.resource.value).kind;
  } catch {
    kind = 'like it';
  }
  for (const option of fieldset.querySelectorAll('[value=nearby]')) option.textContent = `any ${kind} within`;
}

function showFields(fieldset) {
  for (const label of fieldset.querySelectorAll('[data-for]')) {
    label.hidden = label.control.disabled = (label.dataset.for === 'kind') !== Boolean(fieldset.elements.kind.value);
  }
  nameKind(fieldset);
}

export function needFields(need) {
  const fieldset = document.importNode($('#need').content.firstElementChild, true);
  const fields = fieldset.elements;
  const fallbacks = [...(need.else ?? [{ within_km: NEARBY_KM }])];
  offerKinds(fieldset);
  if (!need.resource && fallbacks[0]?.near) {
    const { kind, within_km: km, near } = fallbacks.shift();
    fields.kind.value = kind;
    fields.km.value = km;
    fields.place.value = `${near.lat}, ${near.lon}`;
  }
  fields.resource.value = need.resource ?? '';
  fields.start.value = toInput(need.start);
  fields.end.value = toInput(need.end);
  $('.fallbacks', fieldset).append(...fallbacks.map((fallback) => fallbackRow(...formOf(fallback))));

  fields.add.onclick = () => {
    $('select', $('.fallbacks', fieldset).appendChild(fallbackRow('nearby'))).focus();
    nameKind(fieldset);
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
  const { kind, resource, km, place, start, end } = fieldset.elements;
  if (end.value <= start.value) throw new Error('“Until” must be later than “From”.');
  const unit = kind.value ? null : unitNamed(resource.value);
  const like = unit ? { kind: unit.kind } : { kind: kind.value, near: placeNamed(place.value) };
  const search = unit ? null : { ...like, within_km: Number(km.value) };
  const fallbacks = [...$('.fallbacks', fieldset).children].map((row) =>
    FALLBACKS[$('select', row).value].read($('input', row).value, like, search));
  return { resource: unit?.id, start: fromInput(start.value), end: fromInput(end.value), else: search ? [search, ...fallbacks] : fallbacks };
}
