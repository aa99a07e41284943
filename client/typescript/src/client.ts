import { Answers } from "./answers.js";
import type { Booking, Change, ChangesPage, Claim, Double, Entry, FleetMap, Happening, Hold, Incident, Limit, Listing, Move, Nearby, Offer, Offers, paths, Reported, Result, Results, ServiceWindow, Status, Unfilled, UnfilledPage, Warnings, Write } from "./schema.js";
import { type Config, Failure, type Options, type Request, Transport } from "./transport.js";
import { Unanswered } from "./unanswered.js";
import { Vigil } from "./wait.js";

export type { Config, Options };

/** The query of a route in the OpenAPI document, less what Options says in another way. */
type Query<Path extends keyof paths, Method extends "get" | "post" = "get"> = Options &
  Omit<NonNullable<NonNullable<paths[Path][Method]>["parameters"]["query"]>, "timeout" | "stale">;

/** Lets a parameter that is a list be given as an array too, whose items may then have commas. */
type Listed<Q, Name extends keyof Q> = Omit<Q, Name> & { [N in Name]?: string | string[] };

/** How much of marks always fits in one write. */
const SEEN_BYTES_MAX = 8000;
const TOLD_MARKS_MAX = 32;
/** Keeps a batch of them within the 1 MiB that proxies commonly allow. */
const SEEN_BATCH_MAX = 100;
/** The same for the books of offers. */
const FILL_BATCH_MAX = 100;

/** Leaves an id room for a colon and any counter. */
const ID_CLIENT_MAX = 116;

/** Ends a CLIENT with the name in a token, if there is room, so that no other name can write under it. */
function ownedBy(client: string, token: string): string {
  try {
    const { sub } = JSON.parse(atob(token.split(".")[1]!.replaceAll("-", "+").replaceAll("_", "/")));
    const owned = `${client}.by=${sub}`;
    return sub && owned.length <= ID_CLIENT_MAX ? owned : client;
  } catch {
    return client; // a replica will refuse the token
  }
}

/** Selects bookings or their changes. What is left out matches anything. */
export type Filter = Pick<Query<"/v1/changes">, "owner" | "mine" | "crew" | "incident" | "from" | "to">;

/** Counts a whole list of changes. */
export type Tally = Pick<ChangesPage, "counts" | "past">;

/** Selects events. Without `prefix`, `writes`, `bookings` or `changes` the stream tells of every write. */
export interface Follow extends Options {
  /** An event's `position`, or "0" for the whole log. Without it the stream starts now. */
  after?: string;
  /** Keeps only writes whose id starts so, such as `Client.idPrefix`. */
  prefix?: string;
  /** Names writes to follow in place of the log. The stream first says how each one stands. */
  writes?: string[];
  /** The same for bookings, whoever changes them. */
  bookings?: string[];
  /** Asks for a `changes` event at the start, and whenever `Client.changes` would yield something else for this filter. */
  changes?: Filter;
  view?: "tentative" | "committed";
  /** Is told why, each time that the stream breaks or can't be opened. */
  onInterrupted?: (failure: Failure) => void;
}

/** A result, a booking or a list of changes that is not as it was. Its position resumes the stream at any replica. */
export type Event =
  | { kind: "committed" | "changed"; position: string; result: Result }
  | { kind: "booking"; position: string; booking: Booking }
  | { kind: "changes"; position: string; tally: Tally };

/**
 * One session with a cluster. It sees its own writes and never sees committed state go backward,
 * whichever replica answers. It gives every write an id before sending it, which makes it safe to
 * send again, at any replica, when an answer is lost. Calls may overlap.
 */
export class Client {
  /** Starts every id that this client makes. */
  readonly idPrefix: string;
  #transport: Transport;
  #keep: boolean;
  #counter = 0;
  #answers = new Answers();
  #unanswered: Unanswered;

