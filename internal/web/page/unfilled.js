// @ts-check
// The requests that got no unit, each with the replica's offer. A dispatcher sees everybody's, and a crew its own.
/** @import { Diversion, Need, Offer, Offers, Unfilled, UnfilledPage } from 'api' */
import { find, get, getAll } from './api.js';
import { badge } from './badge.js';
import { status } from './banner.js';
import { tagWords, wishesOf } from './capable.js';
import { ask } from './dialog.js';
import { agreeOnLosers } from './divert.js';
import { $, busy, button, excuse, fill, h, laterFocus, latest, say, table } from './dom.js';
import { doublesList, heldWords } from './doubles.js';
import { book } from './form.js';
import { historyButton } from './history.js';
import { stillListed } from './level5.js';
import { hasPart, meet } from './names.js';
import { clearDone, perform } from './notices.js';
import { diversionWords, offerWords, takeAll, takeLabel, takenWords } from './offers.js';
import { radioWords } from './reach.js';
import { STALE_FILL, needWords, whyNot } from './story.js';
import { restOf } from './swap.js';
import { settings, user } from './user.js';
import { count, crewOf, dotted, fold, incidentWords, isOver, span } from './words.js';

const READ_MAX = 2000; // requests with an offer, and as many without
const PAGE = 50;

/** @type {Record<string, string>} */
const WHY_UNFILLED = { diverted: 'It was diverted.', no_rights: 'Its camp had not yet heard of the earlier booking.' };

const form = $('#unfilled-form');
const fields = form.elements;

// What Apply would cover outlasts a reload: the filters, and the requests that the user has unticked.
const KEPT_KEY = `${settings.prefix}unfilled`;
const kept = JSON.parse(sessionStorage.getItem(KEPT_KEY) ?? '{}');
const leftOut = new Set(kept.leftOut);
const keep = () => sessionStorage.setItem(KEPT_KEY, JSON.stringify({ filters: [...new FormData(form)], leftOut: [...leftOut].slice(-READ_MAX) }));

/**
 * nameOf is the same after a refused try, which lists the request under another book.
 * @param {Unfilled} request
 */
const nameOf = ({ owner, incident, request }) => JSON.stringify([owner, fold(incident), fold(request)]);

let shown = PAGE;
let applying = false;

const reachKM = () => Number(fields.km.value) || 100;

async function load() {
  if (!fields.km.checkValidity()) throw new Error('“Within km” must be a whole number from 1 to 2,000.');
  const [incident, km, params] = [fields.incident.value.trim(), reachKM(), { mine: !user.dispatches, kind: fields.kind.value }];
  /** @type {[Offers, UnfilledPage]} */
  const [offers, page] = await Promise.all([
    get('/v1/offers', { ...params, incident_has: incident, within_km: km, gaps: fields.gaps.checked, most: READ_MAX }),
    get('/v1/unfilled', { ...params, limit: incident ? READ_MAX : shown }), // for the doubles
  ]);
  const doubles = (page.doubles ?? []).filter(({ bookings }) => bookings.some((booking) => hasPart(booking.incident, incident)));
  return { ...offers, incident, km, doubles, moreDoubles: page.more_doubles ?? 0 };
}

/** @param {Offer} offer */
async function take(offer) {
  if (!(await stillListed([offer])).length) throw new Error(STALE_FILL);
  await perform({ book: offer.book }, { urgent: offer.urgent, about: `booking ${needWords(offer.units)}, for ${crewOf(offer)}` });
}

/**
 * divert first shows who would lose, as things stand now.
 * @param {Offer} offer
 */
async function divert(offer) {
  const asked = /** @type {Diversion} */ (offer.divert).book;
  const losers = await agreeOnLosers(asked.needs);
  if (losers) await take({ ...offer, units: /** @type {Diversion} */ (offer.divert).units, book: { ...asked, ...losers } });
}

/**
 * choose opens the form with the offer, or else with what was asked for.
 * @param {Offer} offer
 */
