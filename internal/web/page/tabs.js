// A browser makes only six connections to a replica that serves plain HTTP, and an event stream keeps one.
// So one tab listens for all. Web Locks would choose it, but a page on plain HTTP doesn't have them.
import { settings } from './user.js';

const LEASE_MS = 10_000;

const me = Math.random();

// takeTurn reports whether this tab is to listen, and must be called more often than a lease lasts.
// A tab on show takes over from a hidden one, whose timers the browser may hold up.
export function takeTurn() {
  const held = settings.get('listener');
  const taken = held && held.tab !== me && Math.abs(Date.now() - held.at) < LEASE_MS;
  if (taken && (document.hidden || !held.hidden)) return false;
  settings.set('listener', { tab: me, at: Date.now(), hidden: document.hidden });
  return true;
}

export const hasTurn = () => settings.get('listener')?.tab === me;

export function giveUpTurn() {
  if (hasTurn()) settings.remove('listener');
}

// A message on this channel names a list that is to be read again.
export const otherTabs = new BroadcastChannel(settings.prefix);
