#!/usr/bin/env python3
"""A release that is sent again with its ticket, after its replica's disk was lost, is paid until the resend and not until the release.

The promise: the sheet pays what the crew was shown, and a retry with its ticket is decided as the first copy.
spec/requests.md, Hours: "All copies of a write have one place in the order."

 0 h  A crew has T-14 and T-22 until 36 h. That is final. The camp goes dark.
 1 h  The crew releases T-14 and cancels T-22. Both are answered "applied".
20 h  The camp's server loses its disk. The crew sends both writes again at another camp, with their tickets. They commit.
      Each booking now holds just its first hour.

Expected: one hour is paid for each.
Got: T-22 is paid for 1 hour, and T-14 for 20, without a mark. The export exits 0 and warns of nothing.
With --control the disk survives, so the log also gets the first copies, and one hour is paid for each.
"""
from _fire import CONTROL, Fire, call, require, verdict
from _pay import quiet_sheet, total

with Fire() as lab:
    crew = lab.crew
    first, second = (crew.commit(lab.camp, "booked", book={"needs": [lab.need(unit, 0, 36)], "incident": "Cedar"})["id"] for unit in ("T-14", "T-22"))
    lab.settle()
    lab.cut()
    lab.until(1)
    sent = [(write, crew.send(lab.camp, "applied", **write)) for write in ({"release": {"booking": first}}, {"cancel": {"booking": second}})]
    lab.until(20)
    if not CONTROL:
        lab.do("wipe", lab.camp["name"])
        lab.do("start", lab.camp["name"])
        call(lab.camp, "/lab/clock", lab.token, {"offset_ms": round(lab.offset * 1000)}, method="PUT")
    for write, answer in sent:
        again = call(lab.other_camp, "/v1/writes?wait=committed&timeout=30s", crew.token, {"id": answer["id"], "ticket": answer["ticket"], **write})[1]
        require((again.get("state"), again.get("outcome")) == ("committed", "applied"), again)
    lab.heal()
    lab.until(40)
    ends = [s["end"] for s in lab.dispatcher.get(lab.office, "/v1/bookings/" + first)["slots"]]
    require(ends == [lab.at(1)], f"the booking ends at {ends}")
    rows = quiet_sheet(lab)
    verdict([lab.about(rows, 10, resource=unit, mark="") and f"{unit} was given back after 1 hour, and is paid for {total(rows, resource=unit):g} without a mark"
             for unit in ("T-14", "T-22")], "one hour is paid for each")
