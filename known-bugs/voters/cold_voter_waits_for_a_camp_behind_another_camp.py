"""Promise: after a cold start, commits go on by themselves once each site has been in reach; a crash costs only time.
A camp reaches the office only through another camp, and its writes commit that way. The only voter reboots. --control leaves the direct link up.
--moved is another way in: the camp's server is linked directly, but was started with another --site than its certificate has."""
import sys, time

from _disks import CONTROL, Fleet, brief, final, say, tender, verdict
from _voters import cluster, reboot

with Fleet() as fleet:
    (hq,), (near, far) = cluster(fleet, 2, hq="office")
    if "--moved" in sys.argv:
        far.stop(), far.start("--site", "valley"), time.sleep(8)
    elif not CONTROL:
        fleet.cut([far], [hq])
    time.sleep(2)
    say("at the far camp:", brief(far.commit(tender("T-1"))))
    hq.stop()
    reboot()
    hq.start()
    result = hq.write(tender("T-2"), wait=65)
    say(brief(result), hq.status().get("stalled"))
    say("far has the write:", brief(far.result(result["id"])))
    say(hq.run("replicas", admin=True, check=False).said)
    verdict(not final(result) and "no commit for 65 s, though every camp is in touch")
