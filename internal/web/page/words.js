// Times, amounts and states in plain words. All times are the browser's local time.

export const MINUTE_MS = 60_000;
export const HOUR_MS = 60 * MINUTE_MS;
export const DAY_MS = 24 * HOUR_MS;

// Making a formatter costs far more than using one, and the board has hundreds of bars.
const clockFormat = new Intl.DateTimeFormat([], { hour: '2-digit', minute: '2-digit', hourCycle: 'h23' });
const dayFormat = new Intl.DateTimeFormat([], { weekday: 'short', day: 'numeric', month: 'short' });
const yearFormat = new Intl.DateTimeFormat([], { weekday: 'short', day: 'numeric', month: 'short', year: 'numeric' });
const listFormat = new Intl.ListFormat('en');

export const clock = (time) => clockFormat.format(new Date(time));
export const fullDay = (time) => yearFormat.format(new Date(time));
// day names the year unless it is this one, so that a mistyped year shows.
export const day = (time) => (new Date(time).getFullYear() === new Date().getFullYear() ? dayFormat : yearFormat).format(new Date(time));
export const moment = (time) => (day(time) === day(Date.now()) ? clock(time) : `${day(time)} ${clock(time)}`);

export function span({ start, end }) {
  if (day(start) === day(end)) return `${day(start)}, ${clock(start)}–${clock(end)}`;
  return `${day(start)} ${clock(start)} to ${day(end)} ${clock(end)}`;
}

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
export const unitsOf = (slots) => list([...new Set(slots.map((slot) => slot.resource))]);
export const crewOf = ({ crew, by, owner }) => crew || owner || by || 'a crew';
export const dotted = (...parts) => parts.filter(Boolean).join(' · ');

export const thisMinute = () => new Date(Math.floor(Date.now() / MINUTE_MS) * MINUTE_MS).toISOString();
export const overlap = (a, b) => Date.parse(a.start) < Date.parse(b.end) && Date.parse(b.start) < Date.parse(a.end);

// toInput and fromInput convert to and from the value of a datetime-local input.
export function toInput(time) {
  const date = new Date(time);
  return new Date(date - date.getTimezoneOffset() * MINUTE_MS).toISOString().slice(0, 16);
}

export const fromInput = (value) => new Date(value).toISOString();

// nextShift is the window that forms start with: four hours from the next full hour.
export function nextShift() {
  const start = new Date().setMinutes(60, 0, 0);
  return { start, end: start + 4 * HOUR_MS };
}
