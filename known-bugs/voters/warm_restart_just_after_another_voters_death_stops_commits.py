"""Promise: a crash may cost time, and a restart of the program alone is not cold.
Of three voters at three sites c dies, and 2 s later the program of b crashes and restarts, with its counter intact. Three camps are in reach.
--control leaves 15 s between the two."""
import time

from _disks import CONTROL, Fleet, brief, final, say, tender, verdict
from _voters import cluster, lead

with Fleet() as fleet:
    (a, b, c), camps = cluster(fleet, 3, a="a", b="b", c="c")
    lead(a)
    c.stop(9)
    time.sleep(15 if CONTROL else 2)
    a.commit(tender("T-2"))
    b.stop(9)
    time.sleep(2)
    b.start()
    result = a.write(tender("T-3"), wait=45)
    say(brief(result), b.status().get("stalled"))
    verdict(not final(result) and "no commit for 45 s, with two of three voters and all camps in reach")
