"""The promise: only an override, a cover or begun work passes a duty limit.

A helicopter may fly 8 hours in any 24. A booking has H-1 from 06:00 to 14:00. One plan books H-1 from 14:00 to 22:00 for
another job, and moves the first booking to H-2, or else to any helicopter within 20 km. H-2 is taken, and H-1 is the only other.

Expected: the plan is rejected as over_limit, or leaves H-1 within its limit.
What happens: the plan is applied, and H-1 is booked for 16 hours on end, with no override, no cover and no fault.

With --control the two steps come in the other order."""
import calendar, sys, time
from lab import Lab

control = "--control" in sys.argv
at = lambda hour: time.strftime("%Y-%m-%dT", time.gmtime(time.time() + 10 * 86400)) + f"{hour:02}:00:00Z"
need = lambda unit, start, end: {"resource": unit, "start": at(start), "end": at(end)}
seconds = lambda text: calendar.timegm(time.strptime(text, "%Y-%m-%dT%H:%M:%SZ"))

with Lab("--voters", "1", "--offices", "1", "--camps", "0") as lab:
    office = lab.replicas[0]
    commit = lambda id, **write: lab.commit(office, {"id": id, **write})
    commit("hq:1", put_limit={"id": "flight-day", "kind": "helicopter", "hours": 8, "in_hours": 24})
    commit("hq:2", put_resource={"id": "H-1", "kind": "helicopter", "lat": 44.0, "lon": -121.3})
    commit("hq:3", put_resource={"id": "H-2", "kind": "helicopter", "lat": 44.01, "lon": -121.3})
    assert commit("hq:4", book={"needs": [need("H-1", 6, 14)]})["outcome"] == "booked"
    assert commit("hq:5", book={"needs": [need("H-2", 6, 14)]})["outcome"] == "booked"
    assert commit("hq:6", book={"needs": [need("H-1", 14, 22)]})["cause"] == "over_limit"  # the limit binds

    steps = [{"book": {"needs": [need("H-1", 14, 22)]}},
             {"amend": {"booking": "hq:4", "needs": [{**need("H-2", 6, 14), "else": [{"kind": "helicopter", "within_km": 20}]}]}}]
    result = commit("hq:7", plan=[{"do": steps[::-1] if control else steps}])
    slots = lab.call(office, "/v1/resources/H-1/bookings?view=committed")[1]["bookings"]
    hours = sum(seconds(s["end"]) - seconds(s["start"]) for s in slots) / 3600
    print(result, lab.call(office, "/v1/warnings")[1], sep="\n")
    sys.exit(f"the plan is {result['outcome']}, and H-1 is booked for {hours:.0f} hours in a day whose limit is 8" if hours > 8 else None)
