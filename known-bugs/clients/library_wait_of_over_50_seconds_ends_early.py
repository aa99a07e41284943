#!/usr/bin/env python3
"""Two calls of the libraries end after 50 s if they are asked to wait longer. `report_positions` then says that it has moved nothing.

The promise: `wait=committed` ends at the commit or at `timeout`. spec/libraries.md: "The call waits for a final result. If time runs out, it returns the tentative one."

Story: a camp is cut off for 60 s. At its start a Python program makes two calls there, each with wait="committed" and timeout=120:
`report_positions`, with a unit that has gone 100 km, and `result(id, view="committed")` for a booking that it has just made.

Expected: after about 60 s, the move's final result, and the booking's.
Got: after 50 s, {"results": []}, which says that no unit was moved, while the move is stored and tentative. The other call throws 404 after 50 s.

The libraries ask for a wait 50 s at a time, by sending the request again. A repeated report has no results, which counts as "all are final".
And a part that ends in 404 ends the call.

--control brings the link back after 5 s. Run it from a checkout's root, or set EMBERLINE_SRC.
"""
import json
import subprocess
import time

from _clients2 import CONTROL, Site, need, python, require, verdict

PROGRAM = """
import json, sys, time
from concurrent.futures import ThreadPoolExecutor
client, began = Client([sys.argv[1]], sys.argv[2]), time.monotonic()
booking = client.submit({"book": {"needs": [json.loads(sys.argv[3])]}})["id"]
def timed(call):
    try:
        answer = [result["state"] for result in call()]
    except Failure as failure:
        answer = str(failure)[:40]
    return round(time.monotonic() - began), answer
calls = {"report_positions": lambda: client.report_positions([{"resource": "T-2", "lat": 45, "lon": -121.3}], wait="committed", timeout=120)["results"],
         "result": lambda: [client.result(booking, view="committed", wait="committed", timeout=120)]}
print(json.dumps(dict(zip(calls, ThreadPoolExecutor().map(timed, calls.values())))))
"""

with Site() as site:
    command = python(site.temp(), PROGRAM)
    site.do("cut", "camp-1")
    program = subprocess.Popen([*command, site.server["url"], site.dispatcher, json.dumps(need("T-1"))], stdout=subprocess.PIPE, text=True)
    time.sleep(5 if CONTROL else 60)
    site.do("heal", "camp-1")
    ended = json.loads(program.communicate(timeout=150)[0])
    site.settle()
    require(site.ask(site.dispatcher, site.office, "/v1/resources/T-2")["lat"] == 45, "the unit has not moved")
    verdict([f"{call} ended after {seconds} s of 120 with {answer}" for call, (seconds, answer) in ended.items() if answer != ["committed"]], f"both waited: {ended}")
