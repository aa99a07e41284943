// @ts-check
// What this browser has put on paper, so that a sheet can mark what has changed since. A browser doesn't say whether
// its print dialog ended in a print, so each is unsure until the user says so. An unsure one adds marks, and erases none.
import { printedShelf } from './user.js';
import { fold, overlap } from './words.js';

const PRINTS_MAX = 20;

/** @typedef {{ start: string, end: string }} Period */
/** @typedef {{ id: string, crew: string, slot: Period & { resource: string }, broken?: boolean }} Line */
/** @typedef {{ title: string, incident: string, shift: Period, at: number, unsure: boolean, lines: Record<string, Line> }} Print */

/** @returns {Print[]} newest first */
const prints = () => printedShelf.keys().map((title) => {
  const [incident, shift, unsure] = JSON.parse(title);
  return { ...printedShelf.get(title), title, incident, shift, unsure: Boolean(unsure) };
}).sort((a, b) => b.at - a.at);

/** @type {(incident: string) => Print[]} */
export const printsOf = (incident) => prints().filter((print) => fold(print.incident) === fold(incident));

/**
 * inHand returns the prints that people may be going by for some time: the last that is sure, and all since.
 * @type {(all: Print[], time: Period) => Print[]}
 */
export function inHand(all, time) {
  const some = all.filter((print) => overlap(print.shift, time));
  return some.slice(0, some.findIndex((print) => !print.unsure) + 1 || undefined);
}

/** @type {(incident: string, shift: Period, lines: Record<string, Line>) => void} */
export function notePrint(incident, shift, lines) {
  const at = Date.now();
  printedShelf.set(JSON.stringify([incident, shift, at]), { at, lines });
  for (const { title } of prints().slice(PRINTS_MAX)) printedShelf.remove(title);
}

/** @type {(print: Print, printed: boolean) => void} */
export function settlePrint({ title, incident, shift, at, lines }, printed) {
  printedShelf.remove(title);
  if (!printed) return;
  for (const older of printsOf(incident)) {
    if (older.at < at && older.shift.start === shift.start && older.shift.end === shift.end) printedShelf.remove(older.title);
  }
  printedShelf.set(JSON.stringify([incident, shift]), { at, lines });
}
