#!/usr/bin/env python3
"""`cancel --incident` in a dark camp says that `emberline changes` lists any that turn out otherwise.
One is rejected at its commit, since its booking was edited elsewhere. The unit stays booked, and no list of changes has it.

The command's own words. With --control nobody edits the booking."""
import json
import sys

sys.dont_write_bytecode = True
from _clients2 import CONTROL, Site, User, hour, require


def window(start: int, end: int) -> str:
    return f"{hour(start)}/{hour(end)}"


def main() -> str:
    with Site() as site:
        crew, dispatch = User(site, site.crew), User(site, site.dispatcher)
        booking = crew.run("book", "T-1", window(24, 36), "--incident", "Cedar", "--wait", at=site.office).stdout.split()[0]
        site.settle()
        site.do("cut", site.server["site"])
        if not CONTROL:
            crew.run("amend", booking, "--booking-note", "gate code 12", "--wait", at=site.office)
        done = dispatch.run("cancel", "--incident", "Cedar", "--yes", at=site.server)
        require(done.returncode == 0 and "1 applied" in done.stdout, "the cancel was not applied")
        site.do("heal", site.server["site"])
        site.settle()
        changes = json.loads(dispatch.run("changes", "--with-told", "--past", "--json", at=site.server).stdout)
        status = site.ask(site.crew, site.office, "/v1/bookings/" + booking)["status"]
        if status == "active" and not changes and "`emberline changes` lists" in done.stdout:
            return "the cancel was lost and T-1 is still booked, but the list that the command points to is empty"
        return ""


if __name__ == "__main__":
    bug = main()
    print(f"BUG: {bug}" if bug else "OK")
    sys.exit(1 if bug else 0)
