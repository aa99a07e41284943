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


def client_of(write: Mapping[str, Any]) -> str:
    """Returns a write's CLIENT. A plan is ordered by its steps' ids, and so counts as one of its own."""
    return f"{write['id']}/" if write.get("plan") else COUNTER.sub(":", str(write["id"]))


class Unanswered:
    """Keeps an edit whose answer was lost from superseding the session's next one.

    Counters see to that within one CLIENT. Otherwise the session must be told, since it lacks the place that a replica may have given the lost edit.
    """

    def __init__(self, session: Session) -> None:
        self._session, self._lock = session, threading.Lock()
        self._losses = 0  # what the session must be told: one more than any lost call can have carried
        self._told = 0  # what it has been told, until a write with that is answered
        self._clients: set[str] = set()  # of the lost writes, up to two

    @contextmanager
    def sending(self, writes: Sequence[Mapping[str, Any]]) -> Iterator[None]:
        clients = {client_of(write) for write in writes}
        with self._lock:
            known = self._losses
            tells = known > 0 and len(clients | self._clients) > 1
            if tells:
                self._session.advance([loss_token(known - 1)], loss_token(known))
                self._told = known
        try:
            yield
        except BaseException as error:  # an interrupt loses the answer too
            if not isinstance(error, Failure) or error.may_be_stored:
                with self._lock:
                    self._losses, self._clients = self._told + 1, set([*clients | self._clients][:2])
            raise
        with self._lock:
            if tells and self._losses == known:
                self._losses, self._told, self._clients = 0, 0, set()
