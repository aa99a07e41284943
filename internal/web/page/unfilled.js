// @ts-check
// The requests that got no unit. A dispatcher sees everybody's and a crew its own, each with what is free for it.
/** @import { Nearby, Need, Unfilled, UnfilledPage } from 'api' */
import { find, get, getAll } from './api.js';
import { badge } from './badge.js';
import { status } from './banner.js';
import { conditionOf, demanding, freeUnits, tagWords, wishesOf } from './capable.js';
import { ask } from './dialog.js';
import { $, busy, button, excuse, fill, h, laterFocus, latest } from './dom.js';
import { doublesList, heldWords } from './doubles.js';
import { asAsked } from './fleet.js';
import { book } from './form.js';
import { historyButton } from './history.js';
import { hasPart, meet } from './names.js';
import { perform } from './notices.js';
import { radioWords } from './reach.js';
import { needWords, why } from './story.js';
import { user } from './user.js';
import { count, crewOf, distance, dotted, isOver, list, overlap, span, thisMinute } from './words.js';

const PAGE = 20;
const FILTERED_MAX = 1000;
const REACH_KM = 100;
const FREE_SHOWN = 3;

const form = $('#unfilled-form');
let limit = PAGE;

/**
 * An Offer is what is left of a need, with a search for units like its first choice, the nearest free ones, and the one to book.
 * @typedef {{ need: Need, search?: object, free: Nearby[], unit?: Nearby }} Offer
 */

/** @type {(need: Need, places: Unfilled['places'], most: number) => Promise<Offer>} */
async function offerFor(asked, places, most) {
  const need = { ...asked, start: Date.parse(asked.start) < Date.now() ? thisMinute() : asked.start };
  const first = need.else?.[0];
  const like = need.resource ? asAsked(need.resource, places) : first && { ...first, ...first.near };
  if (!like) return { need, free: [] };
  const { kind, lat, lon, where, tags = [] } = like;
  const within_km = Math.max(like.within_km ?? 0, REACH_KM);
  const search = { kind, near: { lat, lon }, within_km, ...(where ? { tags, where } : demanding(tags)) };
  return { need, search, free: await freeUnits({ kind, lat, lon, within_km, start: need.start, end: need.end }, wishesOf({ tags, where }), most) };
}

/** @type {(request: Unfilled) => Promise<Offer[]>} */
async function offersFor({ needs, places }) {
  const offers = await Promise.all(needs.filter((need) => !isOver(need)).map((need) => offerFor(need, places, FREE_SHOWN + needs.length)));
  for (const offer of offers) offer.unit = offer.free.find(({ id }) => !offers.some((other) => other.unit?.id === id && overlap(other.need, offer.need)));
  return offers;
}

/**
 * withNote adds that of a diverted booking. A replica gives none for a book that it has refused.
 * @type {(request: Unfilled) => Promise<Unfilled & { note?: string }>}
 */
const withNote = async (request) => (request.cause === 'diverted' ? { ...request, note: (await find('bookings', request.booking).catch(() => null))?.note } : request);

async function load() {
  const [incident, params] = [form.elements.incident.value.trim(), { mine: !user.dispatches, kind: form.elements.kind.value }];
  /** @type {UnfilledPage} */
  const first = await get('/v1/unfilled', { ...params, limit: incident ? FILTERED_MAX : limit }); // only this page has the doubles
  /** @type {{ requests: Unfilled[], next?: string }} */
  const { requests: all, next } = incident && first.next ? { requests: await getAll('/v1/unfilled', 'requests', params) } : first;
  const doubles = (first.doubles ?? []).filter(({ bookings }) => bookings.some((booking) => hasPart(booking.incident, incident)));
  const selected = all.filter((request) => hasPart(request.incident, incident));
  const requests = await Promise.all(selected.slice(0, limit).map(withNote));
  return { requests, incident, doubles, moreDoubles: first.more_doubles ?? 0, more: Boolean(next) || selected.length > limit, offers: await Promise.all(requests.map(offersFor)) };
}

/** @type {(request: Unfilled & { note?: string }) => { request: string, crew: string, incident: string, note?: string, for?: string }} */
const labelsOf = ({ request, crew, incident, note, owner }) => ({ request, crew, incident, note, for: owner === user.name ? undefined : owner });

// Only the replica can judge a condition, so it chooses the unit for a need that has one.
/** @type {(offer: Offer) => boolean} */
const hasCondition = ({ need }) => !need.resource && Boolean(need.else?.[0].where);

/** @type {(request: Unfilled, offers: Offer[]) => Promise<unknown>} */
function fillRequest(request, offers) {
  const needs = offers.map((offer) => ({ ...offer.need, resource: hasCondition(offer) ? undefined : offer.unit?.id, else: [offer.search] }));
  return perform({ book: { needs, keep: true, ...labelsOf(request) } }, { urgent: request.urgent, about: `booking ${needWords(needs)}, for ${crewOf(request)}` });
}

