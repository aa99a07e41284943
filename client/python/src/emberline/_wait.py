import time
from collections.abc import Mapping
from typing import Any

from ._answers import holds_slots
from .models import Result

WAIT_PART_S = 50  # the longest wait for a commit that one request asks for, since proxies commonly end a silence of a minute
WAIT_MAX_S = 600  # as at a replica
WAIT_SLACK_S = 0.1  # allows for the difference between this machine's timers and a replica's
WAIT_DEFAULT_S = 2  # as at a replica


def is_open(result: Result) -> bool:
    """Whether waiting may change a result."""
    return result.get("state") != "committed" and result.get("outcome") != "conflict"


class Vigil:
    """A call's wait for a final result.

    Once a replica has said that there is none yet, the wait goes on until its time is up, whatever becomes of that replica.
    """

    def __init__(self, options: Mapping[str, Any]) -> None:
        self._waits = bool(options.get("wait"))
        self._timeout: float | None = options.get("timeout")
        self._whole = min(WAIT_DEFAULT_S if self._timeout is None else self._timeout, WAIT_MAX_S)
        self._began = time.monotonic()  # the latest request
        self._part = 0.0  # and how long that asked to wait
        self._ends: float | None = None
        self._latest: Any = None  # the last answer that was not final, or else the failure that says there is no such write
        self.booked = False

    def next_part(self) -> float | None:
        """Returns the timeout of the next request."""
        if not self._waits:
            return self._timeout
        self._began = time.monotonic()
        self._part = min(self._whole if self._ends is None else max(self._ends - self._began, 0), WAIT_PART_S)
        return self._part

    def goes_on(self, answer: Any) -> bool:
        """Whether an answer only says that there is no final result yet."""
        if isinstance(answer, Exception):
            self._latest = self._latest if isinstance(self._latest, dict) else answer
        elif self._waits and any(map(is_open, results := answer.get("results", [answer]))):
            self._latest, self.booked = answer, self.booked or any(map(holds_slots, results))
        else:
            return False
        if self._ends is None:
            self._ends = self._began + self._whole
        return True

    @property
    def begun(self) -> bool:
        return self._ends is not None

    @property
    def over(self) -> bool:
        return self._ends is not None and self._ends - time.monotonic() <= WAIT_SLACK_S

    @property
    def cut_short(self) -> bool:
        """Whether the replica has ended the latest part early, as one that stops does."""
        return time.monotonic() - self._began < self._part - WAIT_SLACK_S

    def outcome(self) -> Any:
        """Ends a wait that has brought no final result."""
        if isinstance(self._latest, Exception):
            raise self._latest
        return self._latest
