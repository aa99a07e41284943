"""spec/requests.md: "after a divert it is the incident's place", and `fill` looks for a substitute there.

Two fires are registered, 330 km apart, and each has a spare tender. T-14 is booked for a crew at Cedar on one day, and for
a crew at Pine on the next. Dispatch diverts T-14 for both days with one book, and then takes the offers.

Expected: each crew's request has the place of its own fire, and gets the spare tender that stands there.
What happens: both requests get Pine's place. The crew at Cedar is booked a tender 330 km away, while one stands free at Cedar.

With --control dispatch diverts the two bookings with two books."""
import sys, time
from lab import Lab

control = "--control" in sys.argv
CEDAR, PINE = {"lat": 44.0, "lon": -121.3}, {"lat": 47.0, "lon": -121.3}
day = lambda n, hour: time.strftime("%Y-%m-%dT", time.gmtime(time.time() + (10 + n) * 86400)) + f"{hour:02}:00:00Z"
need = lambda first, last: {"resource": "T-14", "start": day(first, 8), "end": day(last, 18)}

with Lab("--voters", "1", "--offices", "1", "--camps", "0") as lab:
    office = lab.replicas[0]
    commit = lambda id, **write: lab.commit(office, {"id": id, **write})
    commit("hq:1", put_incident={"name": "Cedar", **CEDAR})
    commit("hq:2", put_incident={"name": "Pine", **PINE})
    for n, (unit, place) in enumerate({"T-14": {"lat": 45.5, "lon": -121.3}, "AT-CEDAR": CEDAR, "AT-PINE": PINE, "AT-PINE-2": PINE}.items()):
        commit(f"hq:{3 + n}", put_resource={"id": unit, "kind": "tender", **place})
    commit("hq:10", book={"needs": [need(0, 0)], "for": "e41", "incident": "Cedar", "request": "E-1"})
    commit("hq:11", book={"needs": [need(1, 1)], "for": "h7", "incident": "Pine", "request": "E-2"})

    if control:
        commit("hq:12", book={"needs": [need(0, 0)], "incident": "Elk", "divert": ["hq:10"]})
        commit("hq:13", book={"needs": [need(1, 1)], "incident": "Elk", "divert": ["hq:11"]})
    else:
        commit("hq:12", book={"needs": [need(0, 1)], "incident": "Elk", "divert": ["hq:10", "hq:11"]})

    wrong = []
    offers = lab.call(office, "/v1/offers")[1]["offers"]
    assert len(offers) == 2, offers
    for n, offer in enumerate(offers):
        fire = {"Cedar": CEDAR, "Pine": PINE}[offer["incident"]]
        got = [s["resource"] for s in commit(f"hq:{20 + n}", book=offer["book"])["slots"]] if "book" in offer else []
        print(offer["incident"], "is sought at", offer.get("places"), "and gets", got, offer["units"])
        if [p["lat"] for p in offer.get("places", [])] != [fire["lat"]] or not got or offer["incident"].upper() not in got[0]:
            wrong.append(f"the request of {offer['incident']}, at {fire['lat']} N, is sought at {[p['lat'] for p in offer.get('places', [])]} N and is booked {got}")
    sys.exit("; ".join(wrong) or None)
