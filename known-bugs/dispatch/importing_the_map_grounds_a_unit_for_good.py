"""docs/tracking.md offers /v1/fleet.geojson for QGIS, and docs/cli.md says that `import` takes GeoJSON. The promise: importing twice is harmless.

T-1 is out of service for two hours, and T-2 is at work. A dispatcher saves the map, as she would to edit it, and imports it unchanged.
Expected: the fleet stays as it is, or the file is refused.
What happens: T-1 is out of service for good, and a booking for next week is rejected. T-2's attribute `state` turns from OR into
"committed", and its present crew and booking become attributes. With --control she imports `export --format fleet`.
"""
import json

from _reports import CONTROL, Machine, day, file, table, verdict

hq = Machine()
hq.fleet("id,kind,lat,lon,Gallons,State\nT-1,tender,44.0,-121.3,3000,OR\nT-2,tender,44.1,-121.3,4000,OR\n")
hq.ok("out-of-service", "T-1", "now+2h", "--wait")
hq.ok("book", "T-2", "now+4h", "--crew", "Engine 41", "--wait")
before = hq.ok("export", "--format", "fleet")
hq.run("import", file("units.csv", before) if CONTROL else file("fleet.geojson", json.dumps(hq.call("/v1/fleet.geojson")[1])), "--wait")
after = hq.ok("export", "--format", "fleet")
print(before, after, sep="\n")
booked = hq.run("book", "T-1", day(7) + "T08:00-12:00", "--wait")
verdict([booked.returncode and "an outage of two hours has become one for good",
         table(after)[1]["state"] != "OR" and f"T-2's attribute state is now {table(after)[1]['state']}"], "the fleet is as it was")
