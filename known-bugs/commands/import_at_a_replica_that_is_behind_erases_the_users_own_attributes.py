#!/usr/bin/env python3
"""A dispatcher imports `gallons` at the office, finally. From the same home she imports a file with only `radio` at a dark camp.
The import reads the fleet stale, without --stale and without saying so, and restates the old gallons, which her file doesn't name.

With --control the camp has her first import."""
import sys

sys.dont_write_bytecode = True
from _clients2 import CONTROL, Site, User, hour, require


def window(start: int, end: int) -> str:
    return f"{hour(start)}/{hour(end)}"


def main() -> str:
    with Site() as site:
        dispatch, path = User(site, site.dispatcher), site.temp() + "/fleet.csv"

        def load(column: str, value: str, at: dict[str, str], *flags: str) -> bool:
            with open(path, "w") as file:
                file.write(f"id,kind,lat,lon,{column}\nT-1,tender,44.001,-121.3,{value}\n")
            done = dispatch.run("import", path, *flags, at=at)
            return done.returncode == 0 and "STALE" not in done.stderr

        require(load("gallons", "4000", site.office, "--wait"), "no import")
        site.settle()
        if not CONTROL:
            site.do("cut", site.server["site"])
        require(load("gallons", "500", site.office, "--wait"), "no correction")
        if CONTROL:
            site.settle()
            site.do("cut", site.server["site"])
        quiet = load("radio", "R7", site.server)
        site.do("heal", site.server["site"])
        site.settle()
        attributes = site.ask(site.crew, site.office, "/v1/resources/T-1")["attributes"]
        return f"her own final correction to 500 gallons is undone: {attributes}" if quiet and attributes.get("gallons") != "500" else ""


if __name__ == "__main__":
    bug = main()
    print(f"BUG: {bug}" if bug else "OK")
    sys.exit(1 if bug else 0)