  constructor(config: Config) {
    this.#transport = new Transport(config);
    this.#unanswered = new Unanswered(this.#transport.session);
    this.#keep = config.keep ?? true;
    // A counter that restarts would reuse ids. A random name needs neither a disk nor a true clock to prevent that.
    const random = Array.from(crypto.getRandomValues(new Uint8Array(10)), (byte) => (byte % 32).toString(32)).join("");
    this.idPrefix = `${ownedBy(`${config.name || "client"}.${random}`, config.token)}:`;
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
  submit(write: Write, options: Query<"/v1/writes", "post"> = {}): Promise<Result> {
    return this.#write("/v1/writes", [write], ([only]) => only, options);
  }

  /** Sends up to 10,000 writes, which are accepted in order, all or none. */
  async submitBatch(writes: Write[], options: Query<"/v1/writes/batch", "post"> = {}): Promise<Result[]> {
    return (await this.#write<Results>("/v1/writes/batch", writes, (writes) => ({ writes }), options)).results;
  }

  /** Says that the owner has seen these changes. It works without a link, like any write. */
  acknowledge(changes: Change[], options: Query<"/v1/writes/batch", "post"> = {}): Promise<void> {
    return this.#mark(changes, Infinity, (marks) => ({ seen: { marks } }), options);
  }

  /** Records that a dispatcher has told the owners of these changes, as by radio. It works without a link too. */
  markTold(changes: Change[], options: Query<"/v1/writes/batch", "post"> = {}): Promise<void> {
    return this.#mark(changes, TOLD_MARKS_MAX, (marks) => ({ told: { marks } }), options);
  }

  async #mark(changes: Change[], most: number, writeOf: (marks: string[]) => Write, options: Query<"/v1/writes/batch", "post">): Promise<void> {
    const lists: string[][] = [];
    let room = 0;
    for (const mark of changes.flatMap((change) => change.mark.split("."))) { // a refilled change has several, and each counts against the limit of a told
      if ((room -= mark.length) < 0 || lists.at(-1)!.length === most) {
        lists.push([]);
        room = SEEN_BYTES_MAX - mark.length;
      }
      lists.at(-1)!.push(mark);
    }
    while (lists.length > 0) {
      for (const { outcome, reason } of await this.submitBatch(lists.splice(0, SEEN_BATCH_MAX).map(writeOf), options)) {
        if (outcome === "rejected" || outcome === "conflict") {
          throw Object.assign(new Failure(), { message: `the acknowledgement was rejected: ${reason ?? outcome}` });
        }
      }
    }
  }

  /** Returns the present result of a write. */
  result(id: string, options: Query<"/v1/writes/{id}"> = {}): Promise<Result> {
    return this.#transport.call(request(`/v1/writes/${encodeURIComponent(id)}`, options));
  }

  /** Returns the booking that the write with this id made. */
  booking(id: string, options: Query<"/v1/bookings/{id}"> = {}): Promise<Booking> {
    return this.#transport.call(request(`/v1/bookings/${encodeURIComponent(id)}`, options));
  }

  resource(id: string, options: Query<"/v1/resources/{id}"> = {}): Promise<Listing> {
    return this.#transport.call(request(`/v1/resources/${encodeURIComponent(id)}`, options));
  }

  /** Yields the fleet by id. */
  resources(options: Query<"/v1/resources"> = {}): AsyncGenerator<Listing, void> {
    return this.#pages("/v1/resources", "resources", options);
  }

  /** Yields the active bookings of a resource that overlap a window, by start. */
  calendar(resource: string, options: Query<"/v1/resources/{id}/bookings"> = {}): AsyncGenerator<Claim, void> {
    return this.#pages(`/v1/resources/${encodeURIComponent(resource)}/bookings`, "bookings", options);
  }

  /** Yields active bookings by start, without their notes. */
  bookings(filter: Listed<Query<"/v1/bookings">, "resources"> = {}): AsyncGenerator<Booking, void> {
    return this.#pages("/v1/bookings", "bookings", filter);
  }

  /** Yields what owners have yet to acknowledge, soonest first. Without a filter a crew gets its own, and a dispatcher everybody's. */
  changes(filter: Query<"/v1/changes"> = {}): AsyncGenerator<Change, void> {
    return this.#pages("/v1/changes", "changes", filter);
  }

  /** Yields the requests that still need a unit: the urgent ones first, then by priority, and then the soonest. */
  unfilled(filter: Query<"/v1/unfilled"> = {}): AsyncGenerator<Unfilled, void> {
    return this.#pages("/v1/unfilled", "requests", filter);
  }

  /** Proposes units for the unfilled requests, and none twice for one time. It stores nothing. */
  offers(terms: Query<"/v1/offers"> = {}): Promise<Offers> {
    return this.#transport.call(request("/v1/offers", terms));
  }

  /** Takes the offers that have a book, and returns their results in order. It is safe to repeat, since a request that has its booking refuses another as `filled`. */
  async fill(offers: Offer[], options: Query<"/v1/writes/batch", "post"> = {}): Promise<Result[]> {
    const results: Result[] = [];
    const batch: Write[] = [];
    const send = async () => batch.length > 0 && results.push(...(await this.submitBatch(batch.splice(0), options)));
    for (const { book, urgent } of offers) {
      if (urgent || batch.length === FILL_BATCH_MAX) await send();
      if (book && urgent) results.push(await this.submit({ book }, { ...options, urgent })); // a batch can't be
      else if (book) batch.push({ book });
    }
    await send();
    return results;
  }

  /** Returns the soonest of the requests that may have more than one unit, up to the size of a page. */
  async doubles(filter: Query<"/v1/unfilled"> = {}): Promise<Double[]> {
    return (await this.#transport.call<UnfilledPage>(request("/v1/unfilled", filter))).doubles ?? [];
  }

  /** Yields every committed write that made, changed or tried to change a booking. Only a voter has that. */
  history(id: string, options: Query<"/v1/bookings/{id}/history"> = {}): AsyncGenerator<Entry, void> {
    return this.#pages(`/v1/bookings/${encodeURIComponent(id)}/history`, "entries", options);
  }

  /** Yields what has become of bookings from a time on: what is final in its order, and then what is tentative. Any replica has that. */
  historySince(since: string, filter: Omit<Query<"/v1/history">, "since"> = {}): AsyncGenerator<Happening, void> {
    return this.#pages("/v1/history", "happenings", { ...filter, since } as Options);
  }

  /** Returns a page of the bookings that have changed after a commit, whole and whatever their status. Go on from its `commit`, at once if it has a `next`. */
  bookingsSince(commit: number, options: Options & { limit?: number } = {}): Promise<{ bookings: Booking[]; commit: number; next?: string }> {
    return this.#transport.call(request("/v1/bookings", { ...options, since: commit }));
  }

  /** Counts what `changes` would yield. */
  async countChanges(filter: Query<"/v1/changes"> = {}): Promise<Tally> {
    const { counts, past } = await this.#transport.call<ChangesPage>(request("/v1/changes", { ...filter, limit: 1 }));
    return { counts, past };
  }

  /** Yields the holds, which set resources aside for sites, by id. */
  holds(options: Query<"/v1/holds"> = {}): AsyncGenerator<Hold, void> {
    return this.#pages("/v1/holds", "holds", options);
  }

  /** Says where trackers have seen up to 10,000 units. Only those that have gone far are moved, so it is safe to repeat. */
  async reportPositions(positions: Move[], options: Query<"/v1/positions", "post"> = {}): Promise<Reported> {
    const report = { ...request("/v1/positions", options), body: JSON.stringify({ positions }), stores: true };
    const wait = new Vigil(report);
    const reported = await this.#transport.call<Reported>(report, new Vigil({ query: {}, timeoutMs: wait.nextPart() }));
    // A repeat of the report would have no results, so the rest of a wait is for their ids.
    for (const [i, result] of (reported.results ?? []).entries()) {
      if (!wait.goesOn(result) || wait.over) continue;
      reported.results[i] = await this.#transport.call(request(`/v1/writes/${encodeURIComponent(result.id)}`, { wait: "committed", signal: options.signal }), wait);
    }
    return reported;
  }

  /** Returns the fleet as GeoJSON, or with `since` only the units that have changed since an earlier answer's `cursor`. */
  fleetMap(options: Query<"/v1/fleet.geojson"> = {}): Promise<FleetMap> {
    return this.#transport.call(request("/v1/fleet.geojson", options));
  }

  /** Yields the registered incidents, by priority and then by name. */
  incidents(options: Query<"/v1/incidents"> = {}): AsyncGenerator<Incident, void> {
    return this.#pages("/v1/incidents", "incidents", options);
  }

  /** Yields the duty limits, by id. */
  limits(options: Query<"/v1/limits"> = {}): AsyncGenerator<Limit, void> {
    return this.#pages("/v1/limits", "limits", options);
  }

  /** Returns the soonest warnings of units that are booked beyond a duty limit, or for slots that are too far apart. */
  warnings(filter: Query<"/v1/warnings"> = {}): Promise<Warnings> {
    return this.#transport.call(request("/v1/warnings", filter));
  }

  /** Yields the times for which a resource is out of service, by start. */
  serviceWindows(resource: string, options: Query<"/v1/resources/{id}/service-windows"> = {}): AsyncGenerator<ServiceWindow, void> {
    return this.#pages(`/v1/resources/${encodeURIComponent(resource)}/service-windows`, "service_windows", options);
  }

  /** Yields free resources, nearest first. */
  available(search: Listed<Query<"/v1/availability">, "tags">): AsyncGenerator<Nearby, void> {
    return this.#pages("/v1/availability", "resources", search);
  }

  /** Yields the committed log up to its present end. Only voters serve it. */
  log(options: Query<"/v1/log"> = {}): AsyncGenerator<Entry, void> {
    return this.#pages("/v1/log", "entries", options);
  }

  /** Yields the log without the writes, at any replica. */
  results(options: Query<"/v1/results"> = {}): AsyncGenerator<Entry, void> {
    return this.#pages("/v1/results", "entries", options);
  }

  /** Returns a replica's account of itself, however far behind the session it is. */
  status(options: Pick<Options, "signal"> = {}): Promise<Status> {
    return this.#transport.call(request("/v1/status", options));
  }

  /** Gives up on the session's writes that the replica lacks, as after a lost laptop. Call it while nothing else is under way. */
  async resetSession(options: Query<"/v1/session/reset", "post"> = {}): Promise<void> {
    await this.#transport.call({ ...request("/v1/session/reset", options), body: "{}" });
  }

  /** Yields events until the loop is left or `signal` aborts, and resumes as needed. It throws only if it is refused. */
  async *events({ after, prefix, changes, onInterrupted, ...options }: Follow = {}): AsyncGenerator<Event, void> {
    const opening = { ...request("/v1/events", { ...options, ...changes, changes: Boolean(changes), client: prefix, ahead: true }), lastEvent: after };
    const ofLog = !changes && !options.writes?.length && !options.bookings?.length;
    let shown = "";
    for await (const { id: position = "", event: kind, data = "" } of this.#transport.stream(opening, ofLog, onInterrupted)) {
      if (kind !== "committed" && kind !== "changed" && kind !== "booking" && kind !== "changes") continue;
      // The id joins the session, so that no later read goes back on the event. It covers the one before.
      this.#transport.session.advance([shown], position);
      shown = position;
      if (kind === "booking") yield { kind, position, booking: JSON.parse(data) };
      else if (kind === "changes") yield { kind, position, tally: JSON.parse(data) };
      else yield { kind, position, result: JSON.parse(data) };
    }
  }

  /** Sends writes with ids, tickets and `keep`. The caller's objects stay as they are, so they can serve as templates. */
  async #write<T>(path: string, given: Write[], body: (writes: Write[]) => object, options: Options): Promise<T> {
    const writes = given.map((write) => ({ ...write, id: write.id || this.newId() }));
    // A declared retry may be pending, and that copy would not keep the slots that the crew has been answered.
    const booked = writes.some(({ id }) => this.#answers.of(id).booked);
    const settings = booked ? { retry: false, ...options } : options;
    const ticketed = writes.map((write) => this.#answers.ticketed(write));
    const post = (sent: Write[]) => this.#transport.call<T>({ ...request(path, settings), body: JSON.stringify(body(this.#keep ? sent.map(keeping) : sent)), stores: true });
    const send = () => post(ticketed).catch((error: unknown) => {
      if (!(error instanceof Failure && error.problem?.field?.endsWith("ticket")) || ticketed.every((write, i) => write === writes[i])) throw error;
      // The id has been given to another request. The caller should hear of that conflict, and not of a field that it never set.
      return post(writes);
    });
    try {
      const answer = await this.#unanswered.sending(writes, send);
      this.#answers.note((answer as Results).results ?? [answer as Result]);
      return answer;
    } catch (error) {
      throw error instanceof Failure || options.signal?.aborted ? Failure.of(error, writes) : error;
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

function request<Q extends Options>(path: string, { timeoutMs, onStale, onForgotten, signal, ...query }: Q): Request {
  return { path, query, timeoutMs, onStale, onForgotten, signal };
}

function keeping(write: Write): Write {
  if ("book" in write && write.book) return { ...write, book: { ...write.book, keep: write.book.keep ?? true } };
  if ("amend" in write && write.amend) return { ...write, amend: { ...write.amend, keep: write.amend.keep ?? true } };
  if ("plan" in write && write.plan) return { ...write, keep: write.keep ?? true };
  return write;
}
