/** The most requests of one sort that a session has open. That bounds the tokens that it holds. */
const IN_FLIGHT_MAX = 256;

/**
 * A session holds the tokens that no later answer has superseded. Tokens are opaque, and those
 * from overlapping requests each lack the other's write. So all of them are sent with the next
 * request, and the replica answers with their union.
 */
export class Session {
  #tokens: Set<string>;

  constructor(saved = "") {
    this.#tokens = new Set(saved.split(",").filter(Boolean));
  }

  current(): string[] {
    return [...this.#tokens];
  }

  /** Replaces the tokens that a request carried with the one that answered it. */
  advance(sent: string[], answer: string | null): void {
    if (!answer) return;
    for (const token of sent) this.#tokens.delete(token);
    this.#tokens.add(answer);
  }
}

/** Bounds the requests of one sort that are open. */
export class Turns {
  #inFlight = 0;
  #waiting: (() => void)[] = [];

  /** Runs a request once fewer than IN_FLIGHT_MAX others are open. */
  async inTurn<T>(request: () => Promise<T>): Promise<T> {
    if (this.#inFlight < IN_FLIGHT_MAX) this.#inFlight++;
    else await new Promise<void>((resume) => this.#waiting.push(resume));
    try {
      return await request();
    } finally {
      const next = this.#waiting.shift();
      if (next) next();
      else this.#inFlight--;
    }
  }
}
