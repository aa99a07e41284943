"""A dispatcher sets up a day, and reads it back with the calls that the other programs don't use."""

import os

from emberline import Client
from emberline.models import Need, Write

client = Client(os.environ["EMBERLINE_URLS"].split(","), os.environ["EMBERLINE_TOKEN"])
start, end = "2028-01-01T06:00:00Z", "2028-01-01T18:00:00Z"

writes: list[Write] = [
    {"put_resource": {"id": "T 1/2", "kind": "tender", "lat": 44, "lon": -121, "tags": ["foam"]}},
    {"put_resource": {"id": "T-2", "kind": "tender", "lat": 44, "lon": -121}},
    {"id": "d:1", "out_of_service": {"resource": "T-14", "start": start, "end": end}},
    {"put_hold": {"id": "ridge", "site": "camp-1", "resources": ["T-15"], "when": "always", "start": start, "end": end}},
]
client.submit_batch(writes, wait="committed", timeout=60)
client.reset_session()

for hold in client.holds("camp-1"):
    print("hold", hold["id"])
for window in client.service_windows("T-14", start=start):
    print("out of service", window["id"])
for free in client.available("tender", lat=44, lon=-121, within_km=0, tags=["foam"], start=start, end=end):
    print("free", free["id"])
for listing in client.resources(limit=1, view="committed"):
    print(client.resource(listing["id"])["id"])

client.submit({"id": "d:2", "book": {"for": "e41", "needs": [{"resource": "T-2", "start": start, "end": end}]}})
client.submit({"amend": {"booking": "d:2", "crew": "Engine 41"}})
client.submit({"release": {"booking": "d:2", "at": "2028-01-01T09:00:00Z"}})
booking = client.booking("d:2")
print(booking["owner"], booking["crew"], booking["slots"][0]["end"])

refused = client.submit({"book": {"request": "E-7", "needs": [{"resource": "T-2", "start": "2099-01-01T06:00:00Z", "end": "2099-01-01T18:00:00Z"}] * 2}}, wait="committed", timeout=60)
print(*(request["request"] for request in client.unfilled(kind="tender")), len(list(client.history("d:2"))))
feed = client.bookings_since(0)
print(*(changed["id"] for changed in feed["bookings"]), feed["commit"] - refused.get("commit", 0))
for incident, unit in ("Cedar", "T-14"), ("Pine", "T-15"):
    client.submit({"book": {"request": "E-9", "incident": incident, "needs": [{"resource": unit, "start": "2099-01-01T06:00:00Z", "end": "2099-01-01T18:00:00Z"}]}}, wait="committed", timeout=60)
for double in client.doubles(incident="pine"):
    print(double["request"], len(double["bookings"]))

for number, urgent in ("E-10", False), ("E-11", True):
    late: Write = {"book": {"for": "e41", "request": number, "needs": [{"resource": "T-14", "start": "2099-01-01T17:00:00Z", "end": "2099-01-01T19:00:00Z"}]}}
    client.submit(late, urgent=urgent, wait="committed", timeout=60)
offers = client.offers(owner="e41", within_km=2000)["offers"]
for _ in range(2):
    print(*(result.get("cause") or result["slots"][0]["resource"] for result in client.fill(offers, wait="committed", timeout=60)))
print(*(change["kind"] for change in client.changes(owner="e41", start="2099-01-01T00:00:00Z")))
again: Write = {"book": {"for": "e41", "request": "E-10", "needs": [{"resource": "T-2", "start": "2099-01-01T17:00:00Z", "end": "2099-01-01T19:00:00Z"}]}}
client.submit(again, wait="committed", timeout=60)
print(*(happening["what"] for happening in client.history_since("2020-01-01T00:00:00Z", resource="t-2", owner="e41", limit=1)))

untold = list(client.changes(owner="e41", untold=True))
client.mark_told(untold)
print(str(len(untold) > 0).lower(), len(client.count_changes(owner="e41", untold=True)["counts"]))
register: list[Write] = [
    {"put_incident": {"name": "Cedar", "lat": 44, "lon": -121, "priority": 1}},
    {"put_limit": {"id": "flight-day", "kind": "helicopter", "hours": 8, "in_hours": 24}},
    {"put_resource": {"id": "H-1", "kind": "helicopter", "lat": 44, "lon": -121, "attributes": {"litres": "1200"}}},
]
client.submit_batch(register)
for fire in client.incidents():
    print(fire["name"], fire.get("priority"))
for limit in client.limits():
    print(limit["id"], limit["hours"])
for free in client.available("helicopter", lat=44, lon=-121, within_km=1, where="attrs.litres > 1000", start="2099-02-01T06:00:00Z", end="2099-02-01T09:00:00Z"):
    print(free["id"], (free.get("attributes") or {})["litres"])
flight: Need = {"resource": "H-1", "start": "2099-02-01T06:00:00Z", "end": "2099-02-01T18:00:00Z"}
too_long = client.submit({"book": {"incident": "Ceder", "needs": [flight]}})
overridden = client.submit({"book": {"incident": "Ceder", "needs": [flight], "override": "lives at risk"}})
print(too_long.get("cause"), overridden.get("warnings", [])[0].get("nearest", [])[0])
print(client.warnings()["warnings"][0].get("excess_hours"))

cursor = client.fleet_map()["cursor"]
moves = client.report_positions([{"resource": "H-1", "lat": 45, "lon": -121}], wait="committed", timeout=60)["results"]
print(len(moves), *(feature["id"] for feature in client.fleet_map(cursor)["features"]))
