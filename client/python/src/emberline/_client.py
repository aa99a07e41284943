import base64
import ipaddress
import itertools
import json
import os
import secrets
from collections.abc import Callable, Generator, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import Any, Literal, Self, TypedDict, Unpack, cast
from urllib.parse import quote

import httpx

from ._answers import Answers
from ._transport import Failure, Session, Transport, join_list
from ._unanswered import Unanswered
from ._wait import Vigil
from .models import (
    Booking,
    Change,
    Claim,
    Double,
    Entry,
    FleetMap,
    Happening,
    Hold,
    Incident,
    Limit,
    Listing,
    Move,
    Nearby,
    Offer,
    Offers,
    Reported,
    Result,
    ServiceWindow,
    Status,
    Unfilled,
    Warnings,
    Write,
)

ATTEMPTS_PER_REPLICA = 3
SEEN_BYTES_MAX = 8000  # how much of marks always fits in one write
TOLD_MARKS_MAX = 32
SEEN_BATCH_MAX = 100  # keeps a batch of them within the 1 MiB that proxies commonly allow
FILL_BATCH_MAX = 100  # the same for the books of offers
ID_CLIENT_MAX = 116  # leaves an id room for a colon and any counter


class Options(TypedDict, total=False):
    timeout: float
    """Seconds that the replica may wait, to catch up with the session or for wait="committed"."""
    on_stale: Callable[[], object]
    """Lets a replica that is behind the session answer, and is called when one does."""


class Waiting(Options, total=False):
    wait: Literal["committed"]


class Writing(Waiting, total=False):
    retry: bool  # True declares a retry, and False keeps the client from declaring one


class Reading(Options, total=False):
    view: Literal["tentative", "committed"]
    on_forgotten: Callable[[str], object]
    """Is called for each page of a list that lacks a closed season, with the time before which the replica has forgotten the bookings."""


class Paging(Reading, total=False):
    limit: int
    """How many items are fetched at a time."""


class Awaiting(Reading, Waiting):
    pass


class Filter(TypedDict, total=False):
    """Selects bookings or their changes. What is left out matches anything."""

    owner: str
    mine: bool
    crew: str
    incident: str
    start: str
    end: str
    apart: bool
    """Only for changes: each booking has its own, and none is refilled."""
    untold: bool
    """Only for changes: leave out those of which a dispatcher has told the owner."""


class Selecting(Filter, Paging):
    pass


class OfferTerms(Reading, total=False):
    """Selects unfilled requests, and says what may be offered to them."""

    owner: str
    mine: bool
    crew: str
    incident: str
    kind: str
    request: str
    within_km: float
    gaps: bool


class Tally(TypedDict):
    """Counts a whole list of changes."""

    counts: dict[str, int]
    past: int


class Feed(TypedDict):
    """Some bookings that have changed, and the commit to go on from. With `more`, others can be had at once."""

    bookings: list[Booking]
    commit: int
    more: bool


@dataclass(frozen=True)
class ResultEvent:
    """A result that changed or became final. Its position resumes the stream at any replica."""

    kind: Literal["committed", "changed"]
    position: str
    result: Result


@dataclass(frozen=True)
class BookingEvent:
    """A booking that the stream names, as it stands now."""

    kind: Literal["booking"]
    position: str
    booking: Booking


@dataclass(frozen=True)
class ChangesEvent:
    """Says that the list of changes is not as it was, so that it should be read again."""

    kind: Literal["changes"]
    position: str
    tally: Tally


def _owned_by(client: str, token: str) -> str:
    """Ends a CLIENT with the name in a token, if there is room, so that no other name can write under it."""
    try:
        owned = client + ".by=" + json.loads(base64.urlsafe_b64decode(token.split(".")[1] + "=="))["sub"]
    except (LookupError, TypeError, ValueError):
        return client  # a replica will refuse the token
    return owned if len(owned) <= ID_CLIENT_MAX else client


def _default_http(urls: Sequence[str]) -> httpx.Client:
    """Follows the environment's proxy settings, except that calls to this machine never leave it."""
    hosts = [httpx.URL(url).host for url in urls]
    direct = {f"all://[{host}]" if ":" in host else f"all://{host}": None for host in hosts if _is_loopback(host)}
    return httpx.Client(limits=httpx.Limits(max_connections=None, max_keepalive_connections=256), mounts=direct)


