"""A restored voter takes a commit back from a camp, without its request. Another request under that id, which differs only in
a fallback, is then answered with the first one's result, and not with 409. --control takes the backup after the commit."""
from _disks import CONTROL, Fleet, book, need, slot, tender, until, verdict

with Fleet() as fleet:
    hq, = fleet.voters(hq="office")
    post = fleet.enrol(hq, "post", "camp", "ridge")
    hq.commit(tender("T-14"))
    hq.commit(tender("T-22"))
    if CONTROL:
        hq.commit(book("e41:1", slot("T-14")))
    hq.back_up()
    hq.commit(book("e41:1", slot("T-14")))
    fleet.settle()
    hq.stop(9)
    hq.restored(in_place=True).start()
    need(until(lambda: hq.run("voters", "force", check=False, admin=True).returncode == 0), "the force was refused")
    other = book("e41:1", slot("T-14", **{"else": [{"resource": "T-22"}]}))
    code, answer, _ = hq.call("/v1/writes?wait=committed&timeout=30s", other)
    need(code in (200, 409), answer)
    verdict(code == 200 and answer["outcome"] == "booked" and f"it is answered {code}: {answer}")
