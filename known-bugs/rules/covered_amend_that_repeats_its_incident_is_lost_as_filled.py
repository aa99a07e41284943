#!/usr/bin/env python3
"""A covered amend is rejected as `filled`, at rules level 5, though its unit is free and inside the hold.

spec/holds.md gives the breach `filled` "only at rules level 3, or from a primary of release 0.3.1".
spec/requests.md: "A request never takes a unit from a final or a covered booking."

Story: a crew has T-14 as Cedar E-3, final, inside its camp's hold. The camp goes dark. The crew extends the booking, and its amend
gives the incident again, unchanged. That is covered. Meanwhile an office corrects the booking's incident to Pine, and books another
unit as the real Cedar E-3. The link returns.

Expected: the extension stands, or the amend was never called covered, or it names a breach that the level can have, such as `edited`.
Got: it is rejected with the breach `filled`.

--control leaves the incident out of the amend.
"""
from _camps import CONTROL, Fire, admin, brief, final, go_dark, verdict

with Fire(camps=1) as lab:
    crew, desk, camp = lab.crew, lab.dispatcher, lab.camp
    admin(lab, put_hold={"id": "ridge", "site": camp["site"], "resources": ["T-14"], "when": "always", "start": lab.at(0), "end": lab.at(48)})
    lab.settle()
    booked = crew.commit(camp, "booked", book={"keep": True, "incident": "Cedar", "request": "E-3", "needs": [lab.need("T-14", 2, 8)]})
    lab.settle()
    go_dark(lab)
    shown = crew.send(camp, "booked", amend={"keep": True, "booking": booked["id"], "needs": [lab.need("T-14", 2, 12)], **({} if CONTROL else {"incident": "Cedar"})})
    desk.commit(lab.office, "booked", amend={"booking": booked["id"], "incident": "Pine"})
    desk.commit(lab.office, "booked", book={"incident": "Cedar", "request": "E-3", "needs": [lab.need("T-22", 2, 8)]})
    lab.heal()
    result = final(lab, shown)
    print(f"answered: {brief(shown)}\n    and commits as: {brief(result)}")
    verdict([shown.get("covered_by") and result.get("breach") in ("filled", "unfounded") and f"a covered extension was lost with the breach {result['breach']}"], "the cover holds")
