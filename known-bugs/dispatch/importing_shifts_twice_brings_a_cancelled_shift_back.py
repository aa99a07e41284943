"""docs/cli.md: "Rows that are booked already are left out, so importing twice is harmless."

Story: dispatch imports a shift for e41. The crew changes it to another tender. Dispatch adds a row to the list, and imports it again.
Later it cancels e41's shift, which is no longer needed. After the next return it runs `fill --all`.
Expected: the cancelled shift stays cancelled, as it does without the second import.
Happens: the second import sends the amended row again. That is rejected as `filled` (exit 3), and records a hidden need.
The cancel then lists the shift as unfilled, and `fill --all` books a tender that nobody wants, which the timesheet pays.
Control: the added row is imported from a file of its own."""
from _user import *

with Agency() as a:
    a.person("e41"), a.person("dana", "dispatcher")
    a.fleet("id,kind,lat,lon\nT-30,tender,43.0,-121.8\nT-31,tender,43.01,-121.8\nT-32,tender,43.02,-121.8\n")
    head, first, added = "resource,start,end,crew,incident,owner\n", f"T-30,{DAY} 06:00,{DAY} 18:00,Engine 41,Pine,e41\n", f"T-32,{DAY} 06:00,{DAY} 18:00,Engine 7,Pine,h7\n"
    shift = a.json("import", a.file("shifts.csv", head + first), "--wait", who="dana")["results"][0]["id"]
    a.run("amend", shift, "T-31", "06:00-18:00", "--wait", who="e41")
    a.run("import", a.file("shifts.csv", head + ("" if CONTROL else first) + added), "--wait", who="dana", want=None)
    a.run("cancel", shift, "--note", "no longer needed", "--wait", who="dana")
    a.run("fill", "--all", "--wait", who="dana")
    paid = a.hours()
    verdict(paid == 12, f"after a second import, `fill --all` has booked the cancelled shift again: the timesheet has {paid:g} hours in place of 12")
