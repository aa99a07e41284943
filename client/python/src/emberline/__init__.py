"""The Python client for Emberline. Requests and answers are plain dicts, whose types are in `emberline.models`."""

from ._client import BookingEvent, ChangesEvent, Client, Filter, ResultEvent, Tally
from ._transport import Failure

__all__ = ["BookingEvent", "ChangesEvent", "Client", "Failure", "Filter", "ResultEvent", "Tally"]
