"""A truck retires, and is then used again. It gets a final result for T-14 and is switched off. The only voter goes back to a
snapshot from while the truck was in use again, and must wait for it. With --control the truck is only stopped, and not retired."""
from _disks import CONTROL, Fleet, book, final, slot, tender, verdict
from _voters import put_back, snapshot

with Fleet() as fleet:
    hq, = fleet.voters(hq="office")
    truck = fleet.enrol(hq, "t1", "lone", "t1")
    hq.commit(tender("T-14"))
    fleet.settle()
    truck.stop()
    if not CONTROL:
        truck.run("retire", "--proxy", "%s:%d" % truck.door.getsockname(), "--tcp-only")
    truck.start()
    truck.commit(book("t1:1", slot("T-14", day=5)))
    fleet.settle()
    snapshot(hq)
    first = truck.commit(book("e41:1", slot("T-14")))
    truck.stop()
    put_back(hq)
    second = hq.write(book("h7:1", slot("T-14")), wait=15)
    verdict(final(second, "booked") and f"T-14 is final twice: {first} and {second}")
