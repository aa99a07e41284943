import type { Write } from "./schema.js";
import type { Session } from "./session.js";
import { Failure } from "./transport.js";

const LOSSES_MAX = 64; // bounds the length of the token that counts them
const COUNTER = /:[1-9]\d{0,10}$/;

/** Returns the session token for so many lost answers. A replica of 0.4.0 takes it for commit 0. */
const lossToken = (losses: number): string => "0".repeat(1 + Math.min(losses, LOSSES_MAX));

/** Returns a write's CLIENT. A plan is ordered by its steps' ids, and so counts as one of its own. */
const clientOf = (write: Write & { id: string }): string => ("plan" in write && write.plan ? `${write.id}/` : String(write.id).replace(COUNTER, ":"));

/**
 * Keeps an edit whose answer was lost from superseding the session's next one. Counters see to that within one CLIENT.
 * Otherwise the session must be told, since it lacks the place that a replica may have given the lost edit.
 */
export class Unanswered {
  #losses = 0; // what the session must be told: one more than any lost call can have carried
  #told = 0; // what it has been told, until a write with that is answered
  #clients: string[] = []; // of the lost writes, up to two

  constructor(private readonly session: Session) {}

  async sending<T>(writes: (Write & { id: string })[], send: () => Promise<T>): Promise<T> {
    const allClients = () => [...new Set([...this.#clients, ...writes.map(clientOf)])];
    const known = this.#losses;
    const tells = known > 0 && allClients().length > 1;
    if (tells) {
      this.session.advance([lossToken(known - 1)], lossToken(known));
      this.#told = known;
    }
    try {
      const answer = await send();
      if (tells && this.#losses === known) [this.#losses, this.#told, this.#clients] = [0, 0, []];
      return answer;
    } catch (error) {
      if (!(error instanceof Failure) || error.mayBeStored) [this.#losses, this.#clients] = [this.#told + 1, allClients().slice(0, 2)];
      throw error;
    }
  }
}
