#!/usr/bin/env python3
"""After a power cut, a dark camp books past its hold for a minute. Those bookings are lost, though the held unit is free.

The promise: after 60 s cut off, a camp's bookings inside its hold are covered. "A server remembers that through a restart."

Story: a camp holds T-14. Its server and its link go down together. 75 s later the server starts again, and the link stays down.
The hold is in force at the office, and the server's status says that it has been out of touch for over a minute. A crew asks for
T-31, or else T-14. An office books T-31. The link returns.

Expected: T-14, as in any camp that has been dark so long.
Got: T-31, without a cover. When that turns out to be taken, the camp's own hold keeps the fallback from T-14.

--control leaves the server running.
"""
import time

from _camps import CONTROL, Fire, admin, brief, final, require, verdict

with Fire(camps=1) as lab:
    desk, camp = lab.dispatcher, lab.camp
    admin(lab, put_hold={"id": "ridge", "site": camp["site"], "resources": ["T-14"], "when": "cut_off", "start": lab.at(0), "end": lab.at(48)})
    lab.settle()
    time.sleep(3)
    lab.cut()
    if not CONTROL:
        lab.do("kill", camp["name"])
    time.sleep(75)
    if not CONTROL:
        lab.do("start", camp["name"])
    time.sleep(15)
    dark = desk.get(camp, "/v1/status")["out_of_touch_s"]
    require(dark > 65 and desk.get(lab.office, "/v1/holds")["holds"][0]["in_force"], "the hold is not in force")
    shown = lab.crew.send(camp, "booked", book={"keep": True, "needs": [lab.need("T-31", 2, 8, "T-14")]})
    lab.rival.commit(lab.office, "booked", book={"needs": [lab.need("T-31", 2, 8)]})
    lab.heal()
    result = final(lab, shown)
    print(f"out of touch for {dark:.0f} s, the camp answers: {brief(shown)}\n    which commits as: {brief(result)}")
    verdict([result["outcome"] != "booked" and "a camp that had been dark for over a minute did not use its hold, and the crew has nothing"], "the crew has T-14")
