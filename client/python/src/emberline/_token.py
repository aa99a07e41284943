"""Release 0.1.0 reads only the plain part of a token, and can't be changed.

So the client makes up for that here, and otherwise treats tokens as opaque. internal/api/session_token.go describes their form.
"""

import base64
import json
import zlib
from collections.abc import Iterable, Sequence
from typing import NamedTuple

VERSION, EXTENDED = 1, 0x80
VOUCHER_MARK, GIVEN_UP_MARK, GUARD_MARK = b"h", b"g", b"o"
TAG_BYTES, STREAM_BYTES, CHECKSUM_BYTES = 4, 8, 4
OLD_AFTER_MAX = 64  # the most streams that a write at release 0.1.0 guards against
GIVEN_UP_MAX = 4096

Names = dict[bytes, int]  # a session's last write in each stream, the latest last


class Progress(NamedTuple):
    """What one or more tokens say, as far as the client needs to know. The tag is the cluster's."""

    tag: bytes
    commit: int
    writes: Names
    given_up: Names


def extended(token: str) -> bool:
    """Reports whether a token records what release 0.1.0 drops, such as the writes that were given up on. So no token of that release replaces it."""
    return token.startswith("g")


def guard_for(body: object, tokens: Sequence[str]) -> str:
    """Returns a token that makes release 0.1.0 guard a write against those that the session has given up on, if there is need. Later releases ignore it."""
    ours = union(tokens if any(map(extended, tokens)) else ())
    lost = last(beyond(ours.given_up, ours.writes), OLD_AFTER_MAX - len(ours.writes))
    if not lost or not any(f'"{operation}":' in json.dumps(body) for operation in ("amend", "put_resource")):
        return ""
    return token_of(ours.tag, 0, lost, GUARD_MARK)


def after_old_reset(sent: Sequence[str], answer: str) -> str:
    """Adds to the token of a reset at release 0.1.0 the writes that were given up on, which that forgets."""
    before, after = union(sent), read(answer)
    if not after or after.tag != before.tag:
        return answer
    lost = last(beyond(join(before.given_up, before.writes), after.writes), GIVEN_UP_MAX)
    return token_of(after.tag, after.commit, after.writes, GIVEN_UP_MARK + sized(spell(0, lost))) if lost else answer


def after_old_pending(sent: Sequence[str], answer: str) -> str:
    """Takes the token of a `pending` answer to one write at release 0.1.0.

    That repeats the commit of a result ahead of the log as one that was seen in the log. Such an answer shows nothing, so it is
    enough to keep the extended tokens, and to add the write to the others. But if the write has no new name, it may be the commit that stands for it.
    """
    before, after = union(sent), read(answer)
    if not all(map(read, sent)) or not after or after.tag != before.tag or not beyond(after.writes, before.writes) or after.commit > before.commit:
        return answer
    plain = union(token for token in sent if not extended(token))
    return token_of(after.tag, plain.commit, join(plain.writes, after.writes))


def beyond(names: Names, others: Names) -> Names:
    return {stream: seq for stream, seq in names.items() if seq > others.get(stream, 0)}


def join(names: Names, others: Names) -> Names:
    return names | beyond(others, names)


def last(names: Names, n: int) -> Names:
    return dict(list(names.items())[-n:]) if n > 0 else {}


def union(tokens: Iterable[str]) -> Progress:
    """Returns the union of those of some tokens that can be read."""
    a = Progress(b"", 0, {}, {})
    for b in filter(None, map(read, tokens)):
        a = Progress(b.tag or a.tag, max(a.commit, b.commit), join(a.writes, b.writes), join(a.given_up, b.given_up))
    return a


class Reader:
    def __init__(self, rest: bytes):
        self.rest = rest

    def take(self, n: int) -> bytes:
        if n > len(self.rest):
            raise ValueError("the token is garbled")
        part, self.rest = self.rest[:n], self.rest[n:]
        return part

    def number(self) -> int:
        byte = self.take(1)[0]
        return byte if byte < 128 else byte - 128 + 128 * self.number()

    def sized(self) -> "Reader":
        return Reader(self.take(self.number()))

    def skips(self, mark: bytes) -> bool:
        return self.rest.startswith(mark) and bool(self.take(1))

    def names(self) -> tuple[int, Names]:
        commit, names = self.number(), Names()
        while self.rest:
            stream = self.take(STREAM_BYTES)
            names[stream] = self.number()
        return commit, names


def read(token: str) -> Progress | None:
    try:
        if token.isdigit():
            return Progress(b"", int(token), {}, {})
        whole = base64.urlsafe_b64decode(token + "==")
        body = Reader(whole[:-CHECKSUM_BYTES])
        version, tag = body.take(1)[0], body.take(TAG_BYTES)
        if version & ~EXTENDED != VERSION or checksum(whole[:-CHECKSUM_BYTES]) != whole[-CHECKSUM_BYTES:]:
            return None
        more = body.sized() if version & EXTENDED else Reader(b"")
        while more.skips(VOUCHER_MARK):
            more.sized()
        return Progress(tag, *body.names(), more.sized().names()[1] if more.skips(GIVEN_UP_MARK) else {})
    except ValueError:
        return None


def token_of(tag: bytes, commit: int, writes: Names, more: bytes = b"") -> str:
    body = bytes([VERSION | EXTENDED if more else VERSION]) + tag + (more and sized(more)) + spell(commit, writes)
    return base64.urlsafe_b64encode(body + checksum(body)).decode().rstrip("=")


def varint(n: int) -> bytes:
    return bytes([n]) if n < 128 else bytes([n % 128 + 128]) + varint(n // 128)


def sized(part: bytes) -> bytes:
    return varint(len(part)) + part


def spell(commit: int, names: Names) -> bytes:
    return varint(commit) + b"".join(stream + varint(seq) for stream, seq in names.items())


def checksum(body: bytes) -> bytes:
    return zlib.crc32(body).to_bytes(CHECKSUM_BYTES, "big")
