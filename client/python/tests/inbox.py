"""A crew books, hears that a dispatcher has cancelled most of it, and acknowledges that."""

import json
import os
from datetime import UTC, datetime, timedelta

from emberline import Client
from emberline.models import Write

client = Client(os.environ["EMBERLINE_URLS"].split(","), os.environ["EMBERLINE_TOKEN"])
hours = [(datetime(2028, 1, 1, tzinfo=UTC) + timedelta(hours=n)).isoformat() for n in range(1002)]

shifts: list[Write] = [
    {"id": f"e41:{n}", "book": {"crew": "Engine 41", "needs": [{"resource": "T-14", "start": hours[n], "end": hours[n + 1]}]}} for n in range(1001)
]
last = client.submit_batch(shifts, wait="committed", timeout=60)[-1]
book = next(client.log(last["commit"] - 1))["write"]["book"]
print("keep", json.dumps(book and book["keep"]), flush=True)

next(e for e in client.events(changes={"crew": "Engine 41"}) if e.kind == "changes" and e.tally["counts"].get("cancelled") == 1000)
changes = list(client.changes(mine=True, limit=300))
print(len(changes), changes[0]["booking"], changes[0]["kind"])
client.acknowledge(changes)
print("unseen", client.count_changes()["counts"].get("cancelled", 0))
for booking in client.bookings(crew="Engine 41", start=hours[0]):
    print("left", booking["id"])
