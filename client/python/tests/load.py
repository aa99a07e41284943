"""Many workers share one client until standard input ends. Each line printed is one thing that
the client was told; internal/lab/clients checks them. ../../typescript/test/load.ts does the same."""

import itertools
import json
import os
import sys
import threading
import traceback
from datetime import UTC, datetime, timedelta

from emberline import Client
from emberline.models import Need, Result

WORKERS = 16

client = Client(os.environ["EMBERLINE_URLS"].split(","), os.environ["EMBERLINE_TOKEN"], patience=2, attempts=60)
made, stopped, printing = itertools.count(), threading.Event(), threading.Lock()


def record(kind: str, result: Result | None = None) -> None:
    with printing:
        print(json.dumps({"kind": kind, "result": result}), flush=True)


def hour(n: int) -> str:
    return (datetime(2028, 1, 1, tzinfo=UTC) + timedelta(hours=n)).isoformat()


def work() -> None:
    while not stopped.is_set():
        n = next(made) // 2  # two bookings want each hour
        need: Need = {"resource": "T-14", "start": hour(n), "end": hour(n + 1), "else": [{"resource": "T-15"}]}
        result = client.submit({"book": {"needs": [need]}})
        record("written", result)
        record("read", client.result(result["id"]))


def follow() -> None:
    for event in client.events(after="0", view="committed"):
        if event.kind == "committed":
            record("event", event.result)
            if event.result["id"] == "end":
                return
            if event.result["commit"] % 10 == 0:
                record("reread", client.result(event.result["id"]))


def fail(raised: threading.ExceptHookArgs) -> None:
    traceback.print_exception(raised.exc_value)
    os._exit(1)


threading.excepthook = fail
follower, workers = threading.Thread(target=follow), [threading.Thread(target=work) for _ in range(WORKERS)]
for thread in follower, *workers:
    thread.start()
sys.stdin.read()
stopped.set()
for thread in workers:
    thread.join()
record("stopped")
follower.join()
for entry in client.results(limit=100):
    record("paged", entry["result"])
