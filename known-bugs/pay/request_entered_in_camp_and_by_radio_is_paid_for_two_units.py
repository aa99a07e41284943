#!/usr/bin/env python3
"""A request that a dark crew enters itself, and also radios in, is paid for two units at once, without a mark.

docs/dispatching.md: "A crew is paid for the unit that Emberline was showing it at the time". held_unseen is for
"The booking has this time, but its crew was being shown something else". "One request gets only one booking, even if the crew has also
entered it in its camp."

 0 h  The camp is dark. Its crew books request E-7 until 36 h, and is shown T-14. It also radios E-7 in.
      Dispatch books E-7 for that crew, as "Book for a crew" says, and gets T-22.
30 h  The link returns. The crew's book is rejected as filled. The crew acknowledges that.

Expected: E-7 is paid for one unit at a time, or one of the two rows has a mark, so that somebody asks.
Got: 66 hours are paid for a request of 36. No row has a mark, nothing is under lost_hours, no double is listed, and the export warns of nothing.
With --control the link is up, so the second book is refused at once.
"""
from _fire import CONTROL, Fire, verdict
from _pay import quiet_sheet, total

with Fire() as lab:
    if not CONTROL:
        lab.cut()
    labels = {"incident": "Cedar", "request": "E-7", "crew": "Engine 41", "keep": True}
    lab.crew.send(lab.camp, "booked", book={"needs": [lab.need("T-14", 0, 36)], **labels})
    if CONTROL:
        lab.settle()
    lab.dispatcher.commit(lab.office, book={"needs": [lab.need("T-22", 0, 36)], "for": lab.crew.name, **labels})
    lab.until(30)
    lab.heal()
    lab.crew.acknowledge(lab.camp)
    lab.settle()
    lab.until(40)
    rows = quiet_sheet(lab)
    paid = [r["resource"] for r in lab.about(rows, 15, request="E-7", mark="")]
    verdict([len(paid) > 1 and f"one request of one crew is paid for {paid} at once without a mark, {total(rows):g} hours for 36"], "one unit is paid without a mark")
