#!/usr/bin/env python3
"""A dispatcher's `book --instead-of` is lost if the unit that it gave up is taken elsewhere, though the new unit is free.

In a dark camp a crew books T-14. The office has given T-14 to another, so the camp's dispatcher books T-22 instead of it. The link returns.
Expected, as in 0.3.0: the crew has T-22. Got: it has nothing. With --control the office books nothing.
"""
import sys

from _rules import Camp, book, need, units
from lab import expect

with Camp() as lab:
    lab.cut()
    lab.crew.write(lab.laptop, book("e41:1", need("T-14"), keep=True, incident="Cedar"))
    if "--control" not in sys.argv:
        lab.dispatcher.commit(lab.office, book("hq:1", need("T-14")))
    done = lab.emberline("book", "T-22", "2027-08-03 14:00-18:00", "--instead-of", "e41:1", "--url", lab.laptop["url"])
    expect(done.returncode == 0 and "booked T-22" in done.stdout, f"set-up: {done}")
    lab.heal()
    held = [units(b) for b in lab.crew.get(lab.office, "/v1/bookings?mine=true")["bookings"]]
    final = lab.dispatcher.get(lab.office, "/v1/writes/" + done.stdout.split()[0])
    expect(held == [["T-22"]], f"FAULT: T-22 is free, but the crew holds {held}; the replacement is {final['outcome']}, {final.get('cause')}")
