#!/usr/bin/env python3
"""An urgent book passes a waiting outage that its replica had, and is finally booked on the broken unit.

In a dark camp a dispatcher takes T-22 out of service. A crew then asks the same replica for T-22, else T-31, urgently, and is answered T-31.
Without `keep` the express copy commits first, and gets T-22. --control leaves `urgent` out.
"""
import sys
import time

from _rules import Camp, at, book, need, units
from lab import expect

with Camp() as lab:
    crew, boss, laptop = lab.crew, lab.dispatcher, lab.laptop
    lab.cut()
    crew.get(laptop, "/v1/writes/batch", {"writes": [book(f"b:{n + 1}", need("T-14", day=9)) for n in range(2000)]})  # a backlog
    boss.write(laptop, {"id": "hq:1", "out_of_service": {"resource": "T-22", "start": at(0), "end": at(23)}})
    shown = crew.get(laptop, "/v1/writes" + "?urgent=true" * ("--control" not in sys.argv), book("e41:1", need("T-22", "T-31")))
    expect(units(shown) == ["T-31"], f"set-up: {shown}")
    time.sleep(12)  # until the camp knows that its link is dead
    lab.heal()
    final = boss.get(lab.office, "/v1/writes/e41:1")
    expect(units(final) == ["T-31"], f"BUG: it is final on {units(final)}, which was out of service when it was asked for")
