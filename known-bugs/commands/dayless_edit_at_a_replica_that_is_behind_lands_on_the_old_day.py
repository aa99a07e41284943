#!/usr/bin/env python3
"""Two bookings have moved by a day, and this home has made or acknowledged both moves. It then edits them at a dark camp, with
times that have no day, and without --stale. The command takes the old day without a word, and prints only "pending".
`release --at 15:00` cancels a whole final booking, and `amend 06:00-20:00` undoes the crew's own final move.

spec/cli.md: "a window without a day is on the booking's own day". With --control the camp has the moves."""
import sys
import time

sys.dont_write_bytecode = True
from _clients2 import CONTROL, Site, User, hour, require


def window(start: int, end: int) -> str:
    return f"{hour(start)}/{hour(end)}"


def day(ahead: int) -> str:
    return time.strftime("%Y-%m-%d", time.gmtime(time.time() + ahead * 86400))


def main() -> str:
    with Site() as site:
        crew, dispatch, old, new = User(site, site.crew), User(site, site.dispatcher), day(2), day(3)
        given = dispatch.run("book", "T-1", old + "T06:00-18:00", "--for", "e41", "--wait", at=site.office).stdout.split()[0]
        own = crew.run("book", "T-2", old + "T06:00-18:00", "--wait", at=site.office).stdout.split()[0]
        site.settle()
        if not CONTROL:
            site.do("cut", site.server["site"])
        require(crew.run("amend", given, "T-1", new + "T06:00-18:00", "--wait", at=site.office).returncode == 0, "no move")
        require(dispatch.run("amend", own, "T-2", new + "T06:00-18:00", "--wait", at=site.office).returncode == 0, "no move")
        require(new in crew.run("changes", "--seen", at=site.office).stdout, "the crew was not told")
        if CONTROL:
            site.settle()
            site.do("cut", site.server["site"])
        edits = {given: crew.run("amend", given, "T-1", "06:00-20:00", at=site.server), own: crew.run("release", own, "--at", "15:00", at=site.server)}
        site.do("heal", site.server["site"])
        site.settle()
        faults = []
        for booking, what in ((given, "amend 06:00-20:00"), (own, "release --at 15:00")):
            held = site.ask(site.crew, site.office, "/v1/bookings/" + booking)
            days = [slot["start"][:10] for slot in held["slots"]]
            if edits[booking].returncode == 0 and days != [new]:
                faults.append(f"after `{what}` the booking of {new} is finally {held['status']}, with slots on {days}")
        return "; ".join(faults)


if __name__ == "__main__":
    bug = main()
    print(f"BUG: {bug}" if bug else "OK")
    sys.exit(1 if bug else 0)
