// @ts-check
// Keeps the outbox on the device's disk. The tabs share it through localStorage, which they can read and change at once, but
// which a browser may write out only minutes later. So IndexedDB, with strict durability, serves as its redo log: it has the
// last state of each entry, with a stamp. localStorage has the latest stamp too. If that is older at a start, the browser was
// killed before it had written localStorage out, and the later records are applied again. See journal/durable-outbox.md.
import { sleep } from './dom.js';
import { outboxShelf as shelf, settings } from './user.js';
import { DAY_MS } from './words.js';

const STORE = 'entries';
const PATIENCE_MS = 5000; // a write is sent without the disk after this, since the replica has one too

/** @typedef {{ id: string, stamp: number, entry?: object }} LogRecord one without an entry says that it was removed */

/** @type {IDBDatabase | undefined} */
let database;

/** @returns {Promise<IDBDatabase>} */
const open = () => new Promise((resolve, reject) => {
  const request = indexedDB.open(shelf.prefix);
  request.onupgradeneeded = () => request.result.createObjectStore(STORE, { keyPath: 'id' });
  request.onsuccess = () => resolve(request.result);
  request.onerror = () => reject(request.error);
});

/**
 * transact makes all its requests at once, so that a tab which is frozen meanwhile holds no other up.
 * @type {<T>(requests: (store: IDBObjectStore) => T) => Promise<T>}
 */
async function transact(requests) {
  try {
    const transaction = (database ??= await open()).transaction(STORE, 'readwrite', { durability: 'strict' });
    const made = requests(transaction.objectStore(STORE));
    transaction.commit();
    return await new Promise((resolve, reject) => {
      transaction.oncomplete = () => resolve(made);
      transaction.onabort = () => reject(transaction.error);
    });
  } catch (error) {
    database?.close(); // a browser may drop the connection of a page in the background
    database = undefined;
    throw error;
  }
}

/** @type {Set<string>} the ids whose last change may not be on the disk */
const changed = new Set();
/** @type {Set<string>} the ids of the entries that are known to be there */
const onDisk = new Set();

/** @type {() => number} */
const lastStamp = () => settings.get('logged', 0);

/** @param {number} stamp */
function noteStamp(stamp) {
  try {
    settings.set('logged', stamp);
  } catch {
    // The storage is full. The next start then applies some records again, which changes nothing.
  }
}

/** @type {(store: IDBObjectStore, ids: string[]) => LogRecord[]} */
function append(store, ids) {
  const stamp = Math.max(lastStamp() + 1, Date.now());
  const records = ids.map((id) => ({ id, stamp, entry: shelf.get(id) }));
  noteStamp(stamp);
  for (const record of records) store.put(record);
  return records;
}

let recovered = false;

// recover must come before this page's first stamp. It also marks what only localStorage has, such as what an earlier release's page left.
async function recover() {
  /** @type {LogRecord[]} */
  const records = (await transact((store) => store.getAll())).result;
  const checkpoint = lastStamp();
  for (const { id, entry } of records.filter((record) => record.stamp > checkpoint)) {
    if (entry) shelf.set(id, entry);
    else shelf.remove(id);
  }
  noteStamp(records.reduce((last, { stamp }) => Math.max(last, stamp), checkpoint));
  recovered = true;
  for (const id of [...shelf.keys(), ...records.filter(({ entry }) => entry).map((record) => record.id)]) changed.add(id);
  const spent = records.filter(({ id, stamp }) => !changed.has(id) && stamp < checkpoint - DAY_MS);
  if (spent.length) await transact((store) => spent.forEach(({ id }) => store.delete(id)));
}

/** @type {Promise<void> | undefined} */
let saving;

async function saveChanged() {
  /** @type {string[]} */
  let ids = [];
  try {
    await (recovered || recover()); // any wait also lets all the changes of one task share a transaction
    while (changed.size) {
      ids = [...changed];
      changed.clear();
      const records = await transact((store) => append(store, ids));
      if (records.some(({ id, entry }) => entry && !onDisk.has(id))) queueMicrotask(() => dispatchEvent(new Event('outbox')));
      for (const { id, entry } of records) onDisk[entry ? 'add' : 'delete'](id);
    }
  } catch (error) {
    console.warn(error); // the user is told by way of isOnDisk, and the next save tries again
    for (const id of ids) changed.add(id);
  }
  saving = undefined;
}

const save = () => (saving ??= saveChanged());

/** @param {string} id */
function note(id) {
  changed.add(id);
  save();
}

// saved waits until the outbox has been recovered and all its changes are on the disk, unless that fails or hangs.
export const saved = () => Promise.race([save(), sleep(PATIENCE_MS)]);

/** @type {(id: string) => boolean} */
export const isOnDisk = (id) => onDisk.has(id);

export const durableShelf = {
  ...shelf,
  /** @type {(id: string, entry: object) => void} */
  set(id, entry) {
    shelf.set(id, entry);
    note(id);
  },
  /** @param {string} id */
  remove(id) {
    shelf.remove(id);
    note(id);
  },
};

// The other tab may be closed before it has logged its change, or may be an earlier release's page.
addEventListener('storage', ({ key }) => key?.startsWith(shelf.prefix) && note(key.slice(shelf.prefix.length)));
