// @ts-check
// The duty limits, which an administrator sets, and the units that are booked beyond them.
/** @import { Limit, Limits, Warnings } from 'api' */
import { get } from './api.js';
import { badge } from './badge.js';
import { knownTags } from './capable.js';
import { ask, showForm } from './dialog.js';
import { $, busy, button, excuse, field, fill, h, latest, table } from './dom.js';
import { fleet } from './fleet.js';
import { attempt, perform } from './notices.js';
import { user } from './user.js';
import { readWarnings, warningList } from './warnings.js';
import { count, fold } from './words.js';

const maySet = user.rights === 'admin';

/** @type {Limit[]} */
let listed = [];

/** @param {{ kind?: string, tag?: string }} limit */
const unitsWords = ({ kind, tag }) => (kind ? `each ${kind}` : `each unit with the tag ${tag}`);

/** @param {{ hours: number, in_hours: number }} limit */
const hoursWords = ({ hours, in_hours: window }) => `${count(hours, 'hour')} in any ${window > 48 && window % 24 === 0 ? count(window / 24, 'day') : count(window, 'hour')}`;

/** @param {Limit} [limit] */
const essence = (limit) => limit && `${unitsWords(limit)} ${hoursWords(limit)}`;

/** @param {Limit} [old] */
function edit(old) {
  const all = [{ kind: old?.kind, tag: old?.tag }, ...[...fleet.values()].map(({ kind }) => ({ kind })), ...knownTags().map((tag) => ({ tag }))].slice(old ? 0 : 1);
  const choices = [...new Map(all.map((units) => [fold(unitsWords(units)), units])).values()];
  const hours = { type: 'number', min: 0.25, max: 744, step: 'any', required: true };
  showForm(old ? `Change ${old.id}` : 'Set a duty limit', [
    !old && field('Name, which a refusal gives', { name: 'limit', required: true, maxlength: 60, placeholder: 'flight-day', autocomplete: 'off' }),
    h('label', {}, 'For', h('select', { name: 'units', required: true }, choices.map((units, value) => h('option', { value }, unitsWords(units))))),
    h('div', { class: 'row' }, field('At most so many hours', { ...hours, name: 'hours', value: old?.hours ?? 8 }), field('In any so many hours', { ...hours, name: 'window', value: old?.in_hours ?? 24 })),
    h('p', {}, 'It binds later bookings. Those that there are stay as they are.'),
  ], 'Set the limit', async (/** @type {Record<string, HTMLInputElement>} */ fields) => {
    const id = old?.id ?? fields.limit.value.trim().replace(/\s+/g, '-');
    const limit = { id, ...choices[Number(fields.units.value)], hours: Number(fields.hours.value), in_hours: Number(fields.window.value) };
    if (!/^[\w.~:@+=-]+$/.test(id)) throw new Error('Name the limit with letters from A to Z, digits, spaces, dots and dashes.');
    if (!old && listed.some((other) => fold(other.id) === fold(id))) throw new Error(`There is a limit ${id} already. Choose “Change” in its row.`);
    if (old && essence(old) !== essence((await get('/v1/limits')).limits.find((/** @type {Limit} */ other) => other.id === id))) {
      throw new Error('Somebody has changed or ended this limit since you opened it. Go back, and look at it again.');
    }
    if (limit.hours >= limit.in_hours) throw new Error('Allow fewer hours than the window has.');
    const result = await attempt({ put_limit: limit }, { about: `limiting ${unitsWords(limit)} to ${hoursWords(limit)}` });
    if (result?.outcome === 'rejected') throw new Error(`That did not work: ${result.reason}.`);
  });
}

/** @param {Limit} limit */
async function end(limit) {
  if (!await ask(`End the limit ${limit.id}?`, `It allows ${unitsWords(limit)} ${hoursWords(limit)}.`, 'End it')) return;
  await perform({ put_limit: { id: limit.id, remove: true } }, { about: `ending the limit ${limit.id}` });
  $('#new-limit').focus();
}

/** @param {Limit} limit */
const limitRow = (limit) => h('tr', { class: 'card' },
  h('th', { scope: 'row' }, limit.id, ' ', limit.state !== 'committed' && badge(limit)), h('td', {}, unitsWords(limit)), h('td', {}, hoursWords(limit)),
  maySet && h('td', {}, h('div', { class: 'row' }, button('Change', () => edit(limit), { 'data-key': `${limit.id} edit` }), button('End', busy(() => end(limit)), { 'data-key': `${limit.id} end` }))));

/** @param {[Limits, Warnings]} answer */
function draw(answer) {
  [{ limits: listed }] = answer;
  fill($('#limit-list'), JSON.stringify(answer),
    listed.length ? table(['Limit', 'For', 'At most', ...maySet ? ['Actions'] : []], listed.map(limitRow)) : h('p', { class: 'quiet' }, 'There are no duty limits.'),
    warningList('Booked beyond a limit', answer[1]));
}

export const refreshLimits = latest(() => Promise.all([get('/v1/limits'), readWarnings({ kind: 'over_limit' })]), draw, excuse($('#limit-list')));

Object.assign($('#new-limit'), { hidden: !maySet, onclick: () => edit() });
