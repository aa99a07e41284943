"""Promises: every acknowledged write commits with its result recorded; a crew learns of every change that it didn't make to its live
bookings; the writes behind a damaged one still commit, even if their laptop is gone.

A crew's phone sends "T-1, else any tender" to the office, which commits T-2, but the answer is lost as the camp goes dark. The phone
sends it again at a laptop, and is told T-1. That laptop is then gone, and both copies of some earlier, unrelated writes are damaged
at the camp's server. The crew's write is sound. The link returns.

Expected, as without the damage: the camp's copy commits as a duplicate, by which the crew's list of changes says that it has T-2.
What happens: a parked write whose id is taken counts as answered. It is never copied, and is swept away. The list stays empty, and the
crew takes T-1, which is another crew's.

With --control nothing is damaged."""
import glob, os, sys, time
from _disks import CONTROL, Fleet, book, brief, need, say, slot, until
from _operators import fleet, shifts, zero

with Fleet() as f:
    hq, = f.voters(hq="office")
    camp = f.enrol(hq, "ridge-server", "camp", "ridge")
    laptop = f.enrol(camp, "e41")
    crew = hq.run("token", "engine-41").stdout.split()[0]
    fleet(hq)
    f.settle()
    f.cut([camp, laptop])
    time.sleep(.3)
    hq.commit(book("other:1", slot("T-1", day=50)))
    write = book("phone:1", slot("T-1", day=50, **{"else": [{"resource": "T-2"}]}), keep=True)
    say("the lost answer:", brief(hq.commit(write, crew)))
    for first in range(0, 60, 20):
        shifts(laptop, first, 20, note_bytes=700)
        time.sleep(2.2)  # the server saves each lot apart
    shown = laptop.write(write, token=crew)
    say("the crew is told:", brief(shown))
    need([s["resource"] for s in shown["slots"]] == ["T-1"] and until(lambda: camp.status()["tentative"] == 61), "no copy at the server")
    time.sleep(2.5)
    laptop.stop()
    camp.stop()
    camp.start().stop()  # so that the writes lie in a table
    if not CONTROL:
        for spare in glob.glob(camp.home + "/data/writes/*.spare"):
            os.remove(spare)
        zero(max(glob.glob(camp.home + "/data/writes/*.sst"), key=os.path.getsize), 24576, 512)
    camp.start()
    need(until(lambda: camp.status()["ready"]), "not ready")
    say("alarm:", camp.status().get("alarm", "")[:200])
    f.heal()
    changes = lambda m: [c["kind"] for c in m.call("/v1/changes", token=crew)[1]["changes"]]
    until(lambda: changes(hq), 60)
    f.settle()
    say("final:", brief(hq.result("phone:1", crew)), "| changes:", changes(hq), changes(camp))
    if not changes(hq) and not changes(camp):
        say("BUG: the crew was told T-1 and has T-2, and its list of changes is empty")
        sys.exit(1)
    say("OK")
