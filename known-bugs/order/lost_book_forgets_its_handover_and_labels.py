#!/usr/bin/env python3
"""A book that loses its slot forgets the handovers and relabellings that followed it.

Three tentative bookings of T-14 in a dark camp lose to the office:
 a. The crew moves one from Cedar to Pine, and then to the free T-22. It exists, but under Cedar, which gets the hours.
 b. A dispatcher hands one to the crew, which moves it to the free T-22. There is no booking.
 c. A dispatcher hands one to the crew, which cancels it. The request is listed as unfilled all the same.
--control gives the books their last owner and incident from the start.
"""
import sys

from _rules import Camp, amend, book, cancel, need
from lab import expect

control = "--control" in sys.argv
with Camp() as lab:
    crew, boss, office, laptop = lab.crew, lab.dispatcher, lab.office, lab.laptop
    lab.cut()
    owner = {"for": "e41@camp-1"}
    crew.write(laptop, book("e41:1", need("T-14", day=3), keep=True, incident="Pine" if control else "Cedar"))
    crew.write(laptop, {"id": "e41:2", "amend": {"booking": "e41:1", "incident": "Pine", "keep": True}})
    crew.write(laptop, amend("e41:3", "e41:1", need("T-22", day=3), keep=True))
    for n, day in ((1, 4), (3, 5)):
        boss.write(laptop, book(f"hq:{n}", need("T-14", day=day), keep=True, **(owner if control else {})))
        boss.write(laptop, {"id": f"hq:{n + 1}", "amend": {"booking": f"hq:{n}", "keep": True, **owner}})
    crew.write(laptop, amend("e41:4", "hq:1", need("T-22", day=4), keep=True))
    crew.write(laptop, cancel("e41:5", "hq:3"))
    for day in (3, 4, 5):
        boss.commit(office, book(f"office:{day}", need("T-14", day=day)))
    lab.heal()
    got = {"a": boss.get(office, "/v1/bookings/e41:1")["incident"], "b": boss.call(office, "/v1/bookings/hq:1")[0],
           "c": "hq:3" in [r["booking"] for r in boss.get(office, "/v1/unfilled")["requests"]]}
    expect(got == {"a": "Pine", "b": 200, "c": False}, f"BUG: {got}")
