#!/usr/bin/env python3
"""An urgent book gets a helicopter whose duty limit its own camp has used up, with no override. The helicopter has 16 hours of 8.

The promise: time beyond a duty limit fails as `over_limit`, and limits work in a cut-off camp.

Story: helicopters may fly 8 hours in any 24. In one dark camp, H-1 and H-2 have each flown their 8 hours. Then two crews book:
1. H-1 for the next 8 hours, urgently and with a wait, as `emberline book --urgent --wait` does. The camp answers `over_limit`.
2. H-3 for the next 8 hours, or else any helicopter within 20 km, urgently and without a wait, as the page does. The camp answers
   H-3. An office has taken that meanwhile. H-4 is free and rested, and a little further away than H-2.
The link returns.

Expected: the first is rejected, and the second gets H-4. Or else the earlier bookings give way. No unit passes its limit.
Got: both express copies commit before the hours that were flown. The first gets H-1 and the second H-2, both final. The flown
bookings stand too, since their work has begun.

--control leaves Urgent out.
"""
from _camps import CONTROL, Fire, admin, backlog, brief, final, go_dark, verdict

URGENT = "" if CONTROL else "urgent=true&"
with Fire(camps=1) as lab:
    camp = lab.camp
    for name, lat in ("H-1", 45), ("H-2", 44.01), ("H-3", 44), ("H-4", 44.02):
        admin(lab, put_resource={"id": name, "kind": "helicopter", "lat": lat, "lon": -121.3})
    admin(lab, put_limit={"id": "flight-day", "kind": "helicopter", "hours": 8, "in_hours": 24})
    lab.settle()
    go_dark(lab)
    backlog(lab, "T-40")
    for unit in "H-1", "H-2":
        lab.crew.send(camp, "booked", book={"keep": True, "needs": [lab.need(unit, 0, 8)]})
    lab.dispatcher.commit(lab.office, "booked", book={"needs": [lab.need("H-3", 8, 16)]})
    lab.until(8)
    first = lab.relief.send(camp, "rejected", f"?{URGENT}wait=committed&timeout=1s", book={"keep": True, "needs": [lab.need("H-1", 8, 16)]})
    nearby = {**lab.need("H-3", 8, 16), "else": [{"kind": "helicopter", "within_km": 20}]}
    second = lab.rival.send(camp, "booked", f"?{URGENT}", book={"keep": True, "needs": [nearby]})
    lab.heal()
    for shown in first, second:
        print(f"answered: {brief(shown)}\n    and commits as: {brief(final(lab, shown))}")
    over = [w for w in lab.dispatcher.get(lab.office, "/v1/warnings")["warnings"] if w["kind"] == "over_limit"]
    print(*(w["text"] for w in over), sep="\n")
    verdict([f"an urgent book put {w['resource']} {w['excess_hours']} hours over its duty limit" for w in over], "no unit is over its limit")
