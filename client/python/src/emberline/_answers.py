import threading
from collections.abc import Iterable
from typing import NamedTuple, cast

from .models import Result, Write

ANSWERS_MAX = 10_000


def holds_slots(result: Result) -> bool:
    return result.get("outcome") == "booked" or "steps" in result


class Answer(NamedTuple):
    """What a retry must know of its write's tentative results."""

    ticket: str = ""
    booked: bool = False


class Answers:
    """Has those of at least the latest ANSWERS_MAX writes, and at most twice that."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._newer: dict[str, Answer] = {}
        self._older: dict[str, Answer] = {}

    def of(self, id: str) -> Answer:
        return self._newer.get(id) or self._older.get(id) or Answer()

    def note(self, results: Iterable[Result]) -> None:
        with self._lock:
            for result in results:
                ticket, booked = result.get("ticket", ""), holds_slots(result)
                if result.get("state") == "tentative" and (ticket or booked):
                    known = self.of(result["id"])
                    if len(self._newer) >= ANSWERS_MAX:
                        self._older, self._newer = self._newer, {}
                    self._newer[result["id"]] = Answer(ticket or known.ticket, booked or known.booked)

    def ticketed(self, write: Write) -> Write:
        """Returns the write with its ticket, if one is known and it has none of its own."""
        ticket = self.of(write["id"] or "").ticket
        return cast(Write, {**write, "ticket": ticket}) if ticket and not write.get("ticket") else write
