// @ts-check
// What has become of bookings since some time, for the dispatcher who takes over. Cancelled bookings are found here.
/** @import { Happening, HappeningsPage } from 'api' */
import { get } from './api.js';
import { badge } from './badge.js';
import { $, button, excuse, fill, h, latest, table } from './dom.js';
import { unitNamed } from './fleet.js';
import { historyButton } from './history.js';
import { meet } from './names.js';
import { STALE_FILL, askedWords, whyNot } from './story.js';
import { HOUR_MS, count, crewOf, dotted, fromInput, moment, slotsWords, toInput } from './words.js';

const PAGE = 200;
const SHIFT_HOURS = 12;

const form = $('#handover-form');
const fields = form.elements;
let wanted = PAGE;

/**
 * What is final stays as it is, so a refresh reads on from the last commit.
 * @type {{ key?: string, final: Happening[], after?: number, partial?: boolean }}
 */
let read = { final: [] };

async function load() {
  if (!fields.since.value) throw new Error('Say since when.');
  const params = { since: fromInput(fields.since.value), incident: fields.incident.value.trim(), resource: fields.unit.value.trim() && unitNamed(fields.unit.value).id };
  const key = JSON.stringify(params);
  let { final, after, partial } = read.key === key ? read : { final: [], after: undefined, partial: false };
  /** @type {Happening[]} */
  let waiting = [];
  let more = true;
  for (let cursor = after; more && final.length + waiting.length < wanted;) {
    /** @type {HappeningsPage & { forgotten?: boolean }} */
    const { happenings, commit: through, next, forgotten } = await get('/v1/history', { ...params, after: cursor, limit: PAGE });
    partial ||= forgotten;
    const isRead = (/** @type {Happening} */ { commit = Infinity }) => commit <= through;
    [final, waiting] = [[...final, ...happenings.filter(isRead)], [...waiting, ...happenings.filter((each) => !isRead(each))]];
    [after, cursor, more] = [through, next, Boolean(next)];
  }
  read = { key, final, after, partial };
  const all = [...final, ...waiting];
  return { happenings: all.slice(0, Math.max(wanted, final.length)), more: more || all.length > Math.max(wanted, final.length), since: params.since, partial };
}

/**
 * relabelling says from whom to whom a booking has gone, and from which incident.
 * @param {Happening} happening
 */
function relabelling({ owner, crew, incident, was_owner: wasOwner, was_crew: wasCrew, was_incident: wasIncident }) {
  /** @type {(crew?: string, owner?: string) => string} */
  const who = (label, name) => (label && wasOwner !== undefined ? `${label} (${name})` : crewOf({ crew: label, owner: name }));
  return [
    (wasOwner ?? wasCrew) !== undefined && `It has gone from ${who(wasCrew ?? crew, wasOwner ?? owner)} to ${who(crew, owner)}.`,
    wasIncident !== undefined && `It has gone from ${wasIncident || 'no incident'} to ${incident || 'no incident'}.`,
  ].filter(Boolean).join(' ');
}

/** @param {Happening} happening */
function deed(happening) {
  const { what, was, now, asked = [], rewrite } = happening;
  const [had, has] = [slotsWords(was), slotsWords(now)];
  if (what === 'booked') return `Booked ${has}`;
  if (what === 'refused') return `Did not get ${askedWords(asked)}`;
  if (what === 'withdrawn') return `Withdrew the request${asked.length ? ` for ${askedWords(asked)}` : ''}`;
  if (rewrite) return what === 'cancelled' ? `Erased ${had || 'a booking'} from the record` : `Corrected the record of ${had || 'a booking'}${had === has ? '' : ` to ${has}`}`;
  if (what === 'amended') return had === has ? `${relabelling(happening) ? 'Reassigned' : 'Changed the details of'} ${has}` : `Changed ${had || 'a booking'} to ${has}`;
  return `${what === 'diverted' ? 'Diverted' : 'Cancelled'} ${had || 'a booking'}${has && `, which keeps ${has}`}`;
}

/** @param {Happening} happening */
const reasonOf = ({ what, now, cause }) => (what === 'refused' && cause === 'changed' ? STALE_FILL : whyNot(now?.length ? 'The first choice' : 'It', { cause }));

/** @param {Happening} happening */
const line = (happening) => h('tr', { class: 'card' },
  h('th', { scope: 'row' }, dotted(moment(happening.at), happening.by), ' ', happening.state !== 'committed' && badge(happening)),
  h('td', {}, dotted(crewOf(happening), happening.incident, !happening.request?.includes(':') && happening.request)),
  h('td', {}, h('p', {}, deed(happening)), relabelling(happening) && h('p', {}, relabelling(happening)), h('p', { class: 'quiet' }, dotted(reasonOf(happening), ...[happening.reason, happening.note].map((text) => text && `“${text}”`))),
    happening.override && h('p', { class: 'problem' }, `It overrides the duty limits: “${happening.override}”`)),
  h('td', {}, historyButton(happening.booking)));

/** @param {Awaited<ReturnType<typeof load>>} answer */
function draw({ happenings, more, since, partial }) {
  meet(happenings);
  fill($('#handover-list'), JSON.stringify([happenings, more, since, partial]),
    partial && h('p', { class: 'problem' }, 'This list may have gaps, since this machine has forgotten what happened before the last archive. Ask the office.'),
    h('p', { class: 'story' }, happenings.length ? `${more ? 'The first ' : ''}${count(happenings.length, 'change')} since ${moment(since)}.` : `Nothing since ${moment(since)}, as far as this machine knows.`),
    happenings.length > 0 && table(['When, and by whom', 'For', 'What', 'In full'], happenings.map(line)),
    more && h('p', {}, button('Show later ones', showMore, { 'data-key': 'more' })));
}

export const refreshHandover = latest(load, draw, excuse($('#handover-list')));

function showMore() {
  wanted *= 3;
  refreshHandover();
}

fields.since.value = toInput(new Date(Date.now() - SHIFT_HOURS * HOUR_MS).setMinutes(0));
form.onchange = form.onsubmit = (/** @type {Event} */ event) => {
  event.preventDefault();
  wanted = PAGE;
  refreshHandover();
};
