import re
import threading
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from typing import Any

from ._transport import Failure, Session

LOSSES_MAX = 64  # bounds the length of the token that counts them
COUNTER = re.compile(r":[1-9][0-9]{0,10}$")


def loss_token(losses: int) -> str:
    """Returns the session token for so many lost answers. A replica of 0.4.0 takes it for commit 0."""
    return "0" * (1 + min(losses, LOSSES_MAX))


def may_have_place(write: Mapping[str, Any]) -> bool:
    """Whether a write may have a place in the order of edits."""
    return not (write.get("seen") or write.get("told") or write.get("book") and not write["book"].get("request"))


class Unanswered:
    """Keeps an edit whose answer was lost from superseding the session's next one.

    Counters see to that within one CLIENT. Otherwise the session must be told, since it lacks the place that a replica may have given the lost edit.
    """

    def __init__(self, session: Session) -> None:
        self._session, self._lock = session, threading.Lock()
        self._losses = 0  # the calls with edits that have gone unanswered since one was answered
        self._clients: set[str] = set()  # of the last one's edits

    @contextmanager
    def sending(self, writes: Sequence[Mapping[str, Any]]) -> Iterator[None]:
        clients = {COUNTER.sub(":", str(write["id"])) for write in writes if may_have_place(write)}
        with self._lock:
            known = self._losses
            if known and clients and len(clients | self._clients) > 1:
                self._session.advance([loss_token(known - 1)], loss_token(known))
        try:
            yield
        except BaseException as error:  # an interrupt loses the answer too
            if clients and (not isinstance(error, Failure) or error.may_be_stored):
                with self._lock:
                    self._losses, self._clients = self._losses + 1, clients
            raise
        with self._lock:
            if clients and self._losses == known:
                self._losses = 0
