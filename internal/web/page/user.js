// Who is signed in, and what the browser keeps for them. No crew sees what was kept for another.

const CACHED_BYTES_MAX = 1_000_000; // the outbox must always find room

// A link can carry the token in its fragment, which the browser sends to no server.
// If somebody is signed in already, signin.js asks first.
const linked = new URLSearchParams(location.hash.slice(1)).get('token');
if (linked && !JSON.parse(localStorage.getItem('token'))) {
  localStorage.setItem('token', JSON.stringify(linked));
  history.replaceState(null, '', location.pathname);
}

export const token = JSON.parse(localStorage.getItem('token'));

// A token begins with a JSON Web Token. The page believes it, since the replica checks every request.
function claims() {
  try {
    const bytes = atob(token.split('.')[1].replaceAll('-', '+').replaceAll('_', '/'));
    return JSON.parse(new TextDecoder().decode(Uint8Array.from(bytes, (byte) => byte.charCodeAt(0))));
  } catch {
    return {};
  }
}

const { iss: cluster, sub: name, rights } = claims();

export const user = { name, rights, dispatches: rights === 'dispatcher' || rights === 'admin' };

export function setToken(to) {
  localStorage.setItem('token', JSON.stringify(to));
  history.replaceState(null, '', location.pathname);
  location.reload();
}

function shelf(purpose) {
  const prefix = `${purpose}/${cluster}/${name}/`;
  return {
    prefix,
    get: (key, absent) => JSON.parse(localStorage.getItem(prefix + key)) ?? absent,
    set: (key, value) => localStorage.setItem(prefix + key, JSON.stringify(value)),
    remove: (key) => localStorage.removeItem(prefix + key),
    keys: () => Object.keys(localStorage).filter((key) => key.startsWith(prefix)).map((key) => key.slice(prefix.length)),
  };
}

// These outlast signing out: the session and the user's choices, and the writes that are not final.
export const settings = shelf('settings');
export const outboxShelf = shelf('outbox');

// The cache has the last answers, for a page that can't reach its replica. It goes when its user does.
const cached = shelf('cache');
for (const key of Object.keys(localStorage)) {
  if (key.startsWith('cache/') && !key.startsWith(cached.prefix)) localStorage.removeItem(key);
}

export const cache = {
  get: cached.get,
  set: (key, value) => (JSON.stringify(value).length <= CACHED_BYTES_MAX ? cached.set(key, value) : cached.remove(key)),
};

addEventListener('storage', ({ key }) => key === 'token' && location.reload()); // in another tab
