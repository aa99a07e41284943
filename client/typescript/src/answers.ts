import type { Result, Write } from "./schema.js";

const ANSWERS_MAX = 10_000;

export const holdsSlots = ({ outcome, steps }: Result): boolean => outcome === "booked" || Boolean(steps);

/** What a retry must know of its write's tentative results. */
type Answer = { ticket?: string; booked?: boolean };

/** Has those of at least the latest ANSWERS_MAX writes, and at most twice that. */
export class Answers {
  #newer = new Map<string, Answer>();
  #older = new Map<string, Answer>();

  of(id: string): Answer {
    return this.#newer.get(id) ?? this.#older.get(id) ?? {};
  }

  note(results: Result[]): void {
    for (const result of results) {
      const { id, state, ticket } = result;
      if (state !== "tentative" || (!ticket && !holdsSlots(result))) continue;
      const known = this.of(id);
      if (this.#newer.size >= ANSWERS_MAX) [this.#older, this.#newer] = [this.#newer, new Map()];
      this.#newer.set(id, { ticket: ticket || known.ticket, booked: known.booked || holdsSlots(result) });
    }
  }

  /** Returns the write with its ticket, if one is known and it has none of its own. */
  ticketed<W extends Write & { id: string }>(write: W): W {
    const { ticket } = this.of(write.id);
    return ticket && !write.ticket ? { ...write, ticket } : write;
  }
}
