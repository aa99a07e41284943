"""Promise: commits go on by themselves once each site has been in reach; what is retired is not waited for.
A camp gets a new server, and the old one is retired. The only voter reboots with the camp in reach. --control revokes the old one too."""
import time

from _disks import CONTROL, Fleet, brief, final, need, say, tender, verdict
from _voters import cluster, reboot

with Fleet() as fleet:
    (hq,), (old,) = cluster(fleet, 1, hq="office")
    new = fleet.enrol(hq, "camp1b", "camp", "ridge1")
    new.commit(tender("T-1"))
    fleet.settle()
    time.sleep(3)
    old.stop()
    r = old.run("retire", check=False)
    say("retire:", r.returncode, r.said)
    need(r.returncode == 0, "not retired")
    if CONTROL:
        hq.run("revoke", "replica", r.said.split("revoke replica ")[1].split()[0], "--wait", admin=True)
    time.sleep(5)
    hq.stop()
    reboot()
    hq.start()
    result = hq.write(tender("T-2"), wait=40)
    say(brief(result), hq.status().get("stalled"))
    verdict(not final(result) and "no commits, though the only camp is linked: " + str(hq.status().get("stalled"))[:260])
