"""A laptop is enrolled for a camp after the voter's snapshot, and makes T-14 final while the camp's server is down. The only voter
is put back, and rightly waits. The server and its link come back together, and the laptop is on throughout. Neither the voter nor the
server knows of it, so the server is heard at once. With --control the server meets the laptop before its link comes back."""
from _disks import CONTROL, Fleet, book, final, need, slot, tender, until, verdict
from _voters import put_back, snapshot

with Fleet() as fleet:
    hq, = fleet.voters(hq="office")
    post = fleet.enrol(hq, "post", "camp", "ridge")
    hq.commit(tender("T-14"))
    fleet.settle()
    snapshot(hq)
    fleet.settle()
    post.stop()
    laptop = fleet.enrol(hq, "lap", "laptop", "ridge")
    fleet.settle()
    first = laptop.commit(book("e41:1", slot("T-14")))
    fleet.cut([hq])
    put_back(hq)
    need(not final(hq.write(book("h7:1", slot("T-14")), wait=10)), "the voter did not wait")
    link = {(post, hq), (hq, post)}
    if not CONTROL:
        fleet.cuts -= link
    post.start()
    need(until(lambda: post.status()["commit"] >= first["commit"]), "the server doesn't catch up")
    fleet.cuts -= link
    until(lambda: final(hq.result("h7:1")), 15)
    verdict(final(hq.result("h7:1"), "booked") and f"T-14 is final twice: {first} and {hq.result('h7:1')}")