function choose(offer) {
  const { needs, book: offered, request, crew, incident, note, owner } = offer;
  const slots = (offered?.needs ?? needs).filter((need) => !isOver(need)).map((need) => {
    const [{ start, end }, first] = [restOf({ ...need, resource: '' }), need.else?.[0]];
    return need.resource ? { resource: need.resource, start, end } : { search: { ...first, within_km: Math.max(first?.within_km ?? 0, reachKM()) }, start, end };
  });
  book(slots, { request, wanted: needs, unfilled: offer, crew, incident, note, for: owner === user.name ? undefined : owner });
}

/**
 * withdraw names the version of another's booking, since that may hold a unit by the time the cancel commits.
 * @param {Offer} request
 */
async function withdraw(request) {
  const [what, { booking, owner }] = [needWords(request.needs), request];
  const ended = owner !== user.name && await find('bookings', booking);
  const version = owner === user.name ? undefined : ['diverted', 'cancelled'].includes(ended?.status) ? ended.version : booking;
  const effect = request.owner === user.name ? 'It will no longer be listed for dispatch.' : `No unit will be sent for it, and ${request.owner} is told.`;
  if (!await ask('Withdraw this request?', `${crewOf(request)} asked for ${what}. ${effect} ${radioWords(status)}`, 'Yes, withdraw it', 'Keep it')) return;
  const result = await perform({ cancel: { booking, if_version: version } }, { about: `withdrawing the request for ${what}` });
  /** @type {Unfilled[]} */
  const listed = version && result?.outcome === 'applied' ? await getAll('/v1/unfilled', 'requests', { owner }).catch(() => []) : [];
  if (!listed.some((other) => nameOf(other) === nameOf(request))) return;
  clearDone();
  throw new Error('That request has been made again meanwhile, so it stays listed. Look at it once more.');
}

/** @param {Offer[]} offers */
async function apply(offers) {
  const focus = laterFocus();
  applying = true;
  clearDone();
  try {
    const listed = await stillListed(offers);
    const results = await takeAll(listed, (done) => say($('#apply'), `Booking… ${done} of ${listed.length}`));
    say($('#done'), takenWords(results, offers.length - listed.length));
  } finally {
    applying = false;
    await refreshUnfilled();
    focus('#unfilled-title');
  }
}

/**
 * needLine has one for all the needs that are equal.
 * @type {(need: Need, i: number, needs: Need[]) => unknown}
 */
function needLine(need, i, needs) {
  const equal = needs.filter((other) => JSON.stringify(other) === JSON.stringify(need));
  const tags = need.resource ? [] : wishesOf(need.else?.[0] ?? {}).map(tagWords);
  return equal[0] === needs[i] &&
    h('p', {}, h('strong', {}, equal.length > 1 && `${equal.length} × `, need.resource ?? `Any ${need.else?.[0].kind}`), tags.length > 0 && ` (${tags.join(', ')})`, ' ', span(need));
}

/** @type {(offer: Offer, km: number) => unknown} */
function offerLines(offer, km) {
  if (offer.book) return h('p', { class: offer.gaps && 'problem' }, `${offerWords(offer)}.`, offer.gaps && ' That ends the request, so the gap will no longer be listed.');
  return offer.may_be_filled_by?.map((booking) => h('p', { class: 'problem' }, `It may be filled already: ${dotted(heldWords(booking), booking.incident)}. If so, withdraw it.`)) ??
    [h('p', { class: 'problem' }, `Nothing as capable is free within ${km} km${offer.cause === 'over_limit' ? ', and within its duty limits' : ''}.`), offer.divert && h('p', {}, diversionWords(offer.divert))];
}

