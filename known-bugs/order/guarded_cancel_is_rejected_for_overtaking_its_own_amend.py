#!/usr/bin/env python3
"""A session's guarded cancel is rejected for good as `changed`, only because it overtakes the amend that it names.

A crew amends its booking in a dark camp. At the office it cancels it, with if_version that amend. Nobody else touches it.
Expected: the crew's last word stands. Got: "the booking has changed"; then the earlier amend commits, and the unit stays booked.
--control makes the cancel in the camp.
"""
import sys

from _rules import Camp, amend, book, cancel, need
from lab import expect

control = "--control" in sys.argv
with Camp() as lab:
    crew, boss, office, laptop = lab.crew, lab.dispatcher, lab.office, lab.laptop
    crew.commit(office, book("e41:1", need("T-14")))
    lab.settle()
    lab.cut()
    crew.write(laptop, amend("e41:2", "e41:1", need("T-22"), keep=True, if_version="e41:1"))
    crew.get(laptop if control else office, "/v1/writes?wait=committed&timeout=2s", {"id": "e41:3", "cancel": {"booking": "e41:1", "if_version": "e41:2"}}, crew.session)
    lab.heal()
    expect(boss.get(office, "/v1/bookings/e41:1")["status"] == "cancelled", f"BUG: it is active, and the cancel is {boss.get(office, '/v1/writes/e41:3').get('cause')}")
