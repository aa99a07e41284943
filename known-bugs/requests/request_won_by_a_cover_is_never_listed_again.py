#!/usr/bin/env python3
"""A booking that has lost its request to a covered book leaves no need. When the covered one leaves the request, that has no unit and is in no list.

In a dark camp e41 books T-31 for E-2 of Cedar, covered, and at once corrects the incident to Pine. At the office dispatch books T-22 for h7,
under Cedar's E-2, final. The link returns. Expected: h7 keeps T-22, or at least its request is listed. --control leaves the hold out.
"""
import sys

from _rules import Camp, book, need
from lab import expect

with Camp() as lab:
    crew, boss = lab.crew, lab.dispatcher
    if "--control" not in sys.argv:
        lab.hold("T-31")
    lab.cut()
    crew.write(lab.laptop, book("t.by=e41@camp-1:1", need("T-31"), keep=True, incident="Cedar", request="E-2"))
    crew.write(lab.laptop, {"id": "t.by=e41@camp-1:2", "amend": {"booking": "t.by=e41@camp-1:1", "incident": "Pine", "keep": True}}, crew.session)
    boss.commit(lab.office, book("hq:1", need("T-22"), keep=True, incident="Cedar", request="E-2", **{"for": "h7"}))
    lab.heal()
    final, listed = boss.get(lab.office, "/v1/bookings/hq:1"), boss.get(lab.office, "/v1/unfilled?incident=Cedar")["requests"]
    expect(final["status"] == "active" or listed, f"FAULT: h7's booking is {final['status']}, nothing fills Cedar's E-2, and it is in no list")
