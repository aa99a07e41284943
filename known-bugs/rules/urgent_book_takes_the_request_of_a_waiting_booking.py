#!/usr/bin/env python3
"""An urgent book passes the waiting booking that has its request, and that booking is rejected as `filled`.

spec/urgent.md: an urgent write can't pass the writes "that made or changed ... the booking that fills its
request". spec/requests.md: "An urgent book queues if a waiting write has freed its request."

Both stories are in one dark camp, and nobody else books these units.
1. Engine 41 books T-14 as Cedar E-7, and has worked it for three hours. The camp's dispatcher enters the same order, urgently, as
   `emberline book --urgent --wait` does. She is answered that E-7 is filled already. The link returns.
   Expected: the crew keeps T-14. Got: her refused book gets T-22, and the crew's booking is rejected.
2. Hotshots 7 books T-31 as Cedar E-9, works it for three hours, and cancels it, since it has broken down. It books T-40 under the
   same number, urgently. Expected: that queues, and the first booking keeps its three hours. Got: the first booking is rejected,
   and its worked hours leave the record. The crew is not told.

--control leaves Urgent out.
"""
from _camps import CONTROL, Fire, backlog, brief, call, final, go_dark, verdict

URGENT = "" if CONTROL else "urgent=true&"
with Fire(units=("T-14", "T-22", "T-31", "T-40", "T-99"), camps=1) as lab:
    crew, other, desk, camp = lab.crew, lab.relief, lab.dispatcher, lab.camp
    order = lambda number, unit, start, **more: {"keep": True, "incident": "Cedar", "request": number, "needs": [lab.need(unit, start, 12)], **more}
    go_dark(lab)
    backlog(lab, "T-99")
    working = crew.send(camp, "booked", book=order("E-7", "T-14", 0))
    broken = other.send(camp, "booked", book=order("E-9", "T-31", 0))
    lab.until(3)
    repeat = desk.send(camp, "rejected", f"?{URGENT}wait=committed&timeout=1s", book=order("E-7", "T-22", 3, **{"for": crew.name}))
    other.send(camp, "applied", cancel={"booking": broken["id"]})
    relief = other.send(camp, "booked", f"?{URGENT}", book=order("E-9", "T-40", 3))
    lab.heal()
    for name, shown in ("the crew's E-7", working), ("dispatch's E-7", repeat), ("the first E-9", broken), ("the second E-9", relief):
        print(f"{name} was answered: {brief(shown)}\n    and commits as: {brief(final(lab, shown))}")
    status, record, _ = call(lab.office, "/v1/bookings/" + broken["id"], lab.token)
    print("the record of the first E-9:", status, brief(record), "; its crew's changes:", other.get(camp, "/v1/changes")["changes"])
    verdict([final(lab, working)["outcome"] != "booked" and "a crew lost the unit that it was working to an urgent book which its camp had refused as filled",
             not record.get("slots") and "an urgent relief had the booking that it relieved rejected, with its worked hours"], "both waiting bookings stand")
