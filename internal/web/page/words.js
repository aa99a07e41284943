// Times, amounts and states in plain words. All times are the browser's local time.

export const MINUTE_MS = 60_000;
export const HOUR_MS = 60 * MINUTE_MS;
export const DAY_MS = 24 * HOUR_MS;
const SLOTS_NAMED_MAX = 4;

// Making a formatter costs far more than using one, and the board has hundreds of bars. A formatter would also keep
// the zone in which it was made. So these are given the time on the wall, which is worked out afresh.
const formatter = (options) => {
  const { format } = new Intl.DateTimeFormat([], { ...options, timeZone: 'UTC' });
  return (time) => format(onTheWall(time));
};
const hoursAndMinutes = formatter({ hour: '2-digit', minute: '2-digit', hourCycle: 'h23' });
const shortDay = formatter({ weekday: 'short', day: 'numeric', month: 'short' });
const listFormat = new Intl.ListFormat('en');

const offsetAt = (time) => new Date(time).getTimezoneOffset() * MINUTE_MS;
const onTheWall = (time) => new Date(new Date(time) - offsetAt(time));

// When the clocks go back, the same time on the wall comes twice.
function comesTwice(time) {
  const at = Number(new Date(time));
  return [at - DAY_MS, at + DAY_MS].map(offsetAt).some((other) => other !== offsetAt(at) && offsetAt(at - offsetAt(at) + other) === other);
}

export const zone = () => new Intl.DateTimeFormat().resolvedOptions().timeZone;
export const zoneAt = (time) => new Intl.DateTimeFormat([], { timeZoneName: 'short' }).formatToParts(new Date(time)).find(({ type }) => type === 'timeZoneName').value;

const zoned = (time) => `${hoursAndMinutes(time)} ${zoneAt(time)}`;
export const clock = (time) => (comesTwice(time) ? zoned : hoursAndMinutes)(time);
export const fullDay = formatter({ weekday: 'short', day: 'numeric', month: 'short', year: 'numeric' });
// day names the year unless it is this one, so that a mistyped year shows.
export const day = (time) => (new Date(time).getFullYear() === new Date().getFullYear() ? shortDay : fullDay)(time);
export const moment = (time) => (day(time) === day(Date.now()) ? clock(time) : `${day(time)} ${clock(time)}`);

// span names the zones if the clocks change on the way.
export function span({ start, end }) {
  const [from, to] = [start, end].map(offsetAt(start) === offsetAt(end) ? clock : zoned);
  return day(start) === day(end) ? `${day(start)}, ${from}–${to}` : `${day(start)} ${from} to ${day(end)} ${to}`;
}

// daysLater and atHour count on the wall clock, since a day may have 23 or 25 hours. The hour may be 24 or more.
export const daysLater = (time, days) => new Date(time).setDate(new Date(time).getDate() + days);
export const atHour = (time, hour) => new Date(time).setHours(hour, 0, 0, 0);

export const count = (n, thing) => `${n.toLocaleString()} ${thing}${n === 1 ? '' : 's'}`;
export const list = (items) => listFormat.format(items);
export const distance = (km) => `${km < 1 ? 'under 1' : Math.round(km)} km`;

export function duration(seconds) {
  if (seconds < 90) return count(Math.round(seconds), 'second');
  if (seconds < 90 * 60) return count(Math.round(seconds / 60), 'minute');
  if (seconds < 48 * 3600) return count(Math.round(seconds / 3600), 'hour');
  return count(Math.round(seconds / 86_400), 'day');
}

export const slotWords = (slot) => `${slot.resource} for ${span(slot)}`;
export const inTimeOrder = (slots) => slots.toSorted((a, b) => Date.parse(a.start) - Date.parse(b.start));
// slotsWords names the first few slots with their times, and counts the rest.
export const slotsWords = (slots, most = SLOTS_NAMED_MAX) => (slots.length > most
  ? `${inTimeOrder(slots).slice(0, most - 1).map(slotWords).join('; ')}; and ${slots.length - most + 1} more, until ${day(Math.max(...slots.map(({ end }) => Date.parse(end))))}`
  : list(inTimeOrder(slots).map(slotWords)));
export const unitsOf = (slots) => list([...new Set(slots.map((slot) => slot.resource))]);
/** @type {(thing: { crew?: string, by?: string, owner?: string }) => string} */
export const crewOf = ({ crew, by, owner }) => crew || owner || by || 'a crew';
export const dotted = (...parts) => parts.filter(Boolean).join(' · ');

/** @type {(thing: { incident?: string, priority?: number }) => string | undefined} */
export const incidentWords = ({ incident, priority }) => (priority ? `${incident} (priority ${priority})` : incident);
export const attributeWords = (attributes = {}) => Object.entries(attributes).sort().map(([name, value]) => `${name.replaceAll('_', ' ')}: ${value}`);
export const warningWords = ({ text }) => text.replace(/\d{4}-\d\d-\d\dT\d\d:\d\d:\d\dZ/g, (time) => (Date.parse(time) ? `${day(time)} ${clock(time)}` : time));

const INVISIBLE = /(?!\p{Cn})\p{Default_Ignorable_Code_Point}/gu;
const plain = (text) => text.replace(INVISIBLE, '').replace(/[\u2010-\u2015\u2212]/g, '-').replace(/[‘’ʼ]/g, "'").replace(/[“”]/g, '"');

// foldCase is Unicode's case folding, which JavaScript lacks. It takes one letter at a time, or a final sigma would differ from the others.
const foldCase = (text) => text.replace(/[^ı]/gu, (letter) => (/\p{Script=Cherokee}/u.test(letter) ? letter.toUpperCase() : letter.toLowerCase().toUpperCase().toLowerCase()));
const caseless = (text) => plain(foldCase(text).normalize('NFKD'));

// fold makes equal the names that people take for the same. It must give exactly the replica's fold.Key, since a shift's request is named by it.
export const fold = (name = '') =>
  (/^[ -~]*$/.test(name) ? name.toLowerCase() : caseless(caseless(plain(name).normalize('NFD')))).replace(/[\s\u0085]+/g, ' ').trim() || name;

// hashOf is FNV-1a, in hexadecimal.
export const hashOf = (text) => new TextEncoder().encode(text).reduce((hash, byte) => BigInt.asUintN(64, (hash ^ BigInt(byte)) * 0x100000001b3n), 0xcbf29ce484222325n).toString(16);

export const thisMinute = () => new Date(Math.floor(Date.now() / MINUTE_MS) * MINUTE_MS).toISOString();
export const isOver = ({ end }) => Date.parse(end) <= Date.now();
export const overlap = (a, b) => Date.parse(a.start) < Date.parse(b.end) && Date.parse(b.start) < Date.parse(a.end);

// toInput and fromInput convert to and from the value of a datetime-local input.
export const toInput = (time) => onTheWall(time).toISOString().slice(0, 16);

export function fromInput(value) {
  if (toInput(value) !== value) throw new Error(`There is no ${value.slice(11)} on ${day(value)}, because the clocks go forward.`);
  return new Date(value).toISOString();
}

// nextShift is the window that forms start with: four hours from the next full hour.
export function nextShift() {
  const start = new Date().setMinutes(60, 0, 0);
  return { start, end: start + 4 * HOUR_MS };
}
