// Holds: units that are set aside for a camp, so that what it books while cut off stands.
import { Problem, getAll } from './api.js';
import { status } from './banner.js';
import { ask, showForm } from './dialog.js';
import { $, busy, button, excuse, field, fill, h, latest } from './dom.js';
import { fleet, namesIn, unitNamed } from './fleet.js';
import { attempt, perform } from './notices.js';
import { entries, isUnsent, readFor } from './outbox.js';
import { merged, sameTerms, termsOf } from './terms.js';
import { meant, readWindow, windowFields } from './window.js';
import { count, daysLater, dotted, isOver, list, overlap, span, thisMinute } from './words.js';

const USUAL_DAYS = 3;
const NAMED_MAX = 30;

const knownSites = () => [...new Set([status?.site, ...(status?.sites ?? []).map((s) => s.site), ...(status?.links ?? []).map((l) => l.site)])].filter(Boolean);

export const standingOf = (hold) => (isOver(hold) ? 'Over' : hold.in_force ? 'In force' : 'Dormant');

// doubts lists what is easy to get wrong in a hold, and costly.
function doubts(hold, replaced) {
  const silent = status?.sites?.find((s) => s.site === hold.site)?.silent_s > 10;
  return [
    !knownSites().includes(hold.site) && `This machine has not heard of “${hold.site}”. A site that does not exist is always cut off, so these units would be lost to everybody.`,
    ...replaced.map(({ id, site }) => `This replaces the hold “${id}”. If ${site} is cut off, what it has booked inside the old one may no longer stand.`),
    silent && `${hold.site} is out of touch, so it can’t hear of this hold or rely on it until it is back.`,
  ].filter(Boolean);
}

const clashes = (hold, others) => others.filter((other) => other.id !== hold.id && other.site !== hold.site && overlap(other, hold))
  .map((other) => ({ ...other, units: hold.resources.filter((unit) => other.resources.includes(unit)) })).filter(({ units }) => units.length)
  .map((other) => `The hold “${other.id}” for ${other.site} has ${list(other.units)} for ${span(other)}.`);

// withUnsent returns a hold as this browser's unsent writes will leave it.
const withUnsent = (hold) => Object.assign({ ...hold }, ...entries().filter((entry) => isUnsent(entry) && entry.write.put_hold?.id === hold.id).map(({ write }) => write.put_hold));

function othersChange(former, current, hold) {
  if (!current) return former && `The hold “${former.id}” has been ended since you opened it. This sets it again.`;
  return !sameTerms(former, current) &&
    `${current.by} has changed this hold since you opened it. With both changes it has ${list(hold.resources)} for ${span(hold)}.`;
}

function holdIn(fields) {
  const resources = [...new Set(namesIn(fields.resources.value, [...fleet.keys()]).map((name) => unitNamed(name).id))];
  const id = fields.hold.value.trim().replace(/\s+/g, '-'); // it is also an id
  if (!/^[\w.~:@+=-]+$/.test(id)) throw new Error('Name the hold with letters from A to Z, digits, spaces, dots and dashes.');
  return { id, site: fields.site.value.trim(), resources, ...readWindow(fields), when: fields.when.value };
}

