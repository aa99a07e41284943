#!/usr/bin/env python3
"""`watch` never says that dispatch has sent a booking to another incident, if the same amend changes its unit or hours. `--seen` then acknowledges the change.

The promise: "A crew learns of every change that it didn't make". `watch --help`: "--seen acknowledges only what this run has printed."

Story: Engine 41 books T-1 for the Cedar fire on its laptop, and leaves `emberline watch --seen` running there. Dispatch amends the booking
once: T-2, at the Pine Gulch fire.

Expected: watch names Pine Gulch, as it does if only the incident changes, or if the booking was made on another device.
Got: "CHANGED ID final holding T-2 ...; it was holding T-1 ... (by dispatch)". Pine Gulch is never printed. The change is acknowledged, so it
is on neither the crew's list nor dispatch's. The crew takes T-2 to Cedar, and dispatch sees that it has been told.

--control has the booking made from another home folder of the same crew.
"""
import time

from _clients2 import CONTROL, Site, User, require, verdict, within

with Site() as site:
    laptop, phone, dispatch = User(site, site.crew), User(site, site.crew), User(site, site.dispatcher)
    booking = (phone if CONTROL else laptop).run("book", "T-1", "tomorrow 14:00-18:00", "--incident", "Cedar", "--wait", at=site.server).stdout.split()[0]
    with laptop.watching("--seen", at=site.server) as screen:
        require(within(20, lambda: "Watching" in screen()), "watch did not start")
        time.sleep(2)
        require(dispatch.run("amend", booking, "T-2", "tomorrow 14:00-18:00", "--incident", "Pine Gulch", "--wait", at=site.office).returncode == 0, "no amend")
        require(within(20, lambda: "T-2" in screen()), "watch said nothing at all")
        told = within(15, lambda: "Pine Gulch" in screen())
    site.settle()
    listed = site.ask(site.dispatcher, site.office, "/v1/changes")["changes"]
    verdict([f"watch never named the new incident, and dispatch's list now has {len(listed)} changes"] * (not told), "watch named the new incident")
