// The banner: the state of the link, in no stronger words than the status supports.
import { $, say } from './dom.js';
import { cutOffSince, darkSites } from './reach.js';
import { user } from './user.js';
import { count, duration, list } from './words.js';

// A live link is always a little behind. Catching up begins with this much left, or with the end
// of an outage, and ends with little left.
const BEHIND = 2000;
const LITTLE = 10;

// status is the replica's last answer.
/** @type {import('api').Status} */
export let status = null;

let wasCutOff = false;
let mostLeft = 0; // since catching up began; 0 if it has ended
let answering = true;

export const isAnswering = () => answering;
export const isCatchingUp = () => mostLeft > 0;

const updates = (n) => count(n, 'update'); // a crew doesn't know the word “write”

function waiting({ progress: { to_send: writes }, uncopied }) {
  if (!writes) return 'Nothing is waiting to be sent.';
  const head = `${updates(writes)} ${writes === 1 ? 'is' : 'are'} waiting.`;
  if (!uncopied) return `${head} Another machine has a copy.`;
  return `${head} No other machine has confirmed a copy${uncopied < writes ? ` of ${uncopied} of them` : ''}, so keep this one safe.`;
}

// An office server can't tell a lost link from the loss of the other servers.
const cutOff = () => (status.role === 'voter' ? {
  state: `Nothing has become final since ${cutOffSince(status)}.`,
  detail: `Too few of the offices’ servers are in reach, so tell an operator. ${waiting(status)} You can still book; it stays tentative until they are back.`,
} : {
  state: `Cut off since ${cutOffSince(status)}.`,
  detail: `${waiting(status)} You can still book; it stays tentative until the link is back.`,
});

function catchingUp({ to_send: send, to_fetch: fetch, left_s: seconds }) {
  const work = list([send && `${updates(send)} to send`, fetch && `${fetch.toLocaleString()} to fetch`].filter(Boolean));
  const time = seconds ? `About ${duration(Math.max(1, seconds))} left: ` : '';
  return { state: 'Catching up.', detail: `${time}${work}. Your bookings may still change.`, progress: 1 - (send + fetch) / mostLeft };
}

function track({ progress, out_of_touch_s: away }) {
  const left = progress.to_fetch + progress.to_send;
  const behind = away ? progress.to_fetch >= BEHIND : left >= BEHIND || (left > LITTLE && (wasCutOff || mostLeft));
  mostLeft = behind ? Math.max(mostLeft, left) : 0;
  wasCutOff = away > 0;
}

function describe() {
  if (status.refusing) return { state: 'This machine can’t take bookings.', detail: `The reason: ${status.refusing}. Book on another machine, and tell an operator. ${waiting(status)}` };
  if (status.upgrade_needed) return { state: 'Upgrade needed.', detail: 'This machine’s Emberline is too old for the cluster, so what you see may be old and may not become final here. You can still book, and your bookings are passed on.' };
  if (status.mismatches && status.stalled) return { state: 'Upgrade needed.', detail: `There is ${status.mismatches[0]}. ${waiting(status)}` };
  if (status.alarm) return { state: 'This machine needs an operator.', detail: `${status.alarm}. ${waiting(status)}` };
  if (status.revoked) return { state: 'Don’t book on this machine.', detail: `The reason: ${status.stalled}. ${waiting(status)}` };
  if (isCatchingUp()) return catchingUp(status.progress);
  if (status.old_folder) return { state: 'Catching up.', detail: `Bookings can’t be shown, because this machine lacks ${status.old_folder}. It needs a link to one that has them.` };
  if (!status.ready) return { state: 'Starting up.', detail: `Bookings can’t be shown yet: ${status.stalled || 'it is checking with the others'}.` };
  if (status.out_of_touch_s) return cutOff();
  if (status.stalled) return { state: 'Nothing is becoming final.', detail: `The reason: ${status.stalled}. ${waiting(status)}` };
  const writes = status.progress.to_send;
  const twins = (status.twins ?? []).map((ids) => `${list(ids)} may be one unit, so take all but one out of service`);
  const warnings = user.dispatches ? twins : [];
  const detail = writes ? `${updates(writes)} not final yet.` : 'Nothing is waiting to be sent.';
  return { state: 'Connected.', calm: !warnings.length, detail: [detail, ...warnings.map((words) => `${words}.`)].join(' ') };
}

// drawBanner takes null if the replica did not answer.
export function drawBanner(answer) {
  answering = Boolean(answer);
  if (answer) track(status = answer);
  const { state, detail, calm, progress } = answer ? describe() : {
    state: 'Emberline is not answering.',
    detail: 'What you see may be old. What you book is kept in this browser, and you can’t count on it until it has been answered. This page keeps trying.',
  };
  say($('#link-state'), state);
  const dark = answer && user.dispatches && darkSites(status);
  say($('#link-detail'), dark ? `${detail} ${dark}.` : detail);
  $('#banner').classList.toggle('warning', !calm || Boolean(dark));
  Object.assign($('#banner progress'), { hidden: progress === undefined, value: progress ?? 0 });
  $('#faults').hidden = !answer; // the banner speaks for them all
}
