import type { Joined, Problem, Write } from "./schema.js";
import { Session, Turns } from "./session.js";
import { Vigil } from "./wait.js";

const SESSION_HEADER = "Emberline-Session";
const JOIN_PATH = "/v1/session";
const VOTERS_PATH = /^\/v1\/log$|\/history$/; // where another replica's 410 is no reason to give up
const LINE_BYTES_MAX = 6000; // the longest query or header that is sent as one, since proxies commonly allow 8 KiB
const ATTEMPTS_PER_REPLICA = 3;
const PATIENCE_MS = 15_000;
const KEEP_ALIVE_MS = 10_000; // the longest that a healthy event stream stays silent
const JOIN_BYTES_MAX = 256 << 10; // about how much of tokens one request joins, since proxies commonly allow 1 MiB
const JOIN_TOKEN_BYTES_MIN = 128; // what each counts as at least, since a replica takes only 4,096
const OPENING_MAX_MS = 3000; // how long a stream may take to open, and still start at the replica's present
const UPLOAD_BYTES_PER_MS = 16; // fetch doesn't say how an upload is going, so each is given the time that a slow link needs
const LOOK_EVERY_MS = 30_000;
const LOOK_PATIENCE_MS = 5000;
const LOOK_PATH = "/v1/resources?limit=1"; // a read that a replica serves only if it has all that the session has
const RETRY_FIRST_MS = 50;
const RETRY_MAX_MS = 1000;

export interface Config {
  /** The replicas, the preferred one first. */
  urls: string[];
  /** The bearer token. */
  token: string;
  /** Starts every id that the client makes. It must be URL-safe. */
  name?: string;
  /** Continues an earlier client's session; see `Client.session`. */
  session?: string;
  /** False stops the client from setting `keep` on the books and amends that leave it open. */
  keep?: boolean;
  /** How often a request is sent before it fails. The default is three times for each replica. */
  attempts?: number;
  /** How long a silent replica is given, beyond any waiting that was asked of it. The default is 15 s. */
  patienceMs?: number;
  fetch?: typeof fetch;
}

/** What any call takes, beside the parameters of its route. */
export interface Options {
  /** How long the replica may wait, to catch up with the session or for `wait: "committed"`. */
  timeoutMs?: number;
  /** Lets a replica that is behind the session answer, and is called when one does. */
  onStale?: () => void;
  /** Is called for each page of a list that lacks a closed season, with the time before which the replica has forgotten the bookings. */
  onForgotten?: (before: string) => void;
  signal?: AbortSignal;
}

export interface Request extends Options {
  path: string;
  query: Record<string, unknown>;
  /** The JSON to post. */
  body?: string;
  /** Whether a replica may store something for it. */
  stores?: boolean;
  lastEvent?: string;
  /** Whether a 410 takes a stream to the next replica, which must get the session as it was. */
  hasOthers?: boolean;
  /** What a write is sent again with. With the session as it is by then, it would supersede changes that were made after its first copy. */
  tokens?: string[];
}

/** A request that was refused, or that no replica could answer. */
export class Failure extends Error {
  override name = "Failure";
  /** The request's writes with their ids. They may have been stored, so send these again, and not new ones. */
  writes: Write[] = [];
  /** Whether a write may be stored even so. It may if any attempt went unanswered, whatever the answer to the last one was. */
  mayBeStored: boolean;

  /** `problem` is the last replica's answer, if it gave one. */
  constructor(readonly problem?: Problem, cause?: unknown) {
    super(problem ? [`${problem.status} ${problem.detail}`, problem.remedy].filter(Boolean).join("; ") : `no answer: ${cause}`, { cause });
    this.mayBeStored = !problem || (problem.status >= 500 && problem.status !== 507);
  }

  /**
   * Returns one call's own failure for what has ended it, since other calls may have been given the same error.
   * The failure of an aborted call has the signal's reason as its `cause`, and that one's `name`.
   */
  static of(error: unknown, writes: Write[] = []): Failure {
    const failure = error instanceof Failure ? Object.assign(new Failure(error.problem, error.cause), error, { message: error.message }) : new Failure(undefined, error);
    if (error instanceof DOMException) failure.name = error.name;
    return Object.assign(failure, { writes });
  }

