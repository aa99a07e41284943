// The banner: the state of the link, in no stronger words than the status supports.
import { $, say } from './dom.js';
import { count, duration, moment } from './words.js';

// A live link is always a little behind. This many commits is catching up.
const BEHIND_COMMITS = 2000;
const RATE_KNOWN_AFTER_S = 2;

let catchUp = null; // {at, commit} when it began

function waiting({ tentative, uncopied }) {
  if (!tentative) return 'Nothing is waiting to be sent.';
  const head = `${count(tentative, 'write')} ${tentative === 1 ? 'is' : 'are'} waiting.`;
  if (!uncopied) return `${head} Another machine has a copy.`;
  return `${head} No other machine has confirmed a copy${uncopied < tentative ? ` of ${uncopied} of them` : ''}, so keep this one safe.`;
}

function cutOff(status) {
  return {
    state: `Cut off since ${moment(Date.now() - status.out_of_touch_s * 1000)}.`,
    detail: `${waiting(status)} You can still book; it stays tentative until the link is back.`,
  };
}

// Catching up is commits to fetch, and a backlog of writes to get committed.
function catchingUp(status, left) {
  catchUp ??= { at: performance.now(), commit: status.commit };
  const done = status.commit - catchUp.commit;
  const seconds = (performance.now() - catchUp.at) / 1000;
  const known = done > 0 && seconds >= RATE_KNOWN_AFTER_S;
  const time = known ? `About ${duration(Math.max(1, left * seconds / done))} left` : 'Working out the time left';
  return { state: 'Catching up.', detail: `${time}; ${count(left, 'write')} to go. What you see may be old.`, progress: done / (done + left) };
}

function describe(status) {
  if (status.upgrade_needed) return { state: 'Upgrade needed.', detail: 'This machine’s Emberline is too old for the cluster, so what you see may be old and may not become final here. You can still book, and your bookings are passed on.' };
  if (status.mismatches && status.stalled) return { state: 'Upgrade needed.', detail: `There is ${status.mismatches[0]}. ${waiting(status)}` };
  if (status.alarm) return { state: 'This machine needs an operator.', detail: `${status.alarm}. ${waiting(status)}` };
  if (status.revoked) return { state: 'Don’t book on this machine.', detail: `The reason: ${status.stalled}. ${waiting(status)}` };
  const left = Math.max(status.horizon - status.received, status.out_of_touch_s ? 0 : status.tentative);
  if (left >= BEHIND_COMMITS) return catchingUp(status, left);
  catchUp = null;
  if (status.old_folder) return { state: 'Catching up.', detail: `Bookings can’t be shown, because this machine lacks ${status.old_folder}. It needs a link to one that has them.` };
  if (!status.ready) return { state: 'Starting up.', detail: `Bookings can’t be shown yet: ${status.stalled || 'it is checking with the others'}.` };
  if (status.out_of_touch_s) return cutOff(status);
  if (status.stalled) return { state: 'Nothing is becoming final.', detail: `The reason: ${status.stalled}. ${waiting(status)}` };
  return { state: 'Connected.', calm: true, detail: status.tentative ? `${count(status.tentative, 'write')} not final yet.` : 'Nothing is waiting.' };
}

// drawBanner takes null if the replica did not answer.
export function drawBanner(status) {
  const { state, detail, calm, progress } = status ? describe(status) : {
    state: 'Emberline is not answering.',
    detail: 'What you see may be old. Check that it is running; this page keeps trying.',
  };
  say($('#link-state'), state);
  say($('#link-detail'), detail);
  $('#banner').classList.toggle('warning', !calm);
  Object.assign($('#banner progress'), { hidden: progress === undefined, value: progress ?? 0 });
}
