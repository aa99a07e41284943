// The form that books, and that changes a booking.
import { load, save } from './api.js';
import { $, report, say } from './dom.js';
import { newID, submit } from './ledger.js';
import { needFields, readNeed } from './need.js';
import { nextShift } from './words.js';

const form = $('#booking');
let amending = null; // the id of the booking being changed

function reset(needs = [nextShift()], id = null) {
  amending = id;
  $('#needs').replaceChildren(...needs.map(needFields));
  say($('#booking-title'), id ? 'Change this booking' : 'Book');
  say($('#send'), id ? 'Save the change' : 'Book');
  say($('#booking-problem'), '');
  $('#stop-amending').hidden = !id;
  $('#words').hidden = form.elements.crew.disabled = Boolean(id);
  form.elements.note.value = '';
}

function open(needs, id) {
  reset(needs, id);
  location.hash = 'book';
  setTimeout(() => $('#booking-title').focus()); // once the view has switched
}

export const amend = (entry) => open(entry.needs, entry.id);
export const book = (need) => open([need]);

async function send() {
  const needs = [...$('#needs').children].map(readNeed);
  const id = newID();
  if (amending) {
    const result = await submit(amending, { id, amend: { booking: amending, needs } });
    if (result?.outcome === 'rejected') {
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
