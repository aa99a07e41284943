"""The Python client for Emberline. Requests and answers are plain dicts, whose types are in `emberline.models`."""

from ._client import BookingEvent, Client, ResultEvent
from ._transport import Failure

__all__ = ["BookingEvent", "Client", "Failure", "ResultEvent"]
