"""The only voter stops, its disk gets a snapshot, and it runs for a while without keeping its counter up, as release 0.4.0 does.
Another folder for the counter stands in for that release here. The disk is then put back without a reboot, and fits the old counter.
The voter must wait for the dark camp all the same. With --control it keeps its counter throughout."""
import os
import shutil

from _disks import CONTROL, Fleet, book, final, slot, tender, verdict

with Fleet() as fleet:
    hq, = fleet.voters(hq="office")
    post = fleet.enrol(hq, "post", "camp", "ridge")
    hq.commit(tender("T-14"))
    fleet.settle()
    hq.stop()
    shutil.copytree(hq.home, hq.home + ".snapshot")
    os.mkdir(hq.home + ".counters")
    hq.start(*([] if CONTROL else ["--counter-dir", hq.home + ".counters"]))
    first = post.commit(book("e41:1", slot("T-14")))
    fleet.cut([post])
    hq.stop()
    shutil.rmtree(hq.home)
    shutil.move(hq.home + ".snapshot", hq.home)
    os.remove(hq.home + "/identity/instance")  # this file gives a copy away, but not a snapshot of the disk
    hq.start()
    second = hq.write(book("h7:1", slot("T-14")), wait=15)
    verdict(final(first, "booked") and final(second, "booked") and f"T-14 is final twice: {first} and {second}")
