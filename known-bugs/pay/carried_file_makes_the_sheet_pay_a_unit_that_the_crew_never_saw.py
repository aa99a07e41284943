#!/usr/bin/env python3
"""Once a dark camp's writes have been carried to the office, the sheet pays their final results, though the camp still shows the old ones.

docs/dispatching.md, Pay and billing: "A crew is paid for the unit that Emberline was showing it at the time,
even if the booking was lost later, unless another crew had that unit."

 0 h  The camp is dark. A crew books T-14 until 36 h, else T-22, and is shown T-14. At the office another crew takes T-14 from 34 h.
 3 h  A driver takes a carried file to the office. The book commits with T-22. No stick comes back.
30 h  The camp still shows T-14. The link returns, and the crew acknowledges the change.

Expected: T-14 is paid until 30 h, since the crew was shown it and nobody else had it. T-22 is not paid without a mark for that time.
Got: T-14 is paid for 3 hours, and 27 are lost_hours. T-22, which no replica had shown the crew, is paid for those 27 without a mark.
With --control no file is carried, and the sheet is as expected.
"""
import os

from _fire import CONTROL, Fire, require, verdict
from _pay import quiet_sheet, total

with Fire() as lab:
    lab.cut()
    lab.crew.send(lab.camp, "booked", book={"needs": [lab.need("T-14", 0, 36, "T-22")], "incident": "Cedar", "keep": True})
    lab.rival.commit(lab.office, "booked", book={"needs": [lab.need("T-14", 34, 40)], "incident": "Pine"})
    lab.until(3)
    if not CONTROL:
        stick = os.path.join(lab.folder.name, "stick")
        lab.emberline("carry", "write", stick, at=lab.camp)
        lab.emberline("carry", "read", stick, at=lab.office)
    lab.until(30)
    shown = [s["resource"] for b in lab.crew.get(lab.camp, "/v1/bookings?mine=true")["bookings"] for s in b["slots"]]
    require(shown == ["T-14"], f"the camp shows {shown}")
    lab.heal()
    lab.crew.acknowledge(lab.camp)
    lab.settle()
    lab.until(41)
    rows = quiet_sheet(lab)
    verdict([not lab.about(rows, 15, resource="T-14") and f"the crew was shown T-14 for 30 hours, and is paid for {total(rows, resource='T-14', incident='Cedar'):g}",
             lab.about(rows, 15, resource="T-22", mark="") and "T-22, which it was not shown, is paid without a mark"], "the unit that was shown is paid")
