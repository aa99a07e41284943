"""spec/fleet.md: an older report never replaces a later one, and a repeat is harmless.

T-1's tracker is an hour fast, and one request has two of its reports, the newest first.
T-2's tracker sends one fix that is dated next year, and then a true one. The feed sends the first request again.
Expected: T-1 is never put at its older place, and the repeat changes nothing. Naming or refusing such reports would do.
What happens: every time to come is taken for the moment of arrival. T-1's older report is recorded, and the repeat puts
T-2 back on the map. With --control the clocks are right.
"""
import time

from _reports import CONTROL, Machine, seen, verdict

OLD, NEW = (44.3, -121.3), (44.7, -121.3)
hq = Machine()
hq.fleet("id,kind,lat,lon\nT-1,tender,44.0,-121.3\nT-2,tender,44.0,-121.3\n")
fast = 0 if CONTROL else 60
hq.report(seen("T-1", NEW, fast - 1), seen("T-1", OLD, fast - 40))
first = seen("T-2", OLD, -40 if CONTROL else 365 * 1440)
hq.report(first)
time.sleep(2)
hq.report(seen("T-2", NEW))
before = hq.mapped("T-2")
time.sleep(2)
hq.report(first)
print("T-1 is recorded at", hq.recorded("T-1"), "; T-2 was on the map at", before, "and is at", hq.mapped("T-2"))
verdict([hq.recorded("T-1") == OLD and "of two reports in one request the older is recorded",
         hq.mapped("T-2")[:2] != before[:2] and "a repeated request moves a unit back"], "the later reports stand")