  /** Takes an earlier attempt at the same write into account. The replica's words speak only of the last one. */
  follow(earlier?: Failure): this {
    if (earlier?.mayBeStored && this.problem && !this.mayBeStored) {
      const { status, detail } = this.problem;
      this.mayBeStored = true;
      this.message = `${status} ${status === 507 ? "the disk is full" : detail}; an earlier attempt may have been stored, so send the write again under its id`;
    }
    return this;
  }

  /** Whether the request itself is at fault, so that sending it again is of no use. */
  get refused(): boolean {
    const status = this.problem?.status ?? 500;
    return status < 500 && status !== 408 && status !== 429;
  }
}

/** One block of an event stream. A keep-alive has only an id. */
export type Message = { id?: string; event?: string; data?: string };

/** Sends requests within one session, moves on to the next replica when one fails, and returns to the first once that is back. */
export class Transport {
  readonly session: Session;
  #config: Config;
  #turns = new Turns();
  #waits = new Turns(); // apart, since in a cut-off camp they would keep every turn from new bookings
  #failed = 0; // counts moves to the next replica
  #returns = 0; // counts the looks that have found the first one back
  #lookedAt = performance.now(); // or when it last moved on
  #calls = 0; // the writes and the waits for a commit that are under way
  #looking = false;
  #served = ""; // the session of the last look, if that was served while the session was in use
  #lastJoin: Promise<unknown> = Promise.resolve();
  #nextJoin?: Promise<string[]>; // it has yet to begin, and so will cover all that the session has by now

  constructor(config: Config) {
    if (config.urls.length === 0) throw new TypeError("give at least one replica's URL");
    this.#config = config;
    this.session = new Session(config.session);
  }

  /** Sends a request until a replica answers or refuses it. That is safe, because every write has an id. */
  async call<T>(request: Request, wait = new Vigil(request)): Promise<T> {
    const counted = request.stores || request.query.wait ? 1 : 0;
    const began = performance.now();
    let justWrote = false;
    this.#calls += counted;
    try {
      const answer = await this.#inTurn<T>(request, wait);
      justWrote = Boolean(request.stores) && performance.now() - began < LOOK_PATIENCE_MS;
      return answer;
    } finally {
      this.#calls -= counted;
      void this.#lookBack(this.#failed, justWrote);
    }
  }

  #inTurn<T>(request: Request, wait: Vigil): Promise<T> {
    const turns = request.query.wait ? this.#waits : this.#turns;
    if (!request.stores) return this.#repeat(request, wait, (attempt) => turns.inTurn(attempt));
    // A write keeps its turn between attempts, since each may add a token.
    return turns.inTurn(async () => this.#repeat({ ...request, tokens: await this.#shortSession() }, wait, (attempt) => attempt()));
  }

