"""Promises: spec/limits.md, "If another replica brings the lost write later, that still commits, and undoes no later edit or cancel";
what a write's origin had seen commits before it; a unit out of service gets no new booking.

At one laptop of a dark camp a crew moves its booking to T-10, and one dispatcher puts T-20 in service. Later, at that same laptop,
another dispatcher moves the booking to T-11 and takes T-20 out of service. The laptop is switched off. At the server both copies of
the earlier writes are damaged. The link returns, and the later writes become final. Then the laptop is switched on.

Expected: the booking keeps T-11, and T-20 stays out of service, as they do if one person made both edits.
What happens: a copy supersedes only its own author's earlier edits. The older writes commit last, and undo the later, final ones.

With --control nothing is damaged."""
import glob, os, sys, time
from _disks import CONTROL, Fleet, book, brief, final, need, say, slot, tender, until
from _operators import fleet, shifts, zero

with Fleet() as f:
    hq, = f.voters(hq="office")
    camp = f.enrol(hq, "ridge-server", "camp", "ridge")
    laptop = f.enrol(camp, "e41")
    crew = hq.run("token", "engine-41").stdout.split()[0]
    day, night = (hq.run("token", name, "--rights", "dispatcher").stdout.split()[0] for name in ("day", "night"))
    fleet(hq)
    hq.commit(book("crew:1", slot("T-1", day=50)), crew)
    f.settle()
    f.cut([camp, laptop])
    time.sleep(.3)
    def edit(id, write, token):
        answer = laptop.write({"id": id, **write}, token=token)
        need(answer.get("outcome") in ("booked", "applied"), answer)
    move = lambda unit: {"amend": {"booking": "crew:1", "needs": [slot(unit, day=50)]}}
    service = lambda on: {"put_resource": {**tender("T-20")["put_resource"], "in_service": on}}
    edit("crew:2", move("T-10"), crew)
    edit("dayshift:1", service(True), day)
    shifts(laptop, 0, 20, note_bytes=700)
    time.sleep(2.5)
    edit("night:1", move("T-11"), night)
    edit("night:2", service(False), night)
    time.sleep(2.5)
    laptop.stop()
    camp.stop()
    camp.start().stop()  # so that the writes lie in a table
    if not CONTROL:
        for spare in glob.glob(camp.home + "/data/writes/*.spare"):
            os.remove(spare)
        table = max(glob.glob(camp.home + "/data/writes/*.sst"), key=os.path.getsize)
        zero(table, 4096, 8192)
    camp.start()
    need(until(lambda: camp.status()["ready"]), "not ready")
    say("alarm:", camp.status().get("alarm", "")[:170])
    f.heal()
    need(until(lambda: final(hq.result("night:2")), 70), "the later edits did not commit")
    laptop.start()
    need(until(lambda: final(hq.result("dayshift:1")), 40), "the earlier edits did not commit")
    f.settle()
    for id in "crew:2", "dayshift:1", "night:1", "night:2":
        say(brief(hq.result(id)))
    unit = hq.call("/v1/bookings/crew:1")[1]["slots"][0]["resource"]
    broken = hq.commit(book("other:1", slot("T-20", day=60)))
    if unit != "T-11" or broken["outcome"] == "booked":
        say(f"BUG: older edits undid later ones: the booking has {unit}, and a book of the broken T-20 is {broken['outcome']}")
        sys.exit(1)
    say("OK")
