"""The promise: a session's edits leave the same hours in any commit order.

In a dark camp a crew booked T-1 for this evening. Three hours ago it was called out early, amended the booking to begin at once,
and has worked since. It drives to the office, and cancels the rest there, with its session. The camp then returns.

Expected: a cancelled booking that keeps the three hours, as when the camp returns first.
What happens: the book has no worked time of its own, and is rejected as `cancelled`. So is the amend. No booking has the hours.
The timesheet still pays them.

With --control the camp returns before the cancel."""
import time

from _disks import CONTROL, Fleet, brief, final, need, say, verdict
from _leads import fleet

NOW = time.time()
at = lambda hours: time.strftime("%Y-%m-%dT%H:%M:00Z", time.gmtime(NOW + hours * 3600))
with Fleet() as f:
    hq, = f.voters(hq="office")
    camp = f.enrol(hq, "ridge-server", "camp", "ridge")
    crew = hq.run("token", "e41").stdout.split()[0]
    fleet(hq)
    f.settle()
    f.cut([camp])
    id, needs = "phone.by=e41:1", lambda start: [{"resource": "T-1", "start": at(start), "end": at(6)}]
    _, booked, session = camp.call("/v1/writes?waited=4h", {"id": id, "book": {"needs": needs(2), "incident": "Cedar", "keep": True}}, crew)
    _, moved, session = camp.call("/v1/writes?waited=3h", {"id": "phone.by=e41:2", "amend": {"booking": id, "needs": needs(-3), "keep": True}}, crew, session)
    need(booked["outcome"] == moved["outcome"] == "booked", (booked, moved))
    if CONTROL:
        f.heal()
        f.settle()
    cancel = hq.call("/v1/writes?wait=committed&timeout=20s", {"id": "phone.by=e41:3", "cancel": {"booking": id}}, crew, session)[1]
    need(final(cancel, "applied"), cancel)
    f.heal()
    f.settle()
    say("book: ", brief(hq.result(id)))
    say("amend:", brief(hq.result("phone.by=e41:2")))
    slots = hq.call(f"/v1/bookings/{id}?view=committed")[1].get("slots", [])
    say("the booking keeps", [(s["resource"], s["start"], s["end"]) for s in slots])
    say("the timesheet:", hq.run("export", "--format", "hours", admin=True, check=False).said)
    verdict(not slots and "three worked hours are in no booking, since the cancel committed first")