  /** Returns tokens that fit a header, and cover the session as it is now. Calls that find too many at one time share one join. */
  #shortSession(): string[] | Promise<string[]> {
    const now = this.session.current();
    if (now.length < 2 || now.join(",").length <= LINE_BYTES_MAX) return now;
    const join = async (): Promise<string[]> => {
      this.#nextJoin = undefined;
      const all = this.session.current();
      const joined = await this.#join(all);
      this.session.advance(all, joined);
      return [joined];
    };
    this.#lastJoin = this.#nextJoin ??= this.#lastJoin.then(join, join);
    return this.#nextJoin.catch((error: unknown) => Promise.reject(Failure.of(error)));
  }

  /** It takes no turn, since all who have one may be waiting for it. */
  async #join(tokens: string[]): Promise<string> {
    let part: string[] = []; // it begins with the union of the earlier parts
    let size = 0;
    for (const [i, token] of tokens.entries()) {
      part.push(token);
      size += Math.max(token.length, JOIN_TOKEN_BYTES_MIN);
      if (size < JOIN_BYTES_MAX && i < tokens.length - 1) continue;
      const request = { path: JOIN_PATH, query: { tokens: part.join(",") }, tokens: [] };
      const { session } = await this.#repeat<Joined>(request, new Vigil(request), (attempt) => attempt());
      if (!session) throw new Failure(undefined, "the answer to a join has no session");
      [part, size] = [[session], 0];
    }
    return part[0];
  }

  async #repeat<T>(request: Request, wait: Vigil, inTurn: <U>(attempt: () => Promise<U>) => Promise<U>): Promise<T> {
    let left = this.#config.attempts ?? ATTEMPTS_PER_REPLICA * this.#config.urls.length;
    const silent = new Set<number>(); // the replicas that may have stored the write
    let earlier: Failure | undefined;
    let first: number | undefined; // from there the call takes the replicas in turn, whatever other calls find meanwhile
    for (let attempt = 1; ; attempt++) {
      const outcome = await inTurn(async () => {
        const replica = (first ??= this.#failed) + attempt - 1;
        const at = replica % this.#config.urls.length;
        if (request.query.retry !== false && !wait.booked && [...silent].some((other) => other !== at)) request.query = { ...request.query, retry: true };
        try {
          do {
            request.timeoutMs = wait.nextPart();
            const answer = await this.#exchange<T>(replica, request).catch((error: unknown) => {
              if (request.query.wait && error instanceof Failure && error.problem?.status === 404 && error.problem.field === "id") return error;
              throw error;
            });
            if (!wait.goesOn(answer)) return { answer: answer as T };
            if (request.stores) {
              silent.add(at);
              earlier = new Failure(undefined, "the write is stored");
            }
          } while (!wait.over && !wait.cutShort);
          if (!wait.over) this.#moveOn(replica);
          left--;
          return undefined;
        } catch (error) {
          const failure = this.#blame(replica, request, error);
          if (request.stores && failure.mayBeStored && !isUnreached(error)) silent.add(at);
          return failure;
        }
      });
      if (outcome instanceof Failure) {
        if (request.stores) earlier = outcome.follow(earlier);
        const forAVoter = outcome.problem?.status === 410 && VOTERS_PATH.test(request.path) && attempt < this.#config.urls.length;
        if ((outcome.refused && !forAVoter) || (!wait.begun && --left <= 0)) throw outcome;
      } else if (outcome) return outcome.answer;
      if (wait.over || left <= 0) return wait.outcome() as T;
      await backOff(attempt);
    }
  }

  /** Gets one answer. It gives up only on silence, so a slow download costs only time. */
  async #exchange<T>(replica: number, request: Request): Promise<T> {
    const connection = this.#connect(request);
    try {
      const response = await this.#send(replica, request, connection.signal);
      const reader = response.body!.getReader();
      const decoder = new TextDecoder();
      for (let text = ""; ; ) {
        connection.allow(0);
        const { done, value } = await reader.read();
        if (done) return JSON.parse(text) as T;
        text += decoder.decode(value, { stream: true });
      }
    } finally {
      connection.close();
    }
  }

  /** Yields a stream's messages for ever. When it breaks, it resumes after the last one at the next replica. */
  async *stream(request: Request, ofLog: boolean, onInterrupted?: (failure: Failure) => void): AsyncGenerator<Message, void> {
    let asked = ofLog && !request.lastEvent ? performance.now() : undefined; // when it was to start, until it has done so
    const gone = new Set<number>(); // the replicas that have archived its position
    let opening = 0; // how long the last one took that was too slow
    for (let attempt = 1, replica = this.#failed; ; attempt++, replica++) {
      const [connection, returns, began] = [this.#connect(request), this.#returns, performance.now()];
      // The replica counts back from when it gets the request.
      const waited = asked !== undefined && began - asked > OPENING_MAX_MS ? began - asked + opening : 0;
      const at = replica % this.#config.urls.length;
      request.query.waited = waited > 0 && `${Math.ceil(waited)}ms`;
      request.hasOthers = !gone.has(at) && gone.size + 1 < this.#config.urls.length;
      try {
        const response = await this.#send(replica, request, connection.signal);
        const reader = response.body!.pipeThrough(new TextDecoderStream()).getReader();
        let slow = false; // it is then opened again, saying how long it has waited
        const stays = () => !slow && (this.#returns === returns || at === 0);
        for (let rest = ""; stays(); void this.#lookBack(replica)) {
          connection.allow(KEEP_ALIVE_MS);
          const { done, value } = await reader.read();
          connection.hold(); // the caller may take its time
          if (done) throw new Error("the stream ended");
          const blocks = (rest + value).split("\n\n");
          rest = blocks.pop()!;
          for (const message of blocks.map(parseMessage)) {
            request.signal?.throwIfAborted();
            if (!stays()) break; // without this message, which could take the session past the first replica
            slow = asked !== undefined && performance.now() - asked > waited + OPENING_MAX_MS;
            request.lastEvent = message.id ?? request.lastEvent;
            if (slow) break;
            [attempt, asked] = [1, undefined];
            gone.clear();
            yield message;
          }
        }
        if (slow) opening = performance.now() - began;
        replica = this.#failed - 1; // which comes next
      } catch (error) {
        if (request.signal?.aborted) return;
        const failure = this.#blame(replica, request, error);
        if (request.query.waited && failure.problem?.field === "waited") {
          [asked, replica] = [undefined, replica - 1]; // a replica of 0.4.0
          continue;
        }
        if (failure.problem?.status === 410 && request.hasOthers) gone.add(at);
        else if (failure.refused) throw failure;
        onInterrupted?.(failure);
      } finally {
        connection.close();
      }
      await backOff(attempt);
    }
  }

  /** Returns a signal that ends one attempt, when the caller aborts or the replica is silent for too long. */
  #connect(request: Request) {
    const { signal, body = "" } = request;
    const controller = new AbortController();
    const abort = () => controller.abort();
    let timer: ReturnType<typeof setTimeout> | undefined;
    const hold = () => clearTimeout(timer);
    const allow = (ms: number) => {
      hold();
      timer = setTimeout(() => controller.abort(new Error("the replica is silent")), ms + (this.#config.patienceMs ?? PATIENCE_MS));
    };
    const close = () => {
      hold();
      abort();
      signal?.removeEventListener("abort", abort);
    };
    signal?.addEventListener("abort", abort);
    allow((request.timeoutMs ?? 0) + body.length / UPLOAD_BYTES_PER_MS);
    return { signal: controller.signal, allow, hold, close };
  }

  #blame(replica: number, request: Request, error: unknown): Failure {
    request.signal?.throwIfAborted();
    const failure = error instanceof Failure ? error : new Failure(undefined, error);
    if (!failure.refused) this.#moveOn(replica);
    return failure;
  }

  /** Concurrent failures move on only once. */
  #moveOn(replica: number): void {
    if (this.#failed === replica) [this.#failed, this.#lookedAt] = [replica + 1, performance.now()];
  }

  /**
   * Asks now and then whether the first replica is back. Nobody awaits that, since a write that met it silent would be in doubt.
   *
   * One answer counts only if the session can't have grown meanwhile, or each of two replicas might lack a part of it. A busy
   * client therefore asks again as soon as it has just written. A replica that has that write too is in touch with the other.
   * Other calls can change the tokens and add nothing.
   */
  async #lookBack(using: number, justWrote = false): Promise<void> {
    const { urls, token, fetch = globalThis.fetch } = this.#config;
    const grown = justWrote && this.#served !== "" && this.#served !== this.session.current().join(",");
    if (using % urls.length === 0 || this.#looking || (!grown && performance.now() - this.#lookedAt < LOOK_EVERY_MS)) return;
    [this.#looking, this.#served, this.#lookedAt] = [true, "", performance.now()];
    try {
      const short = this.#shortSession();
      const session = (Array.isArray(short) ? short : await short).join(",");
      const headers = present({ Authorization: `Bearer ${token}`, [SESSION_HEADER]: session });
      // The caller sees nothing of the answer, so the session stays as it is.
      const response = await fetch(this.#urlOf(0) + LOOK_PATH, { headers, signal: AbortSignal.timeout(LOOK_PATIENCE_MS) });
      await response.arrayBuffer();
      if (response.status !== 200 || isForeign(response)) return;
      if (grown || (this.#calls === 0 && this.session.current().join(",") === session)) {
        this.#failed += urls.length - (this.#failed % urls.length);
        this.#returns++;
      } else this.#served = session;
    } catch {
      // It is not back.
    } finally {
      this.#looking = false;
    }
  }

  #urlOf(replica: number): string {
    const { urls } = this.#config;
    return urls[replica % urls.length].replace(/\/+$/, "");
  }

  /** Makes one request within the session, and returns a good answer. */
  async #send(replica: number, request: Request, signal: AbortSignal): Promise<Response> {
    request.signal?.throwIfAborted();
    const { token, fetch = globalThis.fetch } = this.#config;
    const { body, lastEvent, timeoutMs, onStale, onForgotten } = request;
    const sent = request.tokens ?? (await this.#shortSession());
    const fields = present({ ...request.query, timeout: timeoutMs === undefined ? undefined : `${timeoutMs}ms`, stale: onStale && "ok" });
    const query = String(new URLSearchParams(fields));
    const long = body === undefined && query.length > LINE_BYTES_MAX;
    const headers = present({
      Authorization: `Bearer ${token}`,
      "Content-Type": long ? "application/x-www-form-urlencoded" : body && "application/json",
      "X-HTTP-Method-Override": long && "GET",
      "Last-Event-ID": lastEvent,
      [SESSION_HEADER]: sent.join(","),
    });
    const url = `${this.#urlOf(replica)}${request.path}?${long ? "" : query}`;
    const response = await fetch(url, { method: body === undefined && !long ? "GET" : "POST", headers, body: long ? query : body, signal });
    if (isForeign(response)) throw new Error(`status ${response.status} is not an Emberline answer, but perhaps a proxy's or a sign-in page's`);

    const problem = response.status === 200 ? undefined : await readProblem(response);
    // An answer that shows nothing and stores nothing doesn't replace the tokens. A replica of another cluster can't read them.
    const refused = [400, 401].includes(response.status) || problem?.field === "path" || (response.status === 503 && body === undefined);
    const passedOn = request.hasOthers && response.status === 410;
    const answer = refused || passedOn || ["/v1/status", JOIN_PATH].includes(request.path) ? null : response.headers.get(SESSION_HEADER);
    this.session.advance(sent, answer);
    if (answer && request.tokens) request.tokens = [answer];
    if (response.headers.get("Emberline-Stale") === "true") onStale?.();
    if (problem) throw new Failure(problem);
    const before = response.headers.get("Emberline-Forgotten-Before");
    if (before) onForgotten?.(before);
    return response;
  }
}

/**
 * Whether an answer is not a replica's, and so says nothing about the request. A replica sends both headers, of which a proxy may drop one.
 * A proxy's 413 is taken at its word, since only a smaller request can pass it.
 */
function isForeign({ headers, status }: Response): boolean {
  return !headers.get("Emberline-Release") && !headers.get(SESSION_HEADER) && status !== 413;
}

/** Whether an attempt failed before it had a connection. Node says so, but a browser doesn't. */
function isUnreached(error: unknown): boolean {
  type Cause = { syscall?: string; code?: string; errors?: Cause[] }; // a name with several addresses gives an error for each
  const cause = (error as { cause?: Cause } | undefined)?.cause ?? {};
  return (cause.errors ?? [cause]).every(({ syscall, code }) => syscall === "connect" || syscall === "getaddrinfo" || code === "UND_ERR_CONNECT_TIMEOUT");
}

/** Spells a list as a query parameter. A comma or a backslash inside an item gets a backslash in front. */
const joinList = (items: string[]): string => items.map((item) => item.replace(/[\\,]/g, "\\$&")).join(",");

/** Lists the fields that have a value other than false. */
function present(fields: Record<string, unknown>): [string, string][] {
  return Object.entries(fields)
    .map(([name, value]): [string, string] => [name, value === false ? "" : Array.isArray(value) ? joinList(value) : String(value ?? "")])
    .filter(([, value]) => value);
}

async function readProblem(response: Response): Promise<Problem> {
  const document = await response.json().catch(() => ({}));
  return { title: response.statusText, detail: "the answer is not a problem document", ...document, status: response.status };
}

// The usual parsers drop a block without data, but its id is what a quiet stream resumes from.
function parseMessage(block: string): Message {
  return Object.fromEntries(block.split("\n").map((line) => /^([^:]*):? ?(.*)$/s.exec(line)!.slice(1)));
}

function backOff(attempt: number): Promise<void> {
  const ms = Math.min(RETRY_FIRST_MS * 1.5 ** (attempt - 1), RETRY_MAX_MS) * (0.5 + Math.random());
  return new Promise((resume) => setTimeout(resume, ms));
}
