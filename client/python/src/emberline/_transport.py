import itertools
import random
import threading
import time
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from typing import Any

import httpx
from httpx_sse import EventSource, ServerSentEvent

from ._wait import Vigil
from .models import Problem, Write

SESSION_HEADER = "Emberline-Session"
KEEP_ALIVE_S = 10  # the longest that a healthy event stream stays silent
JOIN_PATH = "/v1/session"
VOTERS_PATHS = "/v1/log", "/history"  # where another replica's 410 is no reason to give up
LINE_BYTES_MAX = 6000  # the longest query or header that is sent as one, since proxies commonly allow 8 KiB
JOIN_BYTES_MAX = 256 << 10  # about how much of tokens one request joins, since proxies commonly allow 1 MiB
JOIN_TOKEN_BYTES_MIN = 128  # what each counts as at least, since a replica takes only 4,096
OPENING_MAX_S = 3  # how long a stream may take to open, and still start at the replica's present
LOOK_EVERY_S = 30
LOOK_PATIENCE_S = 5
LOOK_PATH = "/v1/resources?limit=1"  # a read that a replica serves only if it has all that the session has
RETRY_FIRST_S = 0.05
RETRY_MAX_S = 1.0


class Failure(Exception):
    """A request that was refused, or that no replica could answer."""

    def __init__(self, message: str, problem: Problem | None = None):
        super().__init__(message)
        self.problem = problem
        """The last replica's answer, if it gave one."""
        self.writes: list[Write] = []
        """The request's writes with their ids. They may have been stored, so send these again, and not new ones."""
        self.may_be_stored = problem is None or problem["status"] >= 500 and problem["status"] != 507
        """Whether a write may be stored even so. It may if any attempt went unanswered, whatever the answer to the last one was."""

    def follow(self, earlier: "Failure | None") -> None:
        """Takes an earlier attempt at the same write into account. The replica's words speak only of the last one."""
        if earlier and earlier.may_be_stored and self.problem and not self.may_be_stored:
            self.may_be_stored = True
            what = "the disk is full" if self.problem["status"] == 507 else self.problem["detail"]
            self.args = (f"{self.problem['status']} {what}; an earlier attempt may have been stored, so send the write again under its id",)

    @property
    def refused(self) -> bool:
        """Whether the request itself is at fault, so that sending it again is of no use."""
        return self.problem is not None and self.problem["status"] < 500 and self.problem["status"] not in (408, 429)


class Session:
    """Holds the tokens that no later answer has superseded.

    Tokens are opaque, and those from overlapping requests each lack the other's write. So all of
    them are sent with the next request, and the replica answers with their union.
    """

    def __init__(self, saved: str):
        self._lock = threading.Lock()
        self.tokens = tuple(filter(None, saved.strip().split(",")))

    def advance(self, sent: Sequence[str], answer: str | None) -> None:
        """Replaces the tokens that a request carried with the one that answered it."""
        if answer:
            superseded = {*sent, answer}
            with self._lock:
                self.tokens = (*(token for token in self.tokens if token not in superseded), answer)


