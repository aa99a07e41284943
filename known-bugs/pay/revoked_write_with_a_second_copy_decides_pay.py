#!/usr/bin/env python3
"""A write that is rejected for a revoked token decides pay all the same, if the log has a second copy of it. Every urgent write has one.

spec/requests.md, Hours: "A write that is rejected for a revocation: what it was shown is only listed, and it ends nothing."

 0 h  A crew has T-14 and T-31 for Cedar until 10 h. That is final. The camp goes dark.
 1 h  Somebody with the crew's lost phone makes three urgent writes at the camp: he books T-22, releases T-14, and moves T-31 to Pine.
      The office revokes the crew's token.
 7 h  The link returns. All three writes are rejected as token_revoked.

Expected: at 4 h the sheet pays T-14 and T-31 under Cedar, and only lists T-22.
Got: T-22 is paid without a mark, T-31 is billed to Pine without a mark, and T-14 is not paid. The export exits 0 and warns of nothing.
With --control the same writes are not urgent, and the sheet is right.
"""
from _fire import CONTROL, Fire, require, verdict
from _pay import quiet_sheet

with Fire() as lab:
    crew, query = lab.crew, "" if CONTROL else "?urgent=true"
    first, second = (crew.commit(lab.camp, "booked", book={"needs": [lab.need(unit, 0, 10)], "incident": "Cedar"})["id"] for unit in ("T-14", "T-31"))
    lab.settle()
    lab.cut()
    lab.until(1)
    made = [crew.send(lab.camp, "booked", query, book={"needs": [lab.need("T-22", 1, 10)], "incident": "Cedar", "keep": True}),
            crew.send(lab.camp, "applied", query, release={"booking": first}),
            crew.send(lab.camp, "booked", query, amend={"booking": second, "incident": "Pine", "keep": True})]
    lab.emberline("revoke", "name", crew.name, "--force", "--wait", at=lab.office)
    lab.until(7)
    lab.heal()
    for write in made:
        result = lab.dispatcher.get(lab.office, "/v1/writes/" + write["id"])
        require(result.get("cause") == "token_revoked", f"not rejected for the revocation: {result}")
    rows = quiet_sheet(lab)
    verdict([lab.about(rows, 4, resource="T-22") and "a revoked book of T-22 is paid",
             not lab.about(rows, 4, resource="T-14") and "a revoked release ends the pay for T-14",
             lab.about(rows, 4, incident="Pine") and "a revoked amend bills T-31 to Pine"], "the revoked writes decide no pay")
