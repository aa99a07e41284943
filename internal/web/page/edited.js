// The final amends of this browser. Each has left the outbox, and a list that was read before it may still be on show.
import { cache } from './user.js';

const KEPT_MAX = 50;

// noteFinal takes an amend that has been booked for good, and its result.
export function noteFinal({ id, amend }, { slots }) {
  const { booking, if_version: from, needs, crew, incident, note, for: owner } = amend;
  const changes = { version: id, crew, incident, note, owner, ...(needs && { slots, slots_out_of_service: [], broken: [] }) };
  cache.set('edited', [...cache.get('edited', []), { booking, from, changes }].slice(-KEPT_MAX));
}

// withFinal returns a booking as those amends have left it that follow on from its version.
export const withFinal = (read) => cache.get('edited', [])
  .reduce((now, { booking, from, changes }) => (booking === now.id && from === now.version ? { ...now, ...changes } : now), read);
