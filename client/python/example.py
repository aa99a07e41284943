"""Books a tender for each four-hour shift whose start is given on standard input, and waits to
hear that each booking is final. Stop any one replica meanwhile, and it carries on.

    EMBERLINE_URLS=http://a:7400,http://b:7400 EMBERLINE_TOKEN=… python example.py <<< 2027-08-03T14:00:00Z
"""

import os
import sys
from datetime import datetime, timedelta

from emberline import Client
from emberline.models import Need

with Client(os.environ["EMBERLINE_URLS"].split(","), os.environ["EMBERLINE_TOKEN"], name="example") as client:
    events = client.events(prefix=client.id_prefix, after=str(client.status()["commit"]))

    for start in map(str.strip, sys.stdin):
        end = (datetime.fromisoformat(start) + timedelta(hours=4)).isoformat()
        need: Need = {"resource": "T-14", "start": start, "end": end, "else": [{"kind": "tender", "within_km": 20}]}
        made = client.submit({"book": {"crew": "Engine 41", "needs": [need]}})

        # One stream serves all the bookings. It resumes by itself at another replica.
        final = next(event.result for event in events if event.kind == "committed" and event.result["id"] == made["id"])
        print(start, final["outcome"], final["slots"][0]["resource"] if final["slots"] else final.get("reason"), flush=True)
    events.close()

    for booking in client.calendar("T-14", limit=2):
        print("T-14", booking["start"], booking["state"])
