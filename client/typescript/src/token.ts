// Release 0.1.0 reads only the plain part of a token, and can't be changed. So the client makes up for that here, and
// otherwise treats tokens as opaque. internal/api/session_token.go describes their form. Bytes are kept as strings.

const VERSION = 1;
const EXTENDED = 0x80;
const [VOUCHER_MARK, GIVEN_UP_MARK, GUARD_MARK] = "hgo";
const [TAG_BYTES, STREAM_BYTES, CHECKSUM_BYTES] = [4, 8, 4];
const OLD_AFTER_MAX = 64; // the most streams that a write at release 0.1.0 guards against
const GIVEN_UP_MAX = 4096;

/** A session's last write in each stream, the latest last. */
type Names = Map<string, number>;

/** What one or more tokens say, as far as the client needs to know. The tag is the cluster's. */
type Progress = { tag: string; commit: number; writes: Names; givenUp: Names };

/** Whether a token records what release 0.1.0 drops, such as the writes that were given up on. So no token of that release replaces it. */
export const isExtended = (token: string) => token.startsWith("g");

const beyond = (names: Names, others: Names): Names => new Map([...names].filter(([stream, seq]) => seq > (others.get(stream) ?? 0)));
const join = (names: Names, others: Names): Names => new Map([...names, ...beyond(others, names)]);
const last = (names: Names, n: number): Names => new Map(n > 0 ? [...names].slice(-n) : []);

const varint = (n: number): string => (n < 128 ? String.fromCharCode(n) : String.fromCharCode((n % 128) + 128) + varint(Math.floor(n / 128)));
const sized = (part: string) => varint(part.length) + part;
const spell = (commit: number, names: Names) => varint(commit) + [...names].map(([stream, seq]) => stream + varint(seq)).join("");

function checksum(bytes: string): string {
  let crc = ~0;
  for (const byte of bytes) {
    crc ^= byte.charCodeAt(0);
    for (let bit = 0; bit < 8; bit++) crc = (crc >>> 1) ^ (crc & 1 ? 0xedb88320 : 0);
  }
  return String.fromCharCode(...[24, 16, 8, 0].map((shift) => (~crc >>> shift) & 255));
}

class Reader {
  constructor(public rest: string) {}

  take(n: number): string {
    if (n > this.rest.length) throw new RangeError("the token is garbled");
    const part = this.rest.slice(0, n);
    this.rest = this.rest.slice(n);
    return part;
  }

  number(): number {
    const byte = this.take(1).charCodeAt(0);
    return byte < 128 ? byte : byte - 128 + 128 * this.number();
  }

  sized = () => new Reader(this.take(this.number()));
  skips = (mark: string) => this.rest.startsWith(mark) && Boolean(this.take(1));

  names(): { commit: number; writes: Names } {
    const [commit, writes] = [this.number(), new Map()];
    while (this.rest) writes.set(this.take(STREAM_BYTES), this.number());
    return { commit, writes };
  }
}

const none = (): Progress => ({ tag: "", commit: 0, writes: new Map(), givenUp: new Map() });

function read(token: string): Progress | undefined {
  if (/^\d+$/.test(token)) return { ...none(), commit: Number(token) };
  try {
    const bytes = atob(token.replaceAll("-", "+").replaceAll("_", "/"));
    const body = new Reader(bytes.slice(0, -CHECKSUM_BYTES));
    if (checksum(body.rest) !== bytes.slice(-CHECKSUM_BYTES)) return undefined;
    const [version, tag] = [body.take(1).charCodeAt(0), body.take(TAG_BYTES)];
    if ((version & ~EXTENDED) !== VERSION) return undefined;
    const more = version & EXTENDED ? body.sized() : new Reader("");
    while (more.skips(VOUCHER_MARK)) more.sized();
    return { tag, givenUp: more.skips(GIVEN_UP_MARK) ? more.sized().names().writes : new Map(), ...body.names() };
  } catch {
    return undefined;
  }
}

/** The union of those of some tokens that can be read. */
const union = (tokens: string[]) => tokens.map((token) => read(token) ?? none()).reduce((a, b) => (
  { tag: b.tag || a.tag, commit: Math.max(a.commit, b.commit), writes: join(a.writes, b.writes), givenUp: join(a.givenUp, b.givenUp) }), none());

function tokenOf(tag: string, commit: number, writes: Names, more = ""): string {
  const bytes = String.fromCharCode(more ? VERSION | EXTENDED : VERSION) + tag + (more && sized(more)) + spell(commit, writes);
  return btoa(bytes + checksum(bytes)).replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "");
}

/** A token that makes release 0.1.0 guard a write against those that the session has given up on, if there is need. Later releases ignore it. */
export function guardFor(body = "", tokens: string[] = []): string | undefined {
  if (!tokens.some(isExtended) || !/"(amend|put_resource)":/.test(body)) return undefined;
  const { tag, writes, givenUp } = union(tokens);
  const lost = last(beyond(givenUp, writes), OLD_AFTER_MAX - writes.size);
  return lost.size ? tokenOf(tag, 0, lost, GUARD_MARK) : undefined;
}

/** Adds to the token of a reset at release 0.1.0 the writes that were given up on, which that forgets. */
export function afterOldReset(sent: string[], answer: string): string {
  const [before, after] = [union(sent), read(answer)];
  if (after?.tag !== before.tag) return answer;
  const lost = last(beyond(join(before.givenUp, before.writes), after.writes), GIVEN_UP_MAX);
  return lost.size ? tokenOf(after.tag, after.commit, after.writes, GIVEN_UP_MARK + sized(spell(0, lost))) : answer;
}

/**
 * Takes the token of a `pending` answer to one write at release 0.1.0. That repeats the commit of a result ahead of the log
 * as one that was seen in the log. Such an answer shows nothing, so it is enough to keep the extended tokens, and to add
 * the write to the others. But if the write has no new name, it may be the commit that stands for it.
 */
export function afterOldPending(sent: string[], answer: string): string {
  const [before, after] = [union(sent), read(answer)];
  if (!sent.every(read) || after?.tag !== before.tag || !beyond(after.writes, before.writes).size || after.commit > before.commit) return answer;
  const plain = union(sent.filter((token) => !isExtended(token)));
  return tokenOf(after.tag, plain.commit, join(plain.writes, after.writes));
}
