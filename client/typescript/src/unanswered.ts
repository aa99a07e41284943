import type { Write } from "./schema.js";
import type { Session } from "./session.js";
import { Failure } from "./transport.js";

const LOSSES_MAX = 64; // bounds the length of the token that counts them
const COUNTER = /:[1-9]\d{0,10}$/;

/** Returns the session token for so many lost answers. A replica of 0.4.0 takes it for commit 0. */
const lossToken = (losses: number): string => "0".repeat(1 + Math.min(losses, LOSSES_MAX));

/** Whether a write may have a place in the order of edits. */
const mayHavePlace = (write: Write): boolean => !(("seen" in write && write.seen) || ("told" in write && write.told) || ("book" in write && write.book && !write.book.request));

/**
 * Keeps an edit whose answer was lost from superseding the session's next one. Counters see to that within one CLIENT.
 * Otherwise the session must be told, since it lacks the place that a replica may have given the lost edit.
 */
export class Unanswered {
  #losses = 0; // the calls with edits that have gone unanswered since one was answered
  #clients: string[] = []; // of the last one's edits

  constructor(private readonly session: Session) {}

  async sending<T>(writes: (Write & { id: string })[], send: () => Promise<T>): Promise<T> {
    const clients = [...new Set(writes.filter(mayHavePlace).map(({ id }) => String(id).replace(COUNTER, ":")))];
    if (clients.length === 0) return send();
    const known = this.#losses;
    if (known > 0 && new Set([...clients, ...this.#clients]).size > 1) this.session.advance([lossToken(known - 1)], lossToken(known));
    try {
      const answer = await send();
      if (this.#losses === known) this.#losses = 0;
      return answer;
    } catch (error) {
      if (!(error instanceof Failure) || error.mayBeStored) [this.#losses, this.#clients] = [this.#losses + 1, clients];
      throw error;
    }
  }
}
