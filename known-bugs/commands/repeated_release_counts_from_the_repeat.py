#!/usr/bin/env python3
"""A release gets no answer, and is repeated with --id as the command advises. It then counts from the repeat,
though its --at defaults to now, and a repeat's now is to mean what it first meant. The timesheet pays the time in between.

With --control both commands spell out --at now."""
import csv
import re
import sys
import time

sys.dont_write_bytecode = True
from _clients2 import CONTROL, Site, User, hour, require


def window(start: int, end: int) -> str:
    return f"{hour(start)}/{hour(end)}"


def minute() -> str:
    return time.strftime("%Y-%m-%dT%H:%M:00Z", time.gmtime())


def main() -> str:
    with Site() as site:
        crew = User(site, site.crew)
        booking = crew.run("book", "T-1", window(-2, 8), "--wait", at=site.server).stdout.split()[0]
        site.do("kill", site.server["name"])
        if time.time() % 60 > 50:
            time.sleep(11)
        command, made = ["release", booking, "--wait", *(["--at", "now"] if CONTROL else [])], minute()
        advice = re.search(r"with --id (\S+)", crew.run(*command, at=site.server).stderr)
        require(advice, "no advice to repeat")
        time.sleep(122 - time.time() % 60)
        site.do("start", site.server["name"])
        require(advice and crew.run(*command, "--id", advice[1], at=site.server).returncode == 0, "the repeat failed")
        sheet = User(site, site.dispatcher).run("export", "--format", "hours", at=site.office).stdout
        paid = max(row["end"] for row in csv.DictReader(sheet.splitlines()) if row["hours"])
        return f"the unit was released at {made}, and is paid until {paid}" if paid != made else ""


if __name__ == "__main__":
    bug = main()
    print(f"BUG: {bug}" if bug else "OK")
    sys.exit(1 if bug else 0)
