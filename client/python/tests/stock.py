"""Uses nothing of our client: only what openapi-python-client makes of the document."""

import os
from datetime import UTC, datetime

from stock_client import AuthenticatedClient
from stock_client.api.default import get_booking, get_status, list_log, submit, submit_batch
from stock_client.models import Batch, Book, BookWrite, Fallback, LoggedWrite, LogPage, Need, Problem, Result, Results, Status, SubmitWait

api = AuthenticatedClient(os.environ["EMBERLINE_URLS"].split(",")[0], token=os.environ["EMBERLINE_TOKEN"])
assert isinstance(get_status.sync(client=api), Status)

need = Need(resource="T-0", start=datetime(2027, 8, 3, 14, tzinfo=UTC), end=datetime(2027, 8, 3, 18, tzinfo=UTC), else_=[Fallback(resource="T-15")])
write = BookWrite(id="stock:1", book=Book(needs=[need]))
result = submit.sync(client=api, body=write, wait=SubmitWait.COMMITTED, timeout="30s")
assert isinstance(result, Result) and isinstance(result.commit, int), result
assert submit_batch.sync(client=api, body=Batch(writes=[write])) == Results(results=[result])
print(result.outcome, result.slots[0].resource)

log = list_log.sync(client=api)
assert isinstance(log, LogPage), log
logged = log.entries[result.commit - 1].write
assert isinstance(logged, LoggedWrite) and isinstance(logged.book, Book), logged
print("logged", logged.book.needs[0].resource)

problem = get_booking.sync("nobody:1", client=api)
assert isinstance(problem, Problem), problem
print(problem.status, problem.field)
