"""Voter and camp are both a week ahead. The camp goes dark, the voter's clock is put right, and it restarts. --control: no wrong clock."""
from _clocks import *
with Fleet() as f:
    hq, = f.voters(hq="office")
    post = f.enrol(hq, "post", "camp", "ridge")
    passes([hq, post], 0 if CONTROL else 168); time.sleep(10)
    hq.commit(tender("T-14")); hq.commit(tender("T-22")); f.settle()
    post.stop(); time.sleep(2)
    hq.stop(); hq.start()  # a start ends the lab's offset
    hq.commit(book("hq:1", slot("T-14")))
    r = hq.commit(book("hq:2", slot("T-14", **{"else": [{"resource": "T-22"}]})))
    e = hq.call("/v1/log?after=%d" % (r["commit"] - 1))[1]["entries"][0]
    say(e["accepted_at"], e["committed_at"], "alarm:", hq.status().get("alarm"))
    verdict(not final(r, "booked") and brief(r))
