// What makes one unit at least as capable as another: it has all the other's tags, but for its
// type. As in the Incident Command System, type1 is the most capable, and may stand in for type2.
import { get, listOf } from './api.js';
import { fleet, offset } from './fleet.js';
import { distance, fold, list } from './words.js';

const CANDIDATES = 500; // in one request
const WHERE_BYTES_MAX = 512;

const typeOf = (tag) => Number(fold(tag).match(/^type([1-9])$/)?.[1]);

const satisfies = (tag, wish) => fold(tag) === fold(wish) || typeOf(tag) <= typeOf(wish);

export const tagWords = (tag) => (typeOf(tag) > 1 ? `${tag} or better` : tag);

export const lacks = (unit, wanted) => wanted.filter((wish) => !unit.tags?.some((tag) => satisfies(tag, wish)));

export const knownTags = () => [...new Set([...fleet.values()].flatMap((unit) => unit.tags ?? []))];

// demanding returns the fields with which a search finds only units that lack nothing.
// A condition sees tags as they are spelt, so it names each spelling. If that is too long, the types are taken literally, as in the replica's offers.
export function demanding(wanted) {
  const spellings = (wish) => new Set([...Array.from({ length: typeOf(wish) }, (_, i) => `type${i + 1}`), ...knownTags().filter((tag) => satisfies(tag, wish))]);
  const anyOf = (wish) => `(${[...spellings(wish)].map((good) => `${JSON.stringify(good)} in tags`).join(' || ')})`;
  const where = wanted.filter((tag) => typeOf(tag) > 1).map(anyOf).join(' && ');
  return where && new TextEncoder().encode(where).length <= WHERE_BYTES_MAX ? { tags: wanted.filter((tag) => !(typeOf(tag) > 1)), where } : { tags: wanted };
}

const isTypeTest = (part) => /^\("[^"]+" in tags( \|\| "[^"]+" in tags)*\)$/.test(part);

// bracketed makes a condition fit to stand before &&. A comment at its end would swallow the rest of the line.
const bracketed = (where) => (where.split(' && ').every(isTypeTest) ? where : `(${where}${where.includes('//') ? '\n' : ''})`);

// wishesOf is the inverse of demanding. Of any other condition it knows nothing.
/** @type {(search: { tags?: string[] | null, where?: string | null }) => string[]} */
export function wishesOf({ tags = [], where = '' }) {
  const types = where.split(' && ').filter(isTypeTest)
    .map((part) => Math.max(...[...part.matchAll(/"([^"]+)" in/g)].map(([, tag]) => typeOf(tag))));
  return [...tags, ...types.filter(Boolean).map((type) => `type${type}`)];
}

// conditionOf returns a search's condition, unless its wishes say all of that.
/** @type {(search: { tags?: string[] | null, where?: string | null }) => string | null | undefined} */
export const conditionOf = (search) => (search.where === demanding(wishesOf(search)).where ? undefined : search.where);

const SHUN = /(?:^| && )!\(id in (\[(?:"(?:[^"\\]|\\["\\])*"(?:,(?="))?)*\])\)$/;

// shunnedBy returns the units that shunning has ruled out of a search, and the rest of its condition.
/** @type {(search?: { where?: string | null }) => { units: string[], where?: string }} */
export const shunnedBy = (search) => ({ units: JSON.parse(search?.where?.match(SHUN)?.[1] ?? '[]'), where: search?.where?.replace(SHUN, '') || undefined });

// shunning returns fallbacks that can give none of some units.
/** @type {<T extends { resource?: string | null, kind?: string | null, where?: string | null }>(fallbacks: T[], units: string[]) => T[]} */
export const shunning = (fallbacks, units) => fallbacks.filter(({ resource }) => !units.includes(resource)).map((fallback) => {
  const { units: before, where } = shunnedBy(fallback);
  const isOther = `!(id in ${JSON.stringify([...new Set([...before, ...units])])})`;
  return fallback.kind && units.length ? { ...fallback, where: where ? `${bracketed(where)} && ${isOther}` : isOther } : fallback;
});

// freeUnits returns up to so many of the nearest free units that lack nothing. A query can't leave out lesser types.
export async function freeUnits(params, wanted, most) {
  const [free, tags] = [[], listOf(demanding(wanted).tags)];
  let after;
  do {
    const page = await get('/v1/availability', { ...params, tags, after, limit: after ? CANDIDATES : Math.max(most, 20) });
    free.push(...page.resources.filter((unit) => !lacks(unit, wanted).length));
    after = page.next;
  } while (after && free.length < most);
  return free.slice(0, most);
}

// compared says how far a substitute is from the unit that it replaces, and what it lacks.
export function compared(id, toID) {
  const [unit, to] = [fleet.get(id), fleet.get(toID)];
  if (!unit || !to || unit === to) return id;
  const missing = fold(unit.kind) === fold(to.kind) ? lacks(unit, to.tags ?? []) : [to.kind];
  return `${id} (${distance(offset(to, unit).km)} from ${toID}${missing.length ? `, but NOT ${list(missing)}` : ''})`;
}
