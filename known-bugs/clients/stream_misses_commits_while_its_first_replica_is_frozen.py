#!/usr/bin/env python3
"""A library's stream misses the first 25 s of commits if its first replica is frozen as it opens, though its second is up all along.

The promise: pausing a node "may cost time, but never a right answer". spec/libraries.md: "Without `after`, a stream starts when you
first ask it for an event."

Story: a program has a laptop and the camp's server as its URLs, and has just read at the laptop. The laptop's lid is closed (SIGSTOP).
The program starts `for event in client.events()`. From 3 s later on, the office commits a booking every 2 s, 20 in all.

Expected: a `committed` event for each, if late.
Got: only the last 8 or so. The stream waits 25 s for the laptop, and then opens at the server "from now".

--control leaves the laptop running. Run it from a checkout's root, or set EMBERLINE_SRC.
"""
import subprocess
import threading
import time

from _clients2 import CONTROL, Site, need, python, require, verdict, within

PROGRAM = """
import sys
client = Client(sys.argv[2:], sys.argv[1])
client.resource("T-1")
print("ready", flush=True)
input()
for event in client.events():
    if event.kind == "committed":
        print(event.result["id"], flush=True)
"""

with Site(laptops=1) as site:
    laptop = site.with_role("laptop")[0]
    program = subprocess.Popen([*python(site.temp(), PROGRAM), site.dispatcher, laptop["url"], site.server["url"]], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    try:
        require(program.stdout.readline() == "ready\n", "the program did not start")
        if not CONTROL:
            site.do("pause", laptop["name"])
        heard, made = set(), []
        threading.Thread(target=lambda: [heard.add(line.strip()) for line in program.stdout], daemon=True).start()
        print(file=program.stdin, flush=True)
        time.sleep(1)
        for n in range(20):
            time.sleep(2)
            made.append(site.write(site.crew, site.office, {"book": {"needs": [need(f"T-{n}")]}})["id"])
        require(within(40, lambda: made[-1] in heard), "the stream says nothing at all")
    finally:
        program.kill()
        if not CONTROL:
            site.do("resume", laptop["name"])
    missed = [id for id in made if id not in heard]
    verdict([f"the stream missed {len(missed)} of 20 commits that came after it was asked for its first event"] * bool(missed), "it gave all 20")
