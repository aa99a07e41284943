#!/usr/bin/env python3
"""An urgent book that its replica has refused as `filled` passes the covered booking which fills it, and that is lost.

In a dark camp a crew books T-31 for request E-2, covered. The camp's dispatcher, who heard of E-2 by radio, books T-22 for it at the same
replica, with urgent=true and wait=committed. The wait runs out, and the answer is `rejected`, `filled`. The link returns.
Expected: the covered booking stands; the other write had seen it. Got: the refused one has the request, and the covered one is rejected.
--control leaves `urgent` out.
"""
import sys
import time

from _rules import Camp, book, need
from lab import expect

with Camp() as lab:
    crew, boss, laptop = lab.crew, lab.dispatcher, lab.laptop
    lab.hold("T-31")
    lab.cut()
    crew.get(laptop, "/v1/writes/batch", {"writes": [book(f"b:{n + 1}", need("T-14", day=9)) for n in range(2000)]})  # a backlog
    expect(crew.write(laptop, book("e41:1", need("T-31"), keep=True, incident="Cedar", request="E-2")).get("covered_by"), "set-up: not covered")
    again = boss.get(laptop, "/v1/writes?wait=committed&timeout=1s" + "&urgent=true" * ("--control" not in sys.argv),
                     book("hq:1", need("T-22"), keep=True, incident="Cedar", request="E-2"))
    expect(again.get("cause") == "filled", f"set-up: {again}")
    time.sleep(12)  # until the camp knows that its link is dead
    lab.heal()
    final = boss.get(lab.office, "/v1/writes/e41:1")
    expect(final["outcome"] == "booked", f"BUG: {final.get('reason')}")
