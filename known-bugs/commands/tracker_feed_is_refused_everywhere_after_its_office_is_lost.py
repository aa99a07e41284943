#!/usr/bin/env python3
"""A tracker's feed keeps its session, as the libraries do. Its office takes one move while cut off, and then goes down.
The other offices go on committing, but answer every report of that feed with 503. Any other write of that session is taken.

The promise: a write never waits for the session. With --control the first move has committed."""
import sys
import time

sys.dont_write_bytecode = True
from _clients2 import CONTROL, Site, hour, require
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
        def report(unit: str) -> dict[str, object]:
            return {"positions": [{"resource": unit, "lat": 44.5, "lon": -121.3}]}

        site.token, admin = site.issue("trackers", "--rights", "track"), site.token
        if not CONTROL:
            site.do("cut", site.office["site"])
            time.sleep(1)
        status, answer, session = site.call(site.office, "/v1/positions?wait=committed&timeout=3s", report("T-1"))
        require(status == 200 and answer["results"][0]["state"] == ("committed" if CONTROL else "tentative"), f"no move: {answer}")
        site.do("kill", site.office["name"])
        moved = site.call(site.other, "/v1/writes?wait=committed&timeout=30s", {"move": {"resource": "T-3", "lat": 44.5, "lon": -121.3}}, session)
        require(moved[0] == 200 and moved[1]["state"] == "committed", f"the other offices commit nothing: {moved}")
        answers = [site.call(site.other, "/v1/positions", report("T-2"), session)[:2] for _ in range(5)]
        site.token = admin
        print(answers[-1])
        return "every report gets 503 at a sound office, which commits a plain move of the same session" if {a[0] for a in answers} == {503} else ""


if __name__ == "__main__":
    bug = main()
    print(f"BUG: {bug}" if bug else "OK")
    sys.exit(1 if bug else 0)
