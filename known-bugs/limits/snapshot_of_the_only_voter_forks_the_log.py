"""The only voter's whole machine goes back to a snapshot while the camp is dark, and a tender is then final twice.
With --control it is reclaimed before it starts, as the manual says, which prevents that."""
import os
import shutil

from _disks import CONTROL, Fleet, book, final, slot, tender, verdict

with Fleet() as fleet:
    hq, = fleet.voters(hq="office")
    post = fleet.enrol(hq, "post", "camp", "ridge")
    hq.commit(tender("T-14"))
    hq.stop()
    shutil.copytree(hq.home, hq.home + ".snapshot")
    hq.start()
    first = post.commit(book("e41:1", slot("T-14")))
    fleet.cut([post])
    hq.stop(9)
    shutil.rmtree(hq.home)
    shutil.move(hq.home + ".snapshot", hq.home)
    os.remove(hq.home + "/identity/instance")  # this file gives a copy away, but not a snapshot of the disk
    if CONTROL:
        hq.run("reclaim")
    hq.start()
    second = hq.write(book("h7:1", slot("T-14")), wait=40)
    verdict(bool(final(first, "booked") and final(second, "booked")) == CONTROL and f"the two books got {first} and {second}")
