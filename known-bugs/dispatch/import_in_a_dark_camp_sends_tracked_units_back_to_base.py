"""spec/fleet.md: "Importing the fleet again leaves a unit that has been seen where it is, unless you give --positions."

Story: a camp is cut off. T-30's tracker reports it at a fire, 137 km from its base. In the camp a dispatcher changes the
vendor of another unit, as docs/incidents.md says: export the fleet, edit the file, import it. The camp returns.
Expected: T-30 stays where it was seen.
Happens: T-30 is back at its base, and `seen_at` is the tracker's time. So the map at the feed's own replica says that it
was seen at a place where it was not, and sending the report again doesn't mend that.
Control: the camp is not cut off."""
from _user import *

with Agency() as a:
    a.fleet("id,kind,lat,lon,Vendor\nT-14,tender,44.06,-121.31,Acme\nT-30,tender,43.0,-121.8,Basin\n")
    if not CONTROL:
        a.cut()
    a.report("T-30", 44.2, -121.4, -1)
    if CONTROL:
        a.settle()
    exported = a.run("export", "--format", "fleet", "-", where="camp").stdout
    a.run("import", a.file("units.csv", exported.replace("Acme", "Acme Water")), where="camp")
    a.settle() if CONTROL else a.heal()
    a.report("T-30", 44.2, -121.4, -1)
    a.run("show", "T-30")
    point = next(f for f in a.http("/v1/fleet.geojson")["features"] if f["id"] == "T-30")
    lon, lat = point["geometry"]["coordinates"]
    verdict(abs(lat - 44.2) < 0.01 and abs(a.http("/v1/resources/T-30")["lat"] - 44.2) < 0.01,
            f"the import has put T-30 back: the map says that it was seen at {lat},{lon} at {point['properties'].get('seen_at')}, when its tracker had it at 44.2,-121.4")
