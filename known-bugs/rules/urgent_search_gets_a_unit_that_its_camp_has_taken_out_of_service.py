#!/usr/bin/env python3
"""An urgent book for "any tender nearby" becomes final on the very unit that its camp has taken out of service.

spec/urgent.md: the express copy is declined if "it would get time that it was not shown on a unit that a
passed write takes out of service".

Story: in a dark camp, the dispatcher takes the nearest tender and the only dozer out of service. Then a crew books, urgently:
1. any tender within 20 km, as `emberline book tender:20km ... --urgent --no-keep` does. It is answered with a sound one.
2. any dozer within 20 km, as `emberline book dozer:20km ... --urgent --wait` does. It is answered that there is none.
The link returns.

Expected: the sound tender, and no dozer.
Got: both are final on the broken units. The first has been moved off a sound one, as a `better_choice`.

--control leaves Urgent out.
"""
from _camps import CONTROL, Fire, admin, backlog, brief, final, go_dark, verdict

URGENT = "" if CONTROL else "urgent=true&"
BROKEN = "T-1", "D-1"
with Fire(units=("T-99",), camps=1) as lab:
    crew, camp = lab.crew, lab.camp
    for name, kind, lat in ("T-1", "tender", 45), ("T-2", "tender", 45.05), ("D-1", "dozer", 45):
        admin(lab, put_resource={"id": name, "kind": kind, "lat": lat, "lon": -121.3})
    lab.settle()
    go_dark(lab)
    backlog(lab, "T-99")
    for unit in BROKEN:
        lab.dispatcher.send(camp, "applied", out_of_service={"resource": unit, "start": lab.at(0), "end": lab.at(48)}, note="brakes")
    any_of = lambda kind: [{"start": lab.at(1), "end": lab.at(8), "else": [{"kind": kind, "within_km": 20, "near": {"lat": 45, "lon": -121.3}}]}]
    answers = [crew.send(camp, "booked", f"?{URGENT}", book={"needs": any_of("tender")}),
               crew.send(camp, "rejected", f"?{URGENT}wait=committed&timeout=1s", book={"keep": True, "needs": any_of("dozer")})]
    lab.heal()
    results = [final(lab, shown) for shown in answers]
    for shown, result in zip(answers, results):
        print(f"answered: {brief(shown)}\n    and commits as: {brief(result)}")
    verdict([f"an urgent search got {s['resource']}, which its camp had taken out of service" for r in results for s in r["slots"] if s["resource"] in BROKEN],
            "no broken unit is booked")
