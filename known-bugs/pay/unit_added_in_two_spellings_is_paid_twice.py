#!/usr/bin/env python3
"""A unit that a dark camp and the office each add, in spellings that Emberline takes for one name, is paid twice for the same hours.

The promise: "A unit's minute is paid once", spec/requests.md, Hours, and names match in any case, so no unit is added twice.

 0 h  The camp is dark. A hired tender arrives. The camp adds it as "wt-9", and its crew books it for Cedar until 10 h.
      The office adds it as "WT-9", and another crew books it for Pine until 10 h.
 7 h  The link returns. The fleet has one such unit, WT-9. The camp's book is rejected as held.

Expected: each minute of the tender is paid once. The camp's 7 hours are listed as shown_then_lost.
Got: 17 hours are paid for 10, without a mark: "wt-9" to Cedar and "WT-9" to Pine. The export exits 0 and warns of nothing.
With --control the camp also types "WT-9".
"""
from _fire import CONTROL, Fire, require, verdict
from _pay import quiet_sheet, total

with Fire() as lab:
    lab.cut()
    for replica, crew, name, incident in ((lab.camp, lab.crew, "WT-9" if CONTROL else "wt-9", "Cedar"), (lab.office, lab.rival, "WT-9", "Pine")):
        lab.dispatcher.send(replica, "applied", put_resource={"id": name, "kind": "tender", "lat": 44, "lon": -121.3})
        crew.send(replica, "booked", book={"needs": [lab.need(name, 0, 10)], "incident": incident, "keep": True})
    lab.until(7)
    lab.heal()
    fleet = [r["id"] for r in lab.dispatcher.get(lab.office, "/v1/resources")["resources"] if r["id"].lower() == "wt-9"]
    require(fleet == ["WT-9"], f"the fleet has {fleet}")
    rows = quiet_sheet(lab)
    paid = [(r["resource"], r["incident"]) for r in lab.about(rows, 4)]
    verdict([len(paid) != 1 and f"one unit is paid as {paid} in the same hour, {total(rows):g} hours for 10"], "the unit is paid once")
