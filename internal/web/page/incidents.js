// @ts-check
// The register of incidents: where each is, and how it ranks. Below it are the units that can't get from one to the next in time.
/** @import { Incident, Warnings } from 'api' */
import { badge } from './badge.js';
import { ask, showForm } from './dialog.js';
import { $, busy, button, excuse, field, fill, h, latest, table } from './dom.js';
import { incidentNamed, loadIncidents, placeNamed } from './fleet.js';
import { ifChecked, latestOf } from './level5.js';
import { attempt, perform } from './notices.js';
import { user } from './user.js';
import { readWarnings, warningList } from './warnings.js';

const PRIORITIES = ['None', '1, the highest', '2', '3', '4', '5, the lowest'];

/** @param {Incident} [old] */
function edit(old) {
  showForm(old ? `Change ${old.name}` : 'Register an incident', [
    !old && field('Name, as bookings give it', { name: 'incident', required: true, maxlength: 60, list: 'incidents', autocomplete: 'off' }),
    field('Where (a unit that is there, or lat, lon)', { name: 'place', required: true, list: 'units', autocomplete: 'off', value: old && `${old.lat}, ${old.lon}` }),
    h('label', {}, 'Priority', h('select', { name: 'priority' }, PRIORITIES.map((label, value) => h('option', { value, selected: value === (old?.priority ?? 0) }, label)))),
  ], 'Save', async (/** @type {Record<string, HTMLInputElement>} */ fields) => {
    const name = old?.name ?? fields.incident.value.trim();
    if (!old && incidentNamed(name)) throw new Error(`${name} is registered already. Choose “Change” in its row.`);
    const [{ lat, lon }, priority] = [placeNamed(fields.place.value), Number(fields.priority.value)];
    const unchanged = old ? [lat === old.lat && lon === old.lon && 'position', priority === (old.priority ?? 0) && 'priority'].filter(Boolean)
      : priority ? [] : ['priority']; // another site may have registered it too
    if (unchanged.length === 2) return;
    const now = old && await latestOf(old);
    if (old && !now) throw new Error(`${name} has been taken out of the register.`);
    const left = unchanged.includes('position') ? { lat: now?.lat, lon: now?.lon } : unchanged.length > 0 && { priority: now?.priority ?? 0 };
    const result = await attempt({ put_incident: { name, lat, lon, priority, ...left }, leave: left ? ifChecked(unchanged) : undefined }, { about: `${old ? 'changing' : 'registering'} ${name}` });
    if (result?.outcome === 'rejected') throw new Error(`That did not work: ${result.reason}.`);
  });
}

/** @param {Incident} incident */
async function remove({ name }) {
  if (!await ask(`Take ${name} out of the register?`, 'Its bookings stay. It loses its place and its priority.', 'Take it out')) return;
  await perform({ put_incident: { name, remove: true } }, { about: `taking ${name} out of the register` });
  $('#new-incident').focus();
}

/** @param {Incident} incident */
const incidentRow = (incident) => h('tr', { class: 'card' },
  h('th', { scope: 'row' }, incident.name, ' ', incident.state !== 'committed' && badge(incident)),
  h('td', {}, incident.priority ? `Priority ${incident.priority}` : 'No priority'),
  h('td', {}, `${incident.lat}, ${incident.lon}`),
  user.dispatches && h('td', {}, h('div', { class: 'row' }, button('Change', () => edit(incident), { 'data-key': `${incident.name} edit` }),
    button('Remove', busy(() => remove(incident)), { 'data-key': `${incident.name} remove` }))));

/** @param {[Incident[], Warnings]} answer */
function draw(answer) {
  const [incidents, warnings] = answer;
  fill($('#incident-list'), JSON.stringify(answer),
    incidents.length ? table(['Incident', 'Priority', 'Place', ...user.dispatches ? ['Actions'] : []], incidents.map(incidentRow)) : h('p', { class: 'quiet' }, 'No incident is registered.'),
    warningList('Too far apart to travel between', warnings));
}

export const refreshIncidents = latest(() => Promise.all([loadIncidents(), readWarnings({ kind: 'too_far' })]), draw, excuse($('#incident-list')));

$('#new-incident').onclick = () => edit();
