"""spec/edits.md: "If a crew's cancel has come ahead of another's book, it ends the booking once an amend hands that to the crew."
`--keep-log` is said to drop only "the author, note and request". "Results are always kept."

In a dark camp dispatch books T-1 and hands the booking to a crew. The crew drives to the office, and cancels it there.
That is final and `applied`. Many other writes commit, and the camp returns.

Expected: the booking ends, and T-1 is free.
What happens: the primary no longer has the cancel's request, and passes it over. The booking is active for good, and holds T-1.

With --control the voter runs without --keep-log."""
from _disks import CONTROL, Fleet, book, brief, final, need, say, slot, until, verdict
from _leads import fleet, shifts

with Fleet() as f:
    hq, = f.voters(hq="office")
    if not CONTROL:
        hq.stop()
        hq.start("--keep-log", "500")
    camp = f.enrol(hq, "ridge-server", "camp", "ridge")
    crew = hq.run("token", "e41").stdout.split()[0]
    fleet(hq)
    f.settle()
    f.cut([camp])
    for write in book("dispatch:1", slot("T-1", day=1)), {"id": "dispatch:2", "amend": {"booking": "dispatch:1", "for": "e41"}}:
        need(camp.write(write)["outcome"] == "booked", "no booking")
    cancel = hq.commit({"id": "phone.by=e41:1", "cancel": {"booking": "dispatch:1"}}, crew)
    need(final(cancel, "applied"), cancel)
    shifts(hq, 0, 4000)
    f.settle([hq])
    until(lambda: CONTROL or hq.status()["truncated"] >= cancel["commit"], 10)
    f.heal()
    f.settle()
    booking = hq.call("/v1/bookings/dispatch:1?view=committed")[1]
    other = hq.commit(book("other:1", slot("T-1", day=1)))
    say("the booking is", booking.get("status"), "and another crew's book of T-1 gives", brief(other))
    verdict(booking.get("status") == "active" and "a booking is active, though its crew's cancel is final and applied")
