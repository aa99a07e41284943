#!/usr/bin/env python3
"""The camp is dark, and the running lone voter's clock is set a week ahead. Two office laptops are right. --control leaves the clock alone."""
from _clocks import *
with Fleet() as f:
    hq, = f.voters(hq="office")
    post = f.enrol(hq, "post", "camp", "ridge")
    lap, _ = f.enrol(hq, "lap"), f.enrol(hq, "lap2")
    hq.commit(tender("T-1")); hq.commit(tender("T-2")); hq.commit(book("b", slot("T-1"))); f.settle(); time.sleep(3)
    f.cut([post]); time.sleep(3)
    CONTROL or passes([hq], 168)
    say(hq.status().get("alarm"), brief(lap.write(book("c", slot("T-1", **{"else": [{"resource": "T-2"}]}))))); time.sleep(4)
    CONTROL or passes([hq], -168)
    f.heal(); f.settle()
    verdict(not final(r := hq.result("c"), "booked") and brief(r))
