// What stands above every view: the answers to the user's own writes, and whether the view is stale.
import { allowStale, behind, post } from './api.js';
import { ask } from './dialog.js';
import { $, busy, button, fill, h, say } from './dom.js';
import { isOnDisk } from './durable.js';
import { abandon, dismiss, entries, isUnsaved, submit } from './outbox.js';
import { savedWords } from './story.js';
import { settings } from './user.js';
import { count } from './words.js';

const ANSWERS_SHOWN = 2;

const someOf = (abouts) => (abouts.length > 1 ? `${abouts[0]}, and ${abouts.length - 1} more` : abouts[0]);

export const NOT_ON_DISK = 'This device has not stored it yet, so keep the page open. It would be lost if the battery ran out.';

const UNSAVED = 'Not saved yet';

const unsaved = () => entries().filter((entry) => (isUnsaved(entry) || entry.reading) && !entry.write.seen);

let unsavedIDs = []; // as they were when the page last spoke of them

export function sayUnsaved(about) {
  unsavedIDs = unsaved().map(({ write }) => write.id);
  const prospect = entries().filter(isUnsaved).every(({ write }) => isOnDisk(write.id)) ? 'This page will keep trying while it is open.' : NOT_ON_DISK;
  say($('#done'), unsavedIDs.length ? `${UNSAVED}, as far as this page knows: ${about}. It may have arrived, so don’t make it again. ${prospect}` : '');
}

// recallUnsent is for a page that was closed or reloaded during a save. Its user would otherwise enter the same again.
export function recallUnsent() {
  if (unsaved().length) sayUnsaved(someOf(unsaved().map(({ about }) => about)));
}

// correctUnsaved keeps that notice true. The tabs share an outbox, so any of them may have sent a write, or dropped it.
export function correctUnsaved() {
  if (!$('#done').textContent.startsWith(UNSAVED)) return;
  const left = unsaved();
  if (!unsavedIDs.every((id) => left.some(({ write }) => write.id === id))) sayUnsaved(someOf(left.map(({ about }) => about)));
}

addEventListener('saved', ({ detail }) => say($('#done'), `Saved: ${someOf(detail)}.`));

// perform submits a write, and says in passing if it was done. Any other answer stays until it is dismissed.
export async function perform(write, details) {
  say($('#done'), '');
  const result = await submit(write, details);
  if (write.book && result?.outcome === 'booked') dispatchEvent(new CustomEvent('booked', { detail: result.id }));
  if (!result) sayUnsaved(details.about);
  else if (result.outcome === 'pending') say($('#done'), `Saved, with no answer yet: ${details.about}.`);
  else if (result.outcome !== 'rejected' && !entries().some((entry) => entry.write.id === result.id && entry.news)) {
    say($('#done'), `Saved${details.urgent ? ' as urgent' : ''}: ${savedWords(write, details.about, result)}.`);
  }
  if (result?.outcome === 'rejected') $('#answers').focus(); // or the caller's next focus would scroll the refusal out of view
  scrollTo(0, 0);
  return result;
}

let failed = null;

// attempt is for a form, which stays open if its write fails. The user has seen that failure, so the next try clears it.
export async function attempt(write, details) {
  if (failed) dismiss(failed);
  const result = await perform(write, details);
  failed = result?.outcome === 'rejected' && entries().find((entry) => entry.write.id === result.id);
  return result;
}

export const clearDone = () => say($('#done'), '');

const notice = (text, ...buttons) => h('div', { class: 'card alarm' }, h('p', {}, text), h('div', { class: 'row' }, buttons));

// A write that has worked, but otherwise than was asked, is no cause for alarm.
const hasWorked = ({ result }) => ['booked', 'applied'].includes(result?.outcome);

// together makes one notice of those about books that were made together.
function together(all) {
  const groups = new Map();
  for (const entry of all) groups.set(entry.series ?? entry.write.id, [...groups.get(entry.series ?? entry.write.id) ?? [], entry]);
  return [...groups.values()];
}

function answerCard(group, dismissAll) {
  const [first, ...rest] = group;
  return h('div', { class: `card ${group.every(hasWorked) ? 'notice' : 'alarm'}` }, h('p', {}, first.news),
    rest.length > 0 && h('details', {}, h('summary', {}, `And ${count(rest.length, 'more shift')} of the same plan`), h('ul', {}, rest.map(({ news }) => h('li', {}, news)))),
    h('div', { class: 'row' }, button('OK', dismissAll, { 'data-key': first.write.id })));
}

// dismissToldElsewhere drops the late refusal of a write whose loss has a card among the changes, with the remedies.
export function dismissToldElsewhere(lost) {
  const bookingsOf = (write) => write.plan?.flatMap((alternative) => alternative.do).flatMap(bookingsOf) ?? [write.amend?.booking ?? (write.book && write.id)];
  for (const entry of entries()) {
    if (entry.news && entry.undone && bookingsOf(entry.write).some((id) => lost.has(id))) dismiss(entry);
  }
}

let unfolded = false;

// drawAnswers shows the latest few, so that they don't push the changes out of sight.
export function drawAnswers() {
  const all = together(entries().filter((entry) => entry.news));
  unfolded &&= all.length > ANSWERS_SHOWN;
  const untold = unfolded ? all : all.slice(-ANSWERS_SHOWN);
  const unfold = () => {
    unfolded = true;
    drawAnswers();
    $('#answers button').focus();
  };
  const ok = (group) => () => {
    group.forEach(dismiss);
    $('[data-view]:not([hidden]) .title').focus();
  };
  fill($('#answers'), JSON.stringify([all.length, untold.flat().map(({ write, news }) => [write.id, news])]),
    all.length > untold.length && h('p', {}, button(`Show ${count(all.length - untold.length, 'earlier notice')}`, unfold)),
    untold.map((group) => answerCard(group, ok(group))));
}

async function giveUp() {
  if (!await ask('Stop waiting?', 'Do so only if this machine has lost its data. You go on without the bookings that it lacks.', 'Go on without them')) return;
  await post('/v1/session/reset');
  abandon();
  settings.remove('lastID'); // a thief may have fenced those ids
  location.reload();
}

function showStale() {
  allowStale();
  location.reload();
}

// A replica that answers can still refuse reads, while it lacks what this browser has seen.
export function drawStale() {
  const stop = button('Stop waiting', busy(giveUp));
  fill($('#stale'), JSON.stringify(behind),
    behind.missing && notice([h('strong', {}, 'This machine is behind you.'),
      ` It lacks ${behind.missing}. It won’t show you less than you already know, and in a cut-off camp that lasts until the link is back.`,
      ' Your bookings may be out of date. You can still book.'], button('Show what it has', showStale, { class: 'primary' }), stop),
    behind.stale && notice([h('strong', {}, 'Everything here is stale.'),
      ' It may lack what you have seen or booked before. This ends by itself when this machine has caught up.'], stop));
}
