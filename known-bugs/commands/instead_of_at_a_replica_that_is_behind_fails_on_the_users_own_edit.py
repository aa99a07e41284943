#!/usr/bin/env python3
"""`book --instead-of` reads its booking stale, without --stale and without saying so. After the user's own edit at an office,
a replacement at a dark camp names the old version, and is finally rejected as `changed`. Nobody else has touched the booking.

With --control the camp has the edit."""
import sys

sys.dont_write_bytecode = True
from _clients2 import CONTROL, Site, User, hour, require


def window(start: int, end: int) -> str:
    return f"{hour(start)}/{hour(end)}"


def main() -> str:
    with Site() as site:
        crew = User(site, site.crew)
        booking = crew.run("book", "T-1", window(24, 36), "--wait", at=site.office).stdout.split()[0]
        site.settle()
        if not CONTROL:
            site.do("cut", site.server["site"])
        require(crew.run("amend", booking, "--booking-note", "gate code 12", "--wait", at=site.office).returncode == 0, "no edit")
        if CONTROL:
            site.settle()
            site.do("cut", site.server["site"])
        done = crew.run("book", "T-2", window(24, 36), "--instead-of", booking, at=site.server)
        site.do("heal", site.server["site"])
        site.settle()
        if done.returncode != 0:  # to refuse is right too
            return ""
        result = site.ask(site.crew, site.office, "/v1/writes/" + done.stdout.split()[0])
        return f"the replacement is finally {result['outcome']} as {result.get('cause')}" if result["outcome"] != "booked" else ""


if __name__ == "__main__":
    bug = main()
    print(f"BUG: {bug}" if bug else "OK")
    sys.exit(1 if bug else 0)