// putHold is given the hold as the form first showed it, if it is not new. Under another name, the old one is ended once the new one stands.
export async function putHold(typed, former) {
  const read = () => readFor(`setting the hold “${typed.id}” of ${list(typed.resources)} for ${typed.site}`, ['putHold', typed, former], () => getAll('/v1/holds', 'holds'));
  const holds = (await read()).map(withUnsent);
  const formerID = former?.id;
  const current = holds.find(({ id }) => id === formerID);
  const hold = current ? merged(termsOf(former), typed, termsOf(current)) : typed;
  const { resources } = hold;
  if (!resources.length) throw new Error('Name at least one unit.');
  if (!await meant([hold])) return false;
  const warnings = [othersChange(former, current, hold), ...doubts(hold, holds.filter(({ id }) => id === hold.id || id === formerID))].filter(Boolean);
  if (warnings.length && !await ask('Before you go on', warnings.map((text) => h('p', {}, text)), 'Set it all the same')) return false;
  // The question may have been open for long. If the replica no longer answers, the write must still reach the outbox.
  const latest = current && (await read().catch((error) => (error instanceof Problem ? holds : Promise.reject(error)))).map(withUnsent);
  if (latest && othersChange(current, latest.find(({ id }) => id === formerID), hold)) return putHold(typed, former);
  const terms = current?.id === hold.id ? termsOf(current) : undefined;
  const result = await attempt({ put_hold: hold, note: current?.note }, { terms, about: `holding ${count(resources.length, 'unit')} for ${hold.site}` });
  if (result?.outcome === 'rejected') throw new Error(clashes(hold, holds).join(' ') || `That did not work: ${result.reason}.`);
  if (!formerID || formerID === hold.id) return true;
  if (result?.outcome !== 'applied') throw new Error(`The new hold has no answer yet, so “${formerID}” has not been ended. End it once “${hold.id}” is listed.`);
  return perform({ put_hold: { id: formerID, resources: [] } }, { about: `renaming the hold “${formerID}” to “${hold.id}”` });
}

export function editHold({ id, site, resources = [], when, start = thisMinute(), end = daysLater(start, USUAL_DAYS) }) {
  showForm('Hold units for a camp', [
    h('div', { class: 'row' },
      field('Name of the hold', { name: 'hold', value: id, required: true }),
      field('For the site', { name: 'site', value: site, required: true, list: 'sites', autocomplete: 'off' })),
    h('datalist', { id: 'sites' }, knownSites().map((value) => h('option', { value }))),
    h('label', {}, 'Units', h('textarea', { name: 'resources', required: true, rows: 3 }, resources.join('\n'))),
    windowFields({ start, end }),
    h('label', {}, 'Other sites are kept out', h('select', { name: 'when' },
      h('option', { value: 'cut_off' }, 'only while that site is cut off'), h('option', { value: 'always', selected: when === 'always' }, 'all the time'))),
  ], 'Set the hold', async (fields) => putHold(holdIn(fields), id && { id, site, resources, start, end, when }));
}

async function end({ id, site }) {
  if (!await ask(`End the hold “${id}”?`, `If ${site} is cut off, what it has booked inside the hold may no longer stand.`, 'End it')) return;
  await perform({ put_hold: { id, resources: [] } }, { about: `ending the hold “${id}”` });
  $('#new-hold').focus();
}

function card(hold) {
  const { id, site, resources } = hold;
  const others = resources.length - NAMED_MAX;
  return h('li', { class: `card ${hold.state === 'committed' ? '' : 'tentative'}` },
    h('p', { class: 'row' }, h('strong', { class: 'unit' }, `${id}, for ${site}`),
      h('span', { class: `badge ${standingOf(hold) === 'In force' ? 'held' : ''}` }, standingOf(hold)),
      hold.state !== 'committed' && h('span', { class: 'badge tentative' }, '? Not final: the site can’t rely on it yet')),
    h('p', {}, resources.slice(0, NAMED_MAX).join(resources.some((name) => name.includes(',')) ? '; ' : ', '), others > 0 && ` and ${others} more`),
    h('p', { class: 'quiet' }, dotted(span(hold), hold.when === 'always' ? 'all the time' : 'while the site is cut off', `set by ${hold.by}`, hold.note)),
    h('div', { class: 'row' }, button('Change the hold', () => editHold(withUnsent(hold)), { 'data-key': `${id} edit` }),
      button('End the hold', busy(() => end(hold)), { 'data-key': `${id} end` })));
}

const draw = (holds) => fill($('#hold-list'), JSON.stringify([holds, holds.map(standingOf)]),
  holds.length ? h('ul', { class: 'cards' }, holds.map(card)) : h('p', { class: 'quiet' }, 'There are no holds.'));

export const refreshHolds = latest(() => getAll('/v1/holds', 'holds'), draw, excuse($('#hold-list')));

$('#new-hold').onclick = () => editHold({});
