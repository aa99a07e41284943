#!/usr/bin/env python3
"""A crew whose unit is handed to another crew at another fire has no unit, is in no list, and can't be given one under its request's id.

The crew's book for E-1 of Cedar is refused. Dispatch fills it with T-14, and later amends that booking to h7 at Pine.
Expected, as in 0.3.0: Cedar's E-1 is listed again. With --control the same is done by two amends, first the owner and then the incident.
"""
import sys

from _rules import Camp, book, need
from lab import expect

with Camp() as lab:
    boss, labels = lab.dispatcher, {"keep": True, "incident": "Cedar", "request": "E-1"}
    lab.crew.commit(lab.office, book("e41:1", need("T-99"), **labels))
    boss.commit(lab.office, book("hq:1", need("T-14"), **labels, **{"for": "e41@camp-1"}))
    for change in [{"for": "h7"}, {"incident": "Pine"}] if "--control" in sys.argv else [{"for": "h7", "incident": "Pine"}]:
        boss.commit(lab.office, {"amend": {"booking": "hq:1", **change}})
    listed = [(u["booking"], u["incident"]) for u in boss.get(lab.office, "/v1/unfilled")["requests"]]
    expect(listed == [("e41:1", "Cedar")], f"FAULT: e41 has no unit for Cedar's E-1, and the list has {listed}")
