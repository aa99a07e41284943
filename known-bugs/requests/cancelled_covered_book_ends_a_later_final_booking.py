#!/usr/bin/env python3
"""A covered book that its crew has cancelled ends the final booking that the crew made afterwards. The request has no unit, and is in no list.

One CLIENT, one session. In a dark camp the crew books T-31 for E-2, covered, and cancels that. At the office it books T-22 for E-2, final.
The link returns. The covered book wins the request, and is then cancelled. --control leaves the hold out, so that nothing is covered.
"""
import sys

from _rules import Camp, book, cancel, need, units
from lab import expect

with Camp() as lab:
    crew, labels = lab.crew, {"keep": True, "incident": "Cedar", "request": "E-2"}
    if "--control" not in sys.argv:
        lab.hold("T-31")
    lab.cut()
    crew.write(lab.laptop, book("t.by=e41@camp-1:1", need("T-31"), **labels))
    crew.write(lab.laptop, cancel("t.by=e41@camp-1:2", "t.by=e41@camp-1:1"), crew.session)
    later = crew.commit(lab.office, book("t.by=e41@camp-1:3", need("T-22"), **labels), crew.session)
    expect(later["outcome"] == "booked", f"set-up: {later}")
    lab.heal()
    final = crew.get(lab.office, "/v1/bookings/t.by=e41@camp-1:3")
    listed = lab.dispatcher.get(lab.office, "/v1/unfilled")["requests"]
    expect(units(final) == ["T-22"], f"FAULT: the crew's last booking is {final['status']} by {final['version']}, which it had cancelled; unfilled: {listed}")
