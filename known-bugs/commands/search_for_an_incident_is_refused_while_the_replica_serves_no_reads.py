#!/usr/bin/env python3
"""`book tender:20km WINDOW --incident Cedar` exits 7 and stores nothing at a replica that takes writes and serves no reads.
The command first reads the incidents, only to catch a typo. The same write over HTTP is stored, and gets a tender.

With --control the command names a unit, and has the search as its fallback."""
import sys

sys.dont_write_bytecode = True
from _clients2 import CONTROL, Site, User, hour, require


def window(start: int, end: int) -> str:
    return f"{hour(start)}/{hour(end)}"


def main() -> str:
    with Site() as site:
        User(site, site.dispatcher).run("incident", "put", "Cedar", "44,-121.3", "--wait", at=site.office)
        site.settle()
        site.do("cut", site.server["site"])
        site.do("wipe", site.server["name"])
        site.do("start", site.server["name"])
        wanted = ["T-1", window(24, 28), "--else", "tender:20km"] if CONTROL else ["tender:20km", window(24, 28)]
        done = User(site, site.crew).run("book", *wanted, "--incident", "Cedar", "--stale", at=site.server)
        need = {"start": hour(24), "end": hour(28), "else": [{"kind": "tender", "within_km": 20}]}
        direct = site.ask(site.crew, site.server, "/v1/writes", {"book": {"needs": [need], "incident": "Cedar"}})
        site.do("heal", site.server["site"])
        site.settle()
        require(site.ask(site.crew, site.office, "/v1/writes/" + direct["id"])["outcome"] == "booked", "the same write over HTTP got nothing")
        return f"the command exits {done.returncode} and stores nothing, though the replica takes that very write" if done.returncode else ""


if __name__ == "__main__":
    bug = main()
    print(f"BUG: {bug}" if bug else "OK")
    sys.exit(1 if bug else 0)
