"""docs/incidents.md: limits say "how long a unit may work". Only an override, a cover or begun work
passes one, "time that has been worked always stands", and dispatch is shown each excess.

Story: helicopters may fly 8 hours in any 24. A cut-off camp has had H-1 for seven hours, with one more to go. (The case
gives the booking a start in the past, to spare the wait.) The office books H-1 for the last half hour of that. The camp
returns and loses its booking. The timesheet pays the seven hours. Then, with every link up, a crew asks for H-1 for 7 more.
Expected: that is refused as over_limit, or at the least `warnings` lists H-1.
Happens: it is booked. The timesheet has 14.5 paid hours for H-1 within 24, and `warnings` says "No warnings."
Control: the office books nothing, so the camp's booking stands, and the further 7 hours are refused."""
from _user import *

with Agency() as a:
    a.person("e41"), a.person("h7")
    a.fleet("id,kind,lat,lon\nH-1,helicopter,44.1,-121.2\n")
    a.run("limit", "put", "flight-day", "8h", "24h", "--kind", "helicopter", "--wait")
    a.cut()
    a.run("book", "H-1", span(-420, 60), "--crew", "Helitack 1", where="camp", who="e41")
    if not CONTROL:
        a.run("book", "H-1", span(30, 60), "--crew", "Helitack 2", "--wait", who="h7")
    a.heal()
    a.run("book", "H-1", span(60, 480), "--crew", "Helitack 2", "--wait", who="h7", want=None)
    paid, warnings = a.hours(), a.json("warnings")
    verdict(paid <= 8.01 or bool(warnings), f"H-1 is paid for {paid:.1f} hours within 24 under a limit of 8, without an override, and there is no warning")
