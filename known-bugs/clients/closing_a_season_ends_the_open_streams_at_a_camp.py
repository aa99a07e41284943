#!/usr/bin/env python3
"""When a camp forgets an archived season, the programs that follow their own writes there die with 410, though they have missed nothing.

The promise: a stream "resumes anywhere missing none". spec/libraries.md: `events` "yields events until you leave the loop".

Story: three programs at a camp each follow their own writes, as example.py does: `client.events(prefix=client.id_prefix)`. They are open
all the time. While the camp's link is down, the office archives last season and backs up, as the manual says. The link returns.
The camp catches up and forgets that season. 15 s later each program books a tender.

Expected: each gets its booking's `committed` event.
Got: two or all of the loops have raised Failure "410 this replica has forgotten the seasons that are archived".

To forget, the replica starts over, which ends its streams. A stream with a prefix learns its position only every 10 s, so it resumes from
before the archive's commit. The replica had read on beyond that for it.

--control leaves the backup out, so that the camp forgets nothing. Run it from a checkout's root, or set EMBERLINE_SRC.
"""
import json
import subprocess
import time

from _clients2 import CONTROL, Site, User, hour, need, python, require, verdict, within

PROGRAM = """
import json, sys, threading
client, ended = Client([sys.argv[1]], sys.argv[2], name="tablet"), []
def follow():
    try:
        ended.append(next(event.kind for event in client.events(prefix=client.id_prefix) if event.kind == "committed"))
    except Failure as failure:
        ended.append(str(failure)[:64])
thread = threading.Thread(target=follow, daemon=True)
thread.start()
client.submit({"book": {"needs": [json.loads(input())]}})
thread.join(20)
print(*ended)
"""

with Site() as site:
    command, programs = python(site.temp(), PROGRAM), []
    site.write(site.dispatcher, site.office, {"book": {"needs": [need("T-9", -100)]}})
    site.settle()
    site.do("cut", "camp-1")
    try:
        for n in range(3):
            programs.append(subprocess.Popen([*command, site.server["url"], site.crew], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))
            time.sleep(3.3)
        require(site.write(site.token, site.office, {"archive": {"before": hour(-50)}})["outcome"] == "applied", "no archive")
        require(CONTROL or User(site, site.token).run("backup", site.temp() + "/backup", at=site.office).returncode == 0, "no backup")
        site.do("heal", "camp-1")
        site.settle()
        require(CONTROL or within(60, lambda: site.call(site.server, "/v1/status")[1].get("floor")), "the camp has forgotten nothing")
        time.sleep(15)
        ends = [program.communicate(json.dumps(need(f"T-{n}")) + "\n", timeout=60)[0].strip() for n, program in enumerate(programs)]
    finally:
        for program in programs:
            program.kill()
    dead = [end for end in ends if end != "committed"]
    verdict([f"{len(dead)} of 3 streams ended with {dead[:1]}"] * bool(dead), "all three streams went on")