/** @param {Unfilled} request */
async function withdraw(request) {
  const what = needWords(request.needs);
  const effect = request.owner === user.name ? 'It will no longer be listed for dispatch.' : `No unit will be sent for it, and ${request.owner} is told.`;
  if (!await ask('Withdraw this request?', `${crewOf(request)} asked for ${what}. ${effect} ${radioWords(status)}`, 'Yes, withdraw it', 'Keep it')) return;
  await perform({ cancel: { booking: request.booking } }, { about: `withdrawing the request for ${what}` });
}

/** @type {(need: Need) => boolean} */
const isUnjudged = (need) => !need.resource && Boolean(conditionOf(need.else?.[0] ?? {}));

/**
 * needLines has one for all the needs that are equal.
 * @type {(offer: Offer, i: number, offers: Offer[]) => unknown}
 */
function needLines({ need, search, free }, i, offers) {
  const equal = offers.filter((other) => JSON.stringify(other.need) === JSON.stringify(need));
  if (equal[0] !== offers[i]) return [];
  const tags = need.resource ? [] : wishesOf(need.else?.[0] ?? {}).map(tagWords);
  const units = free.slice(0, FREE_SHOWN).map((unit) => `${unit.id} (${distance(unit.distance_km)})`);
  return [
    h('p', {}, h('strong', { class: 'unit' }, equal.length > 1 && `${equal.length} × `, need.resource ?? `Any ${need.else?.[0].kind}`), tags.length > 0 && ` (${tags.join(', ')})`, ' ', span(need)),
    units.length ? h('p', {}, `Free${isUnjudged(need) ? ', but perhaps not meeting its condition' : ''}: ${list(units)}.`) : search && h('p', { class: 'problem' }, `Nothing as capable is free within ${REACH_KM} km.`),
  ];
}

/** @type {(request: Unfilled, offers: Offer[]) => HTMLElement} */
function card(request, offers) {
  /** @type {(action: string, task: () => Promise<unknown>, look?: string) => (label: string) => HTMLElement} */
  const action = (name, task, look) => (label) => button(label, busy(async () => {
    const focus = laterFocus();
    await task();
    focus('#unfilled-title');
  }), { class: look, 'data-key': `${request.booking} ${name}` });
  const units = list([...new Set(offers.map((offer) => (hasCondition(offer) ? 'the nearest that suits' : offer.unit?.id)))].filter(Boolean));
  const slots = offers.map(({ need: { resource, start, end }, search, unit }) => (resource ? { resource: unit?.id ?? resource, start, end } : { search, start, end }));
  return h('li', { class: `card ${request.urgent ? 'alarm' : ''}` },
    h('p', { class: 'row' }, request.urgent && h('strong', { class: 'problem' }, 'Urgent'),
      h('strong', {}, dotted(crewOf(request), request.incident, !request.request.includes(':') && request.request)), request.state !== 'committed' && badge(request)),
    offers.map(needLines),
    h('p', { class: 'quiet' }, request.cause === 'diverted' ? 'It was diverted.' : why(request)),
    request.may_be_filled_by?.map((booking) => h('p', { class: 'problem' }, `It may be filled already: ${dotted(heldWords(booking), booking.incident)}. If so, withdraw it.`)),
    h('div', { class: 'row' },
      offers.length > 0 && offers.every(({ unit }) => unit) && action('fill', () => fillRequest(request, offers), 'primary')(`Fill with ${units}`),
      button('Choose…', () => book(slots, labelsOf(request)), { 'data-key': `${request.booking} choose` }),
      action('withdraw', () => withdraw(request))('Withdraw'),
      user.dispatches && historyButton(request.booking)));
}

/** @param {Awaited<ReturnType<typeof load>>} answer */
function draw({ requests, incident, doubles, moreDoubles, more, offers }) {
  const total = `${more ? 'More than ' : ''}${count(requests.length, 'request')} ${requests.length === 1 ? 'has' : 'have'} no unit.`;
  const radio = requests.length > 0 && radioWords(status);
  meet(requests);
  fill($('#unfilled-list'), JSON.stringify([requests, incident, doubles, moreDoubles, offers, more, radio]),
    radio && h('p', { class: 'problem' }, radio),
    doublesList(doubles, moreDoubles),
    h('p', { class: 'story' }, requests.length ? total : `No request is waiting for a unit${incident && ` in incidents with “${incident}” in their name`}, as far as this machine knows.`),
    h('ul', { class: 'cards' }, requests.map((request, i) => card(request, offers[i]))),
    (more || moreDoubles > 0) && h('p', {}, button('Show later ones', showMore, { 'data-key': 'more' })));
}

export const refreshUnfilled = latest(load, draw, excuse($('#unfilled-list')));

function showMore() {
  limit += PAGE;
  refreshUnfilled();
}

form.onchange = refreshUnfilled;
form.onsubmit = (/** @type {Event} */ event) => {
  event.preventDefault();
  refreshUnfilled();
};
