"""In a dark camp a laptop books T-1 among other things. Later it makes a plan: if that booking stands, book T-2, and otherwise T-3.
The laptop is switched off. A sector goes bad at the server, and takes the book. The link returns, and then the laptop is switched on.

With --control the damage is in that one place. The book then commits first, and the plan takes its first alternative.
Otherwise the server's second copy is gone too. The plan must still wait for the book, which the laptop has, and not take the other."""
import glob
import os
import time

from _disks import CONTROL, Fleet, book, final, need, slot, until, verdict
from _leads import committed, fleet, shifts, zero

with Fleet() as f:
    hq, = f.voters(hq="office")
    camp = f.enrol(hq, "ridge-server", "camp", "ridge")
    laptop = f.enrol(camp, "e41")
    fleet(hq)
    f.settle()
    f.cut([camp, laptop])
    ids = []
    for first in range(0, 60, 20):
        ids += shifts(laptop, first, 20, note_bytes=700)
        time.sleep(2.2)  # the server saves each lot apart
    named = ids[30]
    plan = {"id": "crew.by=admin:63", "plan": [{"if": f"stands('{named}')", "do": [book("crew.by=admin:61", slot("T-2", day=50))]},
                                               {"do": [book("crew.by=admin:62", slot("T-3", day=50))]}]}
    need(laptop.write(plan).get("outcome") == "applied", "the plan was not shown as applied")
    need(until(lambda: camp.status()["tentative"] == 61), "the server has no copy")
    laptop.stop()
    camp.stop()
    camp.start().stop()  # so that the writes lie in a table, as they do after a while
    table = max(glob.glob(camp.home + "/data/writes/*.sst"), key=os.path.getsize)
    zero(table, 24576, 512)
    for spare in glob.glob(camp.home + "/data/writes/*.spare") * (not CONTROL):
        os.remove(spare)
    camp.start()
    need(until(lambda: camp.status()["alarm"], 20), "the damage was not noticed")
    f.heal()
    until(lambda: plan["id"] in committed(hq), 70)
    need(named in committed(hq) or not CONTROL, "the book is lost with one copy")
    laptop.start()
    need(until(lambda: committed(hq) >= set(ids), 90), "not all writes have committed")
    in_order = hq.result(named)["commit"] < hq.result(plan["id"])["commit"]
    verdict((not in_order or not final(hq.result("crew.by=admin:61"), "booked")) and f"the plan has {hq.result(plan['id'])}")
