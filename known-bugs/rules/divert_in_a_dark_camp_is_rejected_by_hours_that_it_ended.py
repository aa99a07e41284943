#!/usr/bin/env python3
"""A divert that keeps a unit within its duty limit is rejected as `over_limit` at the commit, though nobody else has written.

The promise: with keep, a write gets its shown slots if they are free, and only time beyond a limit fails.

Story: units may work 8 hours in any 24. In a dark camp Engine 41 books T-14 for hours 0 to 8. At hour 1 the camp's dispatcher
diverts it, for Hotshots 7 from hour 7 to 14. That ends the first booking at hour 1, so the unit has 1 + 7 hours. Both crews
acknowledge that. The link returns at hour 6.

Expected: the divert commits as it was shown.
Got: the check counts the diverted booking up to the commit, as 6 + 7 hours. The divert is rejected, Hotshots 7 has nothing, and
Engine 41 has the unit back, with five hours on the record that it never worked.

--control has the link return at once. With --no-limit the divert commits as shown at hour 6, with 8 hours in all.
"""
import sys

from _camps import CONTROL, Fire, admin, brief, final, go_dark, verdict

with Fire(camps=1) as lab:
    crew, other, desk, camp = lab.crew, lab.relief, lab.dispatcher, lab.camp
    if "--no-limit" not in sys.argv:
        admin(lab, put_limit={"id": "day", "kind": "tender", "hours": 8, "in_hours": 24})
    lab.settle()
    go_dark(lab)
    first = crew.send(camp, "booked", book={"keep": True, "incident": "Cedar", "needs": [lab.need("T-14", 0, 8)]})
    lab.until(1)
    divert = desk.send(camp, "booked", book={"keep": True, "incident": "Pine", "for": other.name, "divert": [first["id"]], "needs": [lab.need("T-14", 7, 14)]})
    print("the crews acknowledge:", [brief(c) for c in crew.acknowledge(camp) + other.acknowledge(camp)])
    if not CONTROL:
        lab.until(6)
    lab.heal()
    result = final(lab, divert)
    print("the divert commits as:", brief(result))
    print("the first booking is:", brief(desk.get(lab.office, "/v1/bookings/" + first["id"])))
    verdict([result["outcome"] != "booked" and f"a divert that left the unit 8 hours of 8 was rejected as {result.get('cause')}, with no other writer"], "the divert stands")
