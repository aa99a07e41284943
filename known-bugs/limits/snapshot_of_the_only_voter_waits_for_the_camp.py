"""The only voter's whole machine goes back to a snapshot while the camp is dark. It must wait for the camp, and T-14 must be final once.
With --control its program is only killed, and commits must go on while the camp is still dark."""
import os
import shutil

from _disks import CONTROL, Fleet, book, final, need, slot, tender, until, verdict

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
    if not CONTROL:
        shutil.rmtree(hq.home)
        shutil.move(hq.home + ".snapshot", hq.home)
        os.remove(hq.home + "/identity/instance")  # this file gives a copy away, but not a snapshot of the disk
    hq.start()
    second = hq.write(book("h7:1", slot("T-14")), wait=40 if CONTROL else 15)
    if not CONTROL:
        if final(second):
            verdict(f"the voter has not waited for the camp: the two books got {first} and {second}")
        need(until(lambda: "Was any voter put back to a snapshot?" in hq.status()["stalled"]), "status does not ask about a snapshot")
        need("--give-up ridge`" in hq.status()["stalled"], "status does not name the camp")
        fleet.heal()
        need(until(lambda: "ridge has had" in hq.status()["stalled"]), "the voter does not learn of the later commit")
        need(until(lambda: hq.run("voters", "force", check=False, admin=True).returncode == 0), "the force is refused")
        until(lambda: final(hq.result("h7:1")))
    first, second = hq.result("e41:1"), hq.result("h7:1")
    verdict(not (final(first, "booked") and final(second, "rejected")) and f"the two books got {first} and {second}")
