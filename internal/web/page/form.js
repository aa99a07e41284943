// The form that books, and that changes a booking.
import { load, save } from './api.js';
import { $, report, say } from './dom.js';
import { newID, submit } from './ledger.js';
import { needFields, readNeed } from './need.js';
import { nextShift } from './words.js';

const form = $('#booking');
let amending = null; // the booking being changed, and its version when the form was opened

function reset(needs = [nextShift()], change = null) {
  amending = change;
  $('#needs').replaceChildren(...needs.map(needFields));
  say($('#booking-title'), change ? 'Change this booking' : 'Book');
  say($('#send'), change ? 'Save the change' : 'Book');
  say($('#booking-problem'), '');
  $('#stop-amending').hidden = !change;
  $('#words').hidden = form.elements.crew.disabled = Boolean(change);
  form.elements.note.value = '';
}

function open(needs, change) {
  reset(needs, change);
  location.hash = 'book';
  setTimeout(() => $('#booking-title').focus()); // once the view has switched
}

// amend starts from what the booking holds now. What was first asked for would undo a
// dispatcher's change or a fallback. A unit that was asked for keeps its fallbacks.
export function amend({ id, needs, now }) {
  const present = now.slots.map(({ resource, start, end }) =>
    ({ resource, start, end, else: needs.find((need) => need.resource === resource)?.else }));
  open(present, { booking: id, if_version: now.version });
}

export const book = (need) => open([need]);

async function send() {
  const needs = [...$('#needs').children].map(readNeed);
  const id = newID();
  if (amending) {
    const result = await submit(amending.booking, { id, amend: { ...amending, needs } });
    if (result?.cause === 'changed') {
      report(new Error('The booking changed while this form was open, so your change was not made. Look at it again, and press Change if you still want to.'));
    } else if (result?.outcome === 'rejected') {
      const caveat = result.state === 'committed' ? '' : ' If it goes through after all, you will be told here.';
      report(new Error(`The change did not work, so the booking is as it was: ${result.reason}.${caveat}`));
    }
  } else {
    const [crew, incident, note] = ['crew', 'incident', 'note'].map((name) => form.elements[name].value.trim());
    save('words', { crew, incident });
    await submit(id, { id, book: { needs, crew, incident, note } });
  }
  reset();
  $('#mine-title').focus();
  scrollTo(0, 0); // where the inbox is
}

export function startForm() {
  for (const [name, value] of Object.entries(load('words', {}))) form.elements[name].value = value;
  $('#stop-amending').onclick = () => reset();
  $('#add-need').onclick = () => {
    const { start, end } = $('#needs').lastElementChild.elements;
    const window = start.value && end.value ? { start: start.value, end: end.value } : nextShift();
    $('select', $('#needs').appendChild(needFields(window))).focus();
  };
  form.onsubmit = async (event) => {
    event.preventDefault();
    $('#send').disabled = true;
    await send().catch((error) => say($('#booking-problem'), error.message));
    $('#send').disabled = false;
  };
  reset();
}