class Transport:
    """Sends requests within one session, moves on to the next replica when one fails, and returns to the first once that is back."""

    def __init__(self, http: httpx.Client, urls: Sequence[str], token: str, session: Session, attempts: int, patience: float):
        self._http, self._urls, self._token = http, [url.rstrip("/") for url in urls], token.strip()
        self._session, self._attempts, self._patience = session, attempts, patience
        self._lock = threading.Lock()
        self._failed = 0  # counts moves to the next replica
        self._returns = 0  # counts the looks that have found the first one back
        self._looked_at = time.monotonic()  # or when it last moved on
        self._calls = 0  # the writes and the waits for a commit that are under way
        self._looking = False
        self._served: tuple[str, ...] = ()  # the session of the last look, if that was served while the session was in use
        self._joining = threading.Lock()
        self._joins = 0  # counts those that have begun
        self._joined: tuple[int, str | Failure] = 0, ""  # the number of the last that has ended, and its outcome

    def _short_session(self) -> tuple[str, ...]:
        """Returns tokens that fit a header, and cover the session as it is now. Threads that find too many at one time share one join."""
        tokens, before = self._session.tokens, self._joins
        if len(tokens) < 2 or len(",".join(tokens)) <= LINE_BYTES_MAX:
            return tokens
        with self._joining:
            if self._joined[0] <= before:  # otherwise one began after this call, and has all that this must cover
                self._joins += 1
                tokens = self._session.tokens
                try:
                    joined = self._join(tokens)
                    self._session.advance(tokens, joined)
                    self._joined = self._joins, joined
                except Failure as failure:
                    self._joined = self._joins, failure
            outcome = self._joined[1]
        if isinstance(outcome, Failure):
            raise Failure(str(outcome), outcome.problem) from outcome
        return (outcome,)

    def _join(self, tokens: Sequence[str]) -> str:
        part: list[str] = []  # it begins with the union of the earlier parts
        size = 0
        for count, token in enumerate(tokens, 1):
            part.append(token)
            size += max(len(token), JOIN_TOKEN_BYTES_MIN)
            if size >= JOIN_BYTES_MAX or count == len(tokens):
                part, size = [self.call(JOIN_PATH, {"tokens": ",".join(part)}).get("session")], 0
                if not part[0]:
                    raise Failure("the answer to a join has no session")
        return part[0]

    def call(self, path: str, options: Mapping[str, Any], body: object = None, wait: Vigil | None = None) -> Any:
        """Sends a request until a replica answers or refuses it. That is safe, because every write has an id."""
        counted, began, just_wrote = bool(body or options.get("wait")), time.monotonic(), False
        with self._lock:
            self._calls += counted
        try:
            answer = self._repeat(path, options, body, wait or Vigil(options))
            just_wrote = bool(body) and time.monotonic() - began < LOOK_PATIENCE_S
            return answer
        finally:
            with self._lock:
                self._calls -= counted
            self._look_back(self._failed, just_wrote)

    def _repeat(self, path: str, options: Mapping[str, Any], body: object, wait: Vigil) -> Any:
        # With the session as it is by then, a retry would supersede changes that were made after its first copy.
        tokens = list(self._short_session()) if body else [] if path == JOIN_PATH else None
        earlier: Failure | None = None
        silent: set[int] = set()  # the replicas that may have stored the write
        left = self._attempts
        # The call takes the replicas in turn, whatever other calls find meanwhile.
        for attempt, replica in enumerate(itertools.count(self._failed), 1):
            at = replica % len(self._urls)
            if silent - {at} and options.get("retry") is not False and not wait.booked:
                options = {**options, "retry": True}
            try:
                while True:
                    try:
                        answer = self._exchange(replica, path, {**options, "timeout": wait.next_part()}, body, tokens)
                    except Failure as failure:
                        if not (options.get("wait") and failure.problem and failure.problem["status"] == 404 and failure.problem.get("field") == "id"):
                            raise
                        answer = failure
                    if not wait.goes_on(answer):
                        return answer
                    if body:
                        silent.add(at)
                        earlier = Failure("the write is stored")
                    if wait.over or wait.cut_short:
                        break
                if not wait.over:
                    self._move_on(replica)
                    left -= 1
            except Failure as failure:
                if body:
                    if failure.may_be_stored and not isinstance(failure.__cause__, (httpx.ConnectError, httpx.ConnectTimeout)):
                        silent.add(at)
                    failure.follow(earlier)
                    earlier = failure
                left -= not wait.begun
                for_a_voter = failure.problem and failure.problem["status"] == 410 and path.endswith(VOTERS_PATHS) and attempt < len(self._urls)
                if (failure.refused and not for_a_voter) or left <= 0:
                    raise
            if wait.over or left <= 0:
                return wait.outcome()
            back_off(attempt)

    def _exchange(self, replica: int, path: str, options: Mapping[str, Any], body: object, tokens: list[str] | None) -> Any:
        with self._send(replica, path, options, body=body, tokens=tokens) as response:
            response.read()
            try:
                return response.json()
            except ValueError as error:
                raise Failure(f"the answer is not JSON: {error}") from error

    def stream(
        self, path: str, options: Mapping[str, Any], after: str, of_log: bool, on_interrupted: Callable[[Failure], object] | None
    ) -> Iterator[ServerSentEvent]:
        """Yields a stream's messages for ever. When it breaks, it resumes after the last one at the next replica."""
        asked = time.monotonic() if of_log and not after else None  # when it was to start, until it has done so
        gone: set[int] = set()  # the replicas that have archived its position
        opening = 0.0  # how long the last one took that was too slow
        attempt, replica = 0, self._failed
        while True:
            began, returns = time.monotonic(), self._returns
            # The replica counts back from when it gets the request.
            waited = began - asked + opening if asked is not None and began - asked > OPENING_MAX_S else 0
            query = {**options, "waited": f"{waited:.3f}s" if waited else None}
            has_others = replica % len(self._urls) not in gone and len(gone) + 1 < len(self._urls)
            try:
                with self._send(replica, path, query, last_event=after, silence=KEEP_ALIVE_S, has_others=has_others) as response:
                    for message in EventSource(response).iter_sse():
                        if self._returns > returns and replica % len(self._urls):
                            break  # without this message, which could take the session past the first replica
                        slow = asked is not None and time.monotonic() - asked > waited + OPENING_MAX_S
                        after, attempt = message.id or after, 0
                        if slow:
                            opening = time.monotonic() - began
                            break  # to open it again, saying how long it has waited
                        asked, gone = None, set()
                        yield message
                        self._look_back(replica)
                    else:
                        raise Failure("the stream ended")
                replica = self._failed
            except Failure as failure:
                if waited and failure.problem and failure.problem.get("field") == "waited":  # a replica of 0.4.0
                    asked = None
                    continue
                archived = failure.problem and failure.problem["status"] == 410
                if archived:
                    gone.add(replica % len(self._urls))
                if failure.refused and not (archived and has_others):
                    raise
                if on_interrupted:
                    on_interrupted(failure)
                replica += 1
            attempt += 1
            back_off(attempt)

    @contextmanager
    def _send(
        self,
        replica: int,
        path: str,
        options: Mapping[str, Any],
        body: object = None,
        last_event: str = "",
        silence: float = 0,
        tokens: list[str] | None = None,
        has_others: bool = False,
    ) -> Iterator[httpx.Response]:
        """Makes one request within the session. Whatever fails, here or in reading the answer, is a Failure.

        Any tokens are sent in place of the session's, and are replaced by the one that answers them.
        With `has_others` a 410 takes a stream to the next replica, which must get the session as it was.
        """
        query = dict(options)
        timeout, on_stale, on_forgotten = query.pop("timeout", None), query.pop("on_stale", None), query.pop("on_forgotten", None)
        query |= {"timeout": None if timeout is None else f"{timeout:.3f}s", "stale": on_stale and "ok"}
        sent = self._short_session() if tokens is None else tuple(tokens)
        headers = {"Authorization": f"Bearer {self._token}", SESSION_HEADER: ",".join(sent), "Last-Event-ID": last_event}
        form = str(httpx.QueryParams(present(query))).replace("%3A", ":").replace("%2C", ",")
        long = body is None and len(form) > LINE_BYTES_MAX
        if long:
            headers |= {"X-HTTP-Method-Override": "GET", "Content-Type": "application/x-www-form-urlencoded"}
        try:
            with self._http.stream(
                "GET" if body is None and not long else "POST",
                self._urls[replica % len(self._urls)] + path + ("?" + form if form and not long else ""),
                headers=present(headers),
                content=form if long else None,
                json=body,
                timeout=self._patience + max(timeout or 0, silence),
            ) as response:
                if is_foreign(response):
                    raise Failure(f"no answer: status {response.status_code} is not an Emberline answer, but perhaps a proxy's or a sign-in page's")
                problem = None if response.status_code == 200 else read_problem(response)
                # An answer that shows nothing and stores nothing doesn't replace the tokens. A replica of another cluster can't read them.
                refusals = (400, 401, 503) if body is None else (400, 401)
                passed_on = has_others and response.status_code == 410
                if response.status_code not in refusals and not passed_on and path not in ("/v1/status", JOIN_PATH) and not (problem and problem.get("field") == "path"):
                    answer = response.headers.get(SESSION_HEADER, "")
                    self._session.advance(sent, answer)
                    if answer and tokens is not None:
                        tokens[:] = [answer]
                if on_stale and response.headers.get("Emberline-Stale") == "true":
                    on_stale()
                if problem:
                    words = [f"{problem['status']} {problem['detail']}", problem.get("remedy")]
                    raise Failure("; ".join(filter(None, words)), problem)
                if on_forgotten and (before := response.headers.get("Emberline-Forgotten-Before")):
                    on_forgotten(before)
                yield response
        except httpx.RequestError as error:
            self._move_on(replica)
            raise Failure(f"no answer: {error!r}") from error
        except Failure as failure:
            if not failure.refused:
                self._move_on(replica)
            raise

    def _move_on(self, replica: int) -> None:
        with self._lock:
            if replica >= self._failed:  # concurrent failures move on only once
                self._failed, self._looked_at = replica + 1, time.monotonic()

    def _look_back(self, using: int, just_wrote: bool = False) -> None:
        """Asks now and then whether the first replica is back. It does so aside, since a write that met it silent would be in doubt."""
        with self._lock:
            grown = just_wrote and self._served not in ((), self._session.tokens)
            if using % len(self._urls) == 0 or self._looking or not grown and time.monotonic() - self._looked_at < LOOK_EVERY_S:
                return
            self._looking, self._served, self._looked_at = True, (), time.monotonic()
        try:
            threading.Thread(target=lambda: self._look(grown), name="emberline-look", daemon=True).start()
        except RuntimeError:  # no thread can start while the interpreter exits
            self._looking = False

    def _look(self, grown: bool) -> None:
        """One answer counts only if the session can't have grown meanwhile, or each of two replicas might lack a part of it.

        A busy client therefore asks again as soon as it has just written. A replica that has that write too is in touch with the other.
        Other calls can change the tokens and add nothing.
        """
        served, tokens = False, self._session.tokens
        with suppress(Failure, httpx.HTTPError, RuntimeError):  # the last if the client has been closed
            tokens = self._short_session()
            headers = {"Authorization": f"Bearer {self._token}", SESSION_HEADER: ",".join(tokens)}
            response = self._http.get(self._urls[0] + LOOK_PATH, headers=present(headers), timeout=LOOK_PATIENCE_S)
            served = response.status_code == 200 and not is_foreign(response)
        with self._lock:
            self._looking = False
            if served and (grown or not self._calls and self._session.tokens == tokens):
                self._failed += len(self._urls) - self._failed % len(self._urls)
                self._returns += 1
            elif served:
                self._served = tokens


