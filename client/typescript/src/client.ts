import type { Booking, Entry, Hold, Listing, Nearby, operations, Result, Results, Status, Write } from "./schema.js";
import { type Config, Failure, type Options, type Request, Transport } from "./transport.js";

export type { Config, Options };

/** The query of an operation in the OpenAPI document, less what Options says in another way. */
type Query<Name extends keyof operations> = Omit<NonNullable<operations[Name]["parameters"]["query"]>, "timeout" | "stale"> & Options;

/** Selects events. Without `prefix`, `writes` or `bookings` the stream tells of every write. */
export interface Follow extends Options {
  /** An event's `position`, or "0" for the whole log. Without it the stream starts now. */
  after?: string;
  /** Keeps only writes whose id starts so, such as `Client.idPrefix`. */
  prefix?: string;
  /** Names writes to follow in place of the log. The stream first says how each one stands. */
  writes?: string[];
  /** The same for bookings, whoever changes them. */
  bookings?: string[];
  view?: "tentative" | "committed";
  /** Is told why, each time that the stream breaks or can't be opened. */
  onInterrupted?: (failure: Failure) => void;
}

/** A result or a booking that changed or became final. Its position resumes the stream at any replica. */
export type Event =
  | { kind: "committed" | "changed"; position: string; result: Result }
  | { kind: "booking"; position: string; booking: Booking };

/**
 * One session with a cluster. It sees its own writes and never sees committed state go backward,
 * whichever replica answers. It gives every write an id before sending it, which makes it safe to
 * send again, at any replica, when an answer is lost. Calls may overlap.
 */
export class Client {
  /** Starts every id that this client makes. */
  readonly idPrefix: string;
  #transport: Transport;
  #counter = 0;

  constructor(config: Config) {
    this.#transport = new Transport(config);
    // A counter that restarts would reuse ids. A random name needs neither a disk nor a true clock to prevent that.
    const random = Array.from(crypto.getRandomValues(new Uint8Array(10)), (byte) => (byte % 32).toString(32)).join("");
    this.idPrefix = `${config.name || "client"}.${random}:`;
  }

  /** The session so far, to be saved and given to a later client. */
  get session(): string {
    return this.#transport.session.current().join(",");
  }

  /** Returns an id of the form CLIENT:COUNTER that no other client will use. */
  newId(): string {
    return this.idPrefix + ++this.#counter;
  }

  /** Sends one write, and returns its result once a replica has it on disk. */
  submit(write: Write, options: Query<"submit"> = {}): Promise<Result> {
    const sent = this.#prepare(write);
    return this.#post("/v1/writes", sent, [sent], options);
  }

  /** Sends up to 10,000 writes, which are accepted in order, all or none. */
  async submitBatch(writes: Write[], options: Query<"submit-batch"> = {}): Promise<Result[]> {
    const sent = writes.map((write) => this.#prepare(write));
    return (await this.#post<Results>("/v1/writes/batch", { writes: sent }, sent, options)).results;
  }

  /** Returns the present result of a write. */
  result(id: string, options: Query<"get-result"> = {}): Promise<Result> {
    return this.#transport.call(request(`/v1/writes/${encodeURIComponent(id)}`, options));
  }

  /** Returns the booking that the write with this id made. */
  booking(id: string, options: Query<"get-booking"> = {}): Promise<Booking> {
    return this.#transport.call(request(`/v1/bookings/${encodeURIComponent(id)}`, options));
  }

  resource(id: string, options: Query<"get-resource"> = {}): Promise<Listing> {
    return this.#transport.call(request(`/v1/resources/${encodeURIComponent(id)}`, options));
  }

  /** Yields the fleet by id. */
  resources(options: Query<"list-resources"> = {}): AsyncGenerator<Listing, void> {
    return this.#pages("/v1/resources", "resources", options);
  }

  /** Yields the active bookings of a resource that overlap a window, by start. */
  calendar(resource: string, options: Query<"list-holds"> = {}): AsyncGenerator<Hold, void> {
    return this.#pages(`/v1/resources/${encodeURIComponent(resource)}/bookings`, "bookings", options);
  }

  /** Yields free resources, nearest first. */
  available(search: Query<"list-available">): AsyncGenerator<Nearby, void> {
    return this.#pages("/v1/availability", "resources", search);
  }

  /** Yields the committed log up to its present end. Only voters serve it. */
  log(options: Query<"list-log"> = {}): AsyncGenerator<Entry, void> {
    return this.#pages("/v1/log", "entries", options);
  }

  /** Yields the log without the writes, at any replica. */
  results(options: Query<"list-results"> = {}): AsyncGenerator<Entry, void> {
    return this.#pages("/v1/results", "entries", options);
  }

  /** Returns a replica's account of itself, however far behind the session it is. */
  status(options: Pick<Options, "signal"> = {}): Promise<Status> {
    return this.#transport.call(request("/v1/status", options));
  }

  /** Gives up on the session's writes that the replica lacks, as after a lost laptop. Call it while nothing else is under way. */
  async resetSession(options: Query<"reset-session"> = {}): Promise<void> {
    await this.#post("/v1/session/reset", {}, [], options);
  }

  /** Yields events until the loop is left or `signal` aborts, and resumes as needed. It throws only if it is refused. */
  async *events({ after, prefix, onInterrupted, ...options }: Follow = {}): AsyncGenerator<Event, void> {
    const opening = { ...request("/v1/events", { ...options, client: prefix }), lastEvent: after };
    let shown = "";
    for await (const { id: position = "", event: kind, data = "" } of this.#transport.stream(opening, onInterrupted)) {
      if (kind !== "committed" && kind !== "changed" && kind !== "booking") continue;
      // The id joins the session, so that no later read goes back on the event. It replaces an earlier one that it covers.
      this.#transport.session.advance(Number(shown) <= Number(position) ? [shown] : [], position);
      shown = position;
      yield kind === "booking" ? { kind, position, booking: JSON.parse(data) } : { kind, position, result: JSON.parse(data) };
    }
  }

  /** Returns the write as it is sent. The caller's object stays as it is, so it can serve as a template. */
  #prepare(write: Write): Write {
    return { ...write, id: write.id || this.newId() };
  }

  async #post<T>(path: string, body: object, writes: Write[], options: Options): Promise<T> {
    try {
      return await this.#transport.call({ ...request(path, options), body: JSON.stringify(body) });
    } catch (error) {
      if (error instanceof Failure) error.writes = writes;
      throw error;
    }
  }

  /** Yields the items of a list, and fetches each page when it is reached. */
  async *#pages<Item>(path: string, field: string, options: Options): AsyncGenerator<Item, void> {
    const next = request(path, options);
    do {
      const page = await this.#transport.call<Record<string, unknown>>(next);
      yield* page[field] as Item[];
      next.query.after = page.next;
    } while (next.query.after);
  }
}

function request<Q extends Options>(path: string, { timeoutMs, onStale, signal, ...query }: Q): Request {
  return { path, query, timeoutMs, onStale, signal };
}
