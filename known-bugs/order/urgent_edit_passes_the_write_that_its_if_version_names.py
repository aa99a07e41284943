#!/usr/bin/env python3
"""An urgent edit passes the waiting write that its `if_version` names, and is rejected for good as `changed`, though nobody changed anything.

In a dark camp a crew's amend to T-22 finds no slot. It then amends to T-31, urgently, with if_version the first amend, as spec/writes.md allows, and is answered `booked`.
--control leaves `urgent` out.
"""
import sys
import time

from _rules import Camp, amend, at, book, cancel, need
from lab import expect

control = "--control" in sys.argv
with Camp() as lab:
    crew, boss, office, laptop = lab.crew, lab.dispatcher, lab.office, lab.laptop
    held = lambda id: [(s["resource"], int(s["start"][11:13]), int(s["end"][11:13])) for s in boss.call(office, "/v1/bookings/" + id)[1].get("slots", [])]
    crew.commit(office, book("e41:1", need("T-14")))
    boss.commit(office, book("hq:1", need("T-22")))
    lab.settle()
    lab.cut()
    crew.get(laptop, "/v1/writes/batch", {"writes": [book(f"b:{n + 1}", need("T-14", day=9)) for n in range(2000)]})  # a backlog
    crew.write(laptop, amend("e41:2", "e41:1", need("T-22"), keep=True, if_version="e41:1"))
    shown = crew.get(laptop, "/v1/writes" + "?urgent=true" * (not control), amend("e41:3", "e41:1", need("T-31"), keep=True, if_version="e41:2"), crew.session)
    expect(shown["outcome"] == "booked", f"set-up: {shown}")
    print("queued:", shown.get("queued"))
    time.sleep(12)  # until the camp knows that its link is dead
    lab.heal()
    expect(held("e41:1") == [("T-31", 14, 18)], f"BUG: {boss.get(office, '/v1/writes/e41:3')}")
