// What the page asks before it sends the booking form's writes. They wait in the outbox meanwhile, so if the page
// is closed, the next one that is opened asks in its place. An entry's `checking` has what the write doesn't say:
//
//   windows   those whose dates may be mistyped
//   held      what the booking that it amends holds; see holding.js
//   refused   the last book that the same form was refused
//   wanted    the needs of the request that it fills, and `unfilled` its row if it comes from that list
//   asked     true once a question has been shown
//   diverts   true if it is to displace whatever is in its way
import { ownClashes, stepsOf } from './asked.js';
import { isAnswering, status } from './banner.js';
import { ask, pick } from './dialog.js';
import { uncovered } from './difference.js';
import { agreeOnLosers } from './divert.js';
import { fleet } from './fleet.js';
import { sparingHeld } from './holding.js';
import { putHold } from './holds.js';
import { stillListed } from './level5.js';
import { addAll, entries, flush, noteAsked, orphans, redo, tell, vet } from './outbox.js';
import { radioWords } from './reach.js';
import { rebook } from './rebook.js';
import { STALE_FILL, asSlot, needWords } from './story.js';
import { swapWith } from './swap.js';
import { putBack } from './unit.js';
import { meant } from './window.js';
import { list, slotsWords, span } from './words.js';

// With a fallback, asking again for a unit that the crew has would get it a second one.
async function wantsAnother(books, place) {
  const [{ crew, for: owner }] = books;
  const needs = books.flatMap((book) => book.needs);
  const own = await ownClashes(needs, crew, owner, entries().filter((entry) => entry.place < place));
  const words = `${crew} already has ${slotsWords(own.map(asSlot))}. To alter that booking, choose “Change” on it. A new one would get another unit or time.`;
  return !own.length || ask('That is booked already', words, 'Book another as well');
}

// Only the user knows whether a booking is another try at what was just refused. If it is, dispatch must not send a second unit.
const IN_ITS_PLACE = 'Yes, in its place';
const askIfAnotherTry = ({ needs }) =>
  pick('Is this in its place?', `You were refused ${needWords(needs)}. ${radioWords(status) || 'That request is listed for dispatch, which may still fill it.'}`, [IN_ITS_PLACE, 'No, I need both']);

// Any booking fills a request, and so ends it for all its hours.
function standsInFor(needs, wanted) {
  const dropped = [...new Set(uncovered(wanted, needs).map(span))];
  const words = `The request also has ${list(dropped)}. It ends with this booking, so no unit will be sent for that time. To cover it, go back and add another unit.`;
  return !dropped.length || ask('Go without the other hours?', words, 'Yes, go without');
}

// agreed returns the writes of one press as they are to be sent, or null if the user thinks again.
async function agreed(made) {
  const [{ write, place, checking: { windows, held, refused, wanted, diverts } }] = made;
  const writes = made.map((entry) => entry.write);
  if (!await meant(windows)) return null;
  if (held) {
    const spared = await sparingHeld(write, held);
    return spared && [spared];
  }
  if (wanted && !await standsInFor(write.book.needs, wanted)) return null;
  const answer = refused && await askIfAnotherTry(refused);
  if (refused && !answer) return null;
  if (answer === IN_ITS_PLACE) write.book.request = refused.request;
  if (!diverts) return await wantsAnother(writes.flatMap(stepsOf).map((step) => step.book), place) ? writes : null;
  const losers = await agreeOnLosers(write.book.needs);
  return losers && [{ ...write, book: { ...write.book, ...losers } }];
}

// A question that was left open is no consent, even if a later check finds nothing to ask.
async function agreedAtLast(made) {
  const [{ write, about, checking: { asked, unfilled } }] = made;
  const what = made.length > 1 ? `${about}, and ${made.length - 1} more` : about;
  if (asked && !await ask('Do you still want this?', `A question about ${what} was left open, in another tab or when the page was closed. Nothing has been sent.`, 'Yes, go on', 'No, drop it')) return null;
  if (asked && !entries().some((entry) => entry.write.id === write.id && entry.checking)) {
    tell(`That was answered in another tab, so this answer has done nothing: ${what}.`);
    return null;
  }
  const note = () => noteAsked(write.id);
  addEventListener('asking', note);
  const writes = await agreed(made).finally(() => removeEventListener('asking', note));
  if (writes && unfilled && !(await stillListed([unfilled])).length) throw new Error(STALE_FILL); // last, since a question may be open for long
  return writes;
}

// confirm takes writes that have their ids, each as [write, details]. It returns them for the caller to submit, or null.
export async function confirm(writes, checking) {
  const final = await vet(addAll(writes, { checking }), agreedAtLast);
  return final?.map((write, i) => [write, writes[i][1]]);
}

// askLate takes up what a page that has gone was doing. Until the replica answers, nothing can be checked or sent.
export async function askLate() {
  if (document.hidden || !status || !isAnswering()) return;
  const [first, ...rest] = orphans().filter((entry) => entry.checking);
  if (first) {
    await vet([first, ...rest.filter(({ series }) => series && series === first.series)], agreedAtLast)
      .catch((error) => tell(`That was not saved: ${first.about}. ${error.message.replace(/\.$/, '')}.`));
    await flush();
  }
  const begun = orphans().find((entry) => entry.reading);
  if (begun && fleet.size) await redo(begun, { putBack, putHold, rebook, swapWith });
}
