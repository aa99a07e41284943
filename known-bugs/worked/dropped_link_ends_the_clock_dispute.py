#!/usr/bin/env python3
"""The lone voter restarts a week ahead, and rightly holds the camp's write back. Then the camp's link drops for 5 s.
--control: the link stays up."""
from _clocks import *
with Fleet() as f:
    hq, = f.voters(hq="office")
    post = f.enrol(hq, "post", "camp", "ridge")
    hq.commit(tender("T-14")); hq.commit(tender("T-22")); f.settle(); time.sleep(3)
    f.cut([post])
    post.write(book("e41:1", slot("T-14", **{"else": [{"resource": "T-22"}]})))
    hq.commit(book("hq:1", slot("T-14")))
    hq.stop(); hq.start(); passes([hq], 168)
    f.heal(); time.sleep(8)
    say(hq.status().get("stalled"), brief(hq.result("e41:1")))
    CONTROL or f.cut([post]); time.sleep(5); f.heal()
    passes([hq], -168); f.settle()
    r = hq.result("e41:1")
    verdict(not final(r, "booked") and "T-22 was free and two days ahead, but: " + brief(r))
