#!/usr/bin/env python3
"""With --url CAMP --url OFFICE, the timesheet comes from the office, and its warning of dark sites from the camp, which knows of none.

With --control the office is the only URL."""
import sys
import time

sys.dont_write_bytecode = True
from _clients2 import CONTROL, Site, User, hour, require
from lab import Lab


def window(start: int, end: int) -> str:
    return f"{hour(start)}/{hour(end)}"


class TwoCamps(Site):
    def __init__(self) -> None:
        Lab.__init__(self, "--voters", "1", "--camps", "2", "--laptops", "0", "--link", "lan")
        self.units, self.office = 5, self.with_role("voter")[0]
        self.server, self.other = self.with_role("camp")
        self.env = {"TZ": "UTC", "EMBERLINE_HOME": self.temp()}


def main() -> str:
    with TwoCamps() as site:
        site.do("cut", site.other["site"])
        booked = User(site, site.crew).run("book", "T-2", window(-8, 0), "--incident", "Cedar", at=site.other)
        require(booked.returncode == 0, "the dark camp took no booking")
        time.sleep(25)
        payroll = User(site, site.dispatcher)
        require("camp-2" in payroll.run("export", "--format", "hours", at=site.office).stderr, "the office does not miss camp-2")
        sheet = payroll.run("export", "--format", "hours", at=site.office if CONTROL else [site.server, site.office])
        if sheet.returncode == 0 and "T-2" not in sheet.stdout and "camp-2" not in sheet.stderr:
            return "the timesheet lacks the 8 hours of a dark camp, with exit 0 and no warning"
        return ""


if __name__ == "__main__":
    bug = main()
    print(f"BUG: {bug}" if bug else "OK")
    sys.exit(1 if bug else 0)
