#!/usr/bin/env python3
"""No link is cut here. Dispatch has moved a booking by a day, and the crew has acknowledged that. Its server is down as it types
`release --at 15:00`, so the command takes the day from its own old record. The advised repeat with --id keeps that day, and cancels all.

spec/cli.md: a time without a day is on the booking's own day. With --control the server is up."""
import re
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
        crew, new = User(site, site.crew), day(3)
        booking = crew.run("book", "T-2", day(2) + "T06:00-18:00", "--wait", at=site.server).stdout.split()[0]
        User(site, site.dispatcher).run("amend", booking, "T-2", new + "T06:00-18:00", "--wait", at=site.server)
        require(new in crew.run("changes", "--seen", at=site.server).stdout, "the crew was not told")
        site.settle()
        command = ["release", booking, "--at", "15:00", "--wait"]
        if not CONTROL:
            site.do("kill", site.server["name"])
        done = crew.run(*command, at=site.server)
        if not CONTROL:
            site.do("start", site.server["name"])
            site.settle()
            advice = re.search(r"with --id (\S+)", done.stderr)
            done = crew.run(*command, *(["--id", advice[1]] if advice else []), at=site.server)
        site.settle()
        held = site.ask(site.crew, site.office, "/v1/bookings/" + booking)
        ends = [slot["end"] for slot in held["slots"]]
        return f"exit {done.returncode}; the booking should end at {new} 15:00, and is finally {held['status']}, ending {ends}" if ends != [new + "T15:00:00Z"] else ""


if __name__ == "__main__":
    bug = main()
    print(f"BUG: {bug}" if bug else "OK")
    sys.exit(1 if bug else 0)
