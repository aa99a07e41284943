"""spec/fleet.md, docs/tracking.md: "An older report never replaces a later one."

Story: T-31 stands at its base, and its tracker says so, with `at` a minute ago. Then a delayed report arrives, with `at`
three hours ago, from a fire 133 km away.
Expected: T-31 stays at its base.
Happens: the old report is written as a move. `show`, searches and every other replica's map put T-31 at the fire.
Control: the two reports arrive in the order of their times."""
from _user import *

with Agency() as a:
    a.fleet("id,kind,lat,lon\nT-31,tender,43.01,-121.8\n")
    reports = [(43.011, -121.8, -1), (44.15, -121.34, -180)]
    for report in reversed(reports) if CONTROL else reports:
        a.report("T-31", *report)
    a.settle()
    unit = a.http("/v1/resources/T-31", where="camp")
    free = a.json("free", "tender:10km", DAY + "T06:00-08:00", "--near", "43.01,-121.8")
    verdict(len(free) == 1, f"a report of three hours ago has replaced one of a minute ago: T-31 is recorded at {unit['lat']},{unit['lon']}, and no search near its real place finds it")
