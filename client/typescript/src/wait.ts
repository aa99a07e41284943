import { holdsSlots } from "./answers.js";
import type { Result, Results } from "./schema.js";

const WAIT_PART_MS = 50_000; // the longest wait for a commit that one request asks for, since proxies commonly end a silence of a minute
const WAIT_MAX_MS = 600_000; // as at a replica
const WAIT_DEFAULT_MS = 2000; // likewise
const WAIT_SLACK_MS = 100; // allows for the difference between this machine's timers and a replica's

/** Whether waiting may change a result. */
const isOpen = ({ state, outcome }: Result): boolean => state !== "committed" && outcome !== "conflict";

/**
 * A call's wait for a final result. Once a replica has said that there is none yet, the wait goes on
 * until its time is up, whatever becomes of that replica.
 */
export class Vigil {
  booked = false;
  #waits: boolean;
  #timeoutMs?: number;
  #began = 0; // the latest request
  #part = 0; // and how long that asked to wait
  #ends?: number;
  #latest: unknown; // the last answer that was not final, or else the failure that says there is no such write

  constructor({ query, timeoutMs }: { query: Record<string, unknown>; timeoutMs?: number }) {
    this.#waits = Boolean(query.wait);
    this.#timeoutMs = this.#waits ? Math.min(timeoutMs ?? WAIT_DEFAULT_MS, WAIT_MAX_MS) : timeoutMs;
  }

  /** Returns the timeout of the next request. */
  nextPart(): number | undefined {
    if (!this.#waits) return this.#timeoutMs;
    this.#began = performance.now();
    this.#part = Math.min(this.#ends === undefined ? this.#timeoutMs! : Math.max(Math.round(this.#ends - this.#began), 0), WAIT_PART_MS);
    return this.#part;
  }

  /** Whether an answer only says that there is no final result yet. */
  goesOn(answer: unknown): boolean {
    if (!this.#waits) return false;
    if (answer instanceof Error) this.#latest ??= answer;
    else {
      const results = (answer as Results).results ?? [answer as Result];
      if (!results.some(isOpen)) return false;
      [this.#latest, this.booked] = [answer, this.booked || results.some(holdsSlots)];
    }
    this.#ends ??= this.#began + this.#timeoutMs!;
    return true;
  }

  get begun(): boolean {
    return this.#ends !== undefined;
  }

  get over(): boolean {
    return this.#ends !== undefined && this.#ends - performance.now() <= WAIT_SLACK_MS;
  }

  /** Whether the replica has ended the latest part early, as one that stops does. */
  get cutShort(): boolean {
    return performance.now() - this.#began < this.#part - WAIT_SLACK_MS;
  }

  /** Ends a wait that has brought no final result. */
  outcome(): unknown {
    if (this.#latest instanceof Error) throw this.#latest;
    return this.#latest;
  }
}
