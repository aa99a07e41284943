"""The promise: a session's edits leave the same hours in any order, and spec/edits.md: an overtaken write counts for its span, unless
the primary "lacks the request of a write that may bound it". A `seen` bounds nothing.

A crew has T-5. In a dark camp it moved to T-6 three hours ago. At the office it acknowledges a note of dispatch's. Many other writes
commit. The crew then cancels the booking at the office, and the camp returns.

Expected: the booking keeps T-6 for the last three hours. The primary has the requests of the amend and of the cancel.
What happens: it lacks that of the `seen`, and gives the span up. The amend is rejected, and the record has T-5 for those hours.

With --control the crew acknowledges nothing. The voter runs with --keep-log either way."""
import time

from _disks import CONTROL, Fleet, brief, final, need, say, until, verdict
from _leads import fleet, shifts

NOW = time.time()
at = lambda hours: time.strftime("%Y-%m-%dT%H:%M:00Z", time.gmtime(NOW + hours * 3600))
with Fleet() as f:
    hq, = f.voters(hq="office")
    hq.stop()
    hq.start("--keep-log", "500")
    camp = f.enrol(hq, "ridge-server", "camp", "ridge")
    crew = hq.run("token", "e41").stdout.split()[0]
    fleet(hq)
    id = "phone.by=e41:1"
    made = hq.call("/v1/writes?wait=committed&waited=6h", {"id": id, "book": {"needs": [{"resource": "T-5", "start": at(-5), "end": at(5)}]}}, crew)[1]
    need(final(made, "booked"), made)
    f.settle()
    f.cut([camp])
    amend = {"id": "tablet.by=e41:1", "amend": {"booking": id, "needs": [{"resource": "T-6", "start": at(-3), "end": at(5)}]}}
    need(camp.call("/v1/writes?waited=3h", amend, crew)[1]["outcome"] == "booked", "no amend")
    last = hq.commit({"id": "dispatch:1", "amend": {"booking": id, "note": "call me"}})
    if not CONTROL:
        marks = [c["mark"] for c in hq.call("/v1/changes", token=crew)[1]["changes"]]
        need(marks and final(last := hq.commit({"id": "phone.by=e41:2", "seen": {"marks": marks}}, crew), "applied"), "nothing was acknowledged")
    shifts(hq, 300, 4000)
    f.settle([hq])
    until(lambda: hq.status()["truncated"] >= last["commit"], 10)
    need(final(hq.commit({"id": "phone.by=e41:3", "cancel": {"booking": id}}, crew), "applied"), "no cancel")
    f.heal()
    f.settle()
    slots = [(s["resource"], s["start"][11:16], s["end"][11:16]) for s in hq.call(f"/v1/bookings/{id}?view=committed")[1]["slots"]]
    say("the amend:", brief(hq.result(amend["id"])))
    say("the booking keeps", slots)
    verdict(all(unit != "T-6" for unit, *_ in slots) and "three worked hours are on record with the wrong unit, since the primary lacked the request of a `seen`")
