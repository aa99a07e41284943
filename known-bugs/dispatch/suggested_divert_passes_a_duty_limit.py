"""spec/requests.md, Offers: a suggested divert is of a unit that suits, and offers keep within duty limits.

Story: helicopters may fly 8 hours in any 24. Pine (P3) has H-1 for an hour in the morning and one in the afternoon. Cedar (P1) has
an unfilled request for two shifts of 6 hours, one over each. `fill --all --dry-run` suggests a divert of H-1 for both.
Expected: no suggestion, or one that works.
Happens: the suggested command is rejected as over_limit. The suggestions don't count each other's hours, within a request or between requests.
Control: the two shifts are 3 hours each."""
import shlex
from _user import *

with Agency() as a:
    a.fleet("id,kind,lat,lon\nH-1,helicopter,44.1,-121.2\n")
    a.run("limit", "put", "flight-day", "8h", "24h", "--kind", "helicopter")
    a.run("incident", "put", "Cedar", "44.1,-121.3", "--priority", "1")
    a.run("incident", "put", "Pine", "44.1,-121.2", "--priority", "3", "--wait")
    starts, length = (1440, 1920), 180 if CONTROL else 360
    for start in starts:
        a.run("book", "H-1", span(start, start + 60), "--incident", "Pine", "--wait")
    needs = [{"resource": "H-1", "start": at(start), "end": at(start + length)} for start in starts]
    a.http("/v1/writes?wait=committed", {"book": {"incident": "Cedar", "request": "A-1", "needs": needs}})
    offered = a.run("fill", "--all", "--dry-run").stdout
    if "emberline fill" not in offered:
        verdict(not CONTROL, "HARNESS: no divert was suggested")
    done = a.run(*shlex.split(offered.split("emberline ", 1)[1].splitlines()[0]), "--wait", want=None)
    verdict(done.returncode == 0, f"the suggested divert exits {done.returncode}: {done.stdout.strip()}")
