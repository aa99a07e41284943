#!/usr/bin/env python3
"""An urgent rebooking passes the waiting write that it names, and is rejected for good as `no_rights`.

spec/urgent.md: an urgent write "can't pass writes that it depends on".

Story: in a dark camp, the camp's dispatcher books T-14 for Engine 41, and then diverts it to another fire. The crew's change
gives a `request`, which is the id of the dispatcher's booking. The crew rebooks under it, as spec/requests.md says, and ticks
Urgent. It is answered `booked`, with T-22. The link returns. Nobody else wants T-22.

Expected: the crew keeps T-22.
Got: the express copy commits before the dispatcher's book. No write has that id yet, so the rules reject it as `no_rights`.

--control leaves Urgent out.
"""
from _camps import CONTROL, Fire, backlog, brief, final, go_dark, verdict

with Fire(camps=1) as lab:
    crew, desk, camp = lab.crew, lab.dispatcher, lab.camp
    go_dark(lab)
    backlog(lab, "T-40")
    first = desk.send(camp, "booked", book={"keep": True, "incident": "Cedar", "for": crew.name, "needs": [lab.need("T-14", 1, 8)]})
    desk.send(camp, "booked", book={"keep": True, "incident": "Pine", "divert": [first["id"]], "needs": [lab.need("T-14", 1, 8)]})
    change, = crew.get(camp, "/v1/changes")["changes"]
    print("the crew's change:", brief(change), "with the request", change["request"])
    again = {"keep": True, "incident": "Cedar", "request": change["request"], "needs": [lab.need("T-22", 1, 8)]}
    shown = crew.send(camp, "booked", "" if CONTROL else "?urgent=true", book=again)
    print("its rebooking is answered:", brief(shown))
    lab.heal()
    result = final(lab, shown)
    print("and commits as:", brief(result))
    verdict([result["outcome"] != "booked" and f"the urgent rebooking of a free unit was rejected as {result.get('cause')}"], "the crew keeps T-22")