def _is_loopback(host: str) -> bool:
    try:
        address = ipaddress.ip_address(host.removeprefix("::ffff:"))
    except ValueError:
        return f".{host}".rstrip(".").endswith(".localhost")
    return address.is_loopback or address.is_unspecified


@dataclass(frozen=True)
class _Run:
    """What no two processes may share of a client. Each would give out the same ids, and read the other's answers."""

    id_prefix: str
    counter: Iterator[int]
    answers: Answers
    session: Session
    unanswered: Unanswered
    http: httpx.Client
    transport: Transport


class Client:
    """One session with a cluster. Threads may share it, and a forked process gets ids and connections of its own.

    It sees its own writes and never sees committed state go backward, whichever replica answers.
    It gives every write an id before sending it, which makes it safe to send again, at any
    replica, when an answer is lost.

    `urls` are the replicas, the preferred one first. `name` starts every id, and must be URL-safe.
    `session` continues an earlier client's. A request is sent up to `attempts` times, by default
    three for each replica, and a silent replica is given `patience` seconds beyond any waiting that
    was asked of it. Give `http` to trust a private certificate or to use a proxy. Unless `keep` is
    false, the client sets it on the books, amends and plans that leave it open.
    """

    def __init__(
        self,
        urls: Sequence[str],
        token: str,
        *,
        name: str = "client",
        session: str = "",
        keep: bool = True,
        attempts: int | None = None,
        patience: float = 15,
        http: httpx.Client | None = None,
    ):
        if not urls or isinstance(urls, str):
            raise ValueError("give a list of at least one replica's URL")
        self._keep = keep

        def start(saved: str) -> _Run:
            # A counter that restarts would reuse ids. A random name needs neither a disk nor a true clock to prevent that.
            prefix, tokens, pool = _owned_by(f"{name}.{secrets.token_hex(7)}", token) + ":", Session(saved), http or _default_http(urls)
            transport = Transport(pool, urls, token, tokens, attempts or ATTEMPTS_PER_REPLICA * len(urls), patience)
            return _Run(prefix, itertools.count(1), Answers(), tokens, Unanswered(tokens), pool, transport)

        self._start, self._runs = start, {os.getpid(): start(session)}

    @property
    def _run(self) -> _Run:
        """This process's part of the client. After a fork that is made anew, and goes on from the parent's session."""
        pid = os.getpid()
        return self._runs.get(pid) or self._runs.setdefault(pid, self._start(",".join([*self._runs.values()][-1].session.tokens)))

    @property
    def id_prefix(self) -> str:
        """Starts every id that the client makes in this process."""
        return self._run.id_prefix

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Closes the connections, also those of a given `http`."""
        self._run.http.close()

    @property
    def session(self) -> str:
        """The session so far, to be saved and given to a later client."""
        return ",".join(self._run.session.tokens)

    def new_id(self) -> str:
        """Returns an id of the form CLIENT:COUNTER that no other client will use."""
        return f"{self.id_prefix}{next(self._run.counter)}"

    def submit(self, write: Write, *, urgent: bool = False, **options: Unpack[Writing]) -> Result:
        """Sends one write, and returns its result once a replica has it on disk. An urgent one may pass its site's backlog."""
        return cast(Result, self._write("/v1/writes", [write], lambda writes: writes[0], {"urgent": urgent, **options}))

    def submit_batch(self, writes: Iterable[Write], **options: Unpack[Writing]) -> list[Result]:
        """Sends up to 10,000 writes, which are accepted in order, all or none."""
        return cast(list[Result], self._write("/v1/writes/batch", writes, lambda writes: {"writes": writes}, options)["results"])

    def acknowledge(self, changes: Iterable[Change], **options: Unpack[Waiting]) -> None:
        """Says that the owner has seen these changes. It works without a link, like any write."""
        self._mark(changes, None, lambda marks: {"seen": {"marks": marks}}, options)

    def mark_told(self, changes: Iterable[Change], **options: Unpack[Waiting]) -> None:
        """Records that a dispatcher has told the owners of these changes, as by radio. It works without a link too."""
        self._mark(changes, TOLD_MARKS_MAX, lambda marks: {"told": {"marks": marks}}, options)

    def _mark(self, changes: Iterable[Change], most: int | None, write_of: Callable[[list[str]], Write], options: Waiting) -> None:
        lists: list[list[str]] = []
        room = 0
        # A refilled change has several marks, and each counts against the limit of a told.
        for mark in (part for change in changes for part in change["mark"].split(".")):
            if len(mark) > room or len(lists[-1]) == most:
                lists.append([])
                room = SEEN_BYTES_MAX
            lists[-1].append(mark)
            room -= len(mark)
        for start in range(0, len(lists), SEEN_BATCH_MAX):
            for result in self.submit_batch(map(write_of, lists[start : start + SEEN_BATCH_MAX]), **options):
                if result["outcome"] in ("rejected", "conflict"):
                    raise Failure(f"the acknowledgement was rejected: {result.get('reason', result['outcome'])}")

    def result(self, id: str, **options: Unpack[Awaiting]) -> Result:
        """Returns the present result of a write."""
        return cast(Result, self._run.transport.call(f"/v1/writes/{quote(id, safe='')}", options))

    def booking(self, id: str, **options: Unpack[Reading]) -> Booking:
        """Returns the booking that the write with this id made."""
        return cast(Booking, self._run.transport.call(f"/v1/bookings/{quote(id, safe='')}", options))

    def resource(self, id: str, **options: Unpack[Reading]) -> Listing:
        return cast(Listing, self._run.transport.call(f"/v1/resources/{quote(id, safe='')}", options))

    def resources(self, **options: Unpack[Paging]) -> Iterator[Listing]:
        """Yields the fleet by id."""
        return self._pages("/v1/resources", "resources", options)

    def calendar(self, resource: str, *, start: str = "", end: str = "", **options: Unpack[Paging]) -> Iterator[Claim]:
        """Yields the active bookings of a resource that overlap a window, by start."""
        return self._pages(f"/v1/resources/{quote(resource, safe='')}/bookings", "bookings", {"from": start, "to": end, **options})

    def bookings(self, **options: Unpack[Selecting]) -> Iterator[Booking]:
        """Yields active bookings by start, without their notes."""
        return self._pages("/v1/bookings", "bookings", selecting(options))

    def changes(self, **options: Unpack[Selecting]) -> Iterator[Change]:
        """Yields what owners have yet to acknowledge, soonest first. Without a filter a crew gets its own, and a dispatcher everybody's."""
        return self._pages("/v1/changes", "changes", selecting(options))

    def unfilled(
        self, *, incident: str = "", kind: str = "", owner: str = "", crew: str = "", mine: bool = False, **options: Unpack[Paging]
    ) -> Iterator[Unfilled]:
        """Yields the requests that still need a unit: the urgent ones first, then by priority, and then the soonest."""
        return self._pages("/v1/unfilled", "requests", {"incident": incident, "kind": kind, "owner": owner, "crew": crew, "mine": mine, **options})

    def offers(self, **terms: Unpack[OfferTerms]) -> Offers:
        """Proposes units for the unfilled requests, and none twice for one time. It stores nothing."""
        return cast(Offers, self._run.transport.call("/v1/offers", terms))

    def fill(self, offers: Iterable[Offer], **options: Unpack[Waiting]) -> list[Result]:
        """Takes the offers that have a book, and returns their results in order. A repeat is harmless: it is rejected as filled."""
        results: list[Result] = []
        for urgent, some in itertools.groupby(offers, lambda offer: offer["urgent"]):
            writes: list[Write] = [{"book": offer["book"]} for offer in some if "book" in offer]
            if urgent:  # a batch can't be
                results += [self.submit(write, urgent=True, **options) for write in writes]
                continue
            for start in range(0, len(writes), FILL_BATCH_MAX):
                results += self.submit_batch(writes[start : start + FILL_BATCH_MAX], **options)
        return results

    def doubles(
        self, *, incident: str = "", kind: str = "", owner: str = "", crew: str = "", mine: bool = False, **options: Unpack[Paging]
    ) -> list[Double]:
        """Returns the soonest of the requests that may have more than one unit, up to the size of a page."""
        page = self._run.transport.call("/v1/unfilled", {"incident": incident, "kind": kind, "owner": owner, "crew": crew, "mine": mine, **options})
        return list(page.get("doubles", []))

    def history(self, id: str, **options: Unpack[Paging]) -> Iterator[Entry]:
        """Yields every committed write that made, changed or tried to change a booking. Only a voter has that."""
        return self._pages(f"/v1/bookings/{quote(id, safe='')}/history", "entries", options)

    def history_since(
        self, since: str, *, resource: str = "", incident: str = "", owner: str = "", crew: str = "", mine: bool = False, **options: Unpack[Paging]
    ) -> Iterator[Happening]:
        """Yields what has become of bookings from a time on: what is final in its order, and then what is tentative. Any replica has that."""
        selected = {"resource": resource, "incident": incident, "owner": owner, "crew": crew, "mine": mine}
        return self._pages("/v1/history", "happenings", {"since": since, **selected, **options})

    def bookings_since(self, commit: int, **options: Unpack[Paging]) -> Feed:
        """Returns a page of the bookings that have changed after a commit, whole and whatever their status."""
        page = self._run.transport.call("/v1/bookings", {"since": str(commit), **options})
        return {"bookings": page["bookings"], "commit": page["commit"], "more": "next" in page}

    def count_changes(self, **options: Unpack[Selecting]) -> Tally:
        """Counts what `changes` would yield."""
        page = self._run.transport.call("/v1/changes", selecting(options) | {"limit": 1})
        return {"counts": page["counts"], "past": page["past"]}

    def holds(self, site: str = "", **options: Unpack[Paging]) -> Iterator[Hold]:
        """Yields the holds of a site, or of all sites, by id."""
        return self._pages("/v1/holds", "holds", {"site": site, **options})

    def report_positions(self, positions: Iterable[Move], *, min_km: float = 5, **options: Unpack[Waiting]) -> Reported:
        """Says where trackers have seen up to 10,000 units. Only those that have gone far are moved, so it is safe to repeat."""
        wait = Vigil(options)
        query = {"min_km": min_km, **options, "timeout": wait.next_part()}
        reported: Reported = self._run.transport.call("/v1/positions", query, {"positions": list(positions)}, Vigil({"timeout": query["timeout"]}))
        # A repeat of the report would have no results, so the rest of a wait is for their ids.
        for i, result in enumerate(reported["results"]):
            if wait.goes_on(result) and not wait.over:
                reported["results"][i] = self._run.transport.call(f"/v1/writes/{quote(result['id'], safe='')}", {"wait": "committed"}, wait=wait)
        return reported

    def fleet_map(self, since: str = "", **options: Unpack[Reading]) -> FleetMap:
        """Returns the fleet as GeoJSON, or only the units that have changed since an earlier answer's cursor."""
        return cast(FleetMap, self._run.transport.call("/v1/fleet.geojson", {"since": since, **options}))

    def incidents(self, **options: Unpack[Reading]) -> Iterator[Incident]:
        """Yields the registered incidents, by priority and then by name."""
        return self._pages("/v1/incidents", "incidents", options)

    def limits(self, **options: Unpack[Reading]) -> Iterator[Limit]:
        """Yields the duty limits, by id."""
        return self._pages("/v1/limits", "limits", options)

    def warnings(self, *, start: str = "", end: str = "", kind: str = "", **options: Unpack[Paging]) -> Warnings:
        """Returns the soonest warnings of units that are booked beyond a duty limit, or for slots that are too far apart."""
        return cast(Warnings, self._run.transport.call("/v1/warnings", {"from": start, "to": end, "kind": kind, **options}))

    def service_windows(self, resource: str, *, start: str = "", end: str = "", **options: Unpack[Reading]) -> Iterator[ServiceWindow]:
        """Yields the times for which a resource is out of service, by start."""
        path = f"/v1/resources/{quote(resource, safe='')}/service-windows"
        return self._pages(path, "service_windows", {"from": start, "to": end, **options})

    def available(
        self, kind: str, *, lat: float, lon: float, within_km: float, start: str, end: str, tags: Sequence[str] = (), where: str = "", **options: Unpack[Paging]
    ) -> Iterator[Nearby]:
        """Yields free resources, nearest first."""
        search = {"kind": kind, "lat": lat, "lon": lon, "within_km": within_km, "start": start, "end": end, "tags": join_list(tags), "where": where}
        return self._pages("/v1/availability", "resources", {**search, **options})

    def log(self, after: int = 0, **options: Unpack[Paging]) -> Iterator[Entry]:
        """Yields the committed log up to its present end. Only voters serve it."""
        return self._pages("/v1/log", "entries", {"after": after, **options})

    def results(self, after: int = 0, **options: Unpack[Paging]) -> Iterator[Entry]:
        """Yields the log without the writes, at any replica."""
        return self._pages("/v1/results", "entries", {"after": after, **options})

    def status(self) -> Status:
        """Returns a replica's account of itself, however far behind the session it is."""
        return cast(Status, self._run.transport.call("/v1/status", {}))

    def reset_session(self, **options: Unpack[Options]) -> None:
        """Gives up on the session's writes that the replica lacks, as after a lost laptop. Call it while nothing else is under way."""
        self._run.transport.call("/v1/session/reset", options, {})

    def events(
        self,
        *,
        after: str = "",
        prefix: str = "",
        writes: Sequence[str] = (),
        bookings: Sequence[str] = (),
        changes: Filter | None = None,
        on_interrupted: Callable[[Failure], object] | None = None,
        **options: Unpack[Reading],
    ) -> Generator[ResultEvent | BookingEvent | ChangesEvent, None, None]:
        """Yields events until the loop is left, and resumes as needed. It raises only if it is refused.

        `after` is an event's position, or "0" for the whole log; without it the stream starts now.
        `prefix` keeps only writes whose id starts so. `writes` and `bookings` name what to follow in
        place of the log. `changes` asks for an event at the start, and whenever the method of that name
        would yield something else for this filter. `on_interrupted` is told why, each time that the stream breaks.
        """
        query = {"client": prefix, "writes": join_list(writes), "bookings": join_list(bookings), "ahead": "true", **options}
        if changes is not None:
            query |= selecting(changes) | {"changes": "true"}
        shown = ""
        for message in self._run.transport.stream("/v1/events", query, after, not (writes or bookings) and changes is None, on_interrupted):
            if message.event not in ("committed", "changed", "booking", "changes"):
                continue
            # The id joins the session, so that no later read goes back on the event. It covers the one before.
            self._run.session.advance([shown], message.id)
            shown = message.id
            if message.event == "booking":
                yield BookingEvent("booking", message.id, message.json())
            elif message.event == "changes":
                yield ChangesEvent("changes", message.id, message.json())
            else:
                yield ResultEvent(cast(Literal["committed", "changed"], message.event), message.id, message.json())

    def _write(self, path: str, given: Iterable[Write], body: Callable[[list[Write]], object], options: Mapping[str, Any]) -> Any:
        """Sends writes with ids, tickets and keep. The caller's dicts stay as they are, so they can serve as templates."""
        writes = [cast(Write, {**write, "id": write.get("id") or self.new_id()}) for write in given]
        if any(self._run.answers.of(write["id"] or "").booked for write in writes):
            # A declared retry may be pending, and that copy would not keep the slots that the crew has been answered.
            options = {"retry": False, **options}
        plain = [keeping(write) if self._keep else write for write in writes]
        ticketed = [self._run.answers.ticketed(write) for write in plain]
        try:
            with self._run.unanswered.sending(writes):
                try:
                    answer = self._run.transport.call(path, options, body(ticketed))
                except Failure as failure:
                    if not (failure.problem and failure.problem.get("field", "").endswith("ticket")) or ticketed == plain:
                        raise
                    # The id has been given to another request. The caller should hear of that conflict, and not of a field that it never set.
                    answer = self._run.transport.call(path, options, body(plain))
        except Failure as failure:
            failure.writes = writes
            raise
        except RuntimeError as error:
            if not self._run.http.is_closed:
                raise
            closed = Failure("no answer: the client has been closed")
            closed.writes = writes
            raise closed from error
        self._run.answers.note(answer.get("results", [answer]))
        return answer

    def _pages(self, path: str, field: str, options: Mapping[str, Any]) -> Iterator[Any]:
        """Yields the items of a list, and fetches each page when it is reached."""
        while True:
            page = self._run.transport.call(path, options)
            yield from page[field]
            if not page.get("next"):
                return
            options = {**options, "after": page["next"]}


def keeping(write: Mapping[str, Any]) -> Write:
    def kept(fields: Mapping[str, Any]) -> Mapping[str, Any]:
        return {**fields, "keep": True} if fields.get("keep") is None else fields

    return cast(Write, kept(write) if write.get("plan") else {**write, **{op: kept(write[op]) for op in ("book", "amend") if write.get(op)}})


def selecting(options: Mapping[str, Any]) -> dict[str, Any]:
    """Gives a window's ends the API's names, of which Python reserves one."""
    return {{"start": "from", "end": "to"}.get(name, name): value for name, value in options.items()}
