#!/usr/bin/env python3
"""A release that is logged as pending, but answered with its final rejection, ends the crew's pay.

spec/requests.md, Hours: "An answer of rejected: it is no word".

0 h  A crew books some units in a dark camp. It releases each at the office, in the declared retry of a plan with keep, which is logged as pending.
     Where the rejection is final before the answer leaves, the crew is told so, and works on.
6 h  The link returns.

Expected: those units are paid at 3 h.
Got: they are only listed. With --control the crew waits for each result, which the log then says.
"""
from concurrent.futures import ThreadPoolExecutor

from _fire import CONTROL, Fire, call, require, verdict

with Fire(units=[f"T-{n}" for n in range(200)]) as lab:
    lab.cut()
    books = [lab.crew.send(lab.camp, "booked", book={"needs": [lab.need(unit, 0, 10)], "incident": "Cedar"})["id"] for unit in lab.units]
    path = "/v1/writes?retry=true" + "&wait=committed&timeout=30s" * CONTROL
    releases = [{"id": lab.crew.next_id(), "keep": True, "plan": [{"do": [{"release": {"booking": booking}}]}]} for booking in books]
    with ThreadPoolExecutor(16) as pool:
        answers = pool.map(lambda write: call(lab.office, path, lab.crew.token, write)[1], releases)
    refused = [unit for unit, answer in zip(lab.units, answers) if answer["outcome"] == "rejected"]
    require(refused, "no rejection was final in time")
    lab.until(6)
    lab.heal()
    rows = lab.sheet()
    unpaid = [unit for unit in refused if not lab.about(rows, 3, resource=unit)]
    verdict([unpaid and f"{len(unpaid)} units whose release was rejected are not paid"], "they are paid")
