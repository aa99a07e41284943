// @ts-check
// Writes that name changes by their marks: an owner's `seen`, and a dispatcher's `told`.
/** @import { Result } from 'api' */
import { post } from './api.js';
import { newID } from './outbox.js';

const MARKS_BYTES_MAX = 8000; // in one write
const TOLD_MAX = 32; // likewise
const BATCH_MAX = 100; // writes, since nginx takes no more than 1 MiB

/**
 * sendMarks returns the first result that is a rejection, if there is one.
 * @type {(operation: 'seen' | 'told', changes: { mark: string }[]) => Promise<Result | undefined>}
 */
export async function sendMarks(operation, changes) {
  /** @type {string[][]} */
  const lists = [];
  let room = 0;
  for (const mark of changes.flatMap((change) => change.mark.split('.'))) {
    if ((room -= mark.length) < 0 || (operation === 'told' && lists[lists.length - 1].length === TOLD_MAX)) {
      lists.push([]);
      room = MARKS_BYTES_MAX - mark.length;
    }
    lists[lists.length - 1].push(mark);
  }
  const writes = lists.map((marks) => ({ id: newID(), [operation]: { marks } }));
  /** @type {Result[]} */
  const results = [];
  while (writes.length) results.push(...(await post('/v1/writes/batch', { writes: writes.splice(0, BATCH_MAX) })).results);
  return results.find((result) => result.outcome === 'rejected');
}
