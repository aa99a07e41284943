#!/usr/bin/env python3
"""An urgent search becomes final with a unit that its own camp knows to be 300 km away, or to lack the tag.

Promises: an urgent write may cost its author a better choice, but passes no rule; a fallback is within its radius and has its tags.

In one dark camp the dispatcher moves T-14 300 km, and takes the tag `pump` off E-1. Two crews then book urgently with a wait, as
`emberline book --urgent --wait` does: any tender within 20 km, and any engine with `pump`. The camp shows T-22 and E-2.
They do so twice: with `keep`, where the office has taken T-22 meanwhile, and without `keep`.
Expected: neither gets T-14 or E-1, as without Urgent.  Got: T-14 both times, and E-1 without `keep`.

--control leaves Urgent out."""
import sys
from _camps import CONTROL, Fire, admin, backlog, brief, final, go_dark

with Fire(camps=1, units=("T-14", "T-22", "T-40")) as lab:
    camp, here = lab.camp, {"lat": 44, "lon": -121.3}
    for unit in "E-1", "E-2":
        admin(lab, put_resource={"id": unit, "kind": "engine", "tags": ["pump"], **here})
    lab.settle()
    go_dark(lab)
    backlog(lab, "T-40", 5000)
    lab.dispatcher.send(camp, "applied", move={"resource": "T-14", "lat": 46.7, "lon": -121.3})
    lab.dispatcher.send(camp, "applied", put_resource={"id": "E-1", "kind": "engine", "tags": [], **here})
    admin(lab, book={"needs": [lab.need("T-22", 1, 3)]})
    query = "?wait=committed&timeout=1s" + ("" if CONTROL else "&urgent=true")
    shown = [crew.send(camp, "booked", query, book={"keep": keep, "needs": [{"start": lab.at(h), "end": lab.at(h + 2), "else": [{"near": here, "within_km": 20, **search}]}]})
             for h, keep in ((1, True), (4, False)) for crew, search in ((lab.crew, {"kind": "tender"}), (lab.relief, {"kind": "engine", "tags": ["pump"]}))]
    lab.heal()
    wrong = []
    for n, answer in enumerate(shown):
        print("keep" if n < 2 else "no keep", brief(answer), "->", brief(last := final(lab, answer)))
        wrong += [s["resource"] for s in last.get("slots") or [] if s["resource"] in ("T-14", "E-1")]
print(f"BUG: urgent searches got {wrong}, which their camp had ruled out" if wrong else "OK: all units suit")
sys.exit(bool(wrong))
