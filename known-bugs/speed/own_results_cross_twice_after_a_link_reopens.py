#!/usr/bin/env python3
"""A camp that is far behind fetches the results of its own backlog a second time, in full, if its link reopens.

The promise: links are not swamped, and a broken return doubles nothing.
Story: a camp on the thin link returns with 200,000 writes, 330,000 commits behind. All its writes commit, and it has their receipts.
The voter is then restarted, while the log is still on its way.
Expected: the download takes about the bytes of the missed commits, as in an unbroken return. The camp holds the other results already.
Got: over half as much again. Only the connection that carried the receipts can leave them out of the log.

With --control the voter is not restarted.
"""
from _stalls import *

CAMP, MISSED, BACKLOG = "camp-1-server", 330_000, 200_000

with Lab("--voters", 1, "--camps", 1, "--laptops", 0, "--link", "thin") as lab:
    lab.fleet()
    office, make = lab.voters[0], lambda id, n: wish(id, random.Random(n))
    lab.do("cut", "camp-1")
    missed = flood(lab, office, MISSED, size=2000, make=make, query="?wait=committed&timeout=60s")
    flood(lab, CAMP, BACKLOG, first=5_000_000, senders=1, make=make)()
    missed()
    fetched = lambda s: sum(link["received"] for link in s.get("links", []))
    last, total, usual, end = fetched(lab.status(CAMP)), 0, None, FLEET + MISSED + BACKLOG
    lab.do("heal", "camp-1")
    for _ in range(1200):
        s = lab.status(CAMP)
        total, last = total + fetched(s) - last * (fetched(s) >= last), fetched(s)
        if s["received"] == end:
            break
        if not usual and lab.call(CAMP, f"/v1/writes/f{5_000_000 + BACKLOG - 5000}:5000?wait=committed&timeout=1ms")[1].get("state") == "committed":
            set_up(s["received"] < FLEET + MISSED, "the log came before the last receipt")
            usual = total / (s["received"] - FLEET)
            say(f"the camp has its last receipt, and commit {s['received']}: {total} bytes so far, or {usual:.1f} for each commit, receipts included")
            if not CONTROL:
                lab.do("kill", office)
                lab.do("start", office)
        time.sleep(0.1)
    set_up(usual and s["received"] == end, "the return did not end")
    ratio = total / (usual * MISSED)
    verdict(ratio < 1.25, f"the camp fetched {total} bytes, which is {ratio:.2f} times what the missed commits and the receipts take")
