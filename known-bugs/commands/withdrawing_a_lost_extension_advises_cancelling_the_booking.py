#!/usr/bin/env python3
"""`unfilled` lists a lost extension under its amend's id, and says that `cancel BOOKING` withdraws it.
From the home that made the amend, that exits 5, and tells the crew to cancel its standing booking instead.

spec/requests.md, A lost part. With --control the same cancel comes from another home of that crew."""
import json
import re
import sys

sys.dont_write_bytecode = True
from _clients2 import CONTROL, Site, User, hour, require


def window(start: int, end: int) -> str:
    return f"{hour(start)}/{hour(end)}"


def main() -> str:
    with Site() as site:
        crew = User(site, site.crew)
        booking = crew.run("book", "T-1", window(24, 28), "--wait", at=site.server).stdout.split()[0]
        site.do("cut", site.server["site"])
        crew.run("amend", booking, "T-1", window(24, 32), at=site.server)
        User(site, site.dispatcher).run("book", "T-1", window(28, 32), "--wait", at=site.office)
        site.do("heal", site.server["site"])
        site.settle()
        listed = json.loads(crew.run("unfilled", "--json", at=site.server).stdout)
        require(len(listed) == 1, "the lost extension is not listed")
        done = (User(site, site.crew) if CONTROL else crew).run("cancel", listed[0]["booking"], "--wait", at=site.server)
        if advice := re.search(r"the booking (\S+); cancel that", done.stderr):
            crew.run("cancel", advice[1], "--wait", at=site.server)
        held = site.ask(site.crew, site.server, "/v1/bookings/" + booking)
        if done.returncode != 0 or held["status"] != "active":
            return f"the withdrawal exits {done.returncode}; after its advice the crew's final booking of T-1 is {held['status']}"
        require(not site.ask(site.crew, site.server, "/v1/unfilled")["requests"], "the request is still listed")
        return ""


if __name__ == "__main__":
    bug = main()
    print(f"BUG: {bug}" if bug else "OK")
    sys.exit(1 if bug else 0)
