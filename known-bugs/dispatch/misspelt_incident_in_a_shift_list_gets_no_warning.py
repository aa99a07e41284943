"""docs/incidents.md: "You are warned of a misspelt name".

Story: Cedar is registered. A shift list has "Ceder" in one row, and `book --repeat` has the same slip.
Expected: the dry run, the command itself or `emberline warnings` names "Ceder".
Happens: none does, and all exit 0. `export --format hours --incident Cedar` then lacks those hours, and
`release --incident Cedar` leaves those units booked.
Control: the same shifts are booked one at a time, which warns."""
from _user import *

with Agency() as a:
    a.fleet("id,kind,lat,lon\nT-14,tender,44.06,-121.31\nT-22,tender,44.15,-121.33\nT-23,tender,44.15,-121.33\n")
    a.run("incident", "put", "Cedar", "44.16,-121.34", "--wait")
    shifts = a.file("shifts.csv", f"resource,start,end,incident\nT-14,{DAY} 06:00,{DAY} 18:00,Cedar\nT-22,{DAY} 06:00,{DAY} 18:00,Ceder\n")
    if CONTROL:
        imported = a.run("book", "T-22", DAY + "T06:00-18:00", "--incident", "Ceder", "--wait").both
    else:
        imported = a.run("import", shifts, "--dry-run", want=None).both + a.run("import", shifts, "--wait", want=None).both
    repeated = a.run("book", "T-23", DAY + "T06:00-18:00", "--incident", "Ceder", "--wait", *[] if CONTROL else ["--repeat", "14"], want=None).both
    listed = a.run("warnings").both
    silent = [name for name, said in (("import", imported), ("book --repeat", repeated)) if "Ceder" not in said + listed]
    verdict(not silent, f"{' and '.join(silent)} booked for the misspelt incident Ceder without a word, and `warnings` lists nothing")
