#!/usr/bin/env python3
"""A crew's cancel of its own booking is finally `applied` and frees nothing, if the booking was handed to it and has yet to arrive.

In a dark camp a dispatcher books T-14, and hands the booking to a crew with an amend. The crew cancels it at the office. The link returns.
Expected (promises 28, 77, 121): T-14 is free. Got: the booking is active, and the crew's.
--control has the dispatcher book with `for` at once.
"""
import sys

from _rules import Camp, amend, at, book, cancel, need
from lab import expect

control = "--control" in sys.argv
with Camp() as lab:
    crew, boss, office, laptop = lab.crew, lab.dispatcher, lab.office, lab.laptop
    held = lambda id: [(s["resource"], int(s["start"][11:13]), int(s["end"][11:13])) for s in boss.call(office, "/v1/bookings/" + id)[1].get("slots", [])]
    lab.cut()
    boss.write(laptop, book("hq:1", need("T-14"), **({"for": "e41@camp-1"} if control else {})))
    boss.write(laptop, {"id": "hq:2", "amend": {"booking": "hq:1", "for": "e41@camp-1"}})
    expect(crew.get(laptop, "/v1/bookings?mine=true")["bookings"], "set-up: it is not the crew's")
    crew.get(office, "/v1/writes?wait=committed&timeout=2s", cancel("e41:1", "hq:1"), crew.session)
    lab.heal()
    expect(not held("hq:1"), f"BUG: the cancel is {boss.get(office, '/v1/writes/e41:1')['outcome']}, and the booking holds {held('hq:1')}")
