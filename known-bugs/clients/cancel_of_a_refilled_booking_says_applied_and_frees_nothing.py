#!/usr/bin/env python3
"""`cancel` and `release` say "final applied", and exit 0, for the id under which `changes` lists a refilled booking. The unit stays booked.

The promise: exit code 0 is "Done". The command has a guard for ids whose cancel "would pass for success".

Story: Engine 41 books T-1 in a dark camp, and loses it. Dispatch fills the request with another tender. `emberline changes` has one row:
BOOKING is the lost id, and NOW is the new tender. The crew needs no tender after all, and types `emberline cancel BOOKING --wait`.

Expected: the tender is given back, or the command fails and names the booking to cancel.
Got: "final applied", exit 0, and no warning. The tender is still booked for the crew.

--control types the same at another of the crew's machines. That gets exit 5, "nothing was cancelled".
"""
from _clients2 import CONTROL, Site, User, require, verdict

with Site() as site:
    laptop, other, dispatch = User(site, site.crew), User(site, site.crew), User(site, site.dispatcher)
    site.do("cut", "camp-1")
    laptop.run("book", "T-1", "tomorrow 14:00-18:00", "--incident", "Cedar", at=site.server)
    dispatch.run("book", "T-1", "tomorrow 14:00-18:00", "--wait", at=site.office)
    site.do("heal", "camp-1")
    site.settle()
    require(dispatch.run("fill", "--all", "--wait", at=site.office).returncode == 0, "no fill")
    site.settle()
    laptop.run("changes", at=site.server)
    [change] = site.ask(site.crew, site.server, "/v1/changes")["changes"]
    require(change["now"], "the change has no unit")
    done = (other if CONTROL else laptop).run("cancel", change["booking"], "--wait", at=site.server)
    held = [b["id"] for b in site.ask(site.crew, site.office, "/v1/bookings?mine=true")["bookings"]]
    silent = held and done.returncode == 0 and held[0] not in done.stdout + done.stderr
    verdict([f"cancel exited 0 without a warning, and the crew still has {change['now'][0]['resource']}"] * bool(silent), "the unit is free, or the crew was told that it isn't")
