#!/usr/bin/env python3
"""A camp is refused a unit of its own hold, for good, because of a dark neighbour's booking which that hold then rejects.

The promise: a hold in force keeps other sites out, and after 60 s cut off a camp's bookings inside its hold are covered.

Story: camp-1 holds T-14 while it is cut off. Camp-1 and camp-2 both lose the offices, but still reach each other. After more than
a minute, a crew of camp-2 books T-14, and that write reaches camp-1. Then a crew of camp-1 books the same hours. The links return.

Expected: camp-1's crew gets T-14, whatever it is answered first.
Got: it is refused as `held`, and that refusal stands. Camp-2's booking is rejected as `on_hold`. Nobody has the unit.

--control also cuts the two camps off from each other.
"""
import time

from _camps import CONTROL, brief, require, verdict
from rig import Mesh

OFFICE, OWN, NEIGHBOUR = "voter-1", "camp-1-server", "camp-2-server"
TOMORROW = int(time.time()) // 86400 * 86400 + 86400


def at(hour):
    return time.strftime("%Y-%m-%dT%H:%M:00Z", time.gmtime(TOMORROW + hour * 3600))


def book(where, id):
    status, answer, _ = lab.call(where, "/v1/writes", {"id": id, "book": {"keep": True, "needs": [{"resource": "T-14", "start": at(8), "end": at(16)}]}})
    require(status == 200, answer)
    print(where, "answers:", brief(answer))
    return answer


with Mesh([1], camps=2, laptops=0) as lab:
    setup = [{"put_resource": {"id": "T-14", "kind": "tender", "lat": 44, "lon": -121}},
             {"put_hold": {"id": "ridge", "site": "camp-1", "resources": ["T-14"], "when": "cut_off", "start": at(0), "end": at(48)}}]
    require(lab.until(lambda: all(lab.status(n).get("primary") for n in lab.replicas), 60) < 60, "no primary")
    require(lab.call(OFFICE, "/v1/writes/batch?wait=committed&timeout=40s", {"writes": setup}, 50)[0] == 200 and lab.settle(60) < 60, "no hold")
    time.sleep(25)  # for the camps to hear of each other
    lab.cut([OFFICE], [OWN, NEIGHBOUR])
    if CONTROL:
        lab.cut([OWN], [NEIGHBOUR])
    require(lab.until(lambda: min(lab.status(n)["out_of_touch_s"] for n in (OWN, NEIGHBOUR)) > 65, 120) < 120, "the camps are not dark")
    require(CONTROL or lab.until(lambda: any(l["peer"] == NEIGHBOUR for l in lab.status(OWN)["links"]), 60) < 60, "the camps have no link")
    theirs = book(NEIGHBOUR, "e52.by=lab:1")
    time.sleep(5)
    ours = book(OWN, "e41.by=lab:1")
    lab.heal()
    require(lab.settle(90) < 90, "not settled")
    theirs, ours = (lab.call(OFFICE, "/v1/writes/" + a["id"])[1] for a in (theirs, ours))
    print("camp-2's commits as:", brief(theirs), "\ncamp-1's commits as:", brief(ours))
    verdict([ours["outcome"] != "booked" and "a dark camp was refused its own held unit, which nobody has in the end"], "camp-1 has its held unit")