def join_list(items: Iterable[str]) -> str:
    """Spells a list as a query parameter. A comma or a backslash inside an item gets a backslash in front."""
    items = [items] if isinstance(items, str) else items  # which would otherwise be a list of its letters
    return ",".join(item.replace("\\", "\\\\").replace(",", "\\,") for item in items)


def present(fields: Mapping[str, Any]) -> dict[str, Any]:
    return {name: value for name, value in fields.items() if value not in (None, "") and value is not False}


def is_foreign(response: httpx.Response) -> bool:
    """Whether an answer is not a replica's, and so says nothing about the request.

    A replica sends both headers, of which a proxy may drop one. A proxy's 413 is taken at its word, since only a smaller request can pass it.
    """
    return not response.headers.get("Emberline-Release") and not response.headers.get(SESSION_HEADER) and response.status_code != 413


def read_problem(response: httpx.Response) -> Problem:
    problem: Problem = {"status": 0, "title": response.reason_phrase, "detail": "the answer is not a problem document"}
    response.read()
    try:
        problem.update(response.json())
    except (ValueError, TypeError):
        pass
    problem["status"] = response.status_code
    return problem


def back_off(attempt: int) -> None:
    time.sleep(min(RETRY_FIRST_S * 1.5 ** min(attempt - 1, 10), RETRY_MAX_S) * random.uniform(0.5, 1.5))
