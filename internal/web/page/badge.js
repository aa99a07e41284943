// How sure a booking is. Each look has its own word, sign and border, so colour is never needed.
import { behind } from './api.js';
import { h } from './dom.js';

export const LOOKS = {
  final: { sign: '✓', word: 'Final' },
  held: { sign: '◆', word: 'Held for this camp' },
  tentative: { sign: '?', word: 'Tentative' },
};

export const lookOf = ({ state, covered }) => (state === 'committed' ? 'final' : covered ? 'held' : 'tentative');

export function badge(thing) {
  const look = lookOf(thing);
  return h('span', { class: `badge ${look}` }, `${LOOKS[look].sign} ${LOOKS[look].word}`, behind.stale && ' (stale)');
}
