#!/usr/bin/env python3
"""A relief that is handed a booking in a dark camp, and amends it there, never hears that the office has since changed its incident.

spec/changes.md: "A change is a difference between what a booking's owner may go by and how the booking stands now."

The camp is dark. Dispatch there hands a booking for Cedar to a relief, which moves it to another unit.
The office, for which it is still the first crew's, moves it to Pine. The link returns.

Expected: the relief, which has only been shown Cedar, has a change.
Got: its booking is for Pine, and its list is empty. With --control the relief doesn't amend it.
"""
from _fire import CONTROL, Fire, require, verdict

with Fire() as lab:
    booking = lab.crew.commit(lab.camp, "booked", book={"needs": [lab.need("T-14", 1, 10)], "incident": "Cedar"})["id"]
    lab.settle()
    lab.cut()
    lab.dispatcher.send(lab.camp, "booked", amend={"booking": booking, "for": lab.relief.name})
    if not CONTROL:
        lab.relief.send(lab.camp, "booked", amend={"booking": booking, "needs": [lab.need("T-22", 1, 10)]})
    lab.dispatcher.commit(lab.office, "booked", amend={"booking": booking, "incident": "Pine"})
    lab.heal()
    final = lab.relief.get(lab.camp, "/v1/bookings/" + booking)
    require((final["owner"], final["incident"]) == (lab.relief.name, "Pine"), final)
    changes = lab.relief.get(lab.camp, "/v1/changes?mine=true")["changes"]
    verdict([not changes and "the relief's booking is for Pine, and it is not told"], "the relief is told")
