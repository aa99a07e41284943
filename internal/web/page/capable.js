// What makes one unit at least as capable as another: it has all the other's tags, but for its
// type. As in the Incident Command System, type1 is the most capable, and may stand in for type2.
import { fleet, offset } from './fleet.js';
import { distance, list } from './words.js';

const typeOf = (tag) => Number(tag.match(/^type([1-9])$/)?.[1]);

// asGoodAs lists the tags that satisfy a wish for this one.
const asGoodAs = (tag) => (typeOf(tag) ? Array.from({ length: typeOf(tag) }, (_, i) => `type${i + 1}`) : [tag]);

export const tagWords = (tag) => (typeOf(tag) > 1 ? `${tag} or better` : tag);

export const lacks = (unit, wanted) => wanted.filter((tag) => !asGoodAs(tag).some((good) => unit.tags?.includes(good)));

// demanding returns the fields with which a search finds only units that lack nothing.
export function demanding(wanted) {
  const anyOf = (tag) => `(${asGoodAs(tag).map((good) => `"${good}" in tags`).join(' || ')})`;
  return {
    tags: wanted.filter((tag) => !(typeOf(tag) > 1)),
    where: wanted.filter((tag) => typeOf(tag) > 1).map(anyOf).join(' && ') || undefined,
  };
}

// compared says how far a substitute is from the unit that it replaces, and what it lacks.
export function compared(id, toID) {
  const [unit, to] = [fleet.get(id), fleet.get(toID)];
  if (!unit || !to || unit === to) return id;
  const missing = unit.kind === to.kind ? lacks(unit, to.tags ?? []) : [to.kind];
  return `${id} (${distance(offset(to, unit).km)} from ${toID}${missing.length ? `, but NOT ${list(missing)}` : ''})`;
}
