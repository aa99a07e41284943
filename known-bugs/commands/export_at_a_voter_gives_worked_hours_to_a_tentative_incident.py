#!/usr/bin/env python3
"""A running booking moves from Cedar to Pine at an office that is cut off. The answer says that the worked hours stay with Cedar.
`export --incident Cedar` at that voter is then empty, and Pine has all the hours. Unlike at a camp, nothing warns of that.

spec/cli.md, Exporting. With --control the office is not cut off."""
import csv
import sys
import time

sys.dont_write_bytecode = True
from _clients2 import CONTROL, Site, User, hour, require
from lab import Lab


def window(start: int, end: int) -> str:
    return f"{hour(start)}/{hour(end)}"


class Offices(Site):
    def __init__(self) -> None:
        Lab.__init__(self, "--voters", "3", "--camps", "0", "--laptops", "0", "--link", "lan")
        self.units, (self.office, self.other, _) = 5, self.with_role("voter")
        self.env = {"TZ": "UTC", "EMBERLINE_HOME": self.temp()}


def main() -> str:
    with Offices() as site:
        dispatch = User(site, site.dispatcher)
        booking = dispatch.run("book", "T-1", window(-5, 5), "--incident", "Cedar", "--wait", at=site.office).stdout.split()[0]
        if not CONTROL:
            site.do("cut", site.office["site"])
            time.sleep(1)
        require("stay with the former" in dispatch.run("amend", booking, "--incident", "Pine", *["--wait"] * CONTROL, at=site.office).stdout, "no amend")
        cedar, pine = (dispatch.run("export", "--incident", name, at=site.office) for name in ("Cedar", "Pine"))
        starts = [row["start"] for row in csv.DictReader(pine.stdout.splitlines())]
        if not list(csv.DictReader(cedar.stdout.splitlines())) and not cedar.stderr:
            return f"Cedar's export lacks its 5 worked hours, with no warning, and Pine's begins at {starts}"
        return ""


if __name__ == "__main__":
    bug = main()
    print(f"BUG: {bug}" if bug else "OK")
    sys.exit(1 if bug else 0)
