// The terms of a hold, and how two changes of them combine.

export const termsOf = ({ site, resources, start, end, when }) => ({ site, resources, start: new Date(start).toISOString(), end: new Date(end).toISOString(), when });

// merged makes the user's own changes to a hold as it is now, since a put replaces all of it.
export function merged(opened, typed, now) {
  const changed = Object.entries(typed).filter(([name, value]) => value !== opened[name]);
  const isWanted = (unit) => !opened.resources.includes(unit) || (typed.resources.includes(unit) && now.resources.includes(unit));
  return { ...now, ...Object.fromEntries(changed), resources: [...new Set([...typed.resources, ...now.resources])].filter(isWanted) };
}

const essence = (hold) => JSON.stringify({ ...termsOf(hold), resources: hold.resources.toSorted() });

export const sameTerms = (a, b) => essence(a) === essence(b);