/** @type {(offer: Offer, km: number, onTick?: () => void) => HTMLElement} */
function requestRow(offer, km, onTick) {
  const key = (/** @type {string} */ action) => ({ 'data-key': `${offer.booking} ${action}` });
  /** @type {(label: string, name: string, task: (offer: Offer) => Promise<unknown>) => HTMLElement} */
  const action = (label, name, task) => button(label, busy(async () => {
    const focus = laterFocus();
    await task(offer);
    focus('#unfilled-title');
  }), key(name));
  const onchange = (/** @type {{ target: HTMLInputElement }} */ { target }) => {
    leftOut[target.checked ? 'delete' : 'add'](nameOf(offer));
    keep();
    onTick?.();
  };
  const who = [offer.urgent && h('strong', { class: 'problem' }, 'Urgent '), dotted(crewOf(offer), incidentWords(offer), !offer.request.includes(':') && offer.request)];
  return h('tr', { class: `card ${offer.urgent ? 'alarm' : ''}` },
    h('th', { scope: 'row' }, onTick && offer.book ? h('label', { class: 'tick' }, h('input', { type: 'checkbox', checked: !leftOut.has(nameOf(offer)), onchange, ...key('tick') }), h('span', {}, who)) : who),
    h('td', {}, offer.needs.filter((need) => !isOver(need)).map(needLine), offer.note && h('p', {}, `“${offer.note}”`)),
    h('td', {}, offerLines(offer, km), h('p', { class: 'quiet' }, WHY_UNFILLED[offer.cause] ?? whyNot('The wanted unit', offer), ' ', offer.state !== 'committed' && badge(offer))),
    h('td', {}, h('div', { class: 'row' }, offer.book && action(takeLabel(offer), 'fill', take), offer.divert && action('Divert…', 'divert', divert),
      button('Choose…', () => choose(offer), key('choose')),
      action('Withdraw', 'withdraw', withdraw), user.dispatches && historyButton(offer.booking))));
}

/** @param {Offer[]} offers */
function drawApply(offers) {
  const chosen = offers.filter((offer) => offer.book && !leftOut.has(nameOf(offer)));
  say($('#apply'), `Apply: fill ${count(chosen.length, 'request')}`);
  Object.assign($('#apply'), { disabled: !chosen.length, onclick: busy(() => apply(chosen)) });
}

/** @param {Awaited<ReturnType<typeof load>>} answer */
function draw(answer) {
  if (applying) return;
  const { offers, fillable, unfillable, more, incident, km, doubles, moreDoubles } = answer;
  const [total, some] = [fillable + unfillable, offers.slice(0, shown)];
  const radio = total > 0 && radioWords(status);
  const onTick = fillable > 1 ? () => drawApply(offers) : undefined;
  const headline = `${more ? 'More than ' : ''}${count(total, 'request')} ${total === 1 ? 'has' : 'have'} no unit${total > 1 ? `, and ${fillable ? fillable.toLocaleString() : 'none'} can be filled now` : ''}.`;
  meet(some);
  fill($('#unfilled-list'), JSON.stringify([some, fillable, total, more, incident, km, doubles, moreDoubles, radio]),
    radio && h('p', { class: 'problem' }, radio),
    doublesList(doubles, moreDoubles),
    h('p', { class: 'row story' }, total ? headline : `No request is waiting for a unit${incident && ` in incidents with “${incident}” in their name`}, as far as this machine knows.`,
      onTick && button('', null, { id: 'apply', class: 'primary', 'data-key': 'apply' })),
    total > 0 && table(['Request', 'Wanted', 'Offer', 'By itself'], some.map((offer) => requestRow(offer, km, onTick))),
    (offers.length > shown || moreDoubles > 0) && h('p', {}, button('Show later ones', showMore, { 'data-key': 'more' })));
  onTick?.();
}

export const refreshUnfilled = latest(load, draw, (/** @type {Error} */ error) => applying || excuse($('#unfilled-list'))(error));

function showMore() {
  shown *= 4;
  refreshUnfilled();
}

for (const [name, value] of kept.filters ?? []) {
  if (name === 'kind' && value) fields.kind.append(h('option', { value }, value)); // until the fleet's kinds are known
  Object.assign(fields[name], name === 'gaps' ? { checked: true } : { value });
}
form.onchange = form.onsubmit = (/** @type {Event} */ event) => {
  event.preventDefault();
  keep();
  refreshUnfilled();
};
